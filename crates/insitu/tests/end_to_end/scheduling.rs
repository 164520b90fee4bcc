//! One node shares its time and memory, and is not named while it works. The stall timeout is the default.

use crate::support::{BINARY, reserve_machine};
use insitu_testkit::{Client, LocalCluster, wait_until};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

/// About 100 bytes each. One line in 1,000 is an error.
fn create_lines(numbers: std::ops::Range<u64>) -> String {
    let format_line = |number: u64| {
        let level = ["info", "error"][usize::from(number.is_multiple_of(1000))];
        let time = 1_780_000_000_000 + number;
        let token = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        format!(
            "ts={time} level={level} msg=\"überweisung für konto {token:x} ist gebucht\" n={number}\n"
        )
    };
    numbers.map(format_line).collect()
}

fn write_settings(logs: &Path, settings: &str) {
    fs::create_dir(logs.join("alpha")).unwrap();
    fs::write(logs.join("alpha/insitu.toml"), settings).unwrap();
}

/// Asserts that the answer is complete.
#[track_caller]
fn count_lines(client: &Client, filter: &str) -> u64 {
    let arguments = [
        "search",
        filter,
        "--since=all",
        "--limit=3",
        "--timeout=10m",
    ];
    let answer = client.run_ndjson(&arguments).unwrap();
    assert!(answer.get_uncovered_nodes().is_empty(), "{answer:?}");
    answer.summary.count.total
}

/// The nice value of each thread of the agent that is running or waits for a core.
fn list_running_nice_values(cluster: &LocalCluster) -> Vec<i32> {
    let pid = cluster.get_pid("alpha").unwrap().as_raw_nonzero();
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let read_nice = |task: fs::DirEntry| {
        let stat = fs::read_to_string(task.path().join("stat")).ok()?;
        stat.split_once("(worker) R ")?
            .1
            .split(' ')
            .nth(15)?
            .parse()
            .ok()
    };
    tasks.flatten().filter_map(read_nice).collect()
}

struct Scans(Vec<Child>);

impl Drop for Scans {
    fn drop(&mut self) {
        for scan in &mut self.0 {
            let _ = scan.kill();
            let _ = scan.wait();
        }
    }
}

#[test]
fn short_queries_overtake_scans_which_run_on_one_low_priority_thread() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    write_settings(logs.path(), "limits.scan_threads = 1");
    fs::write(logs.path().join("alpha/app.log"), create_lines(0..500_000)).unwrap();
    let cluster = LocalCluster::start(BINARY, logs.path()).unwrap();
    cluster.client.wait_until_indexed().unwrap();
    // A Unicode word boundary in text that is not ASCII takes the regex engine's slowest path, here on every tenth line. A
    // scan must need many times the 100 ms of the normal priority, or the first to be demoted ends before the others are.
    let arguments = [
        "search",
        r#"~"\b\w+\b\W+\b\w+\b\W+\b\w{7}\b\W+n=\d*0\b""#,
        "--since=all",
    ];
    let start_scan = |_| {
        let mut command = cluster.client.build_command(&arguments);
        command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    let mut scans = Scans((0..12).map(start_scan).collect());
    let low_nice = (rustix::process::getpriority_process(None).unwrap() + 10).min(19);
    let is_demoted = || {
        let queries = cluster.client.run(&["queries", "-o", "ndjson"])?.stdout;
        Ok(queries.split(|&byte| byte == b'\n').count() > 12
            && list_running_nice_values(&cluster) == [low_nice])
    };
    wait_until("one thread scans", Duration::from_secs(60), is_demoted).unwrap();
    for _ in 0..3 {
        assert_eq!(count_lines(&cluster.client, "level:error"), 500);
    }
    // This query needs more than its first slices, so only its rank lets it overtake the scans.
    let filter = format!("level:error {}", arguments[1]);
    assert_eq!(count_lines(&cluster.client, &filter), 500);
    assert!(
        scans
            .0
            .iter_mut()
            .all(|scan| scan.try_wait().unwrap().is_none())
    );
}

#[test]
fn first_queries_on_thousands_of_files_are_complete() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    for number in 0..8_000 {
        let directory = logs.path().join(format!("alpha/pod-{number}/main"));
        fs::create_dir_all(&directory).unwrap();
        let lines = create_lines(number * 50..(number + 1) * 50);
        fs::write(directory.join("0.log"), lines).unwrap();
    }
    let cluster = LocalCluster::start(BINARY, logs.path()).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| assert_eq!(count_lines(&cluster.client, "level:error"), 400));
        }
    });
}

#[test]
fn archives_without_seek_points_are_read_within_the_memory_limit() {
    const LINE_COUNT: u64 = 700_000;
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    write_settings(logs.path(), "limits.scan_threads = 4");
    for index in 0..3 {
        let file = File::create(logs.path().join(format!("alpha/app-{index}.log.zst"))).unwrap();
        let mut encoder = zstd::Encoder::new(file, 1).unwrap();
        // Each decoder fills a window of 64 MiB.
        encoder.window_log(26).unwrap();
        let lines = create_lines(index * LINE_COUNT..(index + 1) * LINE_COUNT);
        encoder.write_all(lines.as_bytes()).unwrap();
        encoder.finish().unwrap();
    }
    let cluster = LocalCluster::start(BINARY, logs.path()).unwrap();
    std::thread::scope(|scope| {
        for filter in ["level:error", r#"~"level=er+or""#].repeat(3) {
            let client = &cluster.client;
            scope.spawn(move || assert_eq!(count_lines(client, filter), 3 * LINE_COUNT / 1000));
        }
    });
    let peak_bytes = cluster.read_peak_memory("alpha").unwrap();
    assert!(peak_bytes < 256 << 20, "the peak is {peak_bytes} bytes");
}

#[test]
fn freed_xz_dictionaries_do_not_accumulate() {
    const LINE_COUNT: u64 = 100_000;
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    write_settings(logs.path(), "limits.scan_threads = 32");
    for index in 0..4 {
        let file = File::create(logs.path().join(format!("alpha/app-{index}.log.xz"))).unwrap();
        let mut options = liblzma::stream::LzmaOptions::new_preset(0).unwrap();
        let mut filters = liblzma::stream::Filters::new();
        filters.lzma2(options.dict_size(8 << 20));
        let stream =
            liblzma::stream::Stream::new_stream_encoder(&filters, liblzma::stream::Check::Crc32);
        let mut encoder = liblzma::write::XzEncoder::new_stream(file, stream.unwrap());
        let lines = create_lines(index * LINE_COUNT..(index + 1) * LINE_COUNT);
        encoder.write_all(lines.as_bytes()).unwrap();
        encoder.finish().unwrap();
    }
    let cluster = crate::support::start_cluster(logs.path());
    for _ in 0..25 {
        assert_eq!(
            count_lines(&cluster.client, r#"~"level=er+or""#),
            4 * LINE_COUNT / 1000
        );
    }
    let peak_bytes = cluster.read_peak_memory("alpha").unwrap();
    assert!(peak_bytes < 256 << 20, "the peak is {peak_bytes} bytes");
}
