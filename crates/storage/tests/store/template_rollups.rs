//! Templates from rollups equal those of a scan, and read little of the logs.

use crate::random::{LogGenerator, START_TIME};
use crate::rollups::{FILTERS, FIRST_TIME, write_stream};
use crate::support::*;
use insitu_model::causes::histogram::Series;
use insitu_model::causes::templates::TemplateStats;
use insitu_model::late_lines::LateLines;
use insitu_model::store::{LogStore, Work};
use insitu_query::syntax::parse_filter;
use insitu_query::time::{HOUR, MINUTE, SECOND, Window, format_utc};
use insitu_storage::{IndexConfig, SourcePaths, open_store};
use rand::prelude::*;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

const DURATION: i64 = 40 * HOUR;
/// No shape decides the template of the first two.
const MESSAGES: [&str; 4] = [
    r#""msg":"\"GET /orders/NUMBER HTTP/1.1\" 200 NUMBER""#,
    r#""count":NUMBER"#,
    r#""msg":"retry NUMBER of 9""#,
    r#""msg":"failed\njava.io.IOException: NUMBER","tenant":"own""#,
];

#[derive(Debug, PartialEq)]
struct Counts {
    rows: Vec<(String, Box<TemplateStats>, Series)>,
    total: u64,
    is_lossy: bool,
}

/// Also returns the bytes that were read from the logs.
fn count_templates(
    store: &dyn LogStore,
    (filter, window): (&str, Window),
    late_since: Option<i64>,
) -> (Counts, u64) {
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    if let Some(since) = late_since {
        let files = snapshot.list_files().into_iter();
        snapshot.exclude_late_lines(&LateLines {
            window: Window::at(since).widen(0, 20 * MINUTE),
            listed_lengths: files.map(|file| (file.generation, 100_000)).collect(),
        });
    }
    let templates = snapshot.count_templates(&parse_filter(filter).unwrap(), window);
    let (total, is_lossy) = (templates.total, templates.count_error > 0);
    let ranked = templates.into_ranked();
    let bounds = (ranked.iter()).flat_map(|(_, stats)| [stats.first_seen, stats.newest.time]);
    let extent = bounds.map(Window::at).reduce(Window::unite);
    let build_row = |(text, mut stats): (String, Box<TemplateStats>)| {
        let histogram = std::mem::take(&mut stats.histogram);
        (text, stats, histogram.build_series(extent.unwrap(), 0))
    };
    let rows = ranked.into_iter().map(build_row).collect();
    let counts = Counts {
        rows,
        total,
        is_lossy,
    };
    (counts, work.log_bytes_read.load(Ordering::Relaxed))
}

/// Events of a few templates, some of them out of order or with equal times, and one that only the first hours have.
fn create_regular_log(seed: u64, event_count: i64) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(seed);
    let format_line = |number: i64| {
        let time = FIRST_TIME + number / 2 * 2 * (DURATION / event_count);
        let delay = i64::from(random.random_ratio(1, 50)) * random.random_range(0..10 * MINUTE);
        let level = ["info", "info", "debug", "warn", "error", "fatal"].choose(&mut random);
        let service = ["", r#","service":"payment""#].choose(&mut random).unwrap();
        let message = match random.random_range(0..100) {
            0 if number < event_count / 4 => r#""msg":"the key is hunter""#,
            _ => MESSAGES[..3 + seed as usize % 2]
                .choose(&mut random)
                .unwrap(),
        };
        let message = message.replace("NUMBER", &random.random_range(0..999).to_string());
        let (time, level) = (format_utc((time - delay).max(FIRST_TIME)), level.unwrap());
        format!(r#"{{"ts":"{time}","level":"{level}"{service},{message}}}"#) + "\n"
    };
    String::from_iter((0..event_count).map(format_line)).into_bytes()
}

fn create_untidy_log(seed: u64) -> Vec<u8> {
    let (mut generator, mut content) = (LogGenerator::new(seed), Vec::new());
    while generator.time < START_TIME + DURATION {
        generator.write_event(seed as u32 / 2 % 5, &mut content);
        generator.time += generator.random.random_range(-SECOND..20 * MINUTE);
    }
    content
}

fn assert_equal_stores(actual: &dyn LogStore, expected: &dyn LogStore, seed: u64, count: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..count {
        let mut window = Window::ALL;
        if random.random_bool(0.7) {
            window.since = FIRST_TIME + random.random_range(0..DURATION / 3);
            window.until = window.since + random.random_range(DURATION / 3..DURATION);
        }
        let case = (*FILTERS.choose(&mut random).unwrap(), window);
        let late_since =
            (random.random_bool(0.3)).then(|| FIRST_TIME + random.random_range(0..DURATION));
        let [actual, expected] =
            [actual, expected].map(|store| count_templates(store, case, late_since).0);
        assert_eq!(actual, expected, "seed {seed}, {case:?}, {late_since:?}");
    }
}

/// The rate limit makes builds small, so that the index is the result of merges.
fn create_merging_config(directory: &Path) -> IndexConfig {
    IndexConfig {
        backfill_bytes_per_second: Some(1 << 20),
        ..create_index_config(directory)
    }
}

#[test]
fn template_rollups_equal_a_scan() {
    for seed in 0..get_seed_count(4) {
        let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        write_stream(logs.path(), "web", &create_regular_log(seed, 8_000));
        if seed % 2 == 0 {
            write_stream(logs.path(), "app", &create_untidy_log(seed));
        }
        let config = match seed % 3 {
            0 => create_index_config(index.path()),
            _ => create_merging_config(index.path()),
        };
        let (store, scanning) = (
            open_indexed(logs.path(), config),
            open_scanning(logs.path()),
        );
        assert_equal_stores(&*store, &*scanning, seed, 25);
        // The segment still has the cells of this file.
        fs::remove_file(logs.path().join("web.log.2.gz")).unwrap();
        assert_equal_stores(&*store, &*scanning, seed, 3);
    }
}

#[test]
fn templates_are_read_only_at_the_ends_of_the_window() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let content = create_regular_log(0, 200_000);
    write_log(&logs.path().join("app.log"), &content);
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    let scanning = open_scanning(logs.path());
    let inner_window = Window::at(FIRST_TIME + HOUR).widen(0, DURATION - 2 * HOUR);
    for (window, max_bytes) in [(Window::ALL, 0), (inner_window, content.len() as u64 / 5)] {
        for filter in ["*", "level:error service:payment"] {
            let (actual, byte_count) = count_templates(&*store, (filter, window), None);
            assert_eq!(
                actual,
                count_templates(&*scanning, (filter, window), None).0
            );
            assert!(
                actual.total > 0 && byte_count <= max_bytes,
                "{filter}: {byte_count}"
            );
        }
    }
}

#[test]
fn a_merge_keeps_the_rollups_and_drops_the_templates_of_a_deleted_log() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let content = create_regular_log(0, 3_000);
    let lines = Vec::from_iter(content.split_inclusive(|&byte| byte == b'\n'));
    for (number, lines) in lines.rchunks(1_000).enumerate() {
        write_log(
            &logs.path().join(format!("app.log.{}.gz", number + 1)),
            &lines.concat(),
        );
    }
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    let has_secret = |counts: &Counts| counts.rows.iter().any(|row| row.0.contains("hunter"));
    assert!(has_secret(
        &count_templates(&*store, ("*", Window::ALL), None).0
    ));
    let old_segments = list_segments(index.path());
    fs::remove_file(logs.path().join("app.log.3.gz")).unwrap();
    wait_until(|| old_segments.iter().any(|path| !path.exists()));
    let (actual, byte_count) = count_templates(&*store, ("*", Window::ALL), None);
    assert_eq!(
        actual,
        count_templates(&*open_scanning(logs.path()), ("*", Window::ALL), None).0
    );
    assert!(!has_secret(&actual) && byte_count == 0, "{byte_count}");
}

#[test]
fn a_lossy_rollup_is_used_only_where_a_scan_is_lossy_too() {
    const EVENT_COUNT: i64 = 200_000;
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let format_line = |number: i64| {
        let time = format_utc(FIRST_TIME + number * (DURATION / EVENT_COUNT));
        let name = String::from_iter(
            (0..4).map(|digit| (b'k' + (number / 10_i64.pow(digit) % 10) as u8) as char),
        );
        let message = match number % 10 {
            0 => format!("retry {number} of 9"),
            _ => format!(
                "user {name}{} logged in",
                (b'g' + (number / 10_000) as u8) as char
            ),
        };
        format!(r#"{{"ts":"{time}","level":"info","msg":"{message}"}}"#) + "\n"
    };
    let content = String::from_iter((0..EVENT_COUNT).map(format_line));
    write_log(&logs.path().join("app.log"), content.as_bytes());
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    let scanning = open_scanning(logs.path());

    let (actual, byte_count) = count_templates(&*store, ("*", Window::ALL), None);
    assert!(actual.is_lossy && byte_count == 0, "{byte_count}");
    let rows = Vec::from_iter(actual.rows.iter().map(|row| (&*row.0, row.1.count)));
    assert_eq!(
        rows,
        [
            ("user <*> logged in", 180_000),
            ("retry <*> of <*>", 20_000)
        ]
    );
    assert_eq!(
        actual,
        count_templates(&*scanning, ("*", Window::ALL), None).0
    );

    let half = ("*", Window::at(FIRST_TIME).widen(0, DURATION / 2));
    let actual = count_templates(&*store, half, None).0;
    assert!(!actual.is_lossy);
    assert_eq!(actual, count_templates(&*scanning, half, None).0);
}

#[test]
fn a_template_rollup_has_only_the_cells_of_the_access_group() {
    let root = tempfile::tempdir().unwrap();
    let [indexed, scanning] = [true, false].map(|is_indexed| {
        let index = is_indexed.then(|| create_index_config(&root.path().join("index")));
        let mut config = create_config(root.path(), index);
        let source = config.sources.remove(0);
        for (seed, group) in [(0, "sales"), (1, "billing")] {
            let logs = root.path().join(group);
            if is_indexed {
                fs::create_dir(&logs).unwrap();
                write_log(&logs.join("app.log"), &create_regular_log(seed, 300));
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
    let (counts, byte_count) = count_templates(&*indexed, ("region:eu-*", Window::ALL), None);
    assert_eq!((counts.total, byte_count), (300, 0));
    assert_equal_stores(&*indexed, &*scanning, 0, 15);
}

#[test]
fn a_damaged_template_rollup_costs_no_answer() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write_log(&logs.path().join("app.log"), &create_regular_log(0, 1_000));
    let config = create_index_config(index.path());
    let case = (
        "*",
        Window::at(FIRST_TIME + HOUR).widen(0, DURATION - 2 * HOUR),
    );
    let expected = count_templates(&*open_scanning(logs.path()), case, None).0;
    for fifteenth in 0..15 {
        drop(open_indexed(logs.path(), config.clone()));
        let path = &list_segments(index.path())[0];
        let mut bytes = fs::read(path).unwrap();
        let position = bytes.len() * (2 * fifteenth + 1) / 30;
        bytes[position] ^= 1;
        fs::write(path, bytes).unwrap();
        let store = open_store(create_config(logs.path(), Some(config.clone()))).unwrap();
        assert_eq!(
            count_templates(&*store, case, None).0,
            expected,
            "byte {position}"
        );
        drop(store);
        for path in list_segments(index.path()) {
            fs::remove_file(path).unwrap();
        }
    }
}
