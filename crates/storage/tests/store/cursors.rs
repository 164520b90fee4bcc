//! Polls of a follower return each matching line of randomly cut, rotated and compressed logs once.

use crate::support::*;
use insitu_model::coverage::GapReason;
use insitu_model::follow::{CursorSearch, Cursors};
use insitu_model::store::{LogStore, Snapshot};
use insitu_query::syntax::parse_filter;
use insitu_query::time::{SECOND, Window, to_timestamp};
use rand::prelude::*;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

const FILTER: &str = "level:error";

/// Events with late timestamps and stack traces, and the text of those that match [`FILTER`].
fn generate_log(random: &mut SmallRng) -> (String, Vec<String>) {
    let (mut text, mut matches) = (String::new(), Vec::new());
    for index in 0..*[200, 30_000].choose(random).unwrap() {
        let delay = random.random_range(0..50) * i64::from(random.random_bool(0.1));
        let time = to_timestamp((1_700_000_000 + index - delay) * SECOND);
        let is_match = random.random_bool(0.1);
        let mut event = format!(
            "{time:.3} {} request {index} of the cart",
            ["INFO", "ERROR"][usize::from(is_match)]
        );
        for frame in 0..random.random_range(0..3) {
            event += &format!("\n\tat shop.Pay.run{frame}(Pay.java:{index})");
        }
        text += &format!("{event}\n");
        matches.extend(is_match.then_some(event));
    }
    (text, matches)
}

#[derive(Default)]
struct Follower {
    cursors: Option<Cursors>,
    unfollowed_duration: i64,
    /// By its first line, the last text of each event.
    events: BTreeMap<String, String>,
}

impl Follower {
    fn open_poll(&self, store: &dyn LogStore) -> (Arc<dyn Snapshot>, Cursors) {
        let search = CursorSearch {
            filter: &parse_filter(FILTER).unwrap(),
            window: Window::ALL,
            cursors: self.cursors.as_ref(),
            unfollowed_duration: self.unfollowed_duration,
            groups: None,
            has_missed_poll: false,
            is_last: false,
        };
        let snapshot = store.open_snapshot(Default::default());
        snapshot.apply_cursors(&search).unwrap()
    }

    /// Unless the poll `is_received`, its lines and cursors are dropped.
    fn run_poll(&mut self, store: &dyn LogStore, is_received: bool) {
        let (snapshot, cursors) = self.open_poll(store);
        let (count, keys) = find_lines(&*snapshot, FILTER, Window::ALL, usize::MAX);
        let lines = snapshot.read_lines(&keys, 0);
        let mut gaps = snapshot.get_report(Window::ALL).gaps;
        gaps.retain(|gap| gap.reason != GapReason::BeforeOldestLog);
        assert_eq!((count, gaps), (lines.len() as u64, Vec::new()));
        if !is_received {
            return;
        }
        self.cursors = Some(cursors);
        for line in lines {
            let text = String::from_utf8(line.content.get_text().to_vec()).unwrap();
            let first_line = text.lines().next().unwrap().to_owned();
            if let Some(earlier) = self.events.insert(first_line, text.clone()) {
                assert!(text.starts_with(&(earlier + "\n")), "{text:?} is repeated");
            }
        }
    }
}

/// Renames or copies `app.log` to the rotation with `number`, and may compress that.
fn rotate_log(directory: &Path, number: usize, random: &mut SmallRng) {
    let [live_path, path] =
        ["app.log".into(), format!("app.log-202311{number:02}")].map(|name| directory.join(name));
    match random.random_bool(0.5) {
        true => fs::rename(&live_path, &path).unwrap(),
        false => _ = fs::copy(&live_path, &path).unwrap(),
    }
    fs::write(live_path, "").unwrap();
    if random.random_bool(0.5) {
        write_log(&path.with_added_extension("gz"), &fs::read(&path).unwrap());
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn polls_return_each_match_once() {
    for seed in 0..get_seed_count(6) {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let [logs, index] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (text, mut expected) = generate_log(random);
        let store = match seed % 2 {
            0 => open_scanning(logs.path()),
            _ => open_indexed(logs.path(), create_index_config(index.path())),
        };
        let mut follower = Follower::default();
        let mut cuts = Vec::from_iter((0..12).map(|_| random.random_range(0..text.len())));
        cuts.extend([0, text.len()]);
        cuts.sort_unstable();
        for (number, range) in cuts.windows(2).enumerate() {
            let file = File::options()
                .create(true)
                .append(true)
                .open(logs.path().join("app.log"));
            let mut file = file.unwrap();
            let mut piece = &text[range[0]..range[1]];
            // A rotation follows a whole line, which may be in the middle of a stack trace.
            if let Some(end) = piece
                .find('\n')
                .filter(|_| number > 0 && random.random_bool(0.3))
            {
                file.write_all(&piece.as_bytes()[..=end]).unwrap();
                rotate_log(logs.path(), number, random);
                file = File::options()
                    .append(true)
                    .open(logs.path().join("app.log"))
                    .unwrap();
                piece = &piece[end + 1..];
            }
            file.write_all(piece.as_bytes()).unwrap();
            if seed % 2 == 1 && random.random_bool(0.3) {
                // The indexer takes the tail of an idle file at once.
                file.set_modified(
                    std::time::SystemTime::now() - std::time::Duration::from_secs(10),
                )
                .unwrap();
                wait_until_indexed(&*store);
            }
            follower.run_poll(&*store, random.random_bool(0.8));
        }
        follower.run_poll(&*store, true);
        expected.sort();
        assert!(follower.events.into_values().eq(expected), "seed {seed}");
    }
}

impl Follower {
    /// The first lines of the matches of one poll, and the reasons of its gaps.
    fn read_poll(&mut self, store: &dyn LogStore, filter: &str) -> (Vec<String>, Vec<GapReason>) {
        let search = CursorSearch {
            filter: &parse_filter(filter).unwrap(),
            window: Window::ALL,
            cursors: self.cursors.as_ref(),
            unfollowed_duration: self.unfollowed_duration,
            groups: None,
            has_missed_poll: false,
            is_last: true,
        };
        let snapshot = store.open_snapshot(Default::default());
        let (snapshot, cursors) = snapshot.apply_cursors(&search).unwrap();
        self.cursors = Some(cursors);
        let (_, keys) = find_lines(&*snapshot, filter, Window::ALL, usize::MAX);
        let lines = snapshot.read_lines(&keys, 0);
        let texts = lines
            .iter()
            .map(|it| String::from_utf8_lossy(it.content.get_text()).into());
        let reasons = (snapshot.get_report(Window::ALL).gaps.into_iter()).map(|gap| gap.reason);
        let reasons =
            reasons.filter(|it| !matches!(it, GapReason::BeforeOldestLog | GapReason::Deleted));
        (texts.collect(), reasons.collect())
    }
}

fn append_text(path: &Path, text: &str) {
    let file = File::options().create(true).append(true).open(path);
    file.unwrap().write_all(text.as_bytes()).unwrap();
}

#[test]
fn earlier_lines_are_tested_again_with_a_changed_format() {
    // The pair names the line's service only while most lines of the file end in one.
    let [paired, plain] = ["calling service=billing", "served"].map(|message| {
        move |second: usize| format!("2023-11-14T10:00:{second:02}Z INFO {message}\n")
    });
    let [pairs, plain_lines] = [paired, plain].map(|format_line| {
        move |seconds: std::ops::Range<usize>| String::from_iter(seconds.map(format_line))
    });
    for (start, rest, expected_count, expected_gaps) in [
        (plain_lines(0..9) + &paired(9), pairs(10..59), 50, &[][..]),
        (
            pairs(0..10),
            plain_lines(10..59),
            0,
            &[GapReason::Ambiguous],
        ),
        (pairs(0..10), pairs(10..59), 49, &[]),
    ] {
        let logs = tempfile::tempdir().unwrap();
        let (path, store) = (logs.path().join("app.log"), open_scanning(logs.path()));
        let mut follower = Follower::default();
        append_text(&path, &start);
        follower.read_poll(&*store, "service:billing");
        append_text(&path, &rest);
        let (lines, gaps) = follower.read_poll(&*store, "service:billing");
        assert_eq!(
            (lines.len(), &*gaps),
            (expected_count, expected_gaps),
            "{start}"
        );
        assert_eq!(
            follower.read_poll(&*store, "service:billing"),
            Default::default()
        );
    }
}

const IDLE_LINE: &str = "2023-11-14T10:00:00Z ERROR idle\n";
const LOST_LINE: &str = "2023-11-14T10:00:01Z ERROR lost\n";

/// The gaps of the poll after `change`, which gets a directory with the idle `app.log` and `large.log`, and the empty `empty.log`.
fn list_gaps_after(has_restart: bool, change: &dyn Fn(&Path)) -> Vec<GapReason> {
    let logs = tempfile::tempdir().unwrap();
    let idle_time = std::time::SystemTime::now() - std::time::Duration::from_secs(600);
    let large_text = "2023-11-14T09:00:00Z INFO served\n".repeat(5_000);
    for (name, text) in [
        ("app.log", IDLE_LINE),
        ("large.log", &large_text),
        ("empty.log", ""),
    ] {
        append_text(&logs.path().join(name), text);
        File::open(logs.path().join(name))
            .unwrap()
            .set_modified(idle_time)
            .unwrap();
    }
    let (mut store, mut follower) = (open_scanning(logs.path()), Follower::default());
    follower.read_poll(&*store, FILTER);
    follower.read_poll(&*store, FILTER);
    // File times come from a clock that advances only with each timer tick.
    std::thread::sleep(std::time::Duration::from_millis(30));
    change(logs.path());
    if has_restart {
        store = open_scanning(logs.path());
    }
    follower.read_poll(&*store, FILTER).1
}

#[test]
fn line_that_is_deleted_before_a_listing_is_a_gap() {
    for name in ["app.log", "empty.log"] {
        for (text, expected) in [(LOST_LINE, &[GapReason::Gone][..]), ("", &[])] {
            let gaps = list_gaps_after(false, &|directory| {
                append_text(&directory.join(name), text);
                fs::remove_file(directory.join(name)).unwrap();
            });
            assert_eq!(gaps, expected, "{name} {text}");
        }
        let gaps = list_gaps_after(false, &|directory| {
            append_text(&directory.join(name), LOST_LINE)
        });
        assert_eq!(gaps, [], "{name}");
    }
    for (name, has_restart) in [
        ("app.log", false),
        ("app.log", true),
        ("large.log", false),
        ("large.log", true),
    ] {
        let gaps = list_gaps_after(has_restart, &|directory| {
            let path = directory.join(name);
            let length = fs::metadata(&path).unwrap().len();
            append_text(&path, LOST_LINE);
            File::options()
                .write(true)
                .open(path)
                .unwrap()
                .set_len(length)
                .unwrap();
        });
        assert!(gaps.contains(&GapReason::Ambiguous), "{name} {has_restart}");
    }
}

fn create_and_delete_log(directory: &Path) {
    append_text(&directory.join("job.log"), LOST_LINE);
    fs::remove_file(directory.join("job.log")).unwrap();
}

#[test]
fn log_that_comes_and_goes_during_an_outage_is_a_gap() {
    assert_eq!(
        list_gaps_after(true, &create_and_delete_log),
        [GapReason::Ambiguous]
    );
    assert_eq!(list_gaps_after(true, &|_| {}), []);
}

/// The twin histories of `journal/design/follow-unlisted-lines.md`. Each pair leaves the same files.
#[test]
fn lost_lines_that_leave_an_ordinary_history_have_no_gap() {
    for has_loss in [false, true] {
        let rotate_during_outage = |directory: &Path| {
            if has_loss {
                create_and_delete_log(directory);
            }
            fs::rename(directory.join("app.log"), directory.join("app.log.1")).unwrap();
            append_text(&directory.join("app.log"), "");
        };
        assert_eq!(list_gaps_after(true, &rotate_during_outage), []);
        let truncate_empty_log = |directory: &Path| {
            append_text(
                &directory.join("empty.log"),
                if has_loss { LOST_LINE } else { "" },
            );
            fs::write(directory.join("empty.log"), "").unwrap();
        };
        assert_eq!(list_gaps_after(false, &truncate_empty_log), []);
    }
}

/// Bug 1458. A poll sees the copy or the archive while it is empty, and maybe while it is incomplete.
#[test]
fn rotation_that_starts_as_an_empty_file_is_no_gap() {
    let text = String::from_iter(
        (0..50).map(|second| format!("2023-11-14T10:00:{second:02}Z INFO line\n")),
    );
    for (source_name, name, is_compressed_later) in [
        ("app.log.1", "app.log.1.gz", false),
        ("app.log", "app.log.1", false),
        ("app.log", "app.log.1", true),
    ] {
        for polls_duplicate in [false, true] {
            let logs = tempfile::tempdir().unwrap();
            let [source_path, path] = [source_name, name].map(|name| logs.path().join(name));
            write_log(&source_path, text.as_bytes());
            let (store, mut follower) = (open_scanning(logs.path()), Follower::default());
            assert_eq!(follower.read_poll(&*store, "line").0.len(), 50);
            follower.read_poll(&*store, "line");
            let mut assert_no_gap = |step| {
                let result = follower.read_poll(&*store, "line");
                assert_eq!(result, Default::default(), "{name}: {step}");
            };
            fs::write(&path, "").unwrap();
            assert_no_gap("empty");
            write_log(&path, text.as_bytes());
            if polls_duplicate {
                assert_no_gap("duplicate");
            }
            match source_name {
                "app.log" => fs::write(&source_path, "").unwrap(),
                _ => fs::remove_file(&source_path).unwrap(),
            }
            if is_compressed_later {
                write_log(&path.with_added_extension("gz"), text.as_bytes());
                fs::remove_file(&path).unwrap();
            }
            assert_no_gap("finished");
        }
    }
}

/// Bug 1453.
#[test]
fn late_first_poll_has_a_gap_only_for_what_was_lost_since_the_start() {
    let format_line = |word| format!("{:.3} INFO {word} of the job\n", jiff::Timestamp::now());
    let delete: fn(&Path) = |path| fs::remove_file(path).unwrap();
    let replace: fn(&Path) = |path| {
        fs::remove_file(path).unwrap();
        fs::write(path.with_file_name("next.log"), "").unwrap();
    };
    let rotate: fn(&Path) = |path| {
        fs::rename(path, path.with_added_extension("1")).unwrap();
        fs::write(path, "").unwrap();
    };
    for (change, filter, has_gap) in [
        (delete, "item", true),
        (replace, "item", true),
        (rotate, "path:*.log item", true),
        (rotate, "item", false),
        (|_| {}, "item", false),
    ] {
        let logs = tempfile::tempdir().unwrap();
        let path = logs.path().join("job.log");
        append_text(&path, &format_line("start"));
        let store = open_scanning(logs.path());
        count_matches(&*store, "start");
        append_text(&path, &format_line("item"));
        change(&path);
        let mut follower = Follower {
            unfollowed_duration: 60_000_000,
            ..Follower::default()
        };
        let (lines, gaps) = follower.read_poll(&*store, filter);
        assert_eq!(
            (lines.len(), !gaps.is_empty()),
            (usize::from(!has_gap), has_gap),
            "{filter}: {gaps:?}"
        );
    }
}

#[test]
fn rewritten_log_is_new_only_if_its_source_overwrites() {
    for (overwrites, expected) in [(false, (0, true)), (true, (1, false))] {
        let logs = tempfile::tempdir().unwrap();
        let mut config = create_config(logs.path(), None);
        config.sources[0].identity.overwrites = overwrites;
        let store = insitu_storage::open_store(config).unwrap();
        let mut follower = Follower::default();
        let write_run = |message| {
            let line = format!("2023-11-14T10:00:00Z ERROR {message}\n");
            write_log(&logs.path().join("job.log"), line.as_bytes());
        };
        write_run("first run");
        follower.run_poll(&*store, true);
        write_run("another run");
        let snapshot = follower.open_poll(&*store).0;
        let (count, _) = find_lines(&*snapshot, FILTER, Window::ALL, 10);
        let gaps = snapshot.get_report(Window::ALL).gaps;
        let has_gap = gaps.iter().any(|gap| gap.reason == GapReason::Ambiguous);
        assert_eq!((count, has_gap), expected);
    }
}
