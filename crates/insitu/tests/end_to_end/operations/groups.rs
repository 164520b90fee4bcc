//! Queries that are limited to some sources or nodes.

use super::installation::{Installation, TIMEOUT, assert_output};
use insitu_testkit::{Client, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const SINCE: &str = "--since=2020-01-01T00:00:00Z";

fn format_event(second: u8, message: &str, field: &str) -> String {
    format!("time=2024-05-01T11:00:0{second}.000Z msg={message} trace_id={TRACE_ID} {field}\n")
}

/// The NDJSON output, and its summary.
fn run_query(client: &Client, arguments: &[&str]) -> (String, Value) {
    let output = client
        .run(&[arguments, &[SINCE, "--output=ndjson"]].concat())
        .unwrap();
    assert_output(&output, 0, "summary");
    let text = String::from_utf8(output.stdout).unwrap();
    let summary = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    (text, summary)
}

pub fn add_user(installation: &Installation, name: &str, flags: &[&str]) -> Client {
    let output = installation.run_operator_command(&[&["user", "add", name], flags].concat());
    assert_output(&output, 0, "can query");
    Client {
        config: installation.get_path(&format!("cluster/users/{name}/client.toml")),
        ..installation.admin.clone()
    }
}

#[test]
fn a_limited_user_learns_nothing_of_other_groups() {
    let mut installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    // The first source, which has no group, reads all of these files.
    let sources = "
        [[node.source]]
        paths = ['logs/vault*.log']
        group = 'payments'
        [[node.source]]
        paths = ['logs/vault-audit.log']
        group = 'audit'";
    fs::write(&path, fs::read_to_string(&path).unwrap() + sources).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    let logs = installation.get_path("a/logs");
    fs::create_dir_all(&logs).unwrap();
    fs::write(logs.join("web.log"), format_event(1, "ordered", "shelf=7")).unwrap();
    fs::write(
        logs.join("vault.log.1"),
        format_event(2, "secretold", "secretkey=1"),
    )
    .unwrap();
    fs::write(
        logs.join("vault.log"),
        format_event(3, "secretnew", "secretkey=2"),
    )
    .unwrap();
    fs::write(
        logs.join("vault-audit.log"),
        format_event(4, "secretaudit", "secretkey=3"),
    )
    .unwrap();
    std::os::unix::fs::symlink("vault.log", logs.join("alias.log")).unwrap();
    installation.deploy_node("a");
    installation.admin.wait_until_indexed().unwrap();

    let limited = add_user(&installation, "ann", &["--groups=default"]);
    let commands: [&[&str]; 12] = [
        &["patterns"],
        &["compare", "ordered", "--baseline=*"],
        &["compare", "{ordered}"],
        &["traces", "{*}", "--by=path"],
        &["search", "*", "-C5"],
        &["traces", "{*}"],
        &["trace", TRACE_ID],
        &["stats", "--by=service,path"],
        &["fields"],
        &["values", "message"],
        &["search", "sxcretkey:1"],
        &["status"],
    ];
    for arguments in commands {
        let (text, summary) = run_query(&limited, arguments);
        assert!(
            !["secret", "vault", "alias"]
                .iter()
                .any(|word| text.contains(word)),
            "{arguments:?}: {text}"
        );
        assert_eq!(summary["groups"], serde_json::json!(["default"]));
    }
    let (text, summary) = run_query(&limited, &["traces", "{ordered} and not {secretnew}"]);
    assert!(
        summary["count"]["possible"] == 1 && text.contains(r#""whole":false"#),
        "{text}"
    );

    let count_events =
        |client: &Client| run_query(client, &["search", "trace_id:*"]).1["count"]["total"].clone();
    assert_eq!(count_events(&limited), 1);
    assert_eq!(
        count_events(&add_user(&installation, "ann", &[])),
        1,
        "a renewal keeps the groups"
    );
    assert_eq!(
        count_events(&add_user(&installation, "bob", &["--groups=payments"])),
        2
    );
    assert_eq!(
        count_events(&add_user(&installation, "cy", &["--groups=audit"])),
        0
    );
    assert_eq!(
        count_events(&add_user(
            &installation,
            "di",
            &["--groups=payments, audit"]
        )),
        3
    );
    assert_eq!(
        count_events(&add_user(&installation, "ann", &["--all-groups"])),
        4
    );
}

#[test]
fn files_with_similar_names_stay_in_their_own_groups() {
    let mut installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let sources = "
        [[node.source]]
        paths = ['logs/shop.log', 'logs/tenant.3.log']
        group = 'partner'
        [[node.source]]
        paths = ['logs/admin/shop.log', 'logs/20*/*']";
    fs::write(&path, fs::read_to_string(&path).unwrap() + sources).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    let write_log = |name: &str, message: &str| {
        let path = installation.get_path("a/logs").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format_event(1, message, "")).unwrap();
    };
    let expected_names = [
        ("partner", ["shop.log", "shop.log.1", "tenant.3.log"]),
        (
            "default",
            ["admin/shop.log.1", "shop-1.log", "tenant.1.log"],
        ),
    ];
    for name in expected_names.iter().flat_map(|(_, names)| names) {
        write_log(name, name);
    }
    write_log("2024-05/shop.log.1", "shop.log.1");
    // A file that was last written when `shop.log` was created may be its rotation.
    let instance_log = fs::File::open(installation.get_path("a/logs/shop-1.log")).unwrap();
    (instance_log.set_modified(SystemTime::now() + Duration::from_secs(3))).unwrap();
    installation.deploy_node("a");
    for (group, expected) in expected_names {
        let client = add_user(&installation, group, &["--groups", group]);
        let (text, _) = run_query(&client, &["search", "trace_id:*"]);
        let find_message =
            |line: &str| Some(line.split_once("msg=")?.1.split_once(' ')?.0.to_owned());
        let mut names = Vec::from_iter(text.lines().filter_map(find_message));
        names.sort();
        assert_eq!(names, expected);
    }
}

#[test]
fn a_log_that_was_seen_just_before_a_restart_keeps_its_group_under_another_name() {
    let mut installation = Installation::create(&["a"]);
    let path = installation.get_path("inventory.toml");
    let source = "[[node.source]]\npaths = ['logs/vault.log']\ngroup = 'payments'\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + source).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    installation.deploy_node("a");
    let member = add_user(&installation, "ann", &["--groups=payments"]);
    let count_events = || run_query(&member, &["search", "secret"]).1["count"]["total"].clone();
    let logs = installation.get_path("a/logs");
    for count in 1..=8 {
        fs::write(logs.join("vault.log"), format_event(count, "secret", "")).unwrap();
        assert_eq!(count_events(), count);
        installation.stop_agent("a");
        fs::rename(
            logs.join("vault.log"),
            logs.join(format!("saved-{count}.log")),
        )
        .unwrap();
        installation.start_agent("a");
    }
    assert_eq!(count_events(), 8);
}

#[test]
fn links_context_gaps_and_notices_reveal_nothing_of_other_groups() {
    let mut installation = Installation::create(&["a", "b"]);
    let shared = installation.get_path("shared");
    let path = installation.get_path("inventory.toml");
    let sources = format!(
        "[[defaults.source]]\npaths = ['logs/vault*.log', '{}/vault*.log']\ngroup = 'payments'\n",
        shared.display()
    );
    fs::write(&path, fs::read_to_string(&path).unwrap() + &sources).unwrap();
    assert_output(&installation.run_init(), 0, "inventory");
    let logs = installation.get_path("a/logs");
    for directory in [&shared, &logs] {
        fs::create_dir_all(directory).unwrap();
    }
    let request = "request_id=7c1e55d0a9b34f68";
    fs::write(
        shared.join("vault-share.log"),
        format_event(1, "secret", ""),
    )
    .unwrap();
    fs::write(logs.join("vault.log"), format_event(2, "secret", request)).unwrap();
    fs::write(logs.join("vault-utf16.log"), b"\xff\xfes\0\n\0").unwrap();
    fs::write(
        logs.join("web.log"),
        format!("time=2024-05-01T11:00:01.000Z msg=ordered {request}\n"),
    )
    .unwrap();
    installation.deploy_node("a");
    installation.deploy_node("b");
    let run = |client: &Client, arguments: &[&str]| {
        let output = client
            .run(&[arguments, &["--output=ndjson"]].concat())
            .unwrap();
        String::from_utf8(output.stdout).unwrap() + &output.stderr
    };
    let has_notice = || Ok(run(&installation.admin, &["stats", SINCE]).contains("also reads"));
    wait_until("the shared file is found", TIMEOUT, has_notice).unwrap();
    let answer = run(
        &installation.admin,
        &["search", "secret path:*/vault.log", SINCE],
    );
    let line: Value = serde_json::from_str(answer.lines().next().unwrap()).unwrap();
    let context = [
        "context",
        line["id"].as_str().unwrap(),
        "--time",
        line["time"].as_str().unwrap(),
    ];

    let limited = add_user(&installation, "ann", &["--groups=default"]);
    let member = add_user(&installation, "bob", &["--groups=default,payments"]);
    let commands: [(&[&str], &str); 5] = [
        (&["traces", "{ordered}", SINCE], TRACE_ID),
        (&["trace", "7c1e55d0a9b34f68"], TRACE_ID),
        (&context, "secret"),
        (&["stats", SINCE], "also reads"),
        (&["status", "--problems"], "vault-utf16"),
    ];
    for (arguments, expected) in commands {
        let text = run(&member, arguments);
        assert!(text.contains(expected), "{arguments:?}: {text}");
        let text = run(&limited, arguments);
        let is_revealed = |word: &&str| text.contains(word);
        assert_eq!(
            ["secret", "vault", "twice", TRACE_ID]
                .into_iter()
                .find(is_revealed),
            None,
            "{text}"
        );
    }
    installation.stop_agent("a");
    assert!(run(&installation.admin, &["stats", SINCE]).contains(r#""vault""#));
    assert!(!run(&limited, &["stats", SINCE]).contains("vault"));
}

#[test]
fn a_limited_user_sees_and_cancels_only_own_queries() {
    let installation = Installation::start(&["a", "paused"]);
    let limited = add_user(&installation, "ann", &["--groups=default"]);
    let pid = Pid::from_raw(installation.get_agent_pid("paused") as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let mut command =
        installation
            .admin
            .build_command(&["search", "private", SINCE, "--coordinator=a"]);
    let mut search = command
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let list_queries =
        |client: &Client| run_query(client, &["queries", "--nodes=a", "--coordinator=a"]).0;
    let is_running = || Ok(list_queries(&installation.admin).contains("private"));
    wait_until("the search runs", TIMEOUT, is_running).unwrap();
    let listing = list_queries(&installation.admin);
    let query: Value = serde_json::from_str(listing.lines().next().unwrap()).unwrap();
    assert!(!list_queries(&limited).contains("private"));
    run_query(
        &limited,
        &[
            "cancel",
            query["query_id"].as_str().unwrap(),
            "--nodes=a",
            "--coordinator=a",
        ],
    );
    kill_process(pid, Signal::CONT).unwrap();
    assert!(search.wait().unwrap().success());
}

#[test]
fn deselected_nodes_cost_no_exit_code_but_make_an_absence_possible() {
    let mut installation = Installation::start(&["web-1", "dead-1"]);
    fs::write(
        installation.get_path("web-1/logs/web.log"),
        format_event(1, "ordered", ""),
    )
    .unwrap();
    installation.stop_agent("dead-1");
    let run = |arguments: &[&str]| {
        run_query(
            &installation.admin,
            &[arguments, &["--nodes=node:web-*"]].concat(),
        )
    };
    let (text, summary) = run(&["traces", "{ordered}"]);
    assert_eq!(summary["coverage"]["nodes"][1]["status"], "excluded");
    assert!(
        summary["count"]["certain"] == 1 && text.contains(r#""whole":false"#),
        "{text}"
    );
    assert_eq!(
        run(&["traces", "{ordered} and not {shipped}"]).1["count"]["possible"],
        1
    );
    assert_eq!(
        run(&["traces", "{ordered} and not {node:web-* shipped}"]).1["count"]["certain"],
        1
    );
    let (text, _) = run_query(&installation.admin, &["search", "*", "--nodes=region:none"]);
    assert!(text.contains("no node is searched"), "{text}");
}
