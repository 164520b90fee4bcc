//! A query reads only the parts of a segment that its filter needs.

use crate::indexer::Node;
use crate::support::*;
use insitu_model::store::{LogStore, StepScan, Work};
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;

const LINE_COUNT: u64 = 20_000;
const SESSION_COUNT: u64 = 5_000;

fn format_session(number: u64) -> String {
    let random = (number % SESSION_COUNT + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    format!(
        "S{random:x}-{:x}",
        random.rotate_left(29).wrapping_mul(random)
    )
}

/// About 400 bytes, with a session that is one of a long list of choices.
fn format_line(number: u64) -> String {
    let time = 1_700_000_000_000 + number * 10;
    let (level, message) = match number % 100 {
        0 => ("warn", "Übertragung stalled"),
        _ => ("info", "parcel shipped"),
    };
    let session = format_session(number / 2);
    let padding = "lorem ipsum ".repeat(24);
    format!(
        "{{\"ts\":{time},\"level\":\"{level}\",\"service\":\"dispatch\",\"msg\":\"{message}\",\"session\":\"{session}\",\"note\":\"{padding}\"}}\n"
    )
}

fn create_logs() -> tempfile::TempDir {
    let logs = tempfile::tempdir().unwrap();
    let content: String = (0..LINE_COUNT).map(format_line).collect();
    write_log(&logs.path().join("app.log"), content.as_bytes());
    logs
}

/// The number of matches, and the index bytes that were read to count them.
fn measure_index_reads(store: &dyn LogStore, filter: &str) -> (u64, u64) {
    let work = Arc::new(Work::default());
    let (count, _) = find_lines(&*store.open_snapshot(work.clone()), filter, Window::ALL, 0);
    (count, work.index_bytes_read.load(Ordering::Relaxed))
}

#[test]
fn a_filter_reads_only_the_tables_that_it_needs() {
    let logs = create_logs();
    let directory = tempfile::tempdir().unwrap();
    let store = open_indexed(logs.path(), create_index_config(directory.path()));
    for filter in [
        "service:billing",
        "service:app",
        "level:error stalled",
        "not node:node-1",
        "overheated",
    ] {
        let (count, index_bytes) = measure_index_reads(&*store, filter);
        assert_eq!(count, 0, "{filter}");
        assert!(index_bytes < 1 << 10, "{filter}: {index_bytes}");
    }
    for (filter, expected_count) in [
        ("service:dispatch STALLED", LINE_COUNT / 100),
        ("\"übertragung stalled\"", LINE_COUNT / 100),
        ("not level:error", LINE_COUNT),
        ("not overheated", LINE_COUNT),
    ] {
        let (count, index_bytes) = measure_index_reads(&*store, filter);
        assert_eq!(count, expected_count, "{filter}");
        assert!(index_bytes < 8 << 10, "{filter}: {index_bytes}");
    }
    let filter = format!("session:{}", format_session(77).to_lowercase());
    let (count, index_bytes) = measure_index_reads(&*store, &filter);
    assert_eq!(count, LINE_COUNT / SESSION_COUNT);
    assert!(index_bytes > 8 << 10, "{index_bytes}");
}

#[test]
fn damage_to_a_part_that_is_read_on_demand_changes_no_answer() {
    let logs = create_logs();
    let directory = tempfile::tempdir().unwrap();
    let config = create_index_config(directory.path());
    drop(open_indexed(logs.path(), config.clone()));
    let path = &list_segments(directory.path())[0];
    let original = fs::read(path).unwrap();
    let scanning = open_scanning(logs.path());
    let session_filter = format!("session:{}", format_session(77));
    for filter in [session_filter.as_str(), "stalled"] {
        let query = Query::new(filter, "session");
        let expected = run_query(&*scanning, &query);
        // The list of sessions takes most of the segment.
        let mut damaged = original.clone();
        damaged[original.len() * 3 / 4] ^= 1;
        for segment_path in list_segments(directory.path()) {
            fs::remove_file(segment_path).unwrap();
        }
        fs::write(path, damaged).unwrap();
        let store = open_indexed(logs.path(), config.clone());
        assert_same_answer(&run_query(&*store, &query), &expected, filter);
        wait_until(|| !path.exists());
    }
}

#[test]
fn more_tuples_are_kept_only_if_they_took_a_read_of_the_log() {
    let node = Node::new(9_000);
    let store = node.open();
    let count_kept = |filter: &str, max_costly_count| {
        let step = StepScan {
            filter: parse_filter(filter).unwrap(),
            window: Window::ALL,
        };
        let snapshot = store.open_snapshot(Arc::default());
        let steps = snapshot.count_costly_steps(&[step], 100, max_costly_count);
        assert_eq!(steps.counts, [180], "{filter}");
        (steps.runs).map(|runs| runs.iter().map(|run| run.tuples.len()).sum::<usize>())
    };
    assert_eq!(count_kept("~\"retry.*charge\"", 1_000), Some(180));
    assert_eq!(count_kept("~\"retry.*charge\"", 150), None);
    assert_eq!(count_kept("retrying", 1_000), None);
}

/// The last word of such a timestamp is as long as the customer's number.
#[test]
fn a_search_for_a_customer_reads_only_the_blocks_that_have_it() {
    let (logs, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let format_line = |number: u64| {
        let random = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        format!(
            "2023-11-15T01:00:{:02}.{:06}Z INFO served customer c-{} trace_id={random:032x} span_id={:016x} {}\n",
            number / 1_000,
            number % 1_000 * 997,
            1_000_000 + 2 * (number / 3),
            random.rotate_left(29),
            "lorem ipsum ".repeat(12)
        )
    };
    let content = String::from_iter((0..40_000).map(format_line));
    write_log(&logs.path().join("app.log"), content.as_bytes());
    let store = open_indexed(logs.path(), create_index_config(directory.path()));
    for filter in ["c-1000201", "1000201"] {
        assert_eq!(count_matches(&*store, filter), (0, 0), "{filter}");
    }
    let (count, log_bytes) = count_matches(&*store, "1000200");
    assert!(count == 3 && log_bytes < 2 << 20, "{count}, {log_bytes}");
}
