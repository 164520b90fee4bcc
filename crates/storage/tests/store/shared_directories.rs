//! Trace directories that several segments share: their reads, their size and their loss.

use crate::indexer::{Node, create_content, get_trace_id};
use crate::support::*;
use insitu_formats::fingerprint_trace_id;
use insitu_model::store::{LogStore, Work};
use insitu_query::time::Window;
use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const FILE_COUNT: u64 = 8;
const FILE_LINES: u64 = 15_000;

/// The budget limits the size of a merge, which leaves several full segments.
fn create_node() -> Node {
    let mut node = Node::new(0);
    for index in 0..FILE_COUNT {
        let content = create_content(index * FILE_LINES..(index + 1) * FILE_LINES);
        write_log(
            &node.logs.join(format!("app.log.{}", FILE_COUNT - index)),
            &content,
        );
    }
    node.index.max_bytes = 2 << 20;
    node
}

/// A shared directory is written after its members.
fn get_directory_path(node: &Node) -> PathBuf {
    list_segments(&node.index.directory).pop().unwrap()
}

/// Whether the lookup of an absent trace saves at least three reads. Small segments keep their own directories.
fn is_lookup_shared(store: &dyn LogStore, node: &Node) -> bool {
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let before = work.progress.load(Ordering::Relaxed);
    let fingerprint = fingerprint_trace_id(SEED, b"0123456789abcdef").unwrap();
    snapshot.read_traces(&[fingerprint], Window::ALL, &[], &|_| {
        ControlFlow::Continue(())
    });
    let read_count = work.progress.load(Ordering::Relaxed) - before;
    read_count + 3 < list_segments(&node.index.directory).len() as u64
}

#[track_caller]
fn assert_equals_scan(store: &dyn LogStore, node: &Node, case: &str) {
    for filter in [
        "retrying".to_owned(),
        format!("trace_id:{}", get_trace_id(FILE_COUNT * FILE_LINES - 50)),
    ] {
        let query = Query::new(&filter, "route");
        assert_same_answer(
            &run_query(store, &query),
            &run_query(&*open_scanning(&node.logs), &query),
            case,
        );
    }
}

#[test]
fn full_segments_share_the_reads_of_a_lookup() {
    let node = create_node();
    for case in ["built", "reopened"] {
        let store = node.open();
        assert!(is_lookup_shared(&*store, &node), "{case}");
        assert_equals_scan(&*store, &node, case);
    }
}

#[test]
fn deleted_logs_shrink_the_directory_and_then_free_it() {
    let node = create_node();
    let store = node.open();
    let get_size =
        || fs::metadata(get_directory_path(&node)).map_or(u64::MAX, |metadata| metadata.len());
    let (first_path, first_size) = (get_directory_path(&node), get_size());
    (3..=FILE_COUNT)
        .for_each(|number| fs::remove_file(node.logs.join(format!("app.log.{number}"))).unwrap());
    wait_until(|| !first_path.exists() && get_size() < first_size / 2);
    assert_equals_scan(&*store, &node, "after deletion");
    (1..3).for_each(|number| fs::remove_file(node.logs.join(format!("app.log.{number}"))).unwrap());
    wait_until(|| list_segments(&node.index.directory).is_empty());
}

#[test]
fn a_lost_or_damaged_directory_costs_no_answer_and_is_replaced() {
    let node = create_node();
    for is_lost in [true, false] {
        drop(node.open());
        let path = get_directory_path(&node);
        let mut bytes = fs::read(&path).unwrap();
        let length = bytes.len();
        bytes[..length * 3 / 4].fill(0);
        if is_lost {
            fs::remove_file(&path)
        } else {
            fs::write(&path, &bytes)
        }
        .unwrap();
        let store = node.open();
        assert_equals_scan(&*store, &node, &format!("is_lost = {is_lost}"));
        wait_until(|| fs::read(&path).ok().as_ref() != Some(&bytes));
        wait_until(|| is_lookup_shared(&*store, &node));
    }
}

#[test]
fn repeated_lookups_of_many_traces_stop_reading_for_absent_ones() {
    let node = create_node();
    let store = open_indexed(&node.logs, node.index.clone());
    let look_up = |numbers: std::ops::Range<u64>| {
        let get_fingerprint = |number| fingerprint_trace_id(SEED, get_trace_id(number).as_bytes());
        let fingerprints = Vec::from_iter(numbers.step_by(300).filter_map(get_fingerprint));
        let work = Arc::new(Work::default());
        let line_count = AtomicUsize::new(0);
        let snapshot = store.open_snapshot(work.clone());
        snapshot.read_traces(&fingerprints, Window::ALL, &[], &|lines| {
            line_count.fetch_add(lines.len(), Ordering::Relaxed);
            ControlFlow::Continue(())
        });
        let index_bytes = work.index_bytes_read.load(Ordering::Relaxed);
        (line_count.into_inner(), index_bytes)
    };
    let present = 0..FILE_COUNT * FILE_LINES;
    let absent = 1_000_000..1_030_000;
    let (_, unfiltered_bytes) = look_up(absent.clone());
    let (expected_count, _) = look_up(present.clone());
    assert!(expected_count >= 400);
    wait_until(|| look_up(absent.clone()).1 < unfiltered_bytes / 4);
    assert_eq!(look_up(present).0, expected_count);
}
