//! Saved queries, and alerts with a real Alertmanager, as `docs/guide/alerts.md` describes them.

use crate::cause_routes::Server;
use crate::causes::run_command;
use crate::support::{share_machine, start_cluster};
use insitu_query::time::get_current_time;
use insitu_testkit::time::{MINUTE, Micros, SECOND, format_time};
use insitu_testkit::{Client, ScriptedLogs, skip_test, wait_until};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const RULES: &str = r#"
[[query]]
name = "checkout-failures"
description = "Payments are retried, and checkouts fail"
traces = '({retrying} times 2 within 2s) then {failed}'
since = "30m"
by = ["provider"]
stall_timeout = "3s"
alert = { condition = "count > 2", every = "2s", labels = { severity = "page" } }

[[query]]
name = "retries"
search = "retrying"
since = "30m"
by = ["pay.region"]
stall_timeout = "3s"
alert = { condition = "count >= 11", every = "2s" }

[[query]]
name = "silence"
search = "retrying"
since = "30m"
stall_timeout = "3s"
alert = { condition = "count < 1", every = "2s" }

[[query]]
name = "unexplained"
traces = '{failed} and not {retrying}'
since = "30m"
settle = "9m"
stall_timeout = "3s"
alert = { condition = "count > 0", every = "2s" }

[[query]]
name = "errors"
search = "failed"
limit = 2
"#;

/// Debian's or conda-forge's, with a webhook that records its notifications.
struct Alertmanager {
    process: Child,
    url: String,
    alerts: Arc<Mutex<Vec<Value>>>,
    _directory: TempDir,
}

impl Alertmanager {
    /// Returns `None`, with a message, if it is not installed.
    fn start() -> Option<Alertmanager> {
        let (directory, webhook) = (
            tempfile::tempdir().unwrap(),
            TcpListener::bind("127.0.0.1:0").unwrap(),
        );
        let config = json!({
            "route": {"receiver": "test", "group_by": ["..."], "group_wait": "0s", "group_interval": "1s", "repeat_interval": "1h"},
            "receivers": [{"name": "test", "webhook_configs": [{"url": format!("http://{}/", webhook.local_addr().unwrap())}]}],
        });
        fs::write(directory.path().join("config.yml"), config.to_string()).unwrap();
        let log_path = directory.path().join("log");
        let spawn = |program| {
            let mut command = Command::new(program);
            command.args([
                "--config.file=config.yml",
                "--storage.path=.",
                "--web.listen-address=127.0.0.1:0",
                "--cluster.listen-address=",
            ]);
            command
                .current_dir(directory.path())
                .stderr(File::create(&log_path).unwrap());
            command.spawn().ok()
        };
        let Some(process) = ["prometheus-alertmanager", "alertmanager"]
            .into_iter()
            .find_map(spawn)
        else {
            skip_test(
                "alertmanager",
                "neither prometheus-alertmanager nor alertmanager is installed",
            );
            return None;
        };
        let mut alertmanager = Alertmanager {
            process,
            url: String::new(),
            alerts: Arc::default(),
            _directory: directory,
        };
        let address = regex::Regex::new(r"Listening on.* address=(\S+)\n").unwrap();
        wait_until("Alertmanager listens", TIMEOUT, || {
            let log = fs::read_to_string(&log_path)?;
            alertmanager.url.extend(
                address
                    .captures(&log)
                    .map(|found| format!("http://{}", &found[1])),
            );
            Ok(!alertmanager.url.is_empty())
        })
        .unwrap();
        let alerts = alertmanager.alerts.clone();
        std::thread::spawn(move || record_notifications(&webhook, &alerts));
        Some(alertmanager)
    }

    /// The notifications with `status` of the alert `name`.
    fn list_alerts(&self, name: &str, status: &str) -> Vec<Value> {
        let alerts = self.alerts.lock().unwrap();
        let is_listed =
            |alert: &&Value| alert["labels"]["alertname"] == name && alert["status"] == status;
        alerts.iter().filter(is_listed).cloned().collect()
    }

    #[track_caller]
    fn wait_for_alert(
        &self,
        name: &str,
        status: &str,
        is_expected: impl Fn(&Value) -> bool,
    ) -> Value {
        let find_alert = || {
            self.list_alerts(name, status)
                .into_iter()
                .find(&is_expected)
        };
        wait_until(&format!("{name} is {status}"), TIMEOUT, || {
            Ok(find_alert().is_some())
        })
        .unwrap();
        find_alert().unwrap()
    }
}

impl Drop for Alertmanager {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn record_notifications(webhook: &TcpListener, alerts: &Mutex<Vec<Value>>) {
    for stream in webhook.incoming() {
        let mut stream = BufReader::new(stream.unwrap());
        let headers =
            (stream.by_ref().lines().map_while(Result::ok)).take_while(|line| !line.is_empty());
        let length = headers
            .filter_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok())
            .last();
        if let Ok(body) =
            serde_json::from_reader::<_, Value>(stream.by_ref().take(length.unwrap_or(0)))
        {
            alerts
                .lock()
                .unwrap()
                .extend(body["alerts"].as_array().unwrap().clone());
            stream
                .get_mut()
                .write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
                .ok();
        }
    }
}

fn append_event(directory: &Path, node: &str, (time, trace): (Micros, usize), mut event: Value) {
    event["time"] = format_time(time).into();
    event["trace_id"] = ScriptedLogs::format_trace_id(trace).into();
    fs::create_dir_all(directory.join(node)).unwrap();
    let file = File::options()
        .create(true)
        .append(true)
        .open(directory.join(node).join("app.log"));
    file.unwrap()
        .write_all(format!("{event}\n").as_bytes())
        .unwrap();
}

/// A checkout of ten minutes ago that fails after two retries.
fn append_failure(directory: &Path, trace: usize, provider: &str) {
    let time = get_current_time() - 10 * MINUTE;
    for delay in [0, SECOND] {
        let event = json!({"msg": "retrying", "provider": provider, "pay": {"region": "eu"}});
        append_event(directory, "payment", (time + delay, trace), event);
    }
    append_event(
        directory,
        "checkout",
        (time + 3 * SECOND, trace),
        json!({"msg": "failed"}),
    );
}

/// Three failures of `north` and two of `south`, and one of a minute ago whose retries are not yet logged.
fn write_logs(directory: &Path) {
    for (trace, provider) in ["north", "north", "north", "south", "south"]
        .into_iter()
        .enumerate()
    {
        append_failure(directory, trace, provider);
    }
    append_event(
        directory,
        "checkout",
        (get_current_time() - MINUTE, 99),
        json!({"msg": "failed"}),
    );
}

fn fetch_queries(server: &Server) -> Value {
    server.fetch_path("/api/v1/saved").1.next().unwrap()
}

#[test]
fn two_replicas_page_once_and_a_paused_node_resolves_nothing() {
    let _machine = share_machine();
    let Some(alertmanager) = Alertmanager::start() else {
        return;
    };
    let (logs, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write_logs(logs.path());
    let cluster = start_cluster(logs.path());
    let rules_path = directory.path().join("rules.toml");
    fs::write(&rules_path, RULES).unwrap();
    let arguments = [
        "--rules",
        rules_path.to_str().unwrap(),
        "--alertmanager",
        &alertmanager.url,
    ];
    let [first, second] = [(); 2].map(|()| Server::start_with(&cluster.client, &arguments));

    let alert = alertmanager.wait_for_alert("checkout-failures", "firing", |_| true);
    let expected =
        json!({"alertname": "checkout-failures", "provider": "north", "severity": "page"});
    assert_eq!(
        (&alert["labels"], &alert["annotations"]["count"]),
        (&expected, &json!("3"))
    );
    let (_, link) = alert["generatorURL"]
        .as_str()
        .unwrap()
        .split_once("/?")
        .unwrap();
    let (_, traces) = first.fetch_path(&format!("/api/v1/traces?{link}"));
    assert_eq!(traces.filter(|record| record["type"] == "trace").count(), 3);

    // These lines are ten minutes late.
    for trace in [5, 6] {
        let event = json!({"msg": "retrying", "pay": {"region": "eu"}});
        append_event(
            logs.path(),
            "payment",
            (get_current_time() - 10 * MINUTE, trace),
            event,
        );
    }
    let alert = alertmanager.wait_for_alert("retries", "firing", |_| true);
    assert_eq!(
        alert["labels"],
        json!({"alertname": "retries", "pay_region": "eu"})
    );
    let (_, link) = alert["generatorURL"]
        .as_str()
        .unwrap()
        .split_once("/?")
        .unwrap();
    assert!(
        first
            .fetch_path(&format!("/api/v1/search?{link}"))
            .1
            .count()
            > 11
    );
    for server in [&first, &second] {
        let has_counts = || {
            Ok(server
                .fetch_text("/metrics")
                .contains("insitu_query_count{query=\"retries\"} 12"))
        };
        wait_until(
            "the replica has counted the late lines",
            TIMEOUT,
            has_counts,
        )
        .unwrap();
    }

    cluster.pause_agent("payment").unwrap();
    for name in ["checkout-failures", "retries", "silence", "unexplained"] {
        let alert = alertmanager.wait_for_alert("InsituCoverage", "firing", |alert| {
            alert["labels"]["query"] == name
        });
        assert_eq!(alert["labels"].as_object().unwrap().len(), 2);
    }
    fs::write(&rules_path, RULES.replace("\"30m\"", "\"30 parsecs\"")).unwrap();
    let has_error = || {
        Ok(fetch_queries(&second)["error"]
            .as_str()
            .is_some_and(|error| error.contains("line 6")))
    };
    wait_until("the replica has refused the file", TIMEOUT, has_error).unwrap();
    drop(first);
    // That outlasts the expiry of what was sent before the pause, or by the first replica.
    let end = format_time(get_current_time() + 13 * SECOND);
    wait_until(
        "the rule has been evaluated without its node",
        TIMEOUT,
        || {
            let alert = &fetch_queries(&second)["queries"][0]["alert"];
            Ok(alert["evaluated"].as_str() > Some(&end) && alert["count"] == 0)
        },
    )
    .unwrap();
    for name in ["checkout-failures", "retries"] {
        assert_eq!(alertmanager.list_alerts(name, "resolved"), [] as [Value; 0]);
    }

    cluster.resume_agent("payment").unwrap();
    fs::write(&rules_path, RULES.replace("count > 2", "count > 20")).unwrap();
    alertmanager.wait_for_alert("checkout-failures", "resolved", |_| true);
    for (name, expected_count) in [
        ("checkout-failures", 1),
        ("retries", 1),
        ("silence", 0),
        ("unexplained", 0),
    ] {
        assert_eq!(
            alertmanager.list_alerts(name, "firing").len(),
            expected_count,
            "{name}"
        );
    }
    let audit = cluster.get_node_directory("checkout").join("audit");
    let count_records = |name| {
        fs::read_to_string(audit.join(name))
            .unwrap()
            .lines()
            .count()
    };
    assert!(count_records("rules.ndjson") > 20 && count_records("queries.ndjson") < 10);
}

#[test]
fn saved_query_runs_with_its_values_and_the_overrides() {
    let _machine = share_machine();
    let (logs, directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write_logs(logs.path());
    let cluster = start_cluster(logs.path());
    let path = directory.path().join("rules.toml");
    fs::write(&path, RULES.replace("\"3s\"", "\"30s\"")).unwrap();
    let (client, rules) = (&cluster.client, &format!("--rules={}", path.display()));
    let run_saved = |arguments: &[&str]| {
        client
            .run_ndjson(&[&["run"], arguments, &[rules]].concat())
            .unwrap()
    };
    let list_counts =
        |arguments| Vec::from_iter(run_saved(arguments).rows.iter().map(|row| row.count));
    assert_eq!(list_counts(&["checkout-failures"]), [3, 2]);
    assert_eq!(list_counts(&["--by", "provider", "retries"]), [6, 4]);
    assert_eq!(list_counts(&["retries", "--since=5m"]), [0; 0]);
    assert_eq!(run_saved(&["checkout-failures", "--by="]).traces.len(), 5);
    assert_eq!(run_saved(&["errors"]).lines.len(), 2);
    assert_eq!(
        run_saved(&["errors", "-n", "all", "--reverse"]).lines.len(),
        6
    );
    let output = client.run(&["run", "retry", rules]).unwrap();
    assert!(
        output.exit_code == 2 && output.stderr.contains("nearest: retries"),
        "{output:?}"
    );

    let server = Server::start_with(client, &[rules]);
    let expected = json!({
        "name": "errors", "description": null, "command": "search", "alert": null,
        "parameters": [["query", "failed"], ["limit", "2"]],
    });
    assert_eq!(fetch_queries(&server)["queries"][4], expected);
    let (rows, _) = run_command(client, &["run", "retries", rules, "--by=provider"]);
    let (_, records) = server.fetch_path("/api/v1/run?name=retries&by=provider&since=all");
    assert_eq!(Vec::from_iter(records)[..2], rows);
    assert_eq!(server.fetch_path("/api/v1/run?name=other").0, 404);
}

#[test]
fn bad_rules_file_is_refused_with_its_line() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("rules.toml");
    let client = Client::new(crate::support::BINARY, directory.path().join("absent.toml"));
    for (valid, invalid, expected) in [
        ("times 2", "times two", "line 5"),
        ("since = \"30m\"", "snice = \"30m\"", "line 6"),
        ("[\"provider\"]", "[\"severity\"]", "line 7"),
        ("count > 2", "count is 2", "line 9"),
        ("severity =", "\"team.name\" =", "line 9"),
        ("every = \"2s\"", "evry = \"2s\"", "line 9"),
        ("\"silence\"", "\"retries\"", "line 20"),
        ("search = \"failed\"", "", "line 35"),
        ("limit = 2", "limit = ", "line 37"),
    ] {
        fs::write(&path, RULES.replacen(valid, invalid, 1)).unwrap();
        for command in ["run", "serve"] {
            let output = client
                .run(&[command, "--rules", path.to_str().unwrap()])
                .unwrap();
            let has_line = output.stderr.contains(&format!("rules.toml, {expected}:"));
            assert!(
                output.exit_code == 1 && has_line,
                "{invalid}: {}",
                output.stderr
            );
        }
    }
}
