//! A dead node, a syntax error and a bad config each get their exit code and a message with the cause.

use crate::support::{ALL_TIME, BINARY, Fixture, check_query, share_machine};
use insitu_testkit::answer::NodeStatus;
use insitu_testkit::{Client, Query};
use std::fs;
use std::path::Path;

fn write_logs(directory: &Path) {
    for node in ["alpha", "beta", "gamma"] {
        fs::create_dir(directory.join(node)).unwrap();
        let line = format!(
            "ts=2026-05-01T10:00:00.000001Z level=info trace_id=4bf92f3577b34da6 msg=\"from {node}\"\n"
        );
        fs::write(directory.join(node).join("app.log"), line).unwrap();
    }
}

#[test]
fn killed_node_is_named_until_it_restarts() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_logs(logs.path());
    let mut fixture = Fixture::start(logs.path());
    let queries = [
        Query::search("from", ALL_TIME),
        Query::traces("{*} times 2", ALL_TIME),
        Query::trace("4bf92f3577b34da6", ALL_TIME),
    ];

    fixture.cluster.kill_agent("beta").unwrap();
    for query in &queries {
        let answer = check_query(
            &fixture.cluster.client,
            &fixture.reference.with_missing_nodes(&["beta"]),
            query,
        );
        let beta = answer
            .summary
            .coverage
            .nodes
            .iter()
            .find(|node| node.node == "beta")
            .unwrap();
        assert_eq!(
            (beta.status, beta.reason.as_deref()),
            (NodeStatus::Missing, Some("unreachable"))
        );
        let text = fixture.cluster.client.run(&query.to_arguments()).unwrap();
        assert_eq!(text.exit_code, 3);
        assert!(
            text.stderr.contains("PARTIAL 2/3") && text.stderr.contains("beta"),
            "{}",
            text.stderr
        );
    }

    fixture.cluster.restart_agent("beta").unwrap();
    fixture.cluster.wait_until_complete().unwrap();
    for query in &queries {
        assert_eq!(fixture.check_query(query).get_all_lines().count(), 3);
    }
}

#[test]
fn syntax_error_shows_the_position_and_the_cause() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    write_logs(logs.path());
    let fixture = Fixture::start(logs.path());
    for (command, text, token, cause) in [
        (
            "traces",
            "{level:error} then within 2s",
            "within",
            "expected",
        ),
        ("traces", "{retrying} times two", "two", "number"),
        ("traces", "{a} then {b} within soon", "soon", "duration"),
        ("search", "status>=high", "high", "number"),
        ("search", "a \"b c", "\"", "quote"),
    ] {
        let output = fixture.cluster.client.run(&[command, text]).unwrap();
        assert_eq!(output.exit_code, 2, "{text}: {}", output.stderr);
        let lines: Vec<&str> = output.stderr.lines().collect();
        let index = lines
            .iter()
            .position(|line| line.contains(text))
            .expect(&output.stderr);
        assert_eq!(
            lines[index + 1].find('^'),
            lines[index].find(token),
            "{}",
            output.stderr
        );
        assert!(output.stderr.contains(cause), "{}", output.stderr);
    }
}

#[test]
fn bad_config_names_the_file_the_line_and_the_cause() {
    // A value that is valid TOML but has no meaning is reported at its table.
    for (settings, line, cause) in [
        (
            "[[source]]\npaths = [\"app.log\"]\nservise = \"x\"\n",
            3,
            "servise",
        ),
        (
            "[[source]]\npaths = [\"app.log\"]\nservice = payment\n",
            3,
            "quote",
        ),
        (
            "[[source]]\npaths = [\"app.log\"]\ntimezone = \"Europe/Atlantis\"\n",
            1,
            "Europe/Atlantis",
        ),
        (
            "[[source]]\npaths = [\"app.log\"]\npath_pattern = \"(?<service>\"\n",
            1,
            "unclosed",
        ),
    ] {
        let (logs, state) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        write_logs(logs.path());
        fs::write(logs.path().join("beta/insitu.toml"), settings).unwrap();
        let client = Client::new(BINARY, state.path().join("client.toml"));
        let arguments = [
            Path::new("local"),
            Path::new("--logs"),
            logs.path(),
            Path::new("--state"),
            state.path(),
        ];
        let output = client.run(&arguments).unwrap();
        assert_ne!(output.exit_code, 0);
        let has_line = output.stderr.contains(&format!("line {line},"));
        assert!(
            output.stderr.contains("beta/insitu.toml") && has_line && output.stderr.contains(cause),
            "{}",
            output.stderr
        );
    }
}
