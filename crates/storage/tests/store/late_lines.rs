//! A late snapshot leaves out the same events with the index, from a live tail and by a scan.

use crate::random::{LogGenerator, QueryGenerator};
use crate::support::*;
use insitu_model::coverage::GapReason;
use insitu_model::late_lines::LateLines;
use insitu_model::store::{LogStore, Snapshot};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, SECOND, Window, format_utc, get_current_time};
use insitu_storage::{IndexConfig, open_store};
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

fn open_late_snapshot(store: &dyn LogStore, window: Window, offset: u64) -> Arc<dyn Snapshot> {
    let snapshot = store.open_snapshot(Arc::default());
    let files = snapshot.list_files().into_iter();
    let listed_lengths = files.map(|file| (file.generation, offset)).collect();
    snapshot.exclude_late_lines(&LateLines {
        window,
        listed_lengths,
    });
    snapshot
}

#[test]
fn late_lines_are_left_out_of_every_answer() {
    let mut hidden_count = 0;
    for seed in 0..get_seed_count(8) {
        let (logs, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let content = LogGenerator::new(seed).create_log(seed as u32 % 6, 240_000);
        let mut queries = QueryGenerator::new(seed, [&content]);
        let index = create_index_config(directory.path());
        let store = if seed % 4 == 3 {
            fs::write(logs.path().join("app.log"), &content).unwrap();
            let index = IndexConfig {
                min_free_bytes: 1 << 60,
                ..index
            };
            open_store(create_config(logs.path(), Some(index))).unwrap()
        } else {
            write_log(&logs.path().join("app.log"), &content);
            open_indexed(logs.path(), index)
        };
        let scanning = open_scanning(logs.path());
        let (_, keys) = find_lines(
            &*scanning.open_snapshot(Arc::default()),
            "*",
            Window::ALL,
            1 << 20,
        );
        let window = Window {
            since: keys[keys.len() * 3 / 4].time,
            until: keys[keys.len() / 8].time,
        };
        let offset = keys[keys.len() * 5 / 8].id.offset;
        let mut expected = keys.clone();
        expected.retain(|key| key.id.offset < offset || !window.contains(key.time));
        hidden_count += keys.len() - expected.len();
        let snapshot = open_late_snapshot(&*store, window, offset);
        let found = find_lines(&*snapshot, "*", Window::ALL, 1 << 20);
        assert!(found == (expected.len() as u64, expected), "seed {seed}");
        for _ in 0..12 {
            let query = queries.create_query();
            let case = format!("seed {seed}, {:?}", query.filters);
            let run_late =
                |store| query_snapshot(open_late_snapshot(store, window, offset), &query);
            let (all_events, timely_events) = (run_query(&*scanning, &query), run_late(&*scanning));
            // No cache may carry events from one kind of snapshot to the other.
            for _ in 0..2 {
                assert_same_answer(&run_late(&*store), &timely_events, &case);
                assert_same_answer(&run_query(&*store, &query), &all_events, &case);
            }
        }
    }
    assert!(hidden_count > 1_000, "{hidden_count}");
}

#[test]
fn content_that_was_listed_or_last_modified_before_the_start_stays() {
    let logs = tempfile::tempdir().unwrap();
    let get_line = |name| format!("{} INFO {name}\n", format_utc(get_current_time() + HOUR));
    let first_line = get_line("listed");
    fs::write(logs.path().join("growing.log"), &first_line).unwrap();
    let store = open_scanning(logs.path());
    store.open_snapshot(Arc::default());
    fs::write(logs.path().join("idle.log"), get_line("unlisted")).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    let start = get_current_time();
    std::thread::sleep(Duration::from_millis(1_000));
    let file = OpenOptions::new()
        .append(true)
        .open(logs.path().join("growing.log"));
    file.unwrap()
        .write_all(get_line("late").as_bytes())
        .unwrap();
    let snapshot = store.open_snapshot(Arc::default());
    let lengths = snapshot.list_earlier_lengths(get_current_time() - start);
    assert_eq!(
        Vec::from_iter(lengths.into_values()),
        [first_line.len() as u64]
    );
}

#[test]
fn late_lines_without_timestamps_stay_and_are_an_ambiguous_gap() {
    let logs = tempfile::tempdir().unwrap();
    let window = Window::at(get_current_time()).widen(60 * SECOND, HOUR);
    fs::write(logs.path().join("app.log"), "first line\nsecond line\n").unwrap();
    let store = open_scanning(logs.path());
    for (filter, expected_count) in [("line", 2), ("absent", 0)] {
        let snapshot = open_late_snapshot(&*store, window, 11);
        assert_eq!(
            find_lines(&*snapshot, filter, Window::ALL, 0).0,
            expected_count
        );
        let gaps = snapshot.get_report(Window::ALL).gaps;
        let is_ambiguous = gaps.iter().any(|gap| gap.reason == GapReason::Ambiguous);
        assert_eq!(is_ambiguous, expected_count > 0);
    }
}

fn append_text(path: &Path, text: &str, modified: Micros) {
    let file = OpenOptions::new().create(true).append(true).open(path);
    let mut file = file.unwrap();
    file.write_all(text.as_bytes()).unwrap();
    file.set_modified(UNIX_EPOCH + Duration::from_micros(modified as u64))
        .unwrap();
}

/// A store that has listed `first_text`, a minute old, and then gets each of `writes` at its second after the returned start.
fn write_around_start(
    logs: &Path,
    first_text: impl Fn(Micros) -> String,
    writes: impl Fn(Micros) -> Vec<(String, Micros)>,
) -> (Arc<dyn LogStore>, Micros) {
    let (path, start) = (logs.join("app.log"), get_current_time());
    append_text(&path, &first_text(start - MINUTE), start - MINUTE);
    let store = open_scanning(logs);
    store.open_snapshot(Arc::default());
    std::thread::sleep(Duration::from_millis(150));
    let start = get_current_time();
    for (text, second) in writes(start) {
        append_text(&path, &text, start + second * SECOND);
    }
    std::thread::sleep(Duration::from_millis(1_000));
    (store, start)
}

fn format_line(time: Micros, message: &str) -> String {
    format!("{} INFO {message}\n", format_utc(time))
}

fn has_ambiguous_gap(snapshot: &dyn Snapshot) -> bool {
    let gaps = snapshot.get_report(Window::ALL).gaps;
    gaps.iter().any(|gap| gap.reason == GapReason::Ambiguous)
}

/// Bugs 1902 and 1414.
#[test]
fn late_snapshot_keeps_undated_events_and_lines_of_a_fast_writer_from_before_the_start() {
    const PANIC: &str =
        "panic: early\n\ngoroutine 1 [running]:\nmain.main()\n\t/main.go:12 +0x1d\n";
    for writer_lead in [0, 3 * SECOND] {
        let logs = tempfile::tempdir().unwrap();
        let list_writes = |start| {
            let early_text = match writer_lead {
                0 => PANIC.into(),
                _ => format_line(start - SECOND + writer_lead, "early"),
            };
            let late_text = format_line(start + 4 * SECOND + writer_lead, "late");
            vec![(early_text, -1), (late_text, 4)]
        };
        let (store, start) =
            write_around_start(logs.path(), |time| format_line(time, "first"), list_writes);
        let snapshot = store.open_snapshot(Arc::default());
        snapshot.exclude_late_lines(&LateLines {
            window: Window {
                since: start + SECOND / 2,
                until: start + 10 * SECOND,
            },
            listed_lengths: snapshot.list_earlier_lengths(get_current_time() - start),
        });
        let counts = ["early", "late"].map(|word| find_lines(&*snapshot, word, Window::ALL, 0).0);
        assert_eq!(counts, [1, 0], "a lead of {writer_lead}");
        assert!(!has_ambiguous_gap(&*snapshot));
    }
}

/// Bug 1903.
#[test]
fn undated_line_that_may_precede_the_end_of_the_window_is_a_gap() {
    let logs = tempfile::tempdir().unwrap();
    let list_writes = |_| vec![("early\n".into(), -1), ("late\n".into(), 4)];
    let (store, until) = write_around_start(logs.path(), |_| "first\n".into(), list_writes);
    for (filter, expected) in [("early", true), ("first", false), ("late", false)] {
        let snapshot = store.open_snapshot(Arc::default());
        snapshot.check_window_end(until);
        let window = Window {
            until,
            ..Window::ALL
        };
        let count = find_lines(&*snapshot, filter, window, 0).0;
        let is_counted = filter == "early" && count == 1;
        assert_eq!(
            is_counted || has_ambiguous_gap(&*snapshot),
            expected,
            "{filter}"
        );
    }
}

/// Bugs 2349, 2350 and 2341, for each kind of first line, idle time and number of lines around the query's start.
#[test]
fn undated_line_on_disk_at_the_start_is_returned_or_is_a_gap() {
    for case in 0..4 * 3 * 2 * 3 {
        let logs = tempfile::tempdir().unwrap();
        let path = logs.path().join("app.log");
        let idle_time = [2 * SECOND, 6 * SECOND, 2 * MINUTE][case / 4 % 3];
        let early_count = [1, 5][case / 12 % 2];
        let (delay, has_until) = [(0, true), (3 * SECOND, true), (3 * SECOND, false)][case / 24];
        let previous_time = get_current_time() - delay - idle_time;
        let first_text = match case % 4 {
            0 => "first\n".into(),
            1 => "order 4000000001\n".into(),
            2 => format_line(previous_time - HOUR, "first"),
            _ => format!("{{\"time\":\"{}\"}}\n", format_utc(previous_time - HOUR)),
        };
        append_text(&path, &first_text, previous_time - MINUTE);
        let store = open_scanning(logs.path());
        store.open_snapshot(Arc::default());
        append_text(&path, "INFO previous\n", previous_time);
        store.open_snapshot(Arc::default());
        let start = get_current_time() - delay;
        append_text(&path, &"INFO early\n".repeat(early_count), start - 1);
        let modified = get_current_time();
        append_text(&path, "INFO late\n", modified);

        let (snapshot, mut window) = (store.open_snapshot(Arc::default()), Window::ALL);
        let now = get_current_time();
        if has_until {
            window.until = start;
            snapshot.check_window_end(start);
        } else {
            snapshot.exclude_late_lines(&LateLines {
                window: Window::at(now).widen(delay - SECOND / 2, 0),
                listed_lengths: snapshot.list_earlier_lengths(now - start),
            });
        }
        let is_whole = find_lines(&*snapshot, "early", window, 0).0 == early_count as u64;
        let has_gap = has_ambiguous_gap(&*snapshot);
        assert!(is_whole || has_gap, "case {case}");
        let is_idle_dated_log = case % 4 > 0 && modified - previous_time > 10 * SECOND;
        let is_late = now - start >= SECOND / 2;
        assert!(!has_gap || is_late || is_idle_dated_log, "case {case}");
        let snapshot = store.open_snapshot(Arc::default());
        let (_, keys) = find_lines(&*snapshot, "late", Window::ALL, 1);
        assert_eq!(keys[0].time, modified, "case {case}");
    }
}

/// Whether the event `early` is returned or has a gap, with `--until` at `start` and, on a late node, without an end.
fn check_early_event(store: &dyn LogStore, start: Micros) -> [bool; 2] {
    [true, false].map(|has_until| {
        let (snapshot, mut window) = (store.open_snapshot(Arc::default()), Window::ALL);
        if has_until {
            window.until = start;
            snapshot.check_window_end(start);
        } else {
            snapshot.exclude_late_lines(&LateLines {
                window: Window::at(start + SECOND / 2).widen(0, HOUR),
                listed_lengths: snapshot.list_earlier_lengths(get_current_time() - start),
            });
        }
        find_lines(&*snapshot, "early", window, 0).0 == 1 || has_ambiguous_gap(&*snapshot)
    })
}

fn format_first_line(is_dated: bool, time: Micros) -> String {
    match is_dated {
        true => format!("{{\"time\":\"{}\"}}\n", format_utc(time - HOUR)),
        false => "first\n".into(),
    }
}

/// Bug 2451.
#[test]
fn undated_event_that_gains_a_line_after_the_start_is_returned_or_is_a_gap() {
    for is_dated in [false, true] {
        let logs = tempfile::tempdir().unwrap();
        let list_writes = |_| vec![("early\n".into(), -1), ("  detail\n".into(), 4)];
        let first_text = |time| format_first_line(is_dated, time);
        let (store, start) = write_around_start(logs.path(), first_text, list_writes);
        assert_eq!(check_early_event(&*store, start), [true; 2], "{is_dated}");
    }
}

/// Bug 2451, on a node that is not late.
#[test]
fn undated_event_that_gains_a_line_just_before_the_listing_is_returned_or_is_a_gap() {
    let logs = tempfile::tempdir().unwrap();
    let path = logs.path().join("app.log");
    append_text(&path, "first\n", get_current_time() - MINUTE);
    let store = open_scanning(logs.path());
    store.open_snapshot(Arc::default());
    let start = get_current_time();
    append_text(&path, "early\n  detail\n", start);
    assert_eq!(check_early_event(&*store, start), [true; 2]);
}

/// Bug 2507.
#[test]
fn last_undated_line_of_a_later_copy_is_returned_or_is_a_gap() {
    for is_dated in [false, true] {
        let logs = tempfile::tempdir().unwrap();
        let first_text = |time| format_first_line(is_dated, time) + &"step done\n".repeat(200);
        let list_writes = |_| vec![("early\n".into(), -1)];
        let (store, start) = write_around_start(logs.path(), first_text, list_writes);
        let path = logs.path().join("app.log");
        fs::copy(&path, logs.path().join("app.log.1")).unwrap();
        fs::write(&path, "").unwrap();
        assert_eq!(check_early_event(&*store, start), [true; 2], "{is_dated}");
    }
}

/// Bug 2453.
#[test]
fn last_undated_line_before_a_later_touch_is_returned_or_is_a_gap() {
    for is_dated in [false, true] {
        let logs = tempfile::tempdir().unwrap();
        let first_text = |time| format_first_line(is_dated, time);
        let list_writes = |_| vec![("early\n".into(), -1)];
        let (store, start) = write_around_start(logs.path(), first_text, list_writes);
        let mut touch = std::process::Command::new("touch");
        assert!(
            touch
                .arg(logs.path().join("app.log"))
                .status()
                .unwrap()
                .success()
        );
        assert_eq!(check_early_event(&*store, start), [true; 2], "{is_dated}");
    }
}
