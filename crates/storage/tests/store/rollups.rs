//! Aggregates and counts from rollups equal those of a scan, and read little.

use crate::random::{LogGenerator, START_TIME};
use crate::support::*;
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy, UtcOffset};
use insitu_model::late_lines::LateLines;
use insitu_model::store::{LogStore, Snapshot, Work};
use insitu_query::syntax::parse_filter;
use insitu_query::time::{DAY, HOUR, MINUTE, SECOND, Window, format_utc};
use insitu_storage::{IndexConfig, SourcePaths, open_store};
use rand::prelude::*;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The first timestamp of a [`LogGenerator`].
pub const FIRST_TIME: i64 = 1_700_010_000 * SECOND;
pub const FILTERS: [&str; 11] = [
    "*",
    "*",
    "level>=warn",
    "not level:info",
    "service:app",
    "service:pay* or level:error",
    "not service:checkout",
    "level:* node:node-1",
    "region:eu-*",
    "tenant:shared",
    "path:*web*",
];
const KEYS: [&str; 6] = ["service", "level", "node", "region", "tenant", "status"];
const VALUES: [&str; 9] = [
    "item_count",
    "ratio",
    "status",
    "took",
    "wait_ms",
    "waitms",
    "wait_s",
    "client",
    "absent",
];

/// About three hours of untidy events, some of them out of order.
fn create_untidy_log(seed: u64, style: u32) -> Vec<u8> {
    let (mut generator, mut content) = (LogGenerator::new(seed), Vec::new());
    while generator.time < START_TIME + 3 * HOUR {
        generator.write_event(style, &mut content);
        generator.time += generator.random.random_range(-3 * SECOND..10 * SECOND);
    }
    content
}

/// Regular events, of which about one in `odd_interval` has a value that no sketch takes, or an undecided reading.
fn create_regular_log(seed: u64, event_count: i64, odd_interval: u32) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(seed);
    let format_line = |number: i64| {
        let time = format_utc(FIRST_TIME + number * (3 * HOUR / event_count));
        let level = ["info", "info", "warn", "error"]
            .choose(&mut random)
            .unwrap();
        let service = match random.random_range(0..3) {
            0 => String::new(),
            index => format!(r#","service":"{}""#, ["payment", "checkout"][index - 1]),
        };
        let wait = random.random_range(0..300);
        let fields = match random.random_ratio(1, odd_interval) {
            false if wait == 0 => r#""wait_ms":"-""#.to_owned(),
            false if wait == 1 => r#""wait_ms":"2s""#.to_owned(),
            false if wait % 8 > 0 => format!(r#""wait_ms":{wait}"#),
            false => format!(r#""wait_ms":{wait},"took":"{wait}.5ms","ratio":-0.{wait}"#),
            true => (*[
                r#""wait_ms":[1,2]"#,
                r#""wait_ms":"1,200""#,
                r#""wait_ms":3,"waitMs":4"#,
                r#""wait_ms":5,"wait_ms":5"#,
                r#""took":"1m3s""#,
                r#""severity":"debug","app":"other""#,
            ]
            .choose(&mut random)
            .unwrap())
            .to_owned(),
        };
        format!(
            r#"{{"ts":"{time}","level":"{level}"{service},"msg":"done",{fields},"status":200}}"#
        ) + "\n"
    };
    String::from_iter((0..event_count).map(format_line)).into_bytes()
}

fn create_case(random: &mut StdRng) -> (&'static str, Window, AggregateSpec) {
    let mut window = Window::ALL;
    if random.random_bool(0.7) {
        window.since = FIRST_TIME + random.random_range(0..90 * MINUTE);
        window.until = window.since + random.random_range(MINUTE..2 * HOUR);
    }
    let key_count = random.random_range(0..3);
    let keys = Vec::from_iter((0..key_count).map(|_| KEYS.choose(random).unwrap().to_string()));
    let steps = [None, Some(15 * MINUTE), Some(HOUR), Some(DAY)];
    let spec = AggregateSpec {
        top: (key_count == 1 && random.random()).then_some(2),
        by: match key_count {
            0 => GroupBy::Nothing,
            _ => GroupBy::Fields(keys),
        },
        step: *steps.choose(random).unwrap(),
        utc_offsets: vec![UtcOffset {
            since: i64::MIN,
            offset: [0, 0, 30, 7].choose(random).unwrap() * MINUTE,
        }],
        value: (random.random_bool(0.6)).then(|| VALUES.choose(random).unwrap().to_string()),
        distinct: random.random_bool(0.1).then(|| "service".into()),
        ..AggregateSpec::default()
    };
    (FILTERS.choose(random).unwrap(), window, spec)
}

fn run_case(
    snapshot: &dyn Snapshot,
    (filter, window, spec): &(&str, Window, AggregateSpec),
) -> (Aggregate, impl PartialEq + std::fmt::Debug + use<>) {
    let aggregate = snapshot.aggregate(&parse_filter(filter).unwrap(), *window, spec);
    let lines = [0, 3].map(|limit| find_lines(snapshot, filter, *window, limit));
    let gaps = snapshot.get_report(*window).gaps.into_iter();
    let gaps = Vec::from_iter(gaps.map(|gap| (gap.reason, gap.window)));
    (aggregate, (lines, gaps))
}

/// Compares random cases, some of them without late lines.
fn assert_equal_stores(actual: &dyn LogStore, expected: &dyn LogStore, seed: u64, count: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..count {
        let case = create_case(&mut random);
        let late_since = FIRST_TIME + random.random_range(0..12 * HOUR);
        let [actual, expected] = [actual, expected].map(|store| {
            let snapshot = store.open_snapshot(Arc::default());
            let files = snapshot.list_files().into_iter();
            snapshot.exclude_late_lines(&LateLines {
                window: Window::at(late_since).widen(0, 20 * MINUTE),
                listed_lengths: files.map(|file| (file.generation, 100_000)).collect(),
            });
            run_case(&*snapshot, &case)
        });
        assert_eq!(actual, expected, "seed {seed}, {case:?}");
    }
}

/// Writes `content` as two generations, the older one compressed.
pub fn write_stream(logs: &Path, name: &str, content: &[u8]) {
    let middle = content.len() / 2;
    let end = middle + memchr::memchr(b'\n', &content[middle..]).unwrap() + 1;
    write_log(&logs.join(format!("{name}.log.2.gz")), &content[..end]);
    write_log(&logs.join(format!("{name}.log.1")), &content[end..]);
}

#[test]
fn rollups_equal_a_scan() {
    for seed in 0..get_seed_count(5) {
        let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        write_stream(logs.path(), "web", &create_regular_log(seed, 5_000, 2_000));
        if seed % 2 == 0 {
            write_stream(
                logs.path(),
                "app",
                &create_untidy_log(seed, seed as u32 / 2 % 5),
            );
        }
        // The rate limit makes builds small, so that this index is the result of merges.
        let config = IndexConfig {
            backfill_bytes_per_second: (seed % 3 == 0).then_some(1 << 20),
            ..create_index_config(index.path())
        };
        let (store, scanning) = (
            open_indexed(logs.path(), config),
            open_scanning(logs.path()),
        );
        assert_equal_stores(&*store, &*scanning, seed, 25);
        // The segment still has the cells of this file.
        fs::remove_file(logs.path().join("web.log.2.gz")).unwrap();
        let [store, scanning] = [store, scanning];
        let case = ("*", Window::ALL, AggregateSpec::default());
        let [actual, expected] =
            [store, scanning].map(|store| run_case(&*store.open_snapshot(Arc::default()), &case).0);
        assert_eq!(actual, expected);
    }
}

#[test]
fn a_rollup_has_only_the_cells_of_the_access_group() {
    let root = tempfile::tempdir().unwrap();
    let [indexed, scanning] = [true, false].map(|is_indexed| {
        let index = is_indexed.then(|| create_index_config(&root.path().join("index")));
        let mut config = create_config(root.path(), index);
        let source = config.sources.remove(0);
        for (seed, group) in [(1, "sales"), (2, "billing")] {
            let logs = root.path().join(group);
            if is_indexed {
                fs::create_dir(&logs).unwrap();
                write_log(
                    &logs.join("app.log"),
                    &create_regular_log(seed, 2_000, 2_000),
                );
            }
            config.sources.push(source.clone());
            let added = config.sources.last_mut().unwrap();
            (added.paths, added.group) = (SourcePaths::Directory(logs), Some(group.into()));
        }
        open_store(config).unwrap()
    });
    wait_until_indexed(&*indexed);
    assert_eq!(list_segments(&root.path().join("index")).len(), 1);
    let [indexed, scanning] = [indexed, scanning].map(|it| it.limit_to_groups(&["sales".into()]));
    assert_eq!(count_matches(&*indexed, "*").0, 2_000);
    assert_equal_stores(&*indexed, &*scanning, 0, 20);
}

fn create_percentile_case(window: Window) -> (&'static str, Window, AggregateSpec) {
    let spec = AggregateSpec {
        by: GroupBy::Fields(vec!["service".into()]),
        step: Some(HOUR),
        value: Some("wait_ms".into()),
        ..AggregateSpec::default()
    };
    ("level:error", window, spec)
}

#[test]
fn aggregates_read_only_the_blocks_at_the_ends_of_the_window() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write_log(
        &logs.path().join("app.log"),
        &create_regular_log(0, 120_000, u32::MAX),
    );
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    let count_bytes = |(filter, window, spec): (&str, Window, AggregateSpec)| {
        let work = Arc::new(Work::default());
        (store.open_snapshot(work.clone())).aggregate(
            &parse_filter(filter).unwrap(),
            window,
            &spec,
        );
        work.index_bytes_read.load(Ordering::Relaxed)
    };
    let window = Window {
        since: FIRST_TIME + 10 * MINUTE,
        until: FIRST_TIME + 170 * MINUTE,
    };
    let count_spec = AggregateSpec::default();
    let rollup_count_bytes = count_bytes(("level:error", window, count_spec));
    assert!(rollup_count_bytes < 24 << 10, "{rollup_count_bytes}");
    let (_, _, spec) = create_percentile_case(window);
    let column_bytes = count_bytes(("level:error done", window, spec));
    let rollup_bytes = count_bytes(create_percentile_case(window));
    assert!(
        rollup_bytes < column_bytes / 2,
        "{rollup_bytes} of {column_bytes}"
    );
}

#[test]
fn a_damaged_rollup_costs_no_answer() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write_log(
        &logs.path().join("app.log"),
        &create_regular_log(0, 2_000, u32::MAX),
    );
    let config = create_index_config(index.path());
    let case = create_percentile_case(Window::at(FIRST_TIME + HOUR).widen(50 * MINUTE, HOUR));
    let expected = run_case(
        &*open_scanning(logs.path()).open_snapshot(Arc::default()),
        &case,
    );
    for twentieth in 0..20 {
        drop(open_indexed(logs.path(), config.clone()));
        let path = &list_segments(index.path())[0];
        let mut bytes = fs::read(path).unwrap();
        let position = bytes.len() * (2 * twentieth + 1) / 40;
        bytes[position] ^= 1;
        fs::write(path, bytes).unwrap();
        let store = open_store(create_config(logs.path(), Some(config.clone()))).unwrap();
        let actual = run_case(&*store.open_snapshot(Arc::default()), &case);
        assert_eq!(actual, expected, "byte {position}");
        drop(store);
        list_segments(index.path())
            .iter()
            .for_each(|path| fs::remove_file(path).unwrap());
    }
}
