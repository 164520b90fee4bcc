//! A query reads the blocks with lines that may continue an earlier event only where its answer can depend on them.

use crate::support::*;
use insitu_model::coverage::GapReason;
use insitu_model::store::{LogStore, Work};
use insitu_query::time::{SECOND, Window, format_utc};
use std::sync::Arc;
use std::sync::atomic::Ordering;

const START_TIME: i64 = 1_700_000_000 * SECOND;

/// Each of `error_count` errors has its stack frame after `distance` lines of another thread, and half as many follow that.
fn create_log(error_count: usize, distance: usize) -> String {
    let messages = (0..error_count).flat_map(|number| {
        let list_others =
            |count| std::iter::repeat_n(format!("INFO (task-2) polled {:x<500}", ""), count);
        [format!(
            "ERROR (task-1) a.LockException: held by host{number}"
        )]
        .into_iter()
        .chain(list_others(distance))
        .chain([format!("ERROR (task-1) \tat a.B.frame{number}(B.java:7)")])
        .chain(list_others(distance / 2))
    });
    let format_line =
        |(message, index)| format!("{} {message}\n", format_utc(START_TIME + index * SECOND));
    messages.zip(0..).map(format_line).collect()
}

/// The windows of the ambiguous gaps of a search, and the log bytes that it read.
fn find_gaps(store: &dyn LogStore, filter: &str, window: Window) -> (Vec<Window>, u64) {
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    find_lines(&*snapshot, filter, window, 1);
    let gaps = snapshot.get_report(window).gaps.into_iter();
    let gaps = gaps.filter(|gap| gap.reason == GapReason::Ambiguous);
    let windows = gaps.map(|gap| gap.window).collect();
    (windows, work.log_bytes_read.load(Ordering::Relaxed))
}

#[test]
fn only_blocks_with_a_possible_match_are_read() {
    const ERROR_COUNT: usize = 22;
    const DISTANCE: usize = 400;
    let content = create_log(ERROR_COUNT, DISTANCE);
    let get_time = |number: usize| START_TIME + (number * (DISTANCE / 2 * 3 + 2)) as i64 * SECOND;
    let create_gap = |first: usize, last: usize| Window {
        since: get_time(first),
        until: get_time(last) + (DISTANCE as i64 + 1) * SECOND + 1,
    };
    for name in ["app.log", "app.log.1.gz"] {
        let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        write_log(&logs.path().join(name), content.as_bytes());
        let store = open_indexed(logs.path(), create_index_config(index.path()));
        for filter in ["zeppelin", "level:warn", "service:other level:error"] {
            assert_eq!(
                find_gaps(&*store, filter, Window::ALL),
                (Vec::new(), 0),
                "{filter}"
            );
        }
        // Some errors are in the block before their frame.
        for number in 0..ERROR_COUNT {
            for filter in [format!("host{number}"), format!("frame{number}")] {
                let gaps = find_gaps(&*store, &filter, Window::ALL).0;
                assert_eq!(gaps, [create_gap(number, number)], "{filter}");
            }
        }
        let (gaps, byte_count) = find_gaps(&*store, "level:error", Window::ALL);
        assert_eq!(gaps, [create_gap(0, ERROR_COUNT - 1)]);
        assert!(byte_count < content.len() as u64, "{byte_count}");

        let scanning = open_scanning(logs.path());
        let middle = Window {
            since: get_time(7) + SECOND,
            until: get_time(20) + SECOND,
        };
        for filter in ["host8 or frame12", "host9 java", "not polled"] {
            let [actual, expected] =
                [&store, &scanning].map(|it| find_gaps(&**it, filter, middle).0);
            assert_eq!(actual, expected, "{name}: {filter}");
        }
    }
}

#[test]
fn a_frame_far_from_its_error_is_a_gap() {
    for name in ["app.log", "app.log.1.gz"] {
        let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        write_log(&logs.path().join(name), create_log(1, 6_000).as_bytes());
        let store = open_indexed(logs.path(), create_index_config(index.path()));
        // Neither the frame nor the block before it has a word of the filter.
        assert_eq!(
            find_gaps(&*store, "LockException", Window::ALL).0.len(),
            1,
            "{name}"
        );
    }
}
