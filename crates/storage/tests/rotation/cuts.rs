//! A log that is cut short, and a line that a rotation cuts.

use crate::ambiguous::{check_gap, count_matches, format_time, write_log};
use crate::support::{MIDNIGHT, Node, list_gaps, set_modified};
use insitu_query::time::{MINUTE, SECOND, Window};

#[test]
fn a_log_that_is_cut_short_in_its_unindexed_part_has_a_gap() {
    // The second case loses only events with the timestamp of the last remaining one.
    for (step, kept_count) in [(MINUTE, 100), (0, 150), (SECOND, 199), (MINUTE, 1)] {
        let get_time = |index: usize| MIDNIGHT + index as i64 * step;
        let format_line = |index| format_time(get_time(index), "UTC", "%FT%TZ INFO served\n");
        let text = String::from_iter((0..200).map(format_line));
        let mut node = Node::new(false);
        write_log(&node, "a.log", &text, get_time(199) + SECOND / 2);
        assert_eq!(list_gaps(&*node.open_snapshot()), []);
        let path = node.get_log_path("a.log");
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        file.set_len((text.len() / 200 * kept_count) as u64)
            .unwrap();
        set_modified(&path, get_time(199) + MINUTE);
        let snapshot = node.open_snapshot();
        let contents = snapshot.list_deleted_content(Window::ALL, &[]);
        for index in kept_count..200 {
            assert!(
                (contents.iter()).any(|lost| lost.is_hole && lost.window.contains(get_time(index))),
                "line {index} of {kept_count}: {contents:?}"
            );
        }
    }
}

fn create_rotated_node(older: &str, newer: &str) -> Node {
    let node = Node::new(true);
    write_log(&node, "a.log.1", older, MIDNIGHT);
    write_log(&node, "a.log", newer, MIDNIGHT + SECOND);
    node
}

#[test]
fn a_line_that_a_rotation_may_have_cut_is_a_gap_for_a_match_of_either_part() {
    let lines = ["alice", "bob", "carol", "dave"].map(|name| format!("user {name} paid 12 EUR\n"));
    let text = lines.concat();
    let line_start = lines[0].len() + lines[1].len();
    let mut cases = Vec::from_iter(
        (line_start + 1..line_start + lines[2].len() - 1).map(|offset| text.split_at(offset)),
    );
    let block = "x".repeat(4085) + "\nit was dec";
    cases.push((&block, "lined today\n"));
    for (older, newer) in cases {
        let node = &mut create_rotated_node(older, newer);
        check_gap(node, "*", Window::ALL, "newline");
        assert_eq!(count_matches(node, "absent", Window::ALL), Ok(0));
    }
    let node = &mut create_rotated_node(&text[..line_start + 8], &text[line_start + 8..]);
    check_gap(node, "car", Window::ALL, "newline");
    assert_eq!(count_matches(node, "bob", Window::ALL), Ok(1));
}

/// Assumption A5.
#[test]
fn a_cut_line_that_resembles_no_other_line_has_the_bytes_of_two_runs() {
    let runs = ["checking disks\nok", "start 5\n"];
    let cut_output = "checking disks\nokstart 5\n".split_at(17);
    assert_eq!(<[&str; 2]>::from(cut_output), runs);
    let node = &mut create_rotated_node(runs[0], runs[1]);
    assert_eq!(count_matches(node, "*", Window::ALL), Ok(3));
    check_gap(node, "okstart", Window::ALL, "newline");
}
