//! A limited user's output is the same with and without the logs of another access group.

use super::groups::add_user;
use super::installation::{Installation, assert_output};
use insitu_testkit::time::format_time;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::time::{Duration, UNIX_EPOCH};

/// 2024-05-01T11:00:00Z, in microseconds.
const START_TIME: i64 = 1_714_561_200_000_000;
const WINDOW: [&str; 2] = [
    "--since=2024-05-01T10:00:00Z",
    "--until=2024-05-01T12:00:00Z",
];
/// Their values depend on timing, or on the index segments that files of all groups share.
const VOLATILE_KEYS: [&str; 4] = ["stats", "elapsed_ms", "clock_offset_ms", "query_id"];
/// Arguments are separated by `|`.
const COMMANDS: [&str; 38] = [
    "search|level:error",
    "search|secretword",
    "search|secretcard:*",
    "search|secretcar:1",
    "search|service:secretsvc",
    "search|service:absent",
    "search|path:*secret*",
    "search|not secretcard:1",
    "search|wait>1s",
    "search|size>50",
    "search|Route:x",
    "search|~\"secret.*d\"",
    "search|level:error|-C2|-n5",
    "search|level:error|--reverse|--fields=secretcard,order",
    "stats|--by=service",
    "stats|--by=level|--step=1m",
    "stats|--by=path",
    "stats|--by=secretcard",
    "stats|--value=size",
    "stats|--distinct=order",
    "stats|service:secretsvc|--step=1m",
    "fields",
    "values|service",
    "values|route",
    "patterns",
    "patterns|--new-since=2024-05-01T11:01:30Z",
    "compare|level:error",
    "compare|{status:500}",
    "graph",
    "traces|{level:error}|-n5",
    "traces|{secretword}",
    "traces|{proxied} and {level:error}|-n5",
    "traces|{status:500} and not {secretword}|-n3",
    "traces|{service:gateway} > {service:stock}|-n3",
    "traces|{status:500}|--by=first_error.service",
    "traces|{proxied}|--link=order|-n4",
    "trace|00000000000000000000000000abc004",
    "trace|req-000005-aa|--nearby",
];

/// By file name, the lines. The logs in `pay` share their traces, requests, fields and templates with the others.
fn generate_logs() -> BTreeMap<&'static str, Vec<String>> {
    let mut random = StdRng::seed_from_u64(1862);
    let mut logs: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let hidden_fields = [
        ("wait", json!("3s")),
        ("size", json!("123,456")),
        ("service", json!("secretsvc")),
        ("service", json!("gateway")),
        ("route", json!("/secretroute")),
        ("status", json!("secret")),
        ("Route", json!("x")),
    ];
    for index in 0..300 {
        let (trace_id, request_id) = (
            format!("{:032x}", 0xabc000 + index),
            format!("req-{index:06}-aa"),
        );
        let spans = [1, 2, 3].map(|offset| format!("{:016x}", index * 8 + offset));
        let order = format!("o{index}");
        let is_failed = random.random_bool(0.1);
        let (level, status) = if is_failed {
            ("error", 500)
        } else {
            ("info", 200)
        };
        let (name, value) = hidden_fields.choose(&mut random).unwrap();
        let message = ["secretword charged", "request done", "stock reserved"].choose(&mut random);
        let events = [
            (
                "gateway.log",
                json!({"msg": "request received", "trace_id": trace_id, "request_id": request_id, "span_id": spans[0], "route": format!("/r{}", index % 5), "size": index % 90}),
            ),
            (
                "proxy.log",
                json!({"msg": "proxied", "request_id": request_id, "order": order, "wait": index % 7}),
            ),
            (
                "pay/secretpay.log",
                json!({"msg": message, "level": "error", "trace_id": trace_id, "request_id": request_id, "span_id": spans[1], "parent_span_id": spans[0], "secretcard": index, "order": order, *name: value}),
            ),
            (
                "stock.log",
                json!({"msg": "stock reserved", "level": level, "trace_id": trace_id, "span_id": spans[2], "parent_span_id": spans[1]}),
            ),
            (
                "gateway.log",
                json!({"msg": "request done", "trace_id": trace_id, "span_id": spans[0], "status": status}),
            ),
        ];
        for ((file_name, mut event), offset) in events.into_iter().zip(0..) {
            event["time"] = format_time(START_TIME + index * 500_000 + offset * 10_000).into();
            logs.entry(file_name)
                .or_default()
                .push(format!("{event}\n"));
        }
    }
    logs
}

fn remove_volatile_values(value: &mut Value) {
    match value {
        Value::Object(members) => {
            members.retain(|key, _| !VOLATILE_KEYS.contains(&key.as_str()));
            members.values_mut().for_each(remove_volatile_values);
        }
        Value::Array(items) => items.iter_mut().for_each(remove_volatile_values),
        _ => {}
    }
}

/// The exit code and the records of each of `COMMANDS`, before and after the deletion of each log's older rotation.
fn run_commands(installation: &mut Installation, has_hidden_logs: bool) -> Vec<String> {
    let directory = installation.get_path("a/logs");
    for name in ["a/logs", "a/state"] {
        let _ = fs::remove_dir_all(installation.get_path(name));
    }
    fs::create_dir_all(directory.join("pay")).unwrap();
    let mut logs = generate_logs();
    logs.retain(|name, _| has_hidden_logs || !name.starts_with("pay/"));
    for (name, lines) in &logs {
        for (suffix, part) in [".2", ".1", ""].iter().zip(lines.chunks(lines.len() / 3)) {
            let path = directory.join(format!("{name}{suffix}"));
            fs::write(&path, part.concat()).unwrap();
            let time = UNIX_EPOCH + Duration::from_micros(START_TIME as u64 + 200_000_000);
            File::open(path).unwrap().set_modified(time).unwrap();
        }
    }
    installation.start_agent("a");
    installation.admin.wait_until_indexed().unwrap();
    let limited = add_user(installation, "ann", &["--groups=default"]);
    let mut outputs = Vec::new();
    for is_deleted in [false, true] {
        for name in logs.keys().filter(|_| is_deleted) {
            let suffix = if name.starts_with("pay/") { 1 } else { 2 };
            fs::remove_file(directory.join(format!("{name}.{suffix}"))).unwrap();
        }
        for command in COMMANDS {
            let arguments =
                Vec::from_iter(command.split('|').chain(WINDOW).chain(["--output=ndjson"]));
            // An unlimited user fills the caches.
            installation.admin.run(&arguments).unwrap();
            let output = limited.run(&arguments).unwrap();
            assert!(matches!(output.exit_code, 0 | 3), "{command}");
            let mut text = format!(
                "{command}, is_deleted = {is_deleted}: {}\n",
                output.exit_code
            );
            for line in String::from_utf8(output.stdout).unwrap().lines() {
                let mut record = serde_json::from_str(line).unwrap();
                remove_volatile_values(&mut record);
                text += &format!("{record}\n");
            }
            outputs.push(text);
        }
    }
    installation.stop_agent("a");
    outputs
}

#[test]
fn output_of_a_limited_user_does_not_depend_on_another_groups_logs() {
    let mut installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let source = "[[node.source]]\npaths = ['logs/pay/*.log']\ngroup = 'payments'\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + source).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    installation.deploy_node("a");
    installation.stop_agent("a");
    let [expected, observed] = [false, true].map(|it| run_commands(&mut installation, it));
    for (expected, observed) in expected.iter().zip(&observed) {
        let command = expected.lines().next().unwrap();
        let difference = (expected.lines().zip(observed.lines())).find(|lines| lines.0 != lines.1);
        assert!(expected == observed, "{command}: {difference:#?}");
    }
}
