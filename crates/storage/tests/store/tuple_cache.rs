//! The tuples of steps and the IDs of blocks are kept for later queries, which changes no answer.

use crate::indexer::{Node, create_content, get_trace_id};
use crate::support::*;
use insitu_formats::fingerprint_trace_id;
use insitu_model::run_tuples::RunTuples;
use insitu_model::store::{LogStore, StepScan, TupleRun, Work};
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The sorted time, fingerprint and steps of each tuple, and the bytes of index and log that were read.
fn read_steps(
    store: &dyn LogStore,
    filters: [&str; 2],
    window: Window,
) -> (Vec<(i64, u64, u16)>, u64) {
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let count_bytes = || {
        work.index_bytes_read.load(Ordering::Relaxed) + work.log_bytes_read.load(Ordering::Relaxed)
    };
    let initial_bytes = count_bytes();
    let steps = filters.map(|filter| StepScan {
        filter: parse_filter(filter).unwrap(),
        window,
    });
    let runs = snapshot.count_steps(&steps, u64::MAX).runs.unwrap();
    let tuples = runs.iter().flat_map(|run| &run.tuples);
    let mut tuples =
        Vec::from_iter(tuples.map(|tuple| (tuple.time, tuple.fingerprint, tuple.steps)));
    tuples.sort_unstable();
    (tuples, count_bytes() - initial_bytes)
}

#[test]
fn a_repeated_step_reads_nothing_and_other_steps_and_windows_stay_right() {
    let node = Node::new(0);
    write_log(&node.logs.join("app.log"), &create_content(0..20_000));
    let store = open_indexed(&node.logs, node.index.clone());
    let scanning = open_scanning(&node.logs);
    let (all, _) = read_steps(&*scanning, ["retrying", "retrying"], Window::ALL);
    let get_window = |first: usize, last: usize| Window {
        since: all[first].0,
        until: all[last].0,
    };
    for (filters, window, is_cached) in [
        (["retrying", "level:fatal"], get_window(100, 300), false),
        (["retrying", "level:fatal"], get_window(150, 250), true),
        (["retrying", "node:other"], get_window(100, 300), true),
        (["retrying", "level:fatal"], get_window(99, 300), false),
        (["retrying", "level:fatal"], get_window(99, 301), false),
        (["level:fatal", "retrying"], get_window(150, 250), false),
        (["not retrying", "level:fatal"], get_window(150, 250), false),
        (["~\"retry\"", "retrying"], Window::ALL, false),
        (["~\"retry\"", "retrying"], get_window(7, 8), true),
        (["~\"retrx\"", "retrying"], get_window(7, 8), false),
        (["retry*", "retrying"], get_window(7, 8), false),
        (["*etry*", "retrying"], get_window(7, 8), false),
    ] {
        let (tuples, byte_count) = read_steps(&*store, filters, window);
        assert!(!tuples.is_empty());
        assert_eq!(
            tuples,
            read_steps(&*scanning, filters, window).0,
            "{filters:?}"
        );
        assert_eq!(byte_count == 0, is_cached, "{filters:?} {window:?}");
    }
}

#[test]
fn repeated_fetches_stop_reading_their_blocks_columns() {
    let node = Node::new(0);
    write_log(&node.logs.join("app.log"), &create_content(0..20_000));
    let store = open_indexed(&node.logs, node.index.clone());
    let scanning = open_scanning(&node.logs);
    let fetch = |store: &dyn LogStore, first_number: u64| {
        let numbers = [first_number, first_number + 9_000, 19_999];
        let get_fingerprint = |number| fingerprint_trace_id(SEED, get_trace_id(number).as_bytes());
        let fingerprints = numbers.map(|number| get_fingerprint(number).unwrap());
        let work = Arc::new(Work::default());
        let lines = Mutex::new(Vec::new());
        let snapshot = store.open_snapshot(work.clone());
        snapshot.read_traces(&fingerprints, Window::ALL, &[], &|found| {
            lines.lock().extend(found);
            ControlFlow::Continue(())
        });
        let mut lines = lines.into_inner();
        lines.sort_by_key(|(_, line)| line.position);
        (lines, work.index_bytes_read.load(Ordering::Relaxed))
    };
    let byte_counts = [0, 10, 20, 30, 40, 0].map(|first_number| {
        let (lines, byte_count) = fetch(&*store, first_number);
        assert!(lines.len() >= 3 && lines == fetch(&*scanning, first_number).0);
        byte_count
    });
    assert!(byte_counts[5] < byte_counts[1] / 3, "{byte_counts:?}");
}

#[test]
fn queries_share_the_batches_inside_their_windows_in_file_order() {
    let node = Node::new(0);
    write_log(&node.logs.join("app.log"), &create_content(0..60_000));
    let store = open_indexed(&node.logs, node.index.clone());
    let scanning = open_scanning(&node.logs);
    let count_step = |store: &dyn LogStore, window| {
        let filter = parse_filter("not retrying").unwrap();
        let snapshot = store.open_snapshot(Arc::default());
        let steps = snapshot.count_steps(&[StepScan { filter, window }], u64::MAX);
        let mut runs = steps.runs.unwrap();
        runs.sort_by_key(|run| run.position);
        for [run, next] in runs.array_windows() {
            assert!(run.position + run.tuples.len() as u64 <= next.position);
        }
        let is_shared = |run: &&TupleRun| matches!(run.tuples, RunTuples::Shared(_));
        let shared_count: usize = (runs.iter().filter(is_shared).map(|run| run.tuples.len())).sum();
        let tuples = Vec::from_iter(runs.iter().flat_map(|run| &run.tuples).copied());
        (steps.counts, tuples, shared_count)
    };
    let (_, all, _) = count_step(&*store, Window::ALL);
    let window = Window {
        since: all[100].time,
        until: all[all.len() - 100].time,
    };
    let (counts, tuples, shared_count) = count_step(&*store, window);
    let (expected_counts, expected_tuples, _) = count_step(&*scanning, window);
    assert!(counts == expected_counts && tuples == expected_tuples);
    assert!(
        (tuples.len() / 2..tuples.len()).contains(&shared_count),
        "{shared_count}"
    );
}
