//! Which files of a stream share a run, in which positions order the events.

use crate::support::{MIDNIGHT, Node, append, compress_gzip, search_lines, set_modified};
use insitu_model::record::Line;
use insitu_query::time::{DAY, MILLISECOND, Window};
use rand::prelude::*;
use std::collections::BTreeSet;

fn format_lines(milliseconds: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let format_line = |time: u32| {
        let (minute, second) = (time / 60_000, time / 1000 % 60);
        let fraction = time % 1000;
        format!("2024-03-05T00:{minute:02}:{second:02}.{fraction:03}Z INFO job accepted\n")
    };
    let lines: String = milliseconds.into_iter().map(format_line).collect();
    lines.into_bytes()
}

/// The lines of `files` in the order of their streams and positions, which must be the same with an index.
fn list_lines(files: &[(String, Vec<u32>)]) -> Vec<Line> {
    let [scanned, indexed] = [false, true].map(|is_indexed| {
        let mut node = Node::new(is_indexed);
        for (name, milliseconds) in files {
            let mut content = format_lines(milliseconds.iter().copied());
            if name.ends_with(".gz") {
                content = compress_gzip(&content);
            }
            append(&node.get_log_path(name), &content);
            set_modified(&node.get_log_path(name), MIDNIGHT + DAY);
        }
        node.wait_until_indexed();
        let (_, mut lines) = search_lines(&*node.open_snapshot(), "*", Window::ALL);
        lines.sort_by_key(|line| (line.stream, line.position));
        lines
    });
    let get_order = |line: &Line| (line.stream, line.position, line.key.time);
    assert!(
        scanned
            .iter()
            .map(get_order)
            .eq(indexed.iter().map(get_order))
    );
    indexed
}

#[track_caller]
fn check_run_count(files: &[(&str, &[u32])], expected: usize) {
    let files = files
        .iter()
        .map(|(name, times)| (name.to_string(), times.to_vec()));
    let lines = list_lines(&Vec::from_iter(files));
    let streams: BTreeSet<_> = lines.iter().map(|line| line.stream).collect();
    assert_eq!(streams.len(), expected);
}

#[test]
fn rotations_share_a_run_unless_their_times_overlap() {
    for older in ["a.log.1", "a.log.1.gz", "a.log-20240305"] {
        check_run_count(&[(older, &[1, 5]), ("a.log", &[5, 9])], 1);
        check_run_count(&[(older, &[1, 6]), ("a.log", &[5, 9])], 2);
        check_run_count(&[(older, &[1, 6, 2]), ("a.log", &[5, 9])], 2);
        check_run_count(&[(older, &[1, 5]), ("a.log", &[6, 4, 9])], 2);
    }
}

#[test]
fn overlap_splits_a_stream_only_where_it_is() {
    let long_file = Vec::from_iter(100..20_000);
    check_run_count(
        &[
            ("a.log.3.gz", &[1, 100]),
            ("a.log.2.gz", &long_file),
            ("a.log.1", &[19_998, 30_000]),
            ("a.log", &[30_000]),
        ],
        2,
    );
}

#[test]
fn files_of_process_ids_are_never_one_run() {
    check_run_count(&[("a.log.7311", &[1, 5]), ("a.log.7312", &[5, 9])], 2);
}

/// Workers write in time order, and each reopens the log after its own delay.
#[test]
fn positions_never_contradict_the_order_of_writing() {
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut files = ["a.log.3.gz", "a.log.2.gz", "a.log.1", "a.log"]
            .map(|name| (name.to_owned(), Vec::new()));
        let delays = [(); 4].map(|_| [0, 1, 2].map(|_| random.random_range(0..2) * 150));
        for time in 0..1600u32 {
            let worker = random.random_range(0..3);
            let rotation_count = (time / 400) as usize;
            let has_reopened = rotation_count == 0 || time % 400 >= delays[rotation_count][worker];
            files[rotation_count - usize::from(!has_reopened)]
                .1
                .push(time);
        }
        let lines = list_lines(&files);
        assert_eq!(lines.len(), 1600);
        for [first, second] in lines.array_windows() {
            let is_in_order = first.key.time + MILLISECOND <= second.key.time;
            assert!(first.stream != second.stream || is_in_order, "seed {seed}");
        }
    }
}
