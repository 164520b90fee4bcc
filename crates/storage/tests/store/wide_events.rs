//! Filters on events with many varied fields read few of the log's bytes.

use crate::support::{
    Query, assert_same_answer, count_matches, create_index_config, find_lines, open_indexed,
    open_scanning, run_query, write_log,
};
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::store::{LogStore, Work};
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use rand::prelude::*;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tempfile::TempDir;

const EVENT_COUNT: usize = 20_000;

/// Events in which each text field has its own templates, in any combination with those of the others.
fn create_log() -> String {
    let mut random = StdRng::seed_from_u64(5);
    let mut log = String::new();
    let name_item = |index: u8| {
        format!(
            "{}{}",
            char::from(b'g' + index / 8),
            char::from(b'k' + index % 8)
        )
    };
    for index in 0..EVENT_COUNT {
        let [first, second, third, fourth]: [u8; 4] = random.random();
        let [span, parent, head, tail]: [u64; 4] = random.random();
        let [table, page, action] = [(); 3].map(|()| name_item(random.random_range(0..40)));
        let lock = if index % 5 == 0 { " SKIP LOCKED" } else { "" };
        let cause = if index % 400 == 0 {
            "starvation"
        } else {
            "none"
        };
        writeln!(
            log,
            r#"{{"ts":"2023-11-15T01:{:02}:{:02}Z","level":"info","msg":"served {action} in {first} steps","trace_id":"{:032x}","span_id":"{span:016x}","parent_span_id":"{parent:016x}","peer":"from {first}.{second}.{third}.{fourth}:443","client":"{fourth}.{third}.{second}.{first}","job":"{:08x}-{:04x}-4{:03x}-a{:03x}-{:012x}","url":"/{page}/{}?cause={cause}&n={second}","query":"SELECT * FROM {table} WHERE id = {}{lock} LIMIT 1","padding":"{}"}}"#,
            index / 600,
            index / 10 % 60,
            index / 8 + 1,
            head >> 32,
            head & 0xffff,
            head >> 16 & 0xfff,
            tail & 0xfff,
            tail >> 16,
            index + 100,
            index + 100,
            "-".repeat(400),
        )
        .unwrap();
    }
    log
}

fn open_store(log: &str) -> (Arc<dyn LogStore>, TempDir) {
    let root = tempfile::tempdir().unwrap();
    let logs = root.path().join("logs");
    std::fs::create_dir(&logs).unwrap();
    write_log(&logs.join("app.log.1"), log.as_bytes());
    (
        open_indexed(&logs, create_index_config(&root.path().join("index"))),
        root,
    )
}

#[test]
fn an_id_or_an_address_reads_one_block() {
    let log = create_log();
    let (store, _root) = open_store(&log);
    let line = log.lines().nth(EVENT_COUNT / 2).unwrap();
    let get_value = |prefix: &str| {
        line.split_once(prefix)
            .unwrap()
            .1
            .split(['"', ':'])
            .next()
            .unwrap()
    };
    let span_id = get_value(r#""span_id":""#);
    let address = get_value("from ");
    let uuid = get_value(r#""job":""#);
    let filters = [
        format!("span_id:{span_id}"),
        span_id.to_uppercase(),
        format!("parent_span_id:{}", get_value(r#""parent_span_id":""#)),
        address.into(),
        format!(r#"peer:"from {address}:443""#),
        uuid.into(),
        format!("job:{uuid}"),
    ];
    for filter in filters {
        let (count, log_bytes) = count_matches(&*store, &filter);
        assert_eq!(count, 1, "{filter}");
        assert!(log_bytes < 1_500_000, "{filter} read {log_bytes} bytes");
    }
    assert_eq!(count_matches(&*store, &uuid[24..]).0, 1);
}

#[test]
fn constant_words_and_addresses_read_no_log() {
    let log = create_log();
    let (store, _root) = open_store(&log);
    let cases = [
        ("starvation", "starvation"),
        (r#""skip locked""#, "SKIP LOCKED"),
        ("client:7.0.0.0/8", r#""client":"7."#),
        (r#"url:*"cause=starvation"*"#, "cause=starvation"),
        (r#"query:*"from gk where"*"#, "FROM gk WHERE"),
    ];
    for (filter, text) in cases {
        let expected_count = log.matches(text).count() as u64;
        assert!(expected_count > 0, "{filter}");
        assert_eq!(
            count_matches(&*store, filter),
            (expected_count, 0),
            "{filter}"
        );
    }
    let (count, log_bytes) = count_matches(&*store, r#""n=7""#);
    assert_eq!(count, log.matches(r#"n=7""#).count() as u64);
    assert!(log_bytes > 0);
}

#[test]
fn a_part_of_a_word_reads_only_the_blocks_whose_variables_have_it() {
    let mut random = StdRng::seed_from_u64(7);
    let mut log = String::new();
    for index in 0..EVENT_COUNT {
        let letters = (&mut random).sample_iter(rand::distr::Alphanumeric);
        let mut token = String::from_iter(letters.take(16).map(char::from));
        if index == EVENT_COUNT / 2 {
            token.replace_range(3..13, "OverFlowed");
        }
        let padding = "-".repeat(400);
        writeln!(log, "time=2023-11-15T01:00:00Z msg={padding} token={token}").unwrap();
    }
    let (store, _root) = open_store(&log);
    assert_eq!(count_matches(&*store, "*deadlock*"), (0, 0));
    for filter in ["*overflow*", "token:*verflowed*", r#"token~"OverFlowed""#] {
        let (count, log_bytes) = count_matches(&*store, filter);
        assert_eq!(count, 1, "{filter}");
        assert!(log_bytes < 1_500_000, "{filter} read {log_bytes} bytes");
    }
    assert_eq!(count_matches(&*store, "*rflowe*").0, 1);
}

#[test]
fn durations_and_long_ids_of_short_lines_are_indexed() {
    let mut random = StdRng::seed_from_u64(8);
    let mut log = String::new();
    let mut slow_count = 0;
    for index in 0..5 * EVENT_COUNT {
        let number = if index == 0 {
            1
        } else {
            random.random_range(2..900_000)
        };
        let (unit, length) = [(" s", 1e9), ("ms", 1e6), ("µs", 1e3)][index % 3];
        slow_count += u64::from(f64::from(number) * length > 0.5e9);
        let job: u128 = random.random();
        let padding = "-".repeat(80);
        writeln!(
            log,
            r#"time=2023-11-15T01:00:00Z msg={padding} took="{number}{unit}" job=j{job:x}"#
        )
        .unwrap();
    }
    let (store, _root) = open_store(&log);
    assert_eq!(count_matches(&*store, "took>500ms"), (slow_count, 0));
    assert_eq!(count_matches(&*store, r#"took:"1 s""#), (1, 0));
    let (_, last_job) = log.trim_end().rsplit_once('=').unwrap();
    let (count, log_bytes) = count_matches(&*store, last_job);
    assert!(count == 1 && log_bytes < 1_500_000, "{log_bytes} bytes");
}

#[test]
fn a_plain_word_stays_indexed_where_ids_of_its_length_are_left_out() {
    let mut random = StdRng::seed_from_u64(9);
    let mut log = String::new();
    for index in 0..5 * EVENT_COUNT {
        log += "time=2023-11-15T01:00:00Z msg=moved ids=";
        for _ in 0..12 {
            write!(log, "x{:07x}/", random.random::<u32>() >> 4).unwrap();
        }
        log += if index == 7 { "zeppelin\n" } else { "\n" };
    }
    let (store, _root) = open_store(&log);
    let (count, log_bytes) = count_matches(&*store, "zeppelin");
    assert!(count == 1 && log_bytes < 1_500_000, "{log_bytes} bytes");
    assert_eq!(count_matches(&*store, "deadlock"), (0, 0));
    let last_id = log.rsplit('/').nth(1).unwrap();
    assert_eq!(count_matches(&*store, last_id).0, 1);
}

#[test]
fn groups_by_a_field_without_a_column_have_its_values() {
    let mut log = create_log();
    log += r#"{"ts":"2023-11-15T02:00:00Z","msg":"nested","a":{"job":"inner"},"job":"outer-1"}"#;
    log += "\n";
    let (store, root) = open_store(&log);
    let query = Query::new("*", "job");
    let expected = run_query(&*open_scanning(&root.path().join("logs")), &query);
    assert_same_answer(&run_query(&*store, &query), &expected, "job");
    let spec = AggregateSpec {
        by: GroupBy::Fields(vec!["job".into()]),
        ..AggregateSpec::default()
    };
    let snapshot = store.open_snapshot(Arc::default());
    let aggregate = snapshot.aggregate(&Filter::And(Vec::new()), Window::ALL, &spec);
    let values = BTreeSet::from_iter(aggregate.list_first_values());
    let get_job = |line: &str| {
        let rest = line.rsplit_once(r#""job":""#).unwrap().1;
        Box::from(rest.split('"').next().unwrap().as_bytes())
    };
    assert!(values == log.lines().map(get_job).collect());
}

#[test]
fn a_fixed_start_before_free_text_reads_no_log() {
    let mut random = StdRng::seed_from_u64(6);
    let mut log = String::new();
    for index in 0..EVENT_COUNT {
        let start = if index % 50 == 0 {
            "rolling back batch:"
        } else {
            "note"
        };
        write!(log, "time=2023-11-15T01:00:00Z level=info msg=\"{start}").unwrap();
        for _ in 0..8 {
            let [first, second] = [(); 2].map(|()| random.random_range('m'..='z'));
            write!(log, " {first}{second}andem").unwrap();
        }
        log.push_str(" of all backlogs\"\n");
    }
    let (store, _root) = open_store(&log);
    for filter in ["rolling", r#""rolling back""#] {
        assert_eq!(
            count_matches(&*store, filter),
            (EVENT_COUNT as u64 / 50, 0),
            "{filter}"
        );
    }
}

#[test]
fn a_filter_that_reads_the_log_reports_its_cause() {
    let (store, _root) = open_store(&create_log());
    let list_causes = |filter: &str| {
        let work = Arc::new(Work::default());
        find_lines(&*store.open_snapshot(work.clone()), filter, Window::ALL, 0);
        let causes = std::mem::take(&mut *work.log_read_causes.lock());
        assert_eq!(
            causes.values().sum::<u64>(),
            work.log_bytes_read.load(Ordering::Relaxed),
            "{filter}"
        );
        Vec::from_iter(causes.into_keys())
    };
    assert!(list_causes("starvation").is_empty());
    assert_eq!(
        list_causes("level:info job:*abc*"),
        [
            r#"job:"*abc*": a wildcard can match inside variable words, of which the index has only runs of 7 letters"#
        ]
    );
    assert_eq!(
        list_causes(r#"~"a\d{9}""#),
        [r#"~"a\d{9}": the index does not have this text"#]
    );
}
