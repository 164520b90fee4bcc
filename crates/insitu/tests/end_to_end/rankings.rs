//! `stats --sort`, `--distinct` and `--top` past the size of an aggregate, `search --fields`, and a line's text.

use crate::causes::{run_command, write_log};
use crate::support::{reserve_machine, share_machine, start_cluster};
use insitu_testkit::Client;
use serde_json::{Value, json};

/// The values at `pointer` in the rows of `stats` with `arguments`, whose status must be `complete`.
#[track_caller]
fn list_cells(client: &Client, arguments: &str, pointer: &str) -> Value {
    let arguments = Vec::from_iter(["stats"].into_iter().chain(arguments.split(' ')));
    let (rows, summary) = run_command(client, &arguments);
    assert_eq!(summary["status"], "complete", "{summary}");
    assert_eq!(summary["notices"], json!([]));
    (rows.iter())
        .map(|row| row.pointer(pointer).unwrap().clone())
        .collect()
}

fn read_text(client: &Client, arguments: &[&str]) -> String {
    let output = client.run(&[arguments, &["--since=all"]].concat()).unwrap();
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn groups_sort_by_a_statistic_and_count_distinct_values() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, first_user) in [("a", 0), ("b", 5)] {
        let events = (0..200).map(|index| {
            let (tenant, latency) = match index {
                0 => ("spiky", json!(5_000)),
                1..60 => ("spiky", json!(1)),
                60..70 => ("slow", json!(900)),
                70..75 => ("untimed", json!("none")),
                _ => ("busy", json!(100)),
            };
            let user = format!("u{}", first_user + index % 10);
            (
                index,
                json!({"tenant": tenant, "latency": latency, "user": user, "tags": ["x", node]}),
            )
        });
        write_log(logs.path(), node, "api", events);
    }
    let cluster = start_cluster(logs.path());
    let client = &cluster.client;
    for (sort, expected) in [
        ("count", ["busy", "spiky", "slow", "untimed"]),
        ("sum", ["busy", "slow", "spiky", "untimed"]),
        ("max", ["spiky", "slow", "busy", "untimed"]),
        ("p95", ["slow", "busy", "spiky", "untimed"]),
    ] {
        let arguments = format!("--by=tenant --value=latency --sort={sort}");
        assert_eq!(
            list_cells(client, &arguments, "/group/tenant"),
            json!(expected)
        );
        let first = list_cells(client, &(arguments + " --top=1 --step=1d"), "/group/tenant");
        assert_eq!(first, json!(expected[..1]));
    }
    assert_eq!(
        list_cells(client, "--by=tenant --distinct=user", "/distinct"),
        json!([15, 15, 15, 10])
    );
    assert_eq!(
        list_cells(client, "--distinct=tags", "/distinct"),
        json!([3])
    );
    assert_eq!(
        list_cells(client, "--distinct=tags", "/count"),
        json!([400])
    );
    assert_eq!(client.run(&["stats", "--sort=p99"]).unwrap().exit_code, 2);
}

#[test]
fn the_top_groups_of_many_are_exact() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    for node in ["a", "b"] {
        let events = (0..150_000).map(|index| {
            let key = match index {
                _ if index % 1_000 == 0 => "hot".to_owned(),
                7 => "twice".to_owned(),
                _ => format!("{node}-{index}"),
            };
            let size = if key == "b-77777" { 900 } else { index % 100 };
            (index / 1_000, json!({"key": key, "size": size}))
        });
        write_log(logs.path(), node, "api", events);
    }
    let cluster = start_cluster(logs.path());
    let client = &cluster.client;
    assert_eq!(
        list_cells(client, "--by=key --top=1", "/count"),
        json!([300])
    );
    assert_eq!(
        list_cells(client, "--by=key --top=3", "/group/key"),
        json!(["hot", "twice", "a-1"])
    );
    let arguments = "--by=key --top=1 --value=size --sort=p99";
    assert_eq!(
        list_cells(client, arguments, "/group/key"),
        json!(["b-77777"])
    );

    let (rows, _) = run_command(client, &["stats", "--distinct=key"]);
    assert_eq!(rows[0]["distinct_exact"], false);
    assert!((rows[0]["distinct"].as_f64().unwrap() / 299_700.0 - 1.0).abs() < 0.02);
    let arguments = "--step=5s --distinct=key";
    assert_eq!(list_cells(client, arguments, "/distinct")[1], 9_991);
}

#[test]
fn a_top_value_counts_its_events_on_a_node_where_it_is_rare() {
    let _machine = reserve_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, frequent_user, rare_user) in [("a", 1, 2), ("b", 2, 1)] {
        let events = (0..40_000).map(|index| {
            let user = match index {
                777 => rare_user,
                _ if index % 40 == 0 => frequent_user,
                _ if index % 20 == 0 && node == "a" => 3,
                _ => 100 + index / 2,
            };
            (index / 1_000, json!({"user": user}))
        });
        write_log(logs.path(), node, "api", events);
    }
    let cluster = start_cluster(logs.path());
    let list_top = |column| list_cells(&cluster.client, "--by=user --top=2", column);
    assert_eq!(list_top("/group/user"), json!(["1", "2"]));
    assert_eq!(list_top("/count"), json!([1_001, 1_001]));
    let counts = list_cells(&cluster.client, "--by=user --top=1", "/count");
    assert_eq!(counts, json!([1_001]));
}

#[test]
fn a_line_shows_its_message_first_or_the_requested_fields() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let event = json!({"msg": "paid\u{1b}", "user": {"name": "ann"}, "tags": ["x", "y"]});
    write_log(logs.path(), "a", "api", [(0, event)].into_iter());
    let line = "2026-06-01 12:00:01.000 INFO [pool-7] com.shop.Cart - cart 12 is empty\n";
    std::fs::write(logs.path().join("a/cart.log"), line).unwrap();
    let cluster = start_cluster(logs.path());
    let client = &cluster.client;

    let (lines, _) = run_command(
        client,
        &["search", "paid", "--fields=user.name,tags,node,other"],
    );
    assert_eq!(
        lines[0]["fields"],
        json!({"user.name": "ann", "tags": ["x", "y"], "node": "a", "other": null})
    );
    let text = read_text(
        client,
        &[
            "search",
            "*",
            "--fields=service,cart,tags",
            "--extract=cart (?<cart>\\d+)",
        ],
    );
    assert_eq!(
        text,
        "service  cart  tags\ncart     12    -\napi      -     x,y\n"
    );
    assert!(!read_text(client, &["search", "paid", "--fields=message"]).contains('\u{1b}'));

    let text = read_text(client, &["search", "empty"]);
    assert!(text.ends_with("cart@a cart 12 is empty\n"), "{text}");
    assert!(read_text(client, &["search", "empty", "--full"]).contains("pool-7"));
}

#[test]
fn durations_are_values_in_the_unit_of_their_field() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, value) in [("a", "1.5s"), ("b", "1m0.25s"), ("c", "500µs")] {
        let event = json!({"took": value, "wait_seconds": [value, 2], "delay": [value, 2]});
        write_log(logs.path(), node, "api", [(0, event)].into_iter());
    }
    let cluster = start_cluster(logs.path());
    for (field, expected_sum, expected_notice) in [
        ("took", 61_750.5, Some("are in milliseconds")),
        ("wait_seconds", 67.7505, None),
        ("delay", 61_756.5, Some("numbers without a unit")),
    ] {
        let (rows, summary) = run_command(&cluster.client, &["stats", "--value", field]);
        assert_eq!(rows[0]["value"]["sum"], expected_sum, "{}", rows[0]);
        let notice = summary["notices"][0].as_str();
        assert_eq!(notice.is_some(), expected_notice.is_some(), "{summary}");
        assert!(notice.unwrap_or("").contains(expected_notice.unwrap_or("")));
    }
}

#[test]
fn equal_timestamps_group_a_trace_by_the_order_of_nodes_paths_and_lines() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    for (node, service) in [("b", "y"), ("a", "y"), ("b", "x"), ("a", "x")] {
        let create_event = |line: i64| {
            let source = format!("{node}/{service}/{line}");
            (0, json!({"trace_id": "abc123".repeat(3), "source": source}))
        };
        write_log(logs.path(), node, service, (0..3).map(create_event));
    }
    let event = json!({"trace_id": "abc123".repeat(3), "msg": "done"});
    write_log(logs.path(), "c", "z", [(1, event)].into_iter());
    let cluster = start_cluster(logs.path());
    for (pattern, expected) in [("{source:*}", "b/y/2"), ("{done}", "a/x/0")] {
        let (rows, _) = run_command(&cluster.client, &["traces", pattern, "--by=source"]);
        assert_eq!(rows[0]["group"]["source"], expected);
    }
}

#[test]
fn a_logger_and_ids_before_a_message_are_its_header() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let ids = format!("TraceID: {} SpanID: {}", "ab12".repeat(8), "cd34".repeat(4));
    let messages = [
        format!("c.s.Cart#68 {ids} cart is empty"),
        "nova.api [req-11111111-2222-4333-8444-555555555555 ann - -] port is up".to_owned(),
        format!("db.example.org is down {ids}"),
    ];
    let events = (0..)
        .zip(&messages)
        .map(|(second, message)| (second, json!({"msg": message})));
    write_log(logs.path(), "a", "api", events);
    let cluster = start_cluster(logs.path());
    let text = read_text(&cluster.client, &["search", "*"]);
    for expected in ["cart is empty", "port is up", "db.example.org is down"] {
        assert!(text.contains(&format!("api@a {expected}")), "{text}");
    }
    assert!(
        read_text(&cluster.client, &["search", "*", "--full"])
            .contains(&format!("c.s.Cart#68 {ids}"))
    );
}
