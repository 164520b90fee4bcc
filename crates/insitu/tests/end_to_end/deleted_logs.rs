//! A truncated or deleted log is a `deleted` gap, and does not look like a recovery.

use crate::causes::{run_command, write_log};
use crate::partial_answers::RELAY_PLAN;
use crate::support::{ALL_TIME, FLEET_START, Fixture, share_machine, start_cluster};
use insitu_protocol::{BASE_LEVEL, FEATURE_LEVEL};
use insitu_testkit::answer::{Answer, Status};
use insitu_testkit::time::{MINUTE, SECOND};
use insitu_testkit::{LocalCluster, Operation, Query, ScriptedLogs, wait_until};
use serde_json::json;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const REQUESTS_PER_MINUTE: i64 = 6;

/// For 30 minutes, each request fails in `payment` and a second later in `gateway`. The three files of `payment` have
/// 10 minutes each. The indexes are complete.
struct Incident {
    cluster: LocalCluster,
    logs: tempfile::TempDir,
}

impl Incident {
    fn start() -> Incident {
        let logs = tempfile::tempdir().unwrap();
        let write_requests = |node, minutes: Range<i64>| {
            let requests = minutes.start * REQUESTS_PER_MINUTE..minutes.end * REQUESTS_PER_MINUTE;
            let events = requests.map(|request| {
                let id = ScriptedLogs::format_trace_id(request as usize);
                let event =
                    json!({"level": "error", "msg": "failed", "service": node, "trace_id": id});
                (10 * request + i64::from(node == "gateway"), event)
            });
            write_log(logs.path(), node, "app", events);
        };
        write_requests("gateway", 0..30);
        let path = logs.path().join("payment/app.log");
        for (minutes, extension) in [(0..10, "log.2"), (10..20, "log.1"), (20..30, "log")] {
            write_requests("payment", minutes);
            fs::rename(&path, path.with_extension(extension)).unwrap();
        }
        let cluster = start_cluster(logs.path());
        cluster.client.wait_until_indexed().unwrap();
        let incident = Incident { cluster, logs };
        assert_eq!(incident.count_by_minute("*").summary.count.total, 360);
        incident
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.logs.path().join("payment").join(name)
    }

    fn run_query(&self, query: &Query) -> Answer {
        self.cluster.client.run_query(query).unwrap()
    }

    /// Its window ends before the last events, and so before the time that a live log may have got unlisted.
    fn count_by_minute(&self, filter: &str) -> Answer {
        let operation = Operation::Stats {
            filter: filter.into(),
        };
        let mut query = Query::new(operation, FLEET_START..FLEET_START + 30 * MINUTE);
        query.grouping.step = Some(MINUTE);
        self.run_query(&query)
    }

    /// Checks each command after the `minutes` of `payment` have been lost.
    fn check_loss(&self, minutes: Range<i64>, expected_status: Status) {
        let answer = self.count_by_minute("service:payment");
        let summary = &answer.summary;
        assert_eq!(summary.status, expected_status, "{summary:?}");
        assert_eq!(summary.count.exact, expected_status == Status::Complete);
        assert_eq!(
            list_partial_minutes(&answer),
            Vec::from_iter(minutes.clone())
        );
        let nodes = summary.coverage.nodes.iter();
        let gaps = Vec::from_iter(nodes.flat_map(|node| node.list_deleted_gaps()));
        assert_eq!(gaps.len(), 1, "{gaps:?}");
        assert_eq!(gaps[0].from, Some(FLEET_START + minutes.start * MINUTE));
        assert_eq!(gaps[0].path.as_deref(), self.get_path("app.log").to_str());

        for filter in ["service:gateway", "path:*other.log"] {
            let answer = self.count_by_minute(filter);
            assert_eq!(answer.summary.status, Status::Complete, "{filter}");
            assert!(list_partial_minutes(&answer).is_empty(), "{filter}");
        }

        // Up to the lookback of 1 minute beside the gap, a timeline may have lost an event too.
        let is_near = |minute: i64| (minutes.start - 2..minutes.end + 2).contains(&minute);
        for (pattern, arguments) in [("{failed}", &[][..]), ("{service:gateway}", &RELAY_PLAN)] {
            let query = Query::traces(pattern, ALL_TIME).with_limit(None);
            let answer = self.run_query(&query.with_arguments(arguments));
            assert_eq!(answer.traces.len(), 180);
            for trace in &answer.traces {
                let minute = (trace.match_time - FLEET_START) / MINUTE;
                assert_eq!(trace.events.len() == 1, minutes.contains(&minute));
                assert!(trace.whole == Some(false) || !minutes.contains(&minute));
                assert!(trace.whole == Some(true) || is_near(minute), "{minute}");
            }
        }

        let first_errors =
            Query::traces("{failed}", ALL_TIME).with_arguments(&["--by=first_error.service"]);
        assert!(
            self.run_query(&first_errors)
                .rows
                .iter()
                .all(|row| row.partial)
        );
        let absence = Query::traces("{service:gateway} and not {service:payment}", ALL_TIME);
        let count = self.run_query(&absence).summary.count;
        let lost_count = ((minutes.end - minutes.start) * REQUESTS_PER_MINUTE) as u64;
        assert_eq!((count.total, count.certain), (lost_count, 0));

        for command in [&["search", "failed"][..], &["patterns"], &["fields"]] {
            let output =
                (self.cluster.client).run(&[command, &["--since=all", "--output=text"]].concat());
            let footer = output.unwrap().stderr;
            assert!(
                footer.contains("were deleted (app.log on payment)"),
                "{footer}"
            );
        }
    }
}

fn list_partial_minutes(answer: &Answer) -> Vec<i64> {
    let rows = answer.rows.iter().filter(|row| row.partial);
    Vec::from_iter(rows.map(|row| (row.time.unwrap() - FLEET_START) / MINUTE))
}

#[test]
fn truncated_live_log_is_a_hole_also_after_a_restart() {
    let _machine = share_machine();
    let mut incident = Incident::start();
    fs::write(incident.get_path("app.log"), "").unwrap();
    incident.check_loss(20..30, Status::Partial);

    let directory = incident.cluster.get_node_directory("payment");
    wait_until("the deletion is stored", Duration::from_secs(90), || {
        Ok(directory.join("files/deleted-logs-v1").exists())
    })
    .unwrap();
    incident.cluster.kill_agent("payment").unwrap();
    incident.cluster.restart_agent("payment").unwrap();
    let status = || incident.count_by_minute("service:gateway").summary.status;
    wait_until("payment answers", Duration::from_secs(90), || {
        Ok(status() == Status::Complete)
    })
    .unwrap();
    let answer = incident.count_by_minute("service:payment");
    assert_eq!(answer.summary.status, Status::Partial);
    assert_eq!(list_partial_minutes(&answer), Vec::from_iter(20..30));
}

#[test]
fn deleted_middle_rotation_is_a_hole_until_it_is_restored() {
    let _machine = share_machine();
    let incident = Incident::start();
    let content = fs::read(incident.get_path("app.log.1")).unwrap();
    fs::remove_file(incident.get_path("app.log.1")).unwrap();
    incident.check_loss(10..20, Status::Partial);

    for (request, expected) in [(0, Status::Complete), (90, Status::Partial)] {
        let query = Query {
            margin: MINUTE,
            ..Query::trace(&ScriptedLogs::format_trace_id(request), ALL_TIME)
        };
        let answer = incident.run_query(&query);
        assert_eq!(answer.summary.status, expected);
        assert_eq!(answer.traces[0].whole, Some(expected == Status::Complete));
    }

    fs::write(incident.get_path(".restored"), content).unwrap();
    fs::rename(
        incident.get_path(".restored"),
        incident.get_path("app.log.1"),
    )
    .unwrap();
    let answer = incident.count_by_minute("*");
    assert_eq!(answer.summary.status, Status::Complete);
    assert!(list_partial_minutes(&answer).is_empty());
}

#[test]
fn log_that_is_cut_short_has_a_hole_from_its_last_line() {
    let _machine = share_machine();
    let incident = Incident::start();
    let text = fs::read_to_string(incident.get_path("app.log")).unwrap();
    let kept_length: usize = text.split_inclusive('\n').take(31).map(str::len).sum();
    let file = fs::File::options()
        .write(true)
        .open(incident.get_path("app.log"));
    file.unwrap().set_len(kept_length as u64).unwrap();
    let answer = incident.count_by_minute("*");
    assert_eq!(answer.summary.status, Status::Partial);
    assert_eq!(list_partial_minutes(&answer), Vec::from_iter(25..30));
}

#[test]
fn retention_leaves_the_node_complete() {
    let _machine = share_machine();
    let incident = Incident::start();
    fs::remove_file(incident.get_path("app.log.2")).unwrap();
    incident.check_loss(0..10, Status::Complete);
}

#[test]
fn deleted_pod_leaves_the_node_complete() {
    let _machine = share_machine();
    let incident = Incident::start();
    for name in ["app.log.2", "app.log.1", "app.log"] {
        fs::remove_file(incident.get_path(name)).unwrap();
    }
    let answer = incident.count_by_minute("service:payment or service:gateway");
    assert_eq!(answer.summary.status, Status::Complete);
    assert!(answer.summary.count.exact);
    assert_eq!(list_partial_minutes(&answer), Vec::from_iter(0..30));
    let answer = incident.run_query(&Query::traces("{failed}", ALL_TIME));
    assert!(answer.traces.iter().all(|trace| trace.whole == Some(false)));
}

#[test]
fn rotation_copytruncate_and_an_edit_are_no_gaps() {
    let _machine = share_machine();
    let incident = Incident::start();
    let get_path = |name| incident.get_path(name);
    fs::rename(get_path("app.log.2"), get_path("app.log.3")).unwrap();
    let text = fs::read_to_string(get_path("app.log.1")).unwrap();
    fs::write(get_path(".edited"), text.replace("failed", "***")).unwrap();
    fs::rename(get_path(".edited"), get_path("app.log.1")).unwrap();
    incident.count_by_minute("*");
    fs::rename(get_path("app.log.1"), get_path("app.log.2")).unwrap();
    fs::copy(get_path("app.log"), get_path("app.log.1")).unwrap();
    fs::write(get_path("app.log"), "").unwrap();
    let answer = incident.count_by_minute("*");
    assert_eq!(
        (answer.summary.status, answer.summary.count.total),
        (Status::Complete, 360)
    );
    assert!(
        list_partial_minutes(&answer).is_empty(),
        "{:?}",
        answer.summary
    );
}

#[test]
fn template_that_a_deleted_stream_may_have_had_is_not_new() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let write_events = |service, events: &[(i64, &str)]| {
        let events = events
            .iter()
            .map(|(second, text)| (*second, json!({"msg": text})));
        write_log(logs.path(), "worker", service, events);
    };
    write_events(
        "app",
        &[(0, "served"), (3_000, "served"), (3_700, "pool exhausted")],
    );
    write_events("pod", &[(100, "pool exhausted")]);
    let cluster = start_cluster(logs.path());
    let new_since = format!(
        "--new-since={}",
        insitu_testkit::time::format_time(FLEET_START + 60 * MINUTE)
    );
    for is_deleted in [false, true] {
        if is_deleted {
            fs::remove_file(logs.path().join("worker/pod.log")).unwrap();
        }
        let (rows, _) = run_command(&cluster.client, &["patterns", &new_since]);
        assert!(rows.is_empty(), "{rows:?}");
    }
}

#[test]
fn answers_after_a_deletion_pass_the_oracle() {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&["gateway", "payment"]).unwrap();
    for trace in 0..60 {
        let time = FLEET_START + trace as i64 * 10 * SECOND;
        logs.add_event("gateway", time, trace, "failed");
        logs.add_event("payment", time + SECOND, trace, "listening");
    }
    let deleted_times = FLEET_START + 200 * SECOND..FLEET_START + 219 * SECOND + 1;
    let undeclared = logs.write_files().unwrap();
    let reference = undeclared
        .clone()
        .with_deleted_log("payment", deleted_times);
    let events = (200..220).map(|second| (second, json!({"msg": "failed"})));
    write_log(logs.get_directory(), "payment", "pod", events);
    let fixture = Fixture::start_with_reference(logs.get_directory(), reference);
    fixture.cluster.client.wait_until_indexed().unwrap();
    fixture
        .cluster
        .client
        .run_query(&Query::search("*", ALL_TIME))
        .unwrap();
    fs::remove_file(logs.get_directory().join("payment/pod.log")).unwrap();
    let mut stats = Query::new(
        Operation::Stats {
            filter: "failed".into(),
        },
        ALL_TIME,
    );
    stats.grouping.step = Some(MINUTE);
    assert!(list_partial_minutes(&fixture.check_query(&stats)).contains(&3));
    let answer = fixture.check_query(&Query::traces("{failed}", ALL_TIME).with_limit(None));
    assert_eq!(answer.traces[0].whole, Some(true));
    assert!(answer.traces.iter().any(|trace| trace.whole == Some(false)));

    let mut rows = Query::traces("{failed}", ALL_TIME);
    rows.grouping.step = Some(MINUTE);
    assert!(list_partial_minutes(&fixture.check_query(&rows)).contains(&3));
    let absence = Query::traces("{listening} and not {charged}", ALL_TIME).with_limit(None);
    let mut answer = fixture.check_query(&absence);
    let get_violation = |reference: &insitu_testkit::Reference, answer: &Answer| {
        let result = reference.check_claims(&absence, answer);
        format!("{:#}", result.unwrap_err())
    };
    assert!(get_violation(&undeclared, &answer).contains("no log was deleted"));
    let mut without_gap = answer.clone();
    for node in &mut without_gap.summary.coverage.nodes {
        node.gaps.retain(|gap| !gap.has_reason("deleted"));
    }
    for trace in &mut without_gap.traces {
        trace.whole = Some(true);
    }
    assert!(get_violation(&fixture.reference, &without_gap).contains("lacks a gap"));
    for trace in &mut answer.traces {
        trace.certainty = insitu_testkit::answer::Certainty::Certain;
    }
    assert!(get_violation(&fixture.reference, &answer).contains("Certain"));
}

#[test]
fn absence_is_not_certain_through_a_coordinator_of_any_supported_level() {
    let _machine = share_machine();
    for level in [BASE_LEVEL, FEATURE_LEVEL] {
        let mut logs = ScriptedLogs::new(&["payment", "shop"]).unwrap();
        logs.write_settings("shop", &format!("simulated_feature_level = {level}"))
            .unwrap();
        logs.add_event("shop", FLEET_START, 0, "started");
        logs.add_event("payment", FLEET_START + SECOND, 0, "charged");
        logs.write_files().unwrap();
        let cluster = start_cluster(logs.get_directory());
        let query = Query::traces("{started} and not {charged}", ALL_TIME)
            .with_arguments(&["--coordinator=shop"]);
        let get_summary = || cluster.client.run_query(&query).unwrap().summary;
        assert_eq!(get_summary().status, Status::Complete);
        fs::remove_file(logs.get_log_path("payment")).unwrap();
        let summary = get_summary();
        assert_eq!(
            (summary.status, summary.count.certain),
            (Status::Complete, 0)
        );
    }
}

/// Writes a damaged archive that was last written at `modified`.
fn write_damaged_archive(path: &Path, modified: i64) {
    fs::write(path, [&b"\x1f\x8b\x08\0"[..], &[0xff; 64]].concat()).unwrap();
    let modified = UNIX_EPOCH + Duration::from_micros(modified as u64);
    fs::File::open(path)
        .unwrap()
        .set_modified(modified)
        .unwrap();
}

/// A gap on `batch` can make each of 35 absences or unpaired requests possible, although it ends before the first of them.
#[test]
fn certain_matches_that_a_gap_leaves_out_are_flagged() {
    let _machine = share_machine();
    for (has_request_ids, age) in [(false, 0), (true, 0), (false, 90), (true, 90)] {
        let logs = tempfile::tempdir().unwrap();
        let get_request_id = |trace: i64| format!("c41b9d0e-77a2-4358-a1de-40ab93c7e2{trace:02}");
        let started = (0..35).map(|trace| {
            let mut event = json!({"msg": "started", "trace_id": ScriptedLogs::format_trace_id(trace as usize)});
            event["request_id"] = get_request_id(trace).into();
            (trace * 2_000, event)
        });
        write_log(logs.path(), "shop", "app", started);
        let queued = (0..35).map(|trace| match has_request_ids {
            true => (
                trace * 2_000,
                json!({"msg": "queued", "request_id": get_request_id(trace)}),
            ),
            false => (trace * 2_000, json!({"msg": "idle"})),
        });
        write_log(logs.path(), "worker", "app", queued);
        // No event has a pair of these IDs, unless the archive does.
        let unpaired = (0..35 * i64::from(has_request_ids)).map(|trace| {
            (
                trace * 2_000,
                json!({"msg": "unpaired", "request_id": get_request_id(trace + 35)}),
            )
        });
        write_log(logs.path(), "worker", "jobs", unpaired);
        let unpaired_patterns = ["{unpaired}", "{node:worker unpaired}"]
            .into_iter()
            .filter(|_| has_request_ids);
        write_log(
            logs.path(),
            "batch",
            "app",
            [(0, json!({"msg": "idle"}))].into_iter(),
        );
        // An archive may have events up to 14 hours after its modification time.
        let modified = FLEET_START - (14 * 60 + age) * MINUTE;
        write_damaged_archive(&logs.path().join("batch/app.log.1.gz"), modified);
        let cluster = start_cluster(logs.path());
        for pattern in [
            "{started} and not {paid}",
            "{node:shop started} and not {node:shop paid}",
            "{started or queued} and not {paid}",
            "{node:shop started or node:worker queued} and not {node:shop paid}",
        ]
        .into_iter()
        .chain(unpaired_patterns)
        {
            for arguments in [
                &[][..],
                &RELAY_PLAN,
                &["--step=1h"],
                &["--step=1h", "--by=first_error.service"],
            ] {
                let query = Query::traces(pattern, FLEET_START..FLEET_START + 24 * 60 * MINUTE);
                let query = query
                    .with_arguments(&["--certain"])
                    .with_arguments(arguments);
                let answer = cluster.client.run_query(&query).unwrap();
                let count = &answer.summary.count;
                if count.total != 35 {
                    assert!(!count.exact, "{query}: {:?}", answer.summary);
                    assert!(answer.rows.iter().all(|row| row.partial), "{query}");
                    let is_by_hour = arguments == ["--step=1h"];
                    assert!(!is_by_hour || answer.rows.len() == 24, "{query}");
                }
            }
        }
    }
}
