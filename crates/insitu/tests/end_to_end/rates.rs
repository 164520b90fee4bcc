//! `stats --share` and `--offset`, and `--output csv`.

use crate::cause_routes::Server;
use crate::causes::{run_command, write_log};
use crate::support::{FLEET_START, Fixture, share_machine, start_cluster};
use insitu_testkit::reference::Rows;
use insitu_testkit::time::{MINUTE, Micros, SECOND, format_time};
use insitu_testkit::{Client, Grouping, Operation, Query, Reference};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

const NODES: [&str; 3] = ["a", "b", "c"];
const WINDOW: Range<Micros> = FLEET_START + 10 * MINUTE..FLEET_START + 20 * MINUTE;

/// 20 minutes. The route `/old` ends in the first half, `/new` starts in the second, and `/pay` fails most.
fn write_requests(directory: &Path) {
    for (seed, node) in (1..).zip(NODES) {
        let events = (0..1_200).map(|second| {
            let route = match (second * seed + second / 7) % 5 {
                0 if second < 500 => "/old",
                0 if second > 900 => "/new",
                1 => "/pay",
                _ => "/home",
            };
            let fails = second % if route == "/pay" { 2 } else { 11 } == 0;
            let status = if fails { 503 } else { 200 };
            (
                second,
                json!({"route": route, "status": status, "ms": second % 97}),
            )
        });
        write_log(directory, node, "web", events);
    }
}

fn evaluate_rows(reference: &Reference, filter: &str, window: Range<Micros>, by: &[&str]) -> Rows {
    let filter = filter.into();
    let query = Query {
        grouping: Grouping {
            by: by.iter().map(ToString::to_string).collect(),
            step: Some(SECOND),
            ..Grouping::default()
        },
        ..Query::new(Operation::Stats { filter }, window)
    };
    reference.evaluate(&query).unwrap().rows
}

fn run_stats(client: &Client, arguments: &str) -> (Vec<Value>, Value) {
    let (since, until) = (format_time(WINDOW.start), format_time(WINDOW.end));
    let line = format!("stats --since={since} --until={until} {arguments}");
    run_command(client, &Vec::from_iter(line.split(' ')))
}

/// Asserts that the four counts of every row equal those of `reference`, and that no row is absent.
#[track_caller]
fn check_rows(
    client: &Client,
    reference: &Reference,
    by: &[&str],
    offset_seconds: i64,
) -> Vec<Value> {
    let by_flags = String::from_iter(by.iter().map(|name| format!(" --by={name}")));
    let (rows, _) = run_stats(
        client,
        &format!(
            "ms>3 --step=1m --share=status:5xx --offset={offset_seconds}s --value=ms{by_flags}"
        ),
    );
    for (pointer, filter, offset) in [
        ("/count", "ms>3", 0),
        ("/share/count", "ms>3 status:5xx", 0),
        ("/previous/count", "ms>3", offset_seconds * SECOND),
        (
            "/previous/share/count",
            "ms>3 status:5xx",
            offset_seconds * SECOND,
        ),
    ] {
        let mut expected = BTreeMap::new();
        let window = WINDOW.start - offset..WINDOW.end - offset;
        for ((group, time), row) in evaluate_rows(reference, filter, window, by) {
            let bucket = format_time((time.unwrap() + offset) / MINUTE * MINUTE);
            let group = Vec::from_iter(group.into_iter().flatten());
            *expected.entry((group, bucket)).or_default() += row.count;
        }
        let actual = rows.iter().map(|row| {
            let get_text = |value: &Value| value.as_str().unwrap().to_owned();
            let group = Vec::from_iter(by.iter().map(|name| get_text(&row["group"][name])));
            let count = row.pointer(pointer).unwrap().as_u64().unwrap();
            ((group, get_text(&row["time"])), count)
        });
        let actual = BTreeMap::from_iter(actual.filter(|(_, count)| *count > 0));
        assert!(!expected.is_empty());
        assert_eq!(actual, expected, "{pointer}");
    }
    rows
}

fn list_values(rows: &[Value], pointer: &str) -> Value {
    let values = rows.iter().map(|row| row.pointer(pointer).unwrap().clone());
    values.collect()
}

#[test]
fn shares_and_earlier_periods_equal_the_reference() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_requests(logs.path());
    let mut fixture = Fixture::start(logs.path());
    let (client, reference) = (&fixture.cluster.client.clone(), &fixture.reference);
    check_rows(client, reference, &["route"], 600);
    client.wait_until_indexed().unwrap();
    for (by, offset) in [(&[][..], 600), (&["route"], 150), (&["node", "route"], 571)] {
        let rows = check_rows(client, reference, by, offset);
        assert!(
            (rows.iter()).all(|row| row["partial"] == false && row["previous"]["partial"] == false)
        );
    }
    let rows = check_rows(client, reference, &[], 690);
    let expected = Value::from_iter((0..10).map(|minute| minute < 2));
    assert_eq!(list_values(&rows, "/previous/partial"), expected);

    let (rows, summary) = run_stats(
        client,
        "--by=route --share=status:5xx --sort=share --offset=10m",
    );
    assert_eq!(
        (&rows[0]["group"]["route"], &rows[3]["group"]["route"]),
        (&json!("/pay"), &json!("/old"))
    );
    let [part, total] =
        [&rows[0]["share"]["count"], &rows[0]["count"]].map(|it| it.as_f64().unwrap());
    assert_eq!(rows[0]["share"]["fraction"], part / total);
    assert_eq!(rows[3]["share"], json!({"count": 0, "fraction": null}));
    assert_eq!(
        (&summary["status"], &summary["query"]["offset"]),
        (&json!("complete"), &json!("10m"))
    );
    let (first, _) = run_stats(
        client,
        "--by=route --share=status:5xx --sort=share --offset=10m --top=1",
    );
    assert_eq!(first, rows[..1]);
    let (_, summary) = run_stats(client, "--share=stauts:5xx");
    assert!(
        summary["notices"][0]
            .as_str()
            .unwrap()
            .contains("nearest: status")
    );
    assert_eq!(client.run(&["stats", "--sort=share"]).unwrap().exit_code, 2);

    let server = Server::start(client);
    let (since, until) = (format_time(WINDOW.start), format_time(WINDOW.end));
    let parameters = "by=route&share=status:5xx&sort=share&offset=10m";
    let (_, records) = server.fetch_path(&format!(
        "/api/v1/stats?since={since}&until={until}&{parameters}"
    ));
    assert_eq!(Vec::from_iter(records)[..4], rows);

    fixture.cluster.kill_agent("b").unwrap();
    let rows = check_rows(
        client,
        &reference.with_missing_nodes(&["b"]),
        &["route"],
        600,
    );
    assert!((rows.iter()).all(|row| row["partial"] == true && row["previous"]["partial"] == true));
    fixture.cluster.pause_agent("c").unwrap();
    let client = Client {
        stall_timeout: Some("3s"),
        ..client.clone()
    };
    check_rows(
        &client,
        &reference.with_missing_nodes(&["b", "c"]),
        &[],
        600,
    );
}

#[test]
fn top_groups_past_the_size_of_an_aggregate_have_exact_shares() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for node in ["a", "b"] {
        let events = (0..150_000).map(|index| match index % 1_000 {
            0 => (
                index / 1_000,
                json!({"user": "frequent", "failed": index % 3_000 == 0}),
            ),
            _ => (
                index / 1_000,
                json!({"user": format!("{node}{index}"), "failed": index % 2 == 0}),
            ),
        });
        write_log(logs.path(), node, "web", events);
    }
    let cluster = start_cluster(logs.path());
    let arguments = ["stats", "--by=user", "--top=1", "--share=failed:true"];
    let (rows, summary) = run_command(&cluster.client, &arguments);
    assert_eq!(summary["status"], "complete");
    assert_eq!(
        (&rows[0]["count"], &rows[0]["share"]["count"]),
        (&json!(300), &json!(100))
    );
}

#[test]
fn csv_has_a_header_and_keeps_log_text_from_becoming_a_formula() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let values = [json!("=1+1"), json!(-5), json!("-x, \"y\"\nz"), json!("@a")];
    for node in ["a", "b"] {
        let events = (0..)
            .zip(&values)
            .map(|(second, value)| (second, json!({"v": value, "n": second})));
        write_log(logs.path(), node, "web", events);
    }
    let mut cluster = start_cluster(logs.path());
    let client = &cluster.client.clone();
    let read_csv = |arguments: &str| {
        let arguments = format!("{arguments} --since=all --output=csv");
        let output = client.run(&Vec::from_iter(arguments.split(' '))).unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let expected = "n,v\n3,'@a\n2,\"'-x, \"\"y\"\"\nz\"\n1,-5\n0,'=1+1\n";
    assert_eq!(read_csv("search node:a --fields=n,v"), expected);
    assert_eq!(
        read_csv("search absent"),
        "time,node,service,level,trace_id,path,text\n"
    );
    let line = format!("{},b,web,,,", format_time(FLEET_START + 3 * SECOND));
    assert!(
        read_csv("search * --limit=1")
            .lines()
            .nth(1)
            .unwrap()
            .starts_with(&line)
    );
    assert_eq!(
        read_csv("stats n<2 --by=v --share=node:a"),
        "v,count,share_count,share,partial\n-5,2,1,0.5,false\n'=1+1,2,1,0.5,false\n"
    );
    assert_eq!(
        client.run(&["status", "--output=csv"]).unwrap().exit_code,
        2
    );

    let server = Server::start(client);
    let path = "/api/v1/search?query=*&since=all&fields=n,v&output=csv&stall_timeout=30s";
    assert!(
        server
            .fetch_text(path)
            .contains("insitu-status: complete\r\n")
    );
    cluster.kill_agent("b").unwrap();
    let response = server.fetch_text(path);
    assert!(
        response.contains("insitu-status: partial\r\n")
            && response.contains("insitu-missing-nodes: b\r\n")
    );
    assert_eq!(response.split_once("\r\n\r\n").unwrap().1, expected);
}

#[test]
fn agent_of_the_previous_release_is_missing_from_shares_and_reversed_searches() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_requests(logs.path());
    std::fs::write(
        logs.path().join("c/insitu.toml"),
        "simulated_feature_level = 2",
    )
    .unwrap();
    let cluster = start_cluster(logs.path());
    let client = cluster.client.with_coordinators(&["a".to_owned()]).unwrap();
    for arguments in [
        &["stats", "--share=status:5xx"][..],
        &["search", "*", "--reverse"],
    ] {
        let (_, summary) = run_command(&client, arguments);
        assert_eq!(summary["coverage"]["nodes"][2]["reason"], "version");
        assert_eq!(summary["count"]["total"], 2_400);
    }
    assert_eq!(run_stats(&client, "--offset=10m").1["status"], "complete");
}
