//! Content that changes in a way that no sample of its file shows.

use crate::support::{Node, append, compress_gzip, list_gaps, mark_idle, search_lines};
use insitu_model::coverage::GapReason;
use insitu_query::time::{SECOND, Window};
use std::fs::File;
use std::os::unix::fs::FileExt;

fn generate_lines(seconds: std::ops::Range<i64>) -> String {
    seconds
        .map(|second| {
            format!(
                "ts={} msg=login user=u{second:06}\n",
                1_700_000_000 + second
            )
        })
        .collect()
}

#[test]
fn a_line_that_was_overwritten_in_a_growing_file_is_not_returned_for_its_old_text() {
    let mut node = Node::new(true);
    let (path, content) = (node.get_log_path("a.log"), generate_lines(0..9000));
    append(&path, content.as_bytes());
    mark_idle(&path);
    node.wait_until_indexed();
    // No listing may see the edit without the growth.
    node.close_store();
    let offset = content.find("u004000").unwrap() as u64;
    File::options()
        .write(true)
        .open(&path)
        .unwrap()
        .write_all_at(b"deleted", offset)
        .unwrap();
    append(&path, generate_lines(9000..9001).as_bytes());

    let snapshot = node.open_snapshot();
    let (count, lines) = search_lines(&*snapshot, "msg:login not user:deleted", Window::ALL);
    assert_eq!(lines.len(), 9000);
    assert!(
        count == 9000
            || list_gaps(&*snapshot)
                .iter()
                .any(|gap| gap.reason == GapReason::Damaged)
    );
    assert_eq!(
        search_lines(&*node.open_snapshot(), "user:deleted", Window::ALL).0,
        1
    );
}

#[test]
fn a_checksum_error_is_a_gap_for_every_window_of_its_archive() {
    let mut archive = compress_gzip(generate_lines(0..60_000).as_bytes());
    let checksum_index = archive.len() - 8;
    archive[checksum_index] ^= 1;
    for is_indexed in [false, true] {
        let mut node = Node::new(is_indexed);
        append(&node.get_log_path("a.log.1.gz"), &archive);
        let window = Window {
            since: 1_700_000_100 * SECOND,
            until: 1_700_000_110 * SECOND,
        };
        for round in 0..4 {
            let snapshot = node.open_snapshot();
            assert_eq!(search_lines(&*snapshot, "login", window).0, 10);
            assert!(
                snapshot
                    .get_report(window)
                    .gaps
                    .iter()
                    .any(|gap| gap.reason == GapReason::Damaged)
            );
            node.wait_until_indexed();
            if round == 2 {
                node.close_store();
            }
        }
    }
}

#[test]
fn copytruncate_during_a_query_loses_only_the_lines_that_it_destroys() {
    let copied_count = 8990;
    // The index decides the first filter. The second makes the search read the log.
    for (is_indexed, filter) in [
        (false, "login"),
        (true, "login"),
        (true, r#"~"n user=u\d+""#),
    ] {
        let mut node = Node::new(is_indexed);
        let path = node.get_log_path("a.log");
        append(&path, generate_lines(0..9000).as_bytes());
        mark_idle(&path);
        node.wait_until_indexed();
        let snapshot = node.open_snapshot();
        let copy = generate_lines(0..copied_count);
        append(&node.get_log_path("a.log.1"), copy.as_bytes());
        File::create(&path).unwrap();

        let (_, lines) = search_lines(&*snapshot, filter, Window::ALL);
        assert_eq!(lines.len() as i64, copied_count, "{is_indexed}, {filter}");
        let gaps = list_gaps(&*snapshot);
        assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.reason == GapReason::Gone));
    }
}
