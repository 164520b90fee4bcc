//! The real logrotate rotates a busy file each second, in each of its modes on one node, under constant queries.
//!
//! `INSITU_LOGROTATE_SECONDS=600` makes it a soak.

use crate::support::{ALL_TIME, FLEET_START, read_variable, reserve_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::time::{Micros, format_time};
use insitu_testkit::{Answer, Client, Query};
use rand::prelude::*;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

const LOGROTATE: &str = "/usr/sbin/logrotate";
/// With a write each millisecond, about the rate of a server that logs 40 GB a day.
const LINES_PER_WRITE: u64 = 3;
/// The step between the timestamps of two lines.
const LINE_INTERVAL: Micros = 1000;
/// Every line with a multiple of this number has the word `sampled`.
const SAMPLE_STRIDE: u64 = 997;
const CLIENTS_PER_MODE: u64 = 2;

/// The node's name, and its directives besides `rotate`.
const MODES: [(&str, &str); 11] = [
    ("create", "create"),
    ("compress", "create\ncompress"),
    ("delaycompress", "nocreate\ncompress\ndelaycompress"),
    (
        "dateext",
        "create\ndateext\ndateformat -%Y%m%d-%s\ncompress\ndelaycompress",
    ),
    (
        "extension-zstd",
        "create\nextension .log\ncompress\ncompresscmd /usr/bin/zstd\ncompressext .zst",
    ),
    ("olddir", "create\nolddir archive\ncompress\ndelaycompress"),
    ("renamecopy", "renamecopy\ncompress"),
    ("copy", "copy\nrotate 2"),
    ("copytruncate", "copytruncate\ncompress"),
    (
        "copytruncate-olddir",
        "copytruncate\nolddir previous\ncompress\ndelaycompress",
    ),
    // Its writer does not append, so each truncation leaves a hole.
    ("copytruncate-hole", "copytruncate"),
];

fn get_line_time(number: u64) -> Micros {
    FLEET_START + number as Micros * LINE_INTERVAL
}

fn format_line(number: u64) -> String {
    let message = if number.is_multiple_of(SAMPLE_STRIDE) {
        "request sampled"
    } else {
        "request done"
    };
    let (time, trace_id) = (
        format_time(get_line_time(number)),
        (number / 3 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15),
    );
    format!(
        r#"{{"time":"{time}","level":"info","msg":"{message}","trace_id":"{trace_id:016x}","route":"/v2/checkout","number":{number}}}"#
    )
}

fn parse_number(line: &str) -> Option<u64> {
    line.strip_suffix('}')?
        .rsplit_once("\"number\":")?
        .1
        .parse()
        .ok()
}

/// What the answers of one client lacked, which only lines that copytruncate destroyed can explain.
#[derive(Default)]
struct Shortfall {
    query_count: u64,
    partial_count: u64,
    missing_numbers: BTreeSet<u64>,
    /// The lines written before a count of all events, and that count.
    counts: Vec<(u64, u64)>,
}

struct RotatedNode {
    name: &'static str,
    log_directory: PathBuf,
    /// Holds logrotate's config and state, and the file that asks the writer to reopen its log.
    control_directory: PathBuf,
    written_count: AtomicU64,
}

impl RotatedNode {
    fn new(root: &Path, name: &'static str, directives: &str) -> RotatedNode {
        let (log_directory, control_directory) = (
            root.join("logs").join(name),
            root.join("control").join(name),
        );
        for name in ["archive", "previous"] {
            fs::create_dir_all(log_directory.join(name)).unwrap();
        }
        fs::create_dir_all(&control_directory).unwrap();
        let (log, request) = (
            log_directory.join("app.log"),
            control_directory.join("reopen"),
        );
        File::create(&log).unwrap();
        let (log, request) = (log.display(), request.display());
        let postrotate = format!("touch {request}; while [ -e {request} ]; do sleep 0.01; done");
        let config = format!(
            "{log} {{\nrotate 2000\n{directives}\npostrotate\n{postrotate}\nendscript\n}}\n"
        );
        fs::write(control_directory.join("config"), config).unwrap();
        RotatedNode {
            name,
            log_directory,
            control_directory,
            written_count: AtomicU64::new(0),
        }
    }

    fn can_destroy_lines(&self) -> bool {
        self.name.starts_with("copytruncate")
    }

    fn write_lines(&self, is_done: impl Fn() -> bool) {
        let appends = self.name != "copytruncate-hole";
        let open_log = || {
            let path = self.log_directory.join("app.log");
            File::options()
                .create(true)
                .truncate(false)
                .write(true)
                .append(appends)
                .open(path)
                .unwrap()
        };
        let (mut file, request) = (open_log(), self.control_directory.join("reopen"));
        // `copy` never empties the file, so each rotation copies all that was ever written.
        let pause = Duration::from_millis(if self.name == "copy" { 10 } else { 1 });
        while !is_done() {
            let first = self.written_count.load(SeqCst);
            let text: String = (first..first + LINES_PER_WRITE)
                .map(|number| format_line(number) + "\n")
                .collect();
            file.write_all(text.as_bytes()).unwrap();
            self.written_count.store(first + LINES_PER_WRITE, SeqCst);
            if request.exists() {
                if !self.name.starts_with("copy") {
                    file = open_log();
                }
                fs::remove_file(&request).unwrap();
            }
            thread::sleep(pause);
        }
    }

    /// Returns the number of rotations.
    fn rotate_until(&self, deadline: Instant) -> u64 {
        let mut rotation_count = 0;
        while Instant::now() < deadline {
            thread::sleep(Duration::from_secs(1));
            let mut command = Command::new(LOGROTATE);
            let output = command
                .current_dir(&self.control_directory)
                .args(["--force", "--state=state", "config"])
                .output()
                .unwrap();
            assert!(
                output.status.success(),
                "{}: {}",
                self.name,
                String::from_utf8_lossy(&output.stderr)
            );
            rotation_count += 1;
        }
        rotation_count
    }

    fn query_until(&self, client: &Client, deadline: Instant, seed: u64) -> Shortfall {
        let (mut random, mut shortfall) = (SmallRng::seed_from_u64(seed), Shortfall::default());
        while Instant::now() < deadline {
            let written_count = self.written_count.load(SeqCst);
            let (old_start, recent_start) = (
                random.random_range(0..=written_count),
                written_count.saturating_sub(4000),
            );
            let (filter, numbers, stride) = match random.random_range(0..4) {
                0 => ("*", recent_start..written_count + 1000, 1),
                1 => ("*", old_start..old_start + 4000, 1),
                2 => ("sampled", 0..written_count + 1000, SAMPLE_STRIDE),
                _ => {
                    let answer = self.run_search(client, "*", ALL_TIME, Some(0), &mut shortfall);
                    let max_count = self.written_count.load(SeqCst) + LINES_PER_WRITE;
                    assert!(
                        answer.summary.count.total <= max_count,
                        "{}: {:?} of {max_count}",
                        self.name,
                        answer.summary
                    );
                    shortfall
                        .counts
                        .push((written_count, answer.summary.count.total));
                    continue;
                }
            };
            let window = get_line_time(numbers.start)..get_line_time(numbers.end);
            let returned =
                self.check_lines(&self.run_search(client, filter, window, None, &mut shortfall));
            assert!(
                returned
                    .iter()
                    .all(|number| numbers.contains(number) && number.is_multiple_of(stride))
            );
            let expected = (numbers.start..numbers.end.min(written_count)).step_by(stride as usize);
            shortfall
                .missing_numbers
                .extend(expected.filter(|number| !returned.contains(number)));
        }
        shortfall
    }

    fn run_search(
        &self,
        client: &Client,
        filter: &str,
        window: Range<Micros>,
        limit: Option<usize>,
        shortfall: &mut Shortfall,
    ) -> Answer {
        let query =
            Query::search(&format!("node:{} {filter}", self.name), window).with_limit(limit);
        // Load may stall a node, which is not what this test is about.
        let answer = client.run_query(&query).unwrap();
        shortfall.query_count += 1;
        if answer.summary.status != Status::Complete {
            let mut gaps = answer
                .summary
                .coverage
                .nodes
                .iter()
                .flat_map(|node| &node.gaps);
            let is_gone = gaps.all(|gap| {
                matches!(
                    gap.reason.as_deref(),
                    Some("gone" | "deleted" | "before_oldest_log")
                )
            });
            let is_allowed =
                self.can_destroy_lines() && answer.summary.status == Status::Partial && is_gone;
            assert!(is_allowed, "{}: {:?}", self.name, answer.summary);
            shortfall.partial_count += 1;
        }
        answer
    }

    /// Asserts that each line is exact and appears once, and returns their numbers.
    fn check_lines(&self, answer: &Answer) -> BTreeSet<u64> {
        let mut numbers = BTreeSet::new();
        for line in &answer.lines {
            let text = line.text.as_deref().unwrap();
            let Some(number) = parse_number(text) else {
                // The copy can end within a write.
                assert!(self.can_destroy_lines() && line.unterminated, "{line:?}");
                continue;
            };
            assert_eq!(text, format_line(number), "{line:?}");
            assert!(numbers.insert(number), "repeated: {line:?}");
        }
        numbers
    }

    /// The numbers of the lines that were written but are in no file, in ascending order.
    fn list_destroyed_numbers(&self) -> Vec<u64> {
        if !self.can_destroy_lines() {
            return Vec::new();
        }
        let mut is_on_disk = vec![false; self.written_count.load(SeqCst) as usize];
        let directories = [
            self.log_directory.clone(),
            self.log_directory.join("previous"),
        ];
        for path in directories
            .iter()
            .flat_map(|directory| fs::read_dir(directory).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_file())
        {
            let (mut file, mut content) = (File::open(&path).unwrap(), String::new());
            if path.extension().unwrap() == "gz" {
                flate2::read::GzDecoder::new(file)
                    .read_to_string(&mut content)
                    .unwrap();
            } else if rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(0)).is_ok() {
                file.read_to_string(&mut content).unwrap();
            }
            for number in content.lines().filter_map(parse_number) {
                is_on_disk[number as usize] = true;
            }
        }
        (0..)
            .zip(is_on_disk)
            .filter(|(_, is_on_disk)| !is_on_disk)
            .map(|(number, _)| number)
            .collect()
    }

    fn run(&self, client: &Client, deadline: Instant) {
        let (rotation_count, shortfalls) = thread::scope(|scope| {
            let rotator = scope.spawn(|| self.rotate_until(deadline));
            let start_client = |seed| scope.spawn(move || self.query_until(client, deadline, seed));
            let clients: Vec<_> = (0..CLIENTS_PER_MODE).map(start_client).collect();
            self.write_lines(|| rotator.is_finished());
            (
                rotator.join().unwrap(),
                clients
                    .into_iter()
                    .map(|client| client.join().unwrap())
                    .collect::<Vec<_>>(),
            )
        });
        let destroyed = self.list_destroyed_numbers();
        let answer = self.run_search(client, "*", ALL_TIME, Some(0), &mut Shortfall::default());
        let nodes = answer.summary.coverage.nodes.iter();
        for gap in nodes.flat_map(|node| node.list_deleted_gaps()) {
            let mut times = destroyed.iter().map(|&number| Some(get_line_time(number)));
            assert!(
                times.any(|time| (gap.from..gap.to).contains(&time)),
                "{}: no line of {gap:?} was destroyed",
                self.name
            );
        }
        for shortfall in &shortfalls {
            let lost: Vec<_> = shortfall
                .missing_numbers
                .iter()
                .filter(|number| destroyed.binary_search(number).is_err())
                .collect();
            assert!(
                lost.is_empty(),
                "{}: {} lines were left out, from {}",
                self.name,
                lost.len(),
                lost[0]
            );
            for &(written_count, count) in &shortfall.counts {
                let destroyed_count =
                    destroyed.partition_point(|&number| number < written_count) as u64;
                assert!(
                    count + destroyed_count >= written_count,
                    "{}: counted {count} of {written_count}",
                    self.name
                );
            }
        }
        let query_count: u64 = shortfalls
            .iter()
            .map(|shortfall| shortfall.query_count)
            .sum();
        let partial_count: u64 = shortfalls
            .iter()
            .map(|shortfall| shortfall.partial_count)
            .sum();
        assert!(rotation_count > 0 && query_count > 0);
        assert!(
            partial_count == 0 || !destroyed.is_empty(),
            "{}: gaps, but no line was destroyed",
            self.name
        );
        println!(
            "{}: {rotation_count} rotations, {} lines ({} destroyed), {query_count} queries ({partial_count} partial)",
            self.name,
            self.written_count.load(SeqCst),
            destroyed.len(),
        );
    }
}

#[test]
fn queries_return_each_line_once_while_logrotate_runs() {
    if !Path::new(LOGROTATE).exists() {
        return insitu_testkit::skip_test("logrotate", &format!("{LOGROTATE} is absent"));
    }
    let _machine = reserve_machine();
    let root = tempfile::tempdir().unwrap();
    let modes = MODES
        .iter()
        .filter(|(name, _)| !name.ends_with("zstd") || Path::new("/usr/bin/zstd").exists());
    let nodes: Vec<_> = modes
        .map(|(name, directives)| RotatedNode::new(root.path(), name, directives))
        .collect();
    let cluster = start_cluster(&root.path().join("logs"));
    let deadline = Instant::now()
        + Duration::from_secs(read_variable("INSITU_LOGROTATE_SECONDS").unwrap_or(6));
    thread::scope(|scope| {
        nodes
            .iter()
            .for_each(|node| drop(scope.spawn(|| node.run(&cluster.client, deadline))))
    });
}
