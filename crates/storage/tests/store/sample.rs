//! The stored sample gives the tuples of the sampled traces from a small part of the index.

use crate::support::{SEED, create_index_config, open_indexed, open_scanning, write_log};
use insitu_model::sample::TraceSample;
use insitu_model::store::{LogStore, StepScan, Tuple, TupleRun, Work};
use insitu_query::fingerprint_trace_id;
use insitu_query::syntax::parse_filter;
use insitu_query::time::{SECOND, Window};
use insitu_storage::IndexConfig;
use parking_lot::Mutex;
use rand::prelude::*;
use std::fmt::Write;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const EVENT_COUNT: u64 = 60_000;
/// 2023-11-15T01:00:00Z.
const START_TIME: i64 = 1_700_010_000 * SECOND;
const FILTERS: [&str; 7] = [
    "*",
    "level:error",
    "customer:c-3",
    "duration_ms>900",
    "customer:c-1 level:info",
    r#"message~"item 1[0-9]+7 ""#,
    r#"~"item \d*99""#,
];

/// `format_ids` gives the ID fields of the event with an index.
fn create_log(format_ids: impl Fn(u64) -> String) -> String {
    let mut random = StdRng::seed_from_u64(1);
    let mut log = String::new();
    for index in 0..EVENT_COUNT {
        writeln!(
            log,
            r#"{{"ts":"2023-11-15T01:{:02}:{:02}.{:03}Z","level":"{}","msg":"item {index} stored",{}"customer":"c-{}","duration_ms":{}}}"#,
            index / 1_200,
            index / 20 % 60,
            index % 20 * 50,
            if random.random_bool(0.04) { "error" } else { "info" },
            format_ids(index),
            random.random_range(1..300) / random.random_range(1..60),
            random.random_range(0..1_000),
        )
        .unwrap();
    }
    log
}

fn format_trace_id(trace: u64) -> String {
    format!("{:032x}", u128::from(trace + 1) << 70 | u128::from(trace))
}

/// The sampled tuples in file order, and the index bytes that were read for them.
fn read_sample(store: &dyn LogStore, filter: &str, uses_stored_sample: bool) -> (Vec<Tuple>, u64) {
    let window = Window {
        since: START_TIME + 100 * SECOND,
        until: START_TIME + 2_900 * SECOND,
    };
    let filter = parse_filter(filter).unwrap();
    let steps = [StepScan { filter, window }];
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let runs = Mutex::new(Vec::new());
    let add_run = |run: &TupleRun| {
        runs.lock().push(run.clone());
        ControlFlow::Continue(())
    };
    match uses_stored_sample {
        true => snapshot.read_sample_tuples(&steps, &add_run),
        false => snapshot.read_tuples(&steps, None, &add_run),
    }
    let mut runs = runs.into_inner();
    runs.sort_by_key(|run| run.position);
    let tuples = runs.into_iter().flat_map(|run| run.tuples.to_vec());
    let sampled = tuples.filter(|tuple| TraceSample::STORED.contains(tuple.fingerprint));
    (sampled.collect(), work.index_bytes_read.load(Relaxed))
}

/// Compares each filter's sample with that of a scan. Returns the index bytes for the sample and for all tuples.
fn check_samples(log: &str) -> (u64, u64) {
    let root = tempfile::tempdir().unwrap();
    let logs = root.path().join("logs");
    std::fs::create_dir(&logs).unwrap();
    write_log(&logs.join("app.log.1"), log.as_bytes());
    let scanning = open_scanning(&logs);
    // The rate limit makes builds small, so that the index is the result of merges.
    let config = IndexConfig {
        backfill_bytes_per_second: Some(4 << 20),
        ..create_index_config(&root.path().join("index"))
    };
    let indexed = open_indexed(&logs, config);
    for filter in FILTERS {
        let expected = read_sample(&*scanning, filter, false).0;
        assert_eq!(read_sample(&*indexed, filter, true).0, expected, "{filter}");
    }
    let (sample, sample_bytes) = read_sample(&*indexed, "duration_ms>100", true);
    assert!(sample.len() > 100);
    (
        sample_bytes,
        read_sample(&*indexed, "duration_ms>100", false).1,
    )
}

#[test]
fn sample_equals_that_of_a_scan_and_reads_little() {
    let (sample_bytes, all_bytes) = check_samples(&create_log(|index| match index % 10 {
        0 => String::new(),
        1 => format!(
            r#""request_id":"{}","#,
            format_trace_id(index + EVENT_COUNT)
        ),
        _ => format!(r#""trace_id":"{}","#, format_trace_id(index / 3)),
    }));
    assert!(
        sample_bytes * 20 < all_bytes,
        "{sample_bytes} of {all_bytes}"
    );
}

#[test]
fn sample_has_a_hot_trace_and_events_of_several_traces() {
    let is_sampled = |id: &String| {
        TraceSample::STORED.contains(fingerprint_trace_id(SEED, id.as_bytes()).unwrap())
    };
    let sampled_id = (0..).map(format_trace_id).find(is_sampled).unwrap();
    check_samples(&create_log(|index| match index < EVENT_COUNT / 2 {
        true => format!(r#""trace_id":"{sampled_id}","#),
        false => format!(r#""trace_id":"{}","#, format_trace_id(index)),
    }));
    check_samples(&create_log(|index| {
        let ids = [index, index + EVENT_COUNT].map(format_trace_id);
        format!(r#""trace_id":["{}","{}"],"#, ids[0], ids[1])
    }));
}
