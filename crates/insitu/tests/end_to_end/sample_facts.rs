//! The facts in the samples' README hold, and scanned, indexed and gzip reads give the same events.

use crate::support::{ALL_TIME, find_sample, share_machine, start_cluster};
use flate2::{Compression, write::GzEncoder};
use insitu_testkit::{Client, Query};
use std::fs::File;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// 15 January 2026, which fixes the year of timestamps that have none.
const MODIFIED: Duration = Duration::from_secs(1_768_435_200);
const SOURCE: &str = "[[source]]\ntimezone = 'Europe/Athens'\n";

/// Copies the log files below `source`, and compresses those that are not compressed if `should_compress`.
fn copy_logs(source: &Path, target: &Path, should_compress: bool) {
    std::fs::create_dir_all(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() {
            copy_logs(&entry.path(), &target.join(name), should_compress);
        } else if !["LICENSE", "spans.csv"].contains(&name.as_str()) {
            let mut input = File::open(entry.path()).unwrap();
            let output = if should_compress && !name.ends_with(".gz") {
                let mut encoder = GzEncoder::new(
                    File::create(target.join(name + ".gz")).unwrap(),
                    Compression::fast(),
                );
                std::io::copy(&mut input, &mut encoder).unwrap();
                encoder.finish().unwrap()
            } else {
                let mut output = File::create(target.join(name)).unwrap();
                std::io::copy(&mut input, &mut output).unwrap();
                output
            };
            output.set_modified(UNIX_EPOCH + MODIFIED).unwrap();
        }
    }
}

/// Starts one node for each way of reading the sample, and checks each fact on each. A fact is `search` or
/// `traces`, a query and its count.
fn check_facts(name: &str, facts: &[(&str, &str, u64)], check_more: impl Fn(&Client)) {
    let Some(sample) = find_sample(name) else {
        return;
    };
    let _machine = share_machine();
    let modes = [
        ("[index]\nenabled = false\n", false),
        ("", false),
        ("", true),
    ];
    let answers = modes.map(|(index_table, should_compress)| {
        let logs = tempfile::tempdir().unwrap();
        copy_logs(&sample, &logs.path().join("node"), should_compress);
        std::fs::write(
            logs.path().join("node/insitu.toml"),
            [SOURCE, index_table].concat(),
        )
        .unwrap();
        let cluster = start_cluster(logs.path());
        cluster.client.wait_until_indexed().unwrap();
        for &(command, text, expected) in facts {
            let create_query = if command == "traces" {
                Query::traces
            } else {
                Query::search
            };
            let answer = cluster
                .client
                .run_query(&create_query(text, ALL_TIME).with_limit(Some(0)))
                .unwrap();
            let actual = (answer.exit_code, answer.summary.count.total);
            assert_eq!(
                actual,
                (0, expected),
                "{text}, with {index_table:?} and gzip {should_compress}"
            );
        }
        check_more(&cluster.client);
        let lines = cluster
            .client
            .run_query(&Query::search("*", ALL_TIME).with_limit(None))
            .unwrap()
            .lines;
        let describe = |line: insitu_testkit::answer::Line| {
            format!(
                "{:?}",
                (
                    line.time,
                    line.offset,
                    line.service,
                    line.level,
                    line.trace_id,
                    line.text
                )
            )
        };
        let mut events: Vec<_> = lines.into_iter().map(describe).collect();
        events.sort();
        events
    });
    for other in &answers[1..] {
        assert_eq!(answers[0].len(), other.len());
        answers[0]
            .iter()
            .zip(other)
            .for_each(|(scanned, other)| assert_eq!(scanned, other));
    }
}

/// The number of physical lines in the events that match `filter`.
fn count_lines(client: &Client, filter: &str) -> usize {
    let answer = client
        .run_query(&Query::search(filter, ALL_TIME).with_limit(None))
        .unwrap();
    answer
        .lines
        .iter()
        .map(|line| line.text.as_ref().unwrap().split('\n').count())
        .sum()
}

#[test]
fn train_ticket() {
    let facts = [
        ("search", "*", 8_708),
        ("search", "trace_id:9600fe465c00935f57a58c6040289a15", 86),
        ("traces", "{*}", 258),
        ("traces", "{level:error}", 56),
    ];
    check_facts("train-ticket", &facts, |_| {});
}

#[test]
fn online_boutique() {
    let facts = [
        ("search", "*", 12_058),
        ("search", "trace_id:54de0079cdcd169c7af8fb78ec5bc3dc", 79),
        ("traces", "{*}", 247),
        (
            "traces",
            "{service:paymentservice \"Transaction processed\"}",
            8,
        ),
    ];
    check_facts("online-boutique", &facts, |_| {});
}

#[test]
fn openstack() {
    // The 46 ERROR lines are two records, each with its traceback.
    let facts = [
        ("search", "service:nova-compute level:error trace_id:*", 2),
        ("traces", "{*}", 248),
    ];
    check_facts("openstack/run-12", &facts, |client| {
        assert_eq!(count_lines(client, "service:nova-compute level:error"), 46);
        let request = "req-022f2e61-b641-42c6-af94-490d95045ad8";
        let trace = client.run_query(&Query::trace(request, ALL_TIME)).unwrap();
        for (service, expected) in [
            ("nova-api", 10),
            ("nova-compute", 179),
            ("nova-conductor", 38),
            ("nova-scheduler", 35),
        ] {
            let events = trace
                .get_all_lines()
                .filter(|event| event.service == service);
            let lines = events.flat_map(|event| event.text.as_ref().unwrap().lines());
            assert_eq!(
                lines.filter(|line| line.contains(request)).count(),
                expected,
                "{service}"
            );
        }
    });
    check_facts("openstack/run-5", &[], |_| {});
}

#[test]
fn kafka_cluster() {
    let facts = [("search", "*", 22_105), ("search", "level:error", 145)];
    check_facts("kafka-cluster", &facts, |client| {
        assert_eq!(count_lines(client, "*"), 24_863)
    });
}

#[test]
fn web_access() {
    let facts = [
        ("search", "service:nginx-access", 20_000),
        ("search", "service:apache-access", 10_000),
        ("search", "service:nginx-access status:404", 13_134),
        ("search", "service:apache-access status=404", 213),
    ];
    check_facts("web-access", &facts, |_| {});
}

#[test]
fn postgres() {
    let facts = [
        ("search", "service:pg_vacuums", 3_544),
        ("search", "\"automatic vacuum\"", 2_094),
        ("search", "path:*pg-syslog*", 59_899),
        ("search", "service:postgres pid:10864", 29_942),
        ("search", "\"postgres[10864]\"", 29_942),
    ];
    check_facts("postgres", &facts, |client| {
        assert_eq!(count_lines(client, "service:pg_vacuums"), 32_405);
        assert_eq!(count_lines(client, "path:*pg-syslog*"), 59_921);
    });
}

#[test]
fn cloud_services() {
    let facts = [
        ("search", "service:distributor-logfmt", 5_000),
        ("search", "service:kafka", 1_000),
        ("search", "service:kubernetes level:info", 1_000),
        ("search", "service:distributor-logfmt *µs*", 295),
        ("traces", "{service:distributor-logfmt}", 2_624),
    ];
    check_facts("cloud-services", &facts, |_| {});
}

#[test]
fn small_formats() {
    let facts = [
        ("search", "path:*otel_collector*", 11),
        ("search", "path:*ansi* disconnect", 3),
    ];
    check_facts("small-formats", &facts, |client| {
        assert_eq!(count_lines(client, "not path:*otel_collector*"), 101)
    });
}

#[test]
fn syslog_time() {
    check_facts(
        "syslog-time",
        &[("search", "path:*small_dec_jan*", 766 + 287)],
        |client| {
            let list_times = |filter| -> Vec<String> {
                let answer = client
                    .run_query(&Query::search(filter, ALL_TIME).with_limit(None))
                    .unwrap();
                let to_text = |time| jiff::Timestamp::from_microsecond(time).unwrap().to_string();
                answer.lines.iter().map(|line| to_text(line.time)).collect()
            };
            let december = list_times("path:*syslog.1* time:Dec*");
            assert_eq!(
                (
                    december.len(),
                    december.iter().all(|time| time.starts_with("2025-12"))
                ),
                (140, true)
            );
            let repeated = list_times("path:*no_timezone* time:*03:00:00");
            assert_eq!(repeated, ["2025-10-26T01:00:00Z", "2025-10-26T00:00:00Z"]);
        },
    );
}
