//! `patterns` and `compare`, as `docs/guide/causes.md` describes them.

use crate::support::{
    FLEET_START, Fixture, find_sample, reserve_machine, share_machine, start_cluster, write_fleet,
};
use insitu_generator::FleetConfig;
use insitu_testkit::time::{MINUTE, SECOND, format_time};
use insitu_testkit::{Client, LocalCluster, Query};
use serde_json::{Value, json};
use std::path::Path;

const FLAGSHIP: &str =
    "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}";

/// The records of a result, and its summary.
#[track_caller]
pub fn run_command(client: &Client, arguments: &[&str]) -> (Vec<Value>, Value) {
    let has_since = arguments.iter().any(|word| word.starts_with("--since"));
    let since = Vec::from_iter((!has_since).then_some("--since=all"));
    let output = client
        .run(&[arguments, &since, &["--output=ndjson"]].concat())
        .unwrap();
    assert!(matches!(output.exit_code, 0 | 3), "{}", output.stderr);
    let records = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let mut records = Vec::from_iter(records.map(Result::unwrap));
    let summary = records.pop().unwrap();
    (records, summary)
}

/// Each event is its second from [`FLEET_START`] and its JSON fields.
pub fn write_log(
    directory: &Path,
    node: &str,
    service: &str,
    events: impl Iterator<Item = (i64, Value)>,
) {
    let lines = events.map(|(second, mut event)| {
        event["time"] = format_time(FLEET_START + second * SECOND).into();
        format!("{event}\n")
    });
    std::fs::create_dir_all(directory.join(node)).unwrap();
    let path = directory.join(node).join(format!("{service}.log"));
    std::fs::write(path, String::from_iter(lines)).unwrap();
}

fn list_templates(client: &Client, arguments: &[&str]) -> Vec<(String, u64)> {
    let (rows, _) = run_command(client, &[&["patterns"], arguments].concat());
    let convert_row = |row: &Value| {
        (
            row["template"].as_str().unwrap().to_owned(),
            row["count"].as_u64().unwrap(),
        )
    };
    rows.iter().map(convert_row).collect()
}

fn list_differences(client: &Client, arguments: &[&str]) -> Vec<String> {
    let (rows, _) = run_command(client, &[&["compare"], arguments].concat());
    (rows.iter())
        .map(|row| row["filter"].as_str().unwrap().to_owned())
        .collect()
}

#[track_caller]
fn assert_cause(client: &Client, arguments: &[&str], cause: &str) {
    let rows = list_differences(client, arguments);
    assert!(rows.iter().take(3).any(|row| row == cause), "{rows:?}");
}

/// Node `a` has `cache miss` only before second 300, and node `b` only after it.
fn start_deploy_cluster(directory: &Path) -> LocalCluster {
    const USERS: [&str; 6] = ["ann", "bo", "cy", "di", "ed", "flo"];
    for (node, is_early) in [("a", true), ("b", false)] {
        let events = (0..600).map(|second| {
            let message = match second % 10 {
                0 if (second < 300) == is_early => format!("cache miss for key k{second}"),
                1 if second >= 300 => format!("pool exhausted after {second} ms"),
                2 => format!("user {} logged in", USERS[second as usize / 100]),
                _ => "ok".to_owned(),
            };
            (second, json!({"msg": message}))
        });
        write_log(directory, node, "api", events);
    }
    let events = (400..410).map(|second| (second, json!({"msg": "sweep done"})));
    write_log(directory, "b", "rotated", events);
    std::fs::write(
        directory.join("b/insitu.toml"),
        "[index]\nenabled = false\n",
    )
    .unwrap();
    start_cluster(directory)
}

#[test]
fn templates_merge_across_indexed_and_scanned_nodes() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let cluster = start_deploy_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    let expected = [
        ("ok", 960),
        ("user <*> logged in", 120),
        ("cache miss for key <*>", 60),
        ("pool exhausted after <*> ms", 60),
        ("sweep done", 10),
    ];
    assert_eq!(
        list_templates(&cluster.client, &[]),
        expected.map(|(text, count)| (text.to_owned(), count))
    );

    let (rows, summary) = run_command(&cluster.client, &["patterns", "cache"]);
    assert_eq!(summary["count"]["total"], 60);
    assert_eq!(rows[0]["first_seen"], "2026-06-01T12:00:00.000000Z");
    assert_eq!(rows[0]["services"], json!(["api"]));
    assert!(
        rows[0]["example"]["text"]
            .as_str()
            .unwrap()
            .contains("k590")
    );
    let saved = logs.path().join("saved.ndjson");
    std::fs::write(&saved, format!("{}\n{summary}\n", rows[0])).unwrap();
    let shown = std::process::Command::new(crate::support::BINARY)
        .arg("show")
        .arg(saved)
        .output();
    let text = String::from_utf8(shown.unwrap().stdout).unwrap();
    assert!(
        text.contains("insitu patterns") && text.contains("for key <*>"),
        "{text}"
    );
}

#[test]
fn free_text_at_the_end_of_a_message_is_one_template() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = (0..26).map(|index| {
        let letter = char::from(b'a' + index as u8);
        (
            index,
            json!({"msg": format!("the server said: x{letter} y{letter} z{letter}")}),
        )
    });
    write_log(logs.path(), "a", "api", events);
    let cluster = start_cluster(logs.path());
    assert_eq!(
        list_templates(&cluster.client, &[]),
        [("the server said: <*>".to_owned(), 26)]
    );
}

#[test]
fn a_missing_node_or_a_short_log_makes_no_template_certainly_new() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let mut cluster = start_deploy_cluster(logs.path());
    let new_since = format!("--new-since={}", format_time(FLEET_START + 5 * MINUTE));
    assert_eq!(
        list_templates(&cluster.client, &[&new_since]),
        [("pool exhausted after <*> ms".to_owned(), 60)]
    );
    let (rows, _) = run_command(&cluster.client, &["patterns", &new_since, "--possible"]);
    assert_eq!(rows[1]["template"], "sweep done");
    assert_eq!(rows[1]["possibly_old"], true);

    cluster.kill_agent("a").unwrap();
    let (rows, summary) = run_command(&cluster.client, &["patterns", &new_since]);
    assert!((rows.iter()).any(|row| row["template"] == "pool exhausted after <*> ms"));
    assert!(rows.iter().all(|row| row["possibly_old"] == true));
    assert_eq!(summary["status"], "partial");
    assert!(
        summary["notices"]
            .to_string()
            .contains("logs of a are not covered")
    );
}

/// Of 600 requests, those of the region `south` fail, and those with a weight of 80 or more are slow.
fn start_request_cluster(directory: &Path) -> LocalCluster {
    let format_id = |index: i64| format!("{:032x}", 0xabc_0000 + index);
    let get_weight = |index: i64| index * 37 % 100;
    let edge_events = (0..600).map(|index| {
        let event = json!({
            "msg": "done", "request_id": format!("request-{index}-abcdef"), "version": "3.1", "order": format!("o{index}"),
            "status": if index % 6 == 0 { 500 } else { 200 }, "weight": get_weight(index),
            "latency": if get_weight(index) >= 80 { 900 + index } else { index % 50 },
        });
        (index, event)
    });
    write_log(directory, "edge-1", "edge", edge_events);
    for node in ["store-1", "store-2"] {
        let events = (0..600).map(|index| {
            let region = if index % 6 == 0 || index % 50 == 1 { "south" } else { "north" };
            let event = json!({
                "msg": "read", "trace_id": format_id(index), "request_id": format!("request-{index}-abcdef"),
                "region": region,
            });
            (index, event)
        });
        write_log(directory, node, "store", events);
    }
    start_cluster(directory)
}

#[test]
fn a_trace_counts_once_for_a_field_of_any_of_its_nodes() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let cluster = start_request_cluster(logs.path());
    for plan in ["--plan-owner-count=1", "--plan-owner-count=3"] {
        let (rows, summary) = run_command(&cluster.client, &["compare", "{status:500}", plan]);
        assert_eq!(summary["count"]["total"], 100);
        assert_eq!(rows[0]["filter"], "region=south");
        assert_eq!(rows[0]["share"], 1.0);
        assert_eq!(rows[0]["baseline_share"], 12.0 / 500.0);
        for field in ["status", "version", "order"] {
            assert!(rows.iter().all(|row| row["field"] != field), "{rows:?}");
        }
    }
    let arguments = [
        "compare",
        "{status:500}",
        "--baseline=region:north",
        "--sample=50",
    ];
    let (rows, _) = run_command(&cluster.client, &arguments);
    assert_eq!(rows[0]["baseline_share"], 0.0);
    assert_eq!(rows[0]["sample_size"], 50);
    assert_eq!(rows[0]["baseline_sample_size"], 50);
    let (rows, _) = run_command(&cluster.client, &["compare", "{status:200}", "--sample=80"]);
    assert_eq!(rows[0]["filter"], "region=north");
    assert_eq!(rows[0]["baseline_sample_size"], 80);
}

#[test]
fn events_are_compared_by_ranges_of_numbers() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let cluster = start_request_cluster(logs.path());
    let (rows, summary) = run_command(&cluster.client, &["compare", "latency>500"]);
    assert_eq!(summary["count"]["total"], 120);
    assert_eq!(rows.len(), 1, "{rows:?}");
    assert_eq!(rows[0]["value"], ">=80");
    assert_eq!(rows[0]["baseline_sample_size"], 480);
    let filter = rows[0]["filter"].as_str().unwrap();
    let (_, summary) = run_command(&cluster.client, &["search", filter, "--limit=0"]);
    assert_eq!(summary["count"]["total"], 120);

    let (rows, summary) = run_command(&cluster.client, &["compare", "service:edge"]);
    assert!(rows.is_empty() && summary["notices"].to_string().contains("baseline is empty"));
}

#[test]
fn events_are_compared_by_ranges_of_durations() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = (0..300).map(|index| {
        let event = match index % 3 {
            0 => json!({"msg": "failed", "queued": format!("{}s", 2 + index)}),
            _ => json!({"msg": "done", "queued": format!("{index}ms")}),
        };
        (index, event)
    });
    write_log(logs.path(), "a", "api", events);
    let cluster = start_cluster(logs.path());
    assert_eq!(
        list_differences(&cluster.client, &["failed"]),
        ["queued>=2s"]
    );
}

#[test]
fn the_generated_incidents_lead_to_their_causes() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig {
        node_count: 24,
        gigabytes_per_day: 0.25,
        incident_start: Some(FLEET_START + 5 * MINUTE),
        ..FleetConfig::default()
    };
    let window = write_fleet(logs.path(), config, 10 * MINUTE);
    let fixture = Fixture::start(logs.path());
    let client = &fixture.cluster.client;
    // A node with a slow clock dates the start of the incidents earlier.
    let new_since = format!("--new-since={}", format_time(FLEET_START + 4 * MINUTE));

    assert_cause(client, &[FLAGSHIP], "provider=northbank");
    for (filter, cause) in [
        ("*", "pool exhausted"),
        ("level:error", "dangerous goods"),
        ("*", "stock_by_depot not found"),
    ] {
        let templates = list_templates(client, &[filter, &new_since]);
        assert!(
            templates
                .iter()
                .take(3)
                .any(|(text, _)| text.contains(cause)),
            "{templates:?}"
        );
    }
    assert_cause(
        client,
        &["service:inventory duration_ms>500"],
        "version=2.4.0",
    );

    let expected = fixture.check_query(&Query::search("level>=warn", window.clone()));
    let templates = list_templates(client, &["level>=warn", "--limit=all"]);
    let total: u64 = templates.iter().map(|(_, count)| count).sum();
    assert_eq!(total, expected.summary.count.total);
    let expected = fixture.check_query(&Query::traces(FLAGSHIP, window));
    let (_, summary) = run_command(client, &["compare", FLAGSHIP]);
    assert_eq!(summary["count"]["total"], expected.summary.count.total);
}

#[test]
fn the_real_stacks_incidents_lead_to_their_causes() {
    let Some(sample) = find_sample("real-stack") else {
        return;
    };
    let _machine = share_machine();
    let cluster = start_cluster(&sample);
    let client = &cluster.client;
    let templates = list_templates(client, &["level:error", "--new-since=2027-01-08T11:44:00Z"]);
    assert!(
        templates[0].0.contains("KeyError") && templates[0].1 == 229,
        "{templates:?}"
    );
    assert_cause(client, &["{status:500}"], "currency=GBP");
    assert_cause(client, &["{status:500}"], "node=checkout-1");
    assert_cause(
        client,
        &["{service:checkout} and duration>500ms"],
        "tenant=soylent",
    );
    assert_cause(client, &["{status:502}"], "provider=adyen");
    assert_cause(
        client,
        &["{enqueued} and not {shipment}", "--link=order_id"],
        "sku=SKU-129",
    );
}

#[test]
fn compare_reads_the_fields_after_a_long_array() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let events = (0..200).map(|second| {
        let (message, provider) = match second % 4 {
            0 => ("rejected", "acme"),
            _ => ("accepted", "zenith"),
        };
        let items = vec![json!({"sku": "bolt", "quantity": 1, "unit": "box"}); 90];
        let id = format!("4bf92f3577b34da6a3ce929d{second:08x}");
        (
            second,
            json!({"items": items, "msg": message, "provider": provider, "trace_id": id}),
        )
    });
    write_log(logs.path(), "a", "shop", events);
    let cluster = start_cluster(logs.path());
    for query in ["rejected", "{rejected}"] {
        assert_eq!(
            list_differences(&cluster.client, &[query]),
            ["provider=acme"]
        );
    }
}
