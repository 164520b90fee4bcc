//! Timelines of the demo's fleet, whose clocks differ by up to 480 ms and were never measured.

use crate::support::{FLEET_START, reserve_machine, start_cluster, write_fleet};
use insitu_generator::{Fleet, FleetConfig, Variant};
use insitu_testkit::time::SECOND;
use serde_json::Value;
use std::collections::HashMap;

const TRACE_COUNT: usize = 1_000;

fn get_array<'a>(record: &'a Value, name: &str) -> &'a [Value] {
    record[name].as_array().unwrap()
}

/// Checks the events as well as the spans, since a span's offset also counts its children's.
fn check_children_follow_parents(trace: &Value) {
    let spans = get_array(trace, "spans");
    let mut first_offsets = vec![f64::MAX; spans.len()];
    for event in get_array(trace, "events") {
        let offset = &mut first_offsets[event["span"].as_u64().unwrap() as usize];
        *offset = offset.min(event["offset_ms"].as_f64().unwrap());
    }
    let mut ancestors: Vec<usize> = Vec::new();
    for (index, span) in spans.iter().enumerate() {
        ancestors.truncate(span["depth"].as_u64().unwrap() as usize);
        if let Some(parent) = ancestors.last() {
            assert!(span["offset_ms"].as_f64() >= spans[*parent]["offset_ms"].as_f64());
            // Some services log whole milliseconds, and an inferred parent may start by its logged duration.
            let is_in_order = first_offsets[index] > first_offsets[*parent] - 2.0;
            assert!(
                is_in_order || span["inferred"] == true,
                "{span} in {}",
                trace["trace_id"]
            );
        }
        ancestors.push(index);
    }
}

#[test]
fn children_follow_parents_and_the_first_error_is_the_origin() {
    check_failed_requests(Vec::new());
}

#[test]
fn the_first_error_is_the_origin_behind_a_proxy() {
    check_failed_requests(vec![Variant::Proxy]);
}

fn check_failed_requests(variants: Vec<Variant>) {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig {
        node_count: 24,
        gigabytes_per_day: 1.0,
        incident_start: Some(FLEET_START),
        variants,
        ..FleetConfig::default()
    };
    let fleet = Fleet::new(config.clone()).unwrap();
    let clock_offsets: HashMap<&str, i64> = (fleet.nodes.iter())
        .map(|node| (node.name.as_str(), node.clock_offset))
        .collect();
    let get_true_time = |event: &Value| {
        let time: jiff::Timestamp = event["time"].as_str().unwrap().parse().unwrap();
        time.as_microsecond() - clock_offsets[event["node"].as_str().unwrap()]
    };
    write_fleet(logs.path(), config, 900 * SECOND);
    let cluster = start_cluster(logs.path());
    let limit = TRACE_COUNT.to_string();
    let arguments = [
        "traces",
        "--since=all",
        "--limit",
        &limit,
        "--output=ndjson",
        "{level:error}",
    ];
    let output = cluster.client.run(&arguments).unwrap();
    let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let traces = Vec::from_iter(
        records
            .map(Result::unwrap)
            .filter(|record| record["type"] == "trace"),
    );
    assert_eq!(traces.len(), TRACE_COUNT);

    let mut origin_count = 0;
    let mut origin_services: HashMap<&Value, u64> = HashMap::new();
    for trace in &traces {
        check_children_follow_parents(trace);
        let errors = get_array(trace, "events")
            .iter()
            .filter(|event| event["level"] == "error");
        let origin = errors.min_by_key(|event| get_true_time(event)).unwrap();
        origin_count += usize::from(origin["first_error"] == true);
        *origin_services.entry(&origin["service"]).or_default() += 1;
    }
    eprintln!("the first error is the origin in {origin_count} of {TRACE_COUNT} traces");
    assert!(origin_count >= TRACE_COUNT * 99 / 100);

    let oldest_time = traces[TRACE_COUNT - 1]["match_time"].as_str().unwrap();
    let since = format!("--since={oldest_time}");
    let arguments = [
        "traces",
        &since,
        "--by=first_error.service",
        "--output=ndjson",
        "{level:error}",
    ];
    let output = cluster.client.run(&arguments).unwrap();
    let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let rows = records
        .map(Result::unwrap)
        .filter(|record| record["type"] == "row");
    let count_origins = |row: Value| {
        let expected = origin_services.get(&row["group"]["first_error.service"]);
        row["count"].as_u64().min(expected.copied()).unwrap_or(0) as usize
    };
    let origin_count: usize = rows.map(count_origins).sum();
    eprintln!("--by first_error names the origin's service in {origin_count} traces");
    assert!(origin_count >= TRACE_COUNT * 99 / 100);

    let output = cluster
        .client
        .run(&[
            "traces",
            "--since=all",
            "--limit=1",
            "--list",
            "{level:error}",
        ])
        .unwrap();
    let row = String::from_utf8(output.stdout).unwrap();
    let first_error = get_array(&traces[0], "events")
        .iter()
        .find(|event| event["first_error"] == true);
    let expected_error = format!("! {}:", first_error.unwrap()["service"].as_str().unwrap());
    assert_eq!(row.lines().count(), 1, "{row}");
    assert!(
        row.contains(traces[0]["trace_id"].as_str().unwrap()) && row.contains(&expected_error),
        "{row}"
    );
}
