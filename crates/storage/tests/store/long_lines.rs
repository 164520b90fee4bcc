//! Lines of megabytes are found, sized and paged like short ones.

use crate::support::*;
use insitu_model::store::{LineSearch, Work};
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// One line of about each of `sizes` bytes, which ends with the word `end` and its index.
fn generate_lines(sizes: &[usize]) -> String {
    let format_line = |(index, size): (usize, &usize)| {
        let body = "abc1 ".repeat(size / 5);
        format!("2023-11-14T22:13:{index:02}Z INFO upload {body}end{index}x\n")
    };
    sizes.iter().enumerate().map(format_line).collect()
}

#[test]
fn page_is_cut_by_bytes_before_any_line_is_read() {
    let [logs, index] = [0; 2].map(|_| tempfile::tempdir().unwrap());
    let sizes = [[400_000; 10], [100; 10]].concat();
    write_log(
        &logs.path().join("a.log"),
        generate_lines(&sizes).as_bytes(),
    );
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let found = snapshot.find_lines(&LineSearch {
        is_reversed: false,
        filter: &parse_filter("upload").unwrap(),
        window: Window::ALL,
        limit: 100,
        before: None,
        needs_count: false,
    });
    for (&found_size, &size) in found.sizes.iter().zip(sizes.iter().rev()) {
        assert!((size..size + 50).contains(&(found_size as usize)));
    }
    let previous_bytes = work.log_bytes_read.load(Relaxed);
    let page = snapshot.read_line_page(&found.keys, 0, 1_000_000);
    assert!(work.log_bytes_read.load(Relaxed) - previous_bytes < 1_000_000);
    assert_eq!(page.key_count, 12);
    assert_eq!(page.lines, snapshot.read_lines(&found.keys[..12], 0));

    let page = snapshot.read_line_page(&found.keys[12..], 0, 1);
    assert_eq!((page.key_count, page.lines.len()), (1, 1));
    assert!(snapshot.get_report(Window::ALL).notices.is_empty());
    let page = snapshot.read_line_page(&found.keys[15..], 4, 1_000_000);
    assert_eq!(page.lines, snapshot.read_lines(&found.keys[15..16], 1));
    assert_eq!(page.key_count, 0);
}

/// Bug 1705. The stack traces of two streams overlap, so that they all share one frame.
#[test]
fn events_of_one_long_frame_do_not_fill_a_page_each() {
    const TRACE_COUNT: usize = 40;
    let format_lines = |stream: &str, text: &str, count: usize| {
        format!("2023-11-14T22:13:00Z {stream} F {text}\n").repeat(count)
    };
    let content = String::from_iter((0..TRACE_COUNT).map(|index| {
        let [stream, other] = [index, index + 1].map(|index| ["stdout", "stderr"][index % 2]);
        let frame = "\tat a.B.c(B.java:7)";
        format_lines(stream, "a.LockException: held", 1)
            + &format_lines(other, frame, usize::from(index > 0))
            + &format_lines(stream, frame, 100)
    }));
    let [logs, index] = [0; 2].map(|_| tempfile::tempdir().unwrap());
    write_log(&logs.path().join("a.log"), content.as_bytes());
    for store in [
        open_scanning(logs.path()),
        open_indexed(logs.path(), create_index_config(index.path())),
    ] {
        let snapshot = store.open_snapshot(Arc::default());
        let (_, keys) = find_lines(&*snapshot, "held", Window::ALL, 100);
        let page = snapshot.read_line_page(&keys, 0, 2 * content.len() as u64);
        assert_eq!(page.key_count, TRACE_COUNT);
    }
}

#[test]
fn page_of_many_interleaved_files_scans_each_a_few_times() {
    let logs = tempfile::tempdir().unwrap();
    let mut log_bytes = 0;
    for name in ["a", "b", "c", "d", "e", "f"] {
        let text = generate_lines(&[100; 60]).replace("abc1", name);
        log_bytes += text.len() as u64;
        write_log(&logs.path().join(format!("{name}.log")), text.as_bytes());
    }
    let store = open_scanning(logs.path());
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let found = snapshot.find_lines(&LineSearch {
        is_reversed: false,
        filter: &parse_filter("upload").unwrap(),
        window: Window::ALL,
        limit: 1_000,
        before: None,
        needs_count: false,
    });
    let previous_bytes = work.log_bytes_read.load(Relaxed);
    assert_eq!(
        snapshot.read_line_page(&found.keys, 1, 4 << 20).key_count,
        360
    );
    let read_bytes = work.log_bytes_read.load(Relaxed) - previous_bytes;
    assert!(
        read_bytes < 10 * log_bytes,
        "{read_bytes} of {log_bytes} bytes"
    );
}

#[test]
fn concurrent_queries_find_each_long_line_once() {
    let [logs, index] = [0; 2].map(|_| tempfile::tempdir().unwrap());
    let content = generate_lines(&[5 << 20, 3 << 20, 100, 7 << 20, 4 << 20, 100, 3 << 20]);
    for name in ["a.log", "b.log", "c.log.gz"] {
        write_log(&logs.path().join(name), content.as_bytes());
    }
    let indexed = open_indexed(logs.path(), create_index_config(index.path()));
    for store in [open_scanning(logs.path()), indexed] {
        std::thread::scope(|scope| {
            for (filter, expected_count) in [("upload", 21), ("end3x", 3), ("~\"end[0-4]x\"", 15)] {
                let store = &*store;
                scope.spawn(move || assert_eq!(count_matches(store, filter).0, expected_count));
            }
        });
    }
}
