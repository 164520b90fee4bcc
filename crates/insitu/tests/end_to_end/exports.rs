//! An export that loses a node, even its coordinator, after the first record neither repeats nor skips a result.

use crate::support::{ALL_TIME, FLEET_START, Fixture, share_machine, start_cluster, write_fleet};
use insitu_generator::FleetConfig;
use insitu_testkit::answer::Status;
use insitu_testkit::time::{HOUR, MILLISECOND, MINUTE, format_time};
use insitu_testkit::{Answer, Client, Query, ScriptedLogs};
use rustix::process::Pid;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Stdio};

/// A CLI process whose output nobody reads yet.
pub struct RunningQuery(Child);

pub fn start_query(client: &Client, query: &Query) -> RunningQuery {
    let mut arguments = query.to_ndjson_arguments();
    if arguments.iter().any(|argument| argument == "--follow") {
        arguments.retain(|argument| !argument.starts_with("--until="));
    }
    let mut command = client.build_command(&arguments);
    RunningQuery(
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    )
}

impl RunningQuery {
    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    /// Calls `inject_fault` after the first record, while backpressure holds the rest.
    pub fn finish_after_first_record(self, inject_fault: impl FnOnce()) -> Answer {
        self.finish_after_records(1, inject_fault)
    }

    pub fn finish_after_records(self, record_count: usize, inject_fault: impl FnOnce()) -> Answer {
        self.finish_with_reader(|read_records| {
            read_records(record_count);
            inject_fault();
        })
    }

    /// `inject_faults` gets a function that reads a number of records.
    pub fn finish_with_reader(
        mut self,
        inject_faults: impl FnOnce(&mut dyn FnMut(usize)),
    ) -> Answer {
        let mut stdout = BufReader::new(self.0.stdout.take().unwrap());
        let mut ndjson = String::new();
        inject_faults(&mut |record_count| {
            for _ in 0..record_count {
                stdout.read_line(&mut ndjson).unwrap();
            }
        });
        stdout.read_to_string(&mut ndjson).unwrap();
        Answer::parse(&ndjson, self.0.wait().unwrap().code().unwrap()).unwrap()
    }
}

pub fn run_export(client: &Client, query: &Query, inject_fault: impl FnOnce()) -> Answer {
    start_query(client, query).finish_after_first_record(inject_fault)
}

/// `answer` is right for its coverage, which lacks at most `lost_node`. The window is closed, so nothing is cut.
fn check_export(fixture: &Fixture, query: &Query, answer: &Answer, lost_node: &str) {
    fixture.reference.check_claims(query, answer).unwrap();
    assert!(
        answer.summary.status <= Status::Partial,
        "{:?}",
        answer.summary
    );
    assert!(
        answer
            .get_uncovered_nodes()
            .iter()
            .all(|node| *node == lost_node)
    );
}

/// Without the coordinator's events, the match time of half of the traces moves back behind the cursor.
#[test]
fn resumed_export_repeats_no_trace_whose_match_time_has_moved() {
    let _machine = share_machine();
    let nodes = ["alpha", "beta", "gamma"].map(String::from);
    let mut logs = ScriptedLogs::new(&nodes).unwrap();
    for trace in 0..60_000 {
        let time = FLEET_START + trace as i64 * MILLISECOND;
        logs.add_event("gamma", time, trace, "start");
        logs.add_event(&nodes[trace % 2], time + HOUR, trace, "end");
    }
    let mut fixture = Fixture::start_scripted(&logs);
    let client = fixture
        .cluster
        .client
        .with_coordinators(&nodes[..2])
        .unwrap();
    let query = Query::traces("{*}", FLEET_START..FLEET_START + 2 * HOUR).with_limit(None);
    let mut coordinator = String::new();
    let answer = run_export(&client, &query, || {
        let running = client.run_ndjson(&["queries"]).unwrap().other_records;
        coordinator = running[0]["coordinator"].as_str().unwrap().into();
        fixture.cluster.kill_agent(&coordinator).unwrap();
    });
    check_export(&fixture, &query, &answer, &coordinator);
    assert_eq!(answer.get_uncovered_nodes(), [&coordinator]);
    assert_eq!(answer.traces.len(), 60_000);
}

#[test]
fn export_survives_the_loss_of_any_node() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let config = FleetConfig {
        node_count: 8,
        gigabytes_per_day: 8.0,
        ..FleetConfig::default()
    };
    let window = write_fleet(logs.path(), config, MINUTE);
    let mut fixture = Fixture::start_for_stalls(logs.path());
    let nodes = ["inventory-1", "inventory-2", "payment-1"].map(String::from);
    // One of the first two nodes coordinates. None of the three has an event of the pattern.
    let client = fixture
        .cluster
        .client
        .with_coordinators(&nodes[..2])
        .unwrap();
    for query in [
        Query::search("*", window.clone()),
        Query::traces("{service:gateway}", window),
    ] {
        let query = query.with_limit(None);
        fixture.check_query(&query);
        for node in &nodes {
            let answer = run_export(&client, &query, || {
                fixture.cluster.kill_agent(node).unwrap()
            });
            check_export(&fixture, &query, &answer, node);
            fixture.cluster.restart_agent(node).unwrap();
            fixture.cluster.wait_until_complete().unwrap();
        }
        let answer = run_export(&client, &query, || {
            fixture.cluster.pause_agent(&nodes[0]).unwrap()
        });
        check_export(&fixture, &query, &answer, &nodes[0]);
        fixture.cluster.resume_agent(&nodes[0]).unwrap();
        fixture.cluster.wait_until_complete().unwrap();
    }
}

#[test]
fn a_file_that_is_deleted_during_an_export_is_one_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    std::fs::create_dir(logs.path().join("node")).unwrap();
    let format_line = |index| {
        format!(
            "ts={} msg=\"{}\"\n",
            1_780_000_000 + index,
            "padding ".repeat(20)
        )
    };
    for (name, indexes) in [("app.log.1", 0..50_000), ("app.log", 50_000..150_000)] {
        std::fs::write(
            logs.path().join("node").join(name),
            indexes.map(format_line).collect::<String>(),
        )
        .unwrap();
    }
    let cluster = start_cluster(logs.path());
    let query = Query::search("*", ALL_TIME).with_limit(None);
    let answer = run_export(&cluster.client, &query, || {
        std::fs::remove_file(logs.path().join("node/app.log.1")).unwrap()
    });
    let gaps = &answer.summary.coverage.nodes[0].gaps;
    assert_eq!(
        (answer.summary.status, answer.lines.len()),
        (Status::Partial, 100_000)
    );
    assert_eq!(
        gaps.iter()
            .filter(|gap| gap.reason.as_deref() == Some("gone"))
            .count(),
        1,
        "{gaps:?}"
    );
}

/// By how many bytes the client's peak memory grows for each line of three quarters of an export.
fn measure_memory_per_line(is_linked: bool) -> u64 {
    const TRACE_COUNT: usize = 40_000;
    const LINES_PER_TRACE: usize = 40;
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let mut text = String::new();
    for trace in 0..TRACE_COUNT {
        let time = format_time(FLEET_START + trace as i64 * MILLISECOND);
        let line = format!("ts={time} msg=step request_id=f3a9c7e1{trace:08x}b2d4");
        text += &format!("{line}\n").repeat(LINES_PER_TRACE);
        if is_linked {
            text += &format!("{line} trace_id={}\n", ScriptedLogs::format_trace_id(trace));
        }
    }
    std::fs::create_dir(directory.path().join("web")).unwrap();
    std::fs::write(directory.path().join("web/app.log"), text).unwrap();
    let cluster = start_cluster(directory.path());
    cluster.client.wait_until_indexed().unwrap();
    let query = Query::traces("{*}", ALL_TIME).with_limit(None);
    let mut export = start_query(&cluster.client, &query).0;
    let mut records = BufReader::new(export.stdout.take().unwrap()).lines();
    let [first_peak, last_peak] = [TRACE_COUNT / 8, TRACE_COUNT * 3 / 4].map(|count| {
        let record = records.by_ref().take(count).last().unwrap().unwrap();
        assert!(record.starts_with(r#"{"type":"trace""#), "{record}");
        let status = std::fs::read_to_string(format!("/proc/{}/status", export.id())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        peak.unwrap()
            .trim_end_matches("kB")
            .trim()
            .parse::<u64>()
            .unwrap()
            << 10
    });
    records.for_each(drop);
    assert!(export.wait().unwrap().success());
    last_peak.saturating_sub(first_peak) / (TRACE_COUNT * LINES_PER_TRACE * 3 / 4) as u64
}

#[test]
fn client_keeps_little_for_each_line_with_a_request_id() {
    for is_linked in [false, true] {
        let byte_count = measure_memory_per_line(is_linked);
        assert!(
            byte_count < 80,
            "{byte_count} bytes, is_linked: {is_linked}"
        );
    }
}

/// The ID that leads to both requests is also the name of one of them.
#[test]
fn line_whose_id_names_one_of_its_two_traces_is_written_once() {
    const TRACE_ID: &str = "f610fb1c7fd92d5fa2e81478007152de";
    let _machine = share_machine();
    let directory = tempfile::tempdir().unwrap();
    let events = [
        "msg=done request_id=c6c829f137175376186829585af03283".into(),
        "msg=proxied".into(),
        format!("msg=done request_id={TRACE_ID}"),
    ];
    let lines = (0..).zip(events).map(|(index, event)| {
        let time = format_time(FLEET_START + index * MILLISECOND);
        format!("ts={time} {event} trace_id={TRACE_ID}\n")
    });
    std::fs::create_dir(directory.path().join("web")).unwrap();
    std::fs::write(
        directory.path().join("web/app.log"),
        String::from_iter(lines),
    )
    .unwrap();
    let cluster = start_cluster(directory.path());
    let query = Query::traces("{done}", ALL_TIME).with_arguments(&["--key", "request_id"]);
    let mut command = cluster.client.build_command(&query.to_ndjson_arguments());
    let ndjson = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert_eq!(ndjson.matches("msg=proxied").count(), 1, "{ndjson}");
}

/// A caller passes its trace ID as the request ID of a new trace, so the proxy's line is only in that one.
#[test]
#[should_panic(expected = "a line is in the wrong trace")]
fn known_issue_1223_line_stays_out_of_a_trace_after_its_pair_is_lost() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let write_log = |node: &str, format_message: &dyn Fn(String) -> String| {
        let format_line = |index: i64| {
            let message = format_message(format!("4bf92f3577b34da6a3ce929d{index:08x}"));
            format!(
                "{} INFO {message}\n",
                format_time(FLEET_START + index * MILLISECOND)
            )
        };
        std::fs::create_dir(logs.path().join(node)).unwrap();
        let text = String::from_iter((0..12_000).map(format_line));
        std::fs::write(logs.path().join(node).join("app.log"), text).unwrap();
    };
    let padding = "x".repeat(2_000);
    write_log("checkout", &|id| {
        format!("failed trace_id={id} padding={padding}")
    });
    write_log("stock", &|id| {
        format!("received trace_id=5{} request_id={id}", &id[1..])
    });
    write_log("proxy", &|id| format!("proxied request_id={id}"));
    let mut cluster = start_cluster(logs.path());
    let client = cluster
        .client
        .with_coordinators(&["checkout".into()])
        .unwrap();
    let answer = run_export(
        &client,
        &Query::traces("{failed}", ALL_TIME).with_limit(None),
        || cluster.kill_agent("stock").unwrap(),
    );
    assert_eq!(answer.traces.len(), 12_000);
    let mut lines = answer.get_all_lines();
    assert!(
        lines.all(|line| line.node != "proxy"),
        "a line is in the wrong trace"
    );
}
