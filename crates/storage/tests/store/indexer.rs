//! The index's life on disk: what it covers, its budget, and what happens when it or its disk fails.

use crate::random::LogGenerator;
use crate::support::*;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::store::LogStore;
use insitu_query::filter::Filter;
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use insitu_storage::{IndexConfig, StoreConfig, open_store};
use rand::prelude::*;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tempfile::TempDir;

pub fn get_trace_id(line_number: u64) -> String {
    format!(
        "{:016x}",
        (line_number / 3 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    )
}

/// About 150 bytes. One line in 50 is a retry.
fn format_line(number: u64) -> String {
    let (level, message) = match number % 50 {
        0 => ("warn", "retrying charge".to_owned()),
        _ => (
            "info",
            format!("charged order o-{}", 10_000_000 + number * 7),
        ),
    };
    let tenant = number % 500;
    let (time, trace) = (1_700_000_000_000 + number * 10, get_trace_id(number));
    format!(
        "{{\"ts\":{time},\"level\":\"{level}\",\"trace_id\":\"{trace}\",\"msg\":\"{message}\",\"route\":\"/v2/pay\",\"tenant\":\"t-{tenant}\",\"wait\":{}}}\n",
        number % 1000
    )
}

pub fn create_content(numbers: std::ops::Range<u64>) -> Vec<u8> {
    numbers.map(format_line).collect::<String>().into_bytes()
}

pub struct Node {
    _root: TempDir,
    pub logs: PathBuf,
    pub index: IndexConfig,
}

impl Node {
    pub fn new(line_count: u64) -> Node {
        let root = tempfile::tempdir().unwrap();
        let (logs, index) = (
            root.path().join("logs"),
            create_index_config(&root.path().join("index")),
        );
        fs::create_dir(&logs).unwrap();
        write_log(&logs.join("app.log"), &create_content(0..line_count));
        Node {
            _root: root,
            logs,
            index,
        }
    }

    pub fn open(&self) -> Arc<dyn LogStore> {
        open_indexed(&self.logs, self.index.clone())
    }

    fn get_segment_bytes(&self) -> u64 {
        list_segments(&self.index.directory)
            .iter()
            .filter_map(|path| fs::metadata(path).ok())
            .map(|metadata| metadata.len())
            .sum()
    }
}

#[test]
fn covered_filters_read_no_log_bytes() {
    let node = Node::new(50_000);
    let store = node.open();
    let cases = [
        ("retrying", 1_000),
        ("service:app level:info", 49_000),
        ("route:\"/v2/pay\" wait>=990", 500),
        ("o-99999999", 0),
        ("tenant:t-204", 100),
        ("not charged", 1_000),
        ("not tenant:t-204", 49_900),
        ("tenant:t-204 wait>500", 50),
        ("retrying (tenant:t-50 or wait<1)", 150),
    ];
    for (filter, expected_count) in cases {
        assert_eq!(
            count_matches(&*store, filter),
            (expected_count, 0),
            "{filter}"
        );
    }
    let (count, log_bytes) = count_matches(&*store, "o-10000007");
    assert_eq!(count, 1);
    assert!(log_bytes < 2 << 20, "a rare word read {log_bytes} bytes");
}

#[test]
fn a_list_of_more_than_64_values_reads_only_its_matches() {
    let node = Node::new(50_000);
    let filter = (100..200)
        .map(|tenant| format!("tenant:t-{tenant}"))
        .collect::<Vec<_>>()
        .join(" or ");
    let store = node.open();
    let (count, log_bytes) = count_matches(&*store, &filter);
    assert_eq!(count, 10_000);
    assert!(
        log_bytes < store.get_status().log_bytes / 5,
        "it read {log_bytes} bytes"
    );
}

#[test]
fn a_restart_and_compression_keep_the_index_and_deletion_frees_it() {
    let node = Node::new(30_000);
    drop(node.open());
    let segments = list_segments(&node.index.directory);
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    assert_eq!(count_matches(&*store, "retrying"), (600, 0));
    write_log(&node.logs.join("app.log.1.gz"), &create_content(0..30_000));
    fs::remove_file(node.logs.join("app.log")).unwrap();
    wait_until_indexed(&*store);
    assert_eq!(count_matches(&*store, "retrying"), (600, 0));
    assert_eq!(list_segments(&node.index.directory), segments);
    fs::remove_file(node.logs.join("app.log.1.gz")).unwrap();
    wait_until(|| list_segments(&node.index.directory).is_empty());
}

#[test]
fn field_counts_lack_the_events_of_files_that_a_merge_has_dropped() {
    let node = Node::new(0);
    let get_path = |number: u64| node.logs.join(format!("app.log.{}.gz", 4 - number));
    for number in 0..4 {
        write_log(
            &get_path(number),
            &create_content(number * 5000..(number + 1) * 5000),
        );
    }
    let store = node.open();
    wait_until(|| list_segments(&node.index.directory).len() == 1);
    let segments = list_segments(&node.index.directory);
    (0..3).for_each(|number| fs::remove_file(get_path(number)).unwrap());
    wait_until(|| !segments[0].exists());
    wait_until_indexed(&*store);
    let spec = AggregateSpec {
        by: GroupBy::FieldName,
        ..AggregateSpec::default()
    };
    let [actual, expected] = [store, open_scanning(&node.logs)].map(|store| {
        let snapshot = store.open_snapshot(Arc::default());
        snapshot.aggregate(&Filter::And(Vec::new()), Window::ALL, &spec)
    });
    assert_eq!(actual, expected);
}

#[test]
fn an_index_of_another_seed_or_format_counts_as_absent() {
    let node = Node::new(3_000);
    let query = Query::new("retrying", "route");
    let changes: [fn(&mut StoreConfig); 2] = [
        |config| config.fingerprint_seed += 1,
        |config| config.sources[0].format.fields = [("trace_id".into(), "wait".into())].into(),
    ];
    for change in changes {
        drop(node.open());
        let [indexed, scanning] = [Some(node.index.clone()), None].map(|index| {
            let mut config = create_config(&node.logs, index);
            change(&mut config);
            run_query(&*open_store(config).unwrap(), &query)
        });
        assert_same_answer(&indexed, &scanning, "changed config");
    }
}

#[test]
fn damaged_segments_cost_no_answer_and_are_replaced() {
    let node = Node::new(12_000);
    let queries = ["retrying", "wait>500", "o-10000007"].map(|filter| Query::new(filter, "route"));
    let expected = queries
        .each_ref()
        .map(|query| run_query(&*open_scanning(&node.logs), query));
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..get_seed_count(12) {
        drop(node.open());
        let path = list_segments(&node.index.directory)
            .choose(&mut random)
            .unwrap()
            .clone();
        let mut bytes = fs::read(&path).unwrap();
        // The metadata is in the last few hundred bytes.
        let position = bytes.len() - (bytes.len() as f64).powf(random.random()) as usize;
        match round % 4 {
            0 => bytes.truncate(position),
            1 => bytes[..position].fill(0),
            _ => bytes[position] ^= 1 << random.random_range(0..8),
        }
        fs::write(&path, bytes).unwrap();
        fs::write(
            path.with_extension("partial"),
            "the rest of an interrupted write",
        )
        .unwrap();
        let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
        for (query, expected) in queries.iter().zip(&expected) {
            assert_same_answer(
                &run_query(&*store, query),
                expected,
                &format!("round {round}"),
            );
        }
        assert!(!path.with_extension("partial").exists());
        wait_until(|| count_matches(&*store, "wait>500") == (5_988, 0));
    }
}

#[test]
fn the_budget_keeps_the_newest_content() {
    let mut node = Node::new(100_000);
    fs::rename(node.logs.join("app.log"), node.logs.join("app.log.1")).unwrap();
    write_log(
        &node.logs.join("app.log"),
        &create_content(100_000..200_000),
    );
    node.index.max_bytes = 600_000;
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    wait_until(|| {
        assert!(node.get_segment_bytes() <= node.index.max_bytes);
        store.get_status().index_lag_bytes == 0
    });
    assert!(
        store
            .get_status()
            .notices
            .iter()
            .any(|notice| notice.contains("disk budget"))
    );
    assert_eq!(count_matches(&*store, "retrying").0, 4_000);
    // The scan above has recorded the times of the unindexed chunks.
    let work = std::sync::Arc::new(insitu_model::store::Work::default());
    let window = insitu_query::time::Window {
        since: (1_700_000_000_000 + 190_000 * 10) * 1_000,
        until: i64::MAX,
    };
    assert_eq!(
        find_lines(&*store.open_snapshot(work.clone()), "retrying", window, 0).0,
        200
    );
    assert_eq!(
        work.log_bytes_read
            .load(std::sync::atomic::Ordering::Relaxed),
        0
    );
}

#[test]
fn gzip_checkpoints_count_toward_the_budget() {
    let mut node = Node::new(1);
    write_log(&node.logs.join("app.log.1.gz"), &create_content(1..100_000));
    node.index.max_bytes = 10_000;
    let store = node.open();
    assert_eq!(count_matches(&*store, "retrying").0, 2_000);
    let files = fs::read_dir(node.index.directory.join("files"))
        .into_iter()
        .flatten();
    let cache_bytes: u64 = files
        .filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()))
        .sum();
    assert!(cache_bytes + node.get_segment_bytes() <= node.index.max_bytes);
}

#[test]
fn the_status_has_the_time_range_of_unindexed_files() {
    let node = Node::new(10_000);
    let status = open_scanning(&node.logs).get_status();
    assert_eq!(
        (status.oldest_time, status.newest_time),
        (Some(1_700_000_000_000_000), Some(1_700_000_099_990_000))
    );
}

#[test]
fn nothing_is_written_below_the_free_space_floor() {
    let mut node = Node::new(1_000);
    node.index.min_free_bytes = u64::MAX;
    let store = node.open();
    assert!(store.get_status().notices[0].contains("min_free_bytes"));
    assert_eq!(node.get_segment_bytes(), 0);
    assert_eq!(count_matches(&*store, "retrying").0, 20);
}

#[test]
fn a_failed_write_pauses_indexing_until_the_disk_works_again() {
    let node = Node::new(1_000);
    let store = node.open();
    fs::remove_dir_all(&node.index.directory).unwrap();
    fs::write(&node.index.directory, "not a directory").unwrap();
    write_log(&node.logs.join("other.log"), &create_content(1_000..2_000));
    wait_until(|| {
        store
            .get_status()
            .notices
            .iter()
            .any(|notice| notice.contains("cannot write"))
    });
    assert_eq!(count_matches(&*store, "retrying").0, 40);
    fs::remove_file(&node.index.directory).unwrap();
    wait_until(|| count_matches(&*store, "retrying") == (40, 0));
}

#[test]
fn a_limited_backfill_leaves_answers_complete_and_indexes_fresh_lines() {
    let mut node = Node::new(60_000);
    node.index.backfill_bytes_per_second = Some(1_000);
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    let total_bytes = store.get_status().log_bytes;
    wait_until(|| store.get_status().index_lag_bytes < total_bytes);
    let lag_bytes = store.get_status().index_lag_bytes;
    fs::write(node.logs.join("live.log"), create_content(60_000..61_000)).unwrap();
    wait_until(|| store.get_status().index_lag_bytes <= lag_bytes);
    assert!(store.get_status().index_lag_bytes > total_bytes / 2);
    assert_eq!(count_matches(&*store, "retrying").0, 1_220);
}

#[test]
fn a_live_file_is_indexed_into_few_segments() {
    let node = Node::new(1);
    let store = node.open();
    let mut file = OpenOptions::new()
        .append(true)
        .open(node.logs.join("app.log"))
        .unwrap();
    let mut generator = LogGenerator::new(3);
    for _ in 0..20 {
        file.write_all(&generator.create_log(2, 20_000)).unwrap();
        wait_until(|| store.get_status().index_lag_bytes < 2_000);
    }
    file.write_all(b"2023-11-15T02:00:00.000Z WARN no final newline")
        .unwrap();
    wait_until_indexed(&*store);
    wait_until(|| list_segments(&node.index.directory).len() < 8);
    for filter in ["*", "newline", "retrying or status>=500"] {
        let query = Query::new(filter, "status");
        assert_same_answer(
            &run_query(&*store, &query),
            &run_query(&*open_scanning(&node.logs), &query),
            filter,
        );
    }
}

#[test]
fn a_long_file_is_indexed_from_its_end_and_scanned_in_pieces() {
    let mut node = Node::new(220_000);
    // The rate allows one slice of 1 MiB each second.
    node.index.backfill_bytes_per_second = Some(1 << 20);
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    let total_bytes = store.get_status().log_bytes;
    wait_until(|| store.get_status().index_lag_bytes < total_bytes);
    drop(store);
    // This rate allows one more slice.
    node.index.backfill_bytes_per_second = Some(1);
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    assert_eq!(count_matches(&*store, "retrying").0, 4_400);
    // The scan above has recorded the times of the unindexed chunks.
    let work = std::sync::Arc::new(insitu_model::store::Work::default());
    let window = insitu_query::time::Window {
        since: 0,
        until: (1_700_000_000_000 + 1_000 * 10) * 1_000,
    };
    assert_eq!(
        find_lines(&*store.open_snapshot(work.clone()), "retrying", window, 0).0,
        20
    );
    assert!(
        work.log_bytes_read
            .load(std::sync::atomic::Ordering::Relaxed)
            > 0,
        "the start was indexed first"
    );
    drop(store);
    node.index.backfill_bytes_per_second = None;
    assert_eq!(
        count_matches(&*node.open(), "charged or retrying"),
        (220_000, 0)
    );
}

#[test]
fn outlines_of_the_short_archives_of_several_streams_end_as_one_full_segment() {
    const HOUR_COUNT: u64 = 30;
    const LINE_COUNT: u64 = 3_500;
    let mut node = Node::new(0);
    for (stream, hour) in (0..4).flat_map(|stream| (0..HOUR_COUNT).map(move |hour| (stream, hour)))
    {
        let first_line = hour * 360_000 + stream * LINE_COUNT;
        let path = (node.logs).join(format!("app-{stream}.log.{}.gz", HOUR_COUNT - hour));
        write_log(&path, &create_content(first_line..first_line + LINE_COUNT));
        let modified = UNIX_EPOCH + Duration::from_secs(1_700_000_000 + (hour + 1) * 3_600);
        fs::File::open(path)
            .unwrap()
            .set_modified(modified)
            .unwrap();
    }
    // This rate makes slices short, and limits no build that a query waits for.
    node.index.backfill_bytes_per_second = Some(1);
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    let filter = parse_filter("service:other").unwrap();
    (store.open_snapshot(Arc::default())).wait_for_index(Window::ALL, &[&filter], i64::MIN);
    drop(store);
    assert!(list_segments(&node.index.directory).len() > 16);
    node.index.backfill_bytes_per_second = None;
    let store = node.open();
    assert_eq!(
        count_matches(&*store, "retrying"),
        (4 * HOUR_COUNT * LINE_COUNT / 50, 0)
    );
    // The lag is 0 before the last merge has ended.
    wait_until(|| list_segments(&node.index.directory).len() == 1);
}

#[test]
fn a_parallel_backfill_equals_a_scan() {
    for style in [0, 2, 4, 5] {
        let mut node = Node::new(0);
        write_log(
            &node.logs.join("app.log"),
            &LogGenerator::new(2).create_log(style, 3_500_000),
        );
        // The budget makes slices small.
        node.index.max_bytes = 1 << 20;
        let query = Query::new("failed", "level");
        assert_same_answer(
            &run_query(&*node.open(), &query),
            &run_query(&*open_scanning(&node.logs), &query),
            "slices",
        );
    }
}
