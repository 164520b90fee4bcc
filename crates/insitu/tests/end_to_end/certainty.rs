//! A `certain` match holds in true time, also if a clock is wrong or a line has no timestamp.

use crate::causes::write_log;
use crate::partial_answers::RELAY_PLAN;
use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster, wait_for_log_record};
use insitu_testkit::answer::{Status, Summary};
use insitu_testkit::time::{MINUTE, SECOND, format_time, get_current_time};
use insitu_testkit::{Client, LocalCluster, Query, ScriptedLogs, wait_until};
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

const REQUEST_ID: &str = "c41b9d0e-77a2-4358-a1de-40ab93c7e215";

/// The total and the certain count.
fn get_counts(summary: &Summary) -> (u64, u64) {
    assert_eq!(summary.status, Status::Complete);
    (summary.count.total, summary.count.certain)
}

#[test]
fn age_of_an_absence_is_measured_by_the_clock_of_its_node() {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&["batch", "gateway", "shop"]).unwrap();
    logs.write_settings("shop", "simulated_clock_offset = '-8m'")
        .unwrap();
    let now = get_current_time();
    // By its own clock, `shop` has logged these 3 minutes ago. They are enough for presence sets.
    for trace in 0..4_000 {
        logs.add_event("shop", now - 11 * MINUTE + trace as i64, trace, "start");
    }
    logs.add_event("gateway", now - 11 * MINUTE, 4_000, "start");
    logs.write_files().unwrap();
    let cluster = start_cluster(logs.get_directory());
    for arguments in [&[][..], &RELAY_PLAN] {
        let query = Query {
            settle: Some(10 * MINUTE),
            ..Query::traces("{start} and not {end}", ALL_TIME)
        };
        let query = (query.with_limit(Some(1)).with_arguments(arguments))
            .with_arguments(&["--coordinator=batch"]);
        let run_query = || cluster.client.run_query(&query).unwrap().summary;
        wait_until("the offset is measured", Duration::from_secs(90), || {
            Ok((run_query().notices.iter()).any(|notice| notice.contains("shop")))
        })
        .unwrap();
        assert_eq!(get_counts(&run_query()), (4_001, 1), "{query}");
    }
}

#[test]
fn offsets_of_local_agents_do_not_apply_to_the_logs_of_other_hosts() {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&["checkout", "payment"]).unwrap();
    logs.write_files().unwrap();
    let cluster = start_cluster(logs.get_directory());
    wait_until("the offset is measured", Duration::from_secs(90), || {
        let output =
            (cluster.client).run(&["status", "--coordinator=checkout", "--output=ndjson"])?;
        let records =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
        Ok(records
            .flatten()
            .filter(|node| node["clock_offset_ms"].is_number())
            .count()
            == 2)
    })
    .unwrap();
    // The writer on `payment` is 400 ms ahead, so `retrying` came first.
    let now = get_current_time();
    logs.add_event("payment", now + 400_000, 0, "retrying");
    logs.add_event("checkout", now + 100_000, 0, "failed");
    logs.write_files().unwrap();
    let mut query = Query::traces("{failed} then {retrying}", ALL_TIME)
        .with_arguments(&["--coordinator=checkout"]);
    query.clock_skew = None;
    let summary = cluster.client.run_query(&query).unwrap().summary;
    assert_eq!(get_counts(&summary), (1, 0));
}

/// The node `web` has `web_log`, which was last written 30 s after `FLEET_START`. `payment` logs `declined` after `delay`.
fn start_request_cluster(web_log: &str, delay: i64) -> (ScriptedLogs, LocalCluster) {
    let logs = ScriptedLogs::new(&["payment", "web"]).unwrap();
    let time = format_time(FLEET_START + delay);
    let line = format!("{time} WARN declined request_id={REQUEST_ID}\n");
    fs::write(logs.get_log_path("payment"), line).unwrap();
    fs::write(logs.get_log_path("web"), web_log).unwrap();
    let modified = UNIX_EPOCH + Duration::from_micros((FLEET_START + 30 * SECOND) as u64);
    let file = fs::File::open(logs.get_log_path("web")).unwrap();
    file.set_modified(modified).unwrap();
    let cluster = start_cluster(logs.get_directory());
    (logs, cluster)
}

/// Only `Started` has a time. The next request starts `next_second` later.
fn format_rails_log(next_second: i64) -> String {
    let [start, next_start] = [0, next_second]
        .map(|second| format_time(FLEET_START + second * SECOND)[..19].replace('T', " "));
    format!(
        "[{REQUEST_ID}] Started POST \"/checkout\" for 10.0.0.7 at {start} +0000\n\
         [{REQUEST_ID}] Processing by CheckoutController#create as JSON\n\
         [{REQUEST_ID}] Completed 500 Internal Server Error\n\
         [2d94b7e1-a60c-4835-971f-e4a8c03b5d72] Started GET \"/\" for 10.0.0.7 at {next_start} +0000\n"
    )
}

fn count_matches(cluster: &LocalCluster, pattern: &str) -> (u64, u64) {
    get_counts(&find_matches(cluster, pattern))
}

fn find_matches(cluster: &LocalCluster, pattern: &str) -> Summary {
    let query = Query::traces(pattern, ALL_TIME).with_clock_skew(SECOND / 2);
    let answer = cluster.client.run_query(&query).unwrap();
    assert_eq!(answer.traces.len() as u64, answer.summary.count.total);
    answer.summary
}

#[test]
fn inherited_timestamp_is_only_a_lower_bound() {
    let _machine = share_machine();
    let (_logs, cluster) = start_request_cluster(&format_rails_log(8), 4 * SECOND);
    for is_indexed in [false, true] {
        if is_indexed {
            cluster.client.wait_until_indexed().unwrap();
        }
        for (pattern, expected) in [
            ("{declined} then {Completed}", (1, 0)),
            ("{Completed} then {declined}", (1, 0)),
            ("{Started} then {declined}", (1, 1)),
            ("{declined} then {Started}", (0, 0)),
            ("{Started} then {Processing} then {Completed}", (1, 1)),
            ("{Completed} then {Processing}", (0, 0)),
            ("{Started} then {Completed} within 3s", (1, 0)),
            ("{Started} then {Completed} within 30s", (1, 1)),
        ] {
            assert_eq!(count_matches(&cluster, pattern), expected, "{pattern}");
        }
    }
}

/// Checks the total and the certain count of each pattern, before and after the logs are indexed.
fn check_counts(cluster: &LocalCluster, cases: &[(&str, (u64, u64))]) {
    for _ in 0..2 {
        for &(pattern, expected) in cases {
            assert_eq!(count_matches(cluster, pattern), expected, "{pattern}");
        }
        cluster.client.wait_until_indexed().unwrap();
    }
}

#[test]
fn old_line_without_a_timestamp_lies_anywhere_up_to_the_next_one() {
    let _machine = share_machine();
    for (delay, expected) in [(20, [(1, 0), (1, 0)]), (60, [(0, 0), (1, 1)])] {
        let (_logs, cluster) = start_request_cluster(&format_rails_log(30), delay * SECOND);
        let patterns = ["{declined} then {Completed}", "{Completed} then {declined}"];
        check_counts(
            &cluster,
            &Vec::from_iter(patterns.into_iter().zip(expected)),
        );
    }
}

#[test]
fn inherited_fraction_of_a_second_is_only_a_lower_bound() {
    let _machine = share_machine();
    let web_log = format_rails_log(8).replace(" +0000", ".000 +0000");
    let (_logs, cluster) = start_request_cluster(&web_log, 4 * SECOND);
    let cases = [
        ("{declined} then {Completed}", (1, 0)),
        ("{Completed} then {declined}", (1, 0)),
    ];
    check_counts(&cluster, &cases);
}

#[test]
fn write_time_is_only_an_upper_bound() {
    let _machine = share_machine();
    let web_log = format!("Started checkout request_id={REQUEST_ID}\nHealth check\n");
    for (delay, expected) in [(4, [(1, 0), (1, 0)]), (60, [(1, 1), (0, 0)])] {
        let (_logs, cluster) = start_request_cluster(&web_log, delay * SECOND);
        let patterns = ["{Started} then {declined}", "{declined} then {Started}"];
        check_counts(
            &cluster,
            &Vec::from_iter(patterns.into_iter().zip(expected)),
        );
    }
}

#[test]
fn absence_is_not_certain_in_the_time_of_a_deleted_log() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    // Request N starts at second 2N, and is charged a second later. They are enough for presence sets.
    let write_requests = |node, service, message, requests: Vec<i64>| {
        let events = requests.into_iter().map(|request| {
            let id = ScriptedLogs::format_trace_id(request as usize);
            (
                2 * request + i64::from(message == "charged"),
                serde_json::json!({"msg": message, "trace_id": id}),
            )
        });
        write_log(logs.path(), node, service, events);
    };
    let list_charged =
        |requests: Range<i64>| Vec::from_iter(requests.filter(|request| request % 100 != 50));
    let get_path = |name| logs.path().join("payment").join(name);
    write_requests("shop", "app", "started", (0..4_000).collect());
    write_requests("shop", "debug", "traced", (0..4_000).collect());
    write_requests("payment", "app", "charged", list_charged(0..3_000));
    fs::rename(get_path("app.log"), get_path("app.log.1")).unwrap();
    write_requests("payment", "app", "charged", list_charged(3_000..4_000));
    write_requests("payment", "late", "listening", vec![3_999]);
    let mut cluster = start_cluster(logs.path());
    let assert_counts = |client: &Client, expected| {
        for arguments in [&[][..], &RELAY_PLAN] {
            let query = Query {
                margin: MINUTE,
                ..Query::traces("{started} and not {node:payment charged}", ALL_TIME)
            };
            let query = query.with_limit(Some(1)).with_arguments(arguments);
            let summary = client.run_query(&query).unwrap().summary;
            assert_eq!(get_counts(&summary), expected, "{query}");
        }
    };
    assert_counts(&cluster.client, (40, 40));

    // Neither a rename nor a deletion on a node that the negated step rules out costs certainty.
    fs::rename(get_path("app.log.1"), get_path("app.log.2")).unwrap();
    fs::remove_file(logs.path().join("shop/debug.log")).unwrap();
    assert_counts(&cluster.client, (40, 40));

    let backup_path = logs.path().join("backup");
    fs::copy(get_path("app.log.2"), &backup_path).unwrap();
    fs::remove_file(get_path("app.log.2")).unwrap();
    assert_counts(&cluster.client, (3_010, 10));

    let state_path = cluster
        .get_node_directory("payment")
        .join("files/deleted-logs-v1");
    wait_until("the deletion is stored", Duration::from_secs(90), || {
        Ok(state_path.exists())
    })
    .unwrap();
    cluster.kill_agent("payment").unwrap();
    cluster.restart_agent("payment").unwrap();
    cluster.wait_until_complete().unwrap();
    assert_counts(&cluster.client, (3_010, 10));

    fs::rename(backup_path, get_path("app.log.2")).unwrap();
    assert_counts(&cluster.client, (40, 40));
}

/// Counts `{started} and not {charged}` for one charged and one uncharged trace. `change` gets the log and the node
/// directory of `payment` while its agent is down.
fn find_uncharged_after_outage(change: impl FnOnce(&Path, &Path)) -> Summary {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&["payment", "shop"]).unwrap();
    logs.add_event("shop", FLEET_START, 0, "started");
    logs.add_event("shop", FLEET_START, 1, "started");
    logs.add_event("payment", FLEET_START, 2, "listening");
    logs.add_event("payment", FLEET_START + SECOND, 0, "charged");
    logs.write_files().unwrap();
    let mut cluster = start_cluster(logs.get_directory());
    let pattern = "{started} and not {charged}";
    assert_eq!(count_matches(&cluster, pattern), (1, 1));
    let directory = cluster.get_node_directory("payment");
    wait_until("the listing is stored", Duration::from_secs(90), || {
        let metadata = fs::metadata(directory.join("files/listed-logs-v1"));
        Ok(metadata.is_ok())
    })
    .unwrap();
    wait_for_log_record(&cluster, "shop", "payment");
    cluster.kill_agent("payment").unwrap();
    change(&logs.get_log_path("payment"), &directory);
    cluster.restart_agent("payment").unwrap();
    cluster.wait_until_complete().unwrap();
    find_matches(&cluster, pattern)
}

fn count_uncharged_after_outage(change: impl FnOnce(&Path, &Path)) -> (u64, u64) {
    get_counts(&find_uncharged_after_outage(change))
}

#[test]
fn absence_is_not_certain_after_a_deletion_while_the_agent_is_down() {
    let counts = count_uncharged_after_outage(|log, _| fs::remove_file(log).unwrap());
    assert_eq!(counts, (2, 0));
}

#[test]
fn absence_is_not_certain_after_a_log_has_lost_its_end() {
    let summary = find_uncharged_after_outage(|log, _| {
        let text = fs::read_to_string(log).unwrap();
        fs::write(log, text.split_inclusive('\n').next().unwrap()).unwrap();
    });
    assert_eq!(summary.status, Status::Partial);
    assert_eq!((summary.count.total, summary.count.certain), (2, 0));
}

#[test]
fn rewrite_that_loses_no_bytes_costs_no_certainty() {
    let counts = count_uncharged_after_outage(|log, _| {
        let text = fs::read_to_string(log).unwrap();
        fs::write(log, text.replace("listening", "[redacted]")).unwrap();
    });
    assert_eq!(counts, (1, 1));
}

#[test]
fn absence_is_not_certain_if_the_record_of_deletions_is_damaged() {
    let summary = find_uncharged_after_outage(|_, directory| {
        fs::write(directory.join("files/deleted-logs-v1"), [7]).unwrap();
    });
    assert_eq!(summary.status, Status::Partial);
    assert_eq!((summary.count.total, summary.count.certain), (1, 0));
}

#[test]
fn unreadable_file_that_may_have_pairs_is_a_gap() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let id = ScriptedLogs::format_trace_id(0);
    for (node, event) in [
        (
            "worker",
            serde_json::json!({"msg": "shipped", "request_id": REQUEST_ID}),
        ),
        (
            "billing",
            serde_json::json!({"msg": "declined", "trace_id": id}),
        ),
        ("gateway", serde_json::json!({"msg": "listening"})),
    ] {
        write_log(logs.path(), node, "app", [(0, event)].into_iter());
    }
    let path = logs.path().join("gateway/app.log.1.gz");
    fs::write(&path, [&b"\x1f\x8b\x08\0"[..], &[0xff; 64]].concat()).unwrap();
    let modified = UNIX_EPOCH + Duration::from_micros((FLEET_START - 1_200 * MINUTE) as u64);
    fs::File::open(path)
        .unwrap()
        .set_modified(modified)
        .unwrap();
    let cluster = start_cluster(logs.path());
    for (margin, expected) in [
        (2_000 * MINUTE, Status::Partial),
        (MINUTE, Status::Complete),
    ] {
        let window = FLEET_START..FLEET_START + MINUTE;
        let query = Query {
            margin,
            ..Query::traces("{shipped} and {declined}", window)
        };
        assert_eq!(
            cluster.client.run_query(&query).unwrap().summary.status,
            expected
        );
    }
}

#[test]
fn rotation_while_the_agent_is_down_costs_no_certainty() {
    let counts = count_uncharged_after_outage(|log, _| {
        fs::copy(log, log.with_extension("log.1")).unwrap();
        fs::write(log, "").unwrap();
    });
    assert_eq!(counts, (1, 1));
}

#[test]
fn absence_is_not_certain_after_a_node_without_an_enrolment_is_rebuilt() {
    let (_, certain_count) = count_uncharged_after_outage(|log, directory| {
        fs::remove_file(log).unwrap();
        fs::remove_dir_all(directory.join("files")).unwrap();
    });
    assert_eq!(certain_count, 0, "the absence is certain");
}

#[test]
fn agent_without_an_index_records_a_deletion_before_any_query() {
    let _machine = share_machine();
    let mut logs = ScriptedLogs::new(&["payment", "shop"]).unwrap();
    logs.write_settings("payment", "[index]\nenabled = false")
        .unwrap();
    logs.add_event("shop", FLEET_START, 0, "started");
    logs.add_event("payment", FLEET_START + SECOND, 0, "charged");
    logs.write_files().unwrap();
    let cluster = start_cluster(logs.get_directory());
    let state_path = cluster
        .get_node_directory("payment")
        .join("files/listed-logs-v1");
    wait_until("the listing is stored", Duration::from_secs(90), || {
        Ok(state_path.exists())
    })
    .unwrap();
    fs::remove_file(logs.get_log_path("payment")).unwrap();
    assert_eq!(
        count_matches(&cluster, "{started} and not {charged}"),
        (1, 0)
    );
}

#[test]
fn deleted_log_affects_only_the_negated_steps_that_it_may_have_matched() {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let id = ScriptedLogs::format_trace_id(0);
    let started = serde_json::json!({"msg": "started", "trace_id": id});
    let charged = serde_json::json!({"msg": "charged", "trace_id": id, "service": "billing"});
    write_log(logs.path(), "shop", "app", [(0, started)].into_iter());
    write_log(logs.path(), "worker", "pod", [(1, charged)].into_iter());
    let path = logs.path().join("worker/pod.log.1");
    fs::rename(logs.path().join("worker/pod.log"), &path).unwrap();
    let listening = serde_json::json!({"msg": "listening"});
    write_log(logs.path(), "worker", "pod", [(2, listening)].into_iter());
    let mut cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    assert_eq!(
        count_matches(&cluster, "{started} and not {charged}"),
        (0, 0)
    );
    let listing_path = (cluster.get_node_directory("worker")).join("files/listed-logs-v1");
    wait_until("the listing is stored", Duration::from_secs(90), || {
        Ok(listing_path.exists())
    })
    .unwrap();
    let old_listing = fs::read(&listing_path).unwrap();
    fs::remove_file(path).unwrap();
    for (is_restarted, has_old_listing) in [(false, false), (true, false), (true, true)] {
        if is_restarted {
            let state_path = cluster
                .get_node_directory("worker")
                .join("files/deleted-logs-v1");
            wait_until("the deletion is stored", Duration::from_secs(90), || {
                Ok(state_path.exists())
            })
            .unwrap();
            cluster.kill_agent("worker").unwrap();
            // As after a crash between the writes of the deletion and of the listing.
            if has_old_listing {
                fs::write(&listing_path, &old_listing).unwrap();
            }
            cluster.restart_agent("worker").unwrap();
            cluster.wait_until_complete().unwrap();
        }
        for (filter, expected_certain_count) in [
            ("charged", 0),
            ("service:billing", 0),
            ("service:pod", 0),
            ("not service:app", 0),
            ("service:mail or charged", 0),
            ("path:*pod.log.1", 0),
            ("service:mail charged", 1),
            ("path:*mail.log", 1),
        ] {
            let counts = count_matches(&cluster, &format!("{{started}} and not {{{filter}}}"));
            assert_eq!(counts, (1, expected_certain_count), "{filter}");
        }
    }
}

#[test]
fn live_log_may_get_any_service_just_before_its_deletion() {
    let _machine = share_machine();
    // In the second case, the last listed line is much older than the unlisted one.
    for start in [FLEET_START, get_current_time()] {
        let mut logs = ScriptedLogs::new(&["shop", "worker"]).unwrap();
        logs.add_event("shop", start, 0, "started");
        logs.add_event("worker", FLEET_START, 1, "listening");
        logs.write_files().unwrap();
        let cluster = start_cluster(logs.get_directory());
        cluster.client.wait_until_indexed().unwrap();
        let count_matches = |filter: &str| {
            let query = Query {
                settle: Some(0),
                ..Query::traces(&format!("{{started}} and not {{{filter}}}"), ALL_TIME)
            };
            get_counts(&cluster.client.run_query(&query).unwrap().summary)
        };
        assert_eq!(count_matches("service:billing"), (1, 1));
        // The agent cannot tell this from a deletion that follows a line of `billing`.
        fs::remove_file(logs.get_log_path("worker")).unwrap();
        assert_eq!(count_matches("service:billing"), (1, 0));
        assert_eq!(count_matches("path:*mail.log"), (1, 1));
        let own_path = format!("path:{:?}", logs.get_log_path("worker"));
        assert_eq!(count_matches(&own_path), (1, 0));
    }
}

/// Counts `{shipped} and not {paid}` for one trace that is shipped at `shipped_second`, after the agent has seen the
/// deletion of a rotation with `paid` at `paid_seconds` for `paid_trace`.
fn count_unpaid_after_deletion(
    paid_trace: usize,
    paid_seconds: &[i64],
    shipped_second: i64,
    lookback: i64,
) -> (u64, u64) {
    let _machine = share_machine();
    let logs = tempfile::tempdir().unwrap();
    let write_events = |node, message, trace, seconds: &[i64]| {
        let event =
            serde_json::json!({"msg": message, "trace_id": ScriptedLogs::format_trace_id(trace)});
        write_log(
            logs.path(),
            node,
            "app",
            seconds.iter().map(|&second| (second, event.clone())),
        );
    };
    write_events("shop", "shipped", 0, &[shipped_second]);
    write_events("payment", "paid", paid_trace, paid_seconds);
    let path = logs.path().join("payment/app.log.1");
    fs::rename(logs.path().join("payment/app.log"), &path).unwrap();
    let modified = UNIX_EPOCH + Duration::from_micros((FLEET_START + SECOND) as u64);
    fs::File::open(&path)
        .unwrap()
        .set_modified(modified)
        .unwrap();
    write_events("payment", "listening", 2, &[2]);
    let cluster = start_cluster(logs.path());
    cluster.client.wait_until_indexed().unwrap();
    let query = Query {
        lookback,
        ..Query::traces("{shipped} and not {paid}", ALL_TIME)
    };
    cluster.client.run_query(&query).unwrap();
    fs::remove_file(path).unwrap();
    get_counts(&cluster.client.run_query(&query).unwrap().summary)
}

#[test]
fn misdated_line_of_a_deleted_log_leaves_later_absences_certain() {
    assert_eq!(
        count_unpaid_after_deletion(1, &[0, 900_000, 1], 300_000, MINUTE),
        (1, 1)
    );
}

#[test]
fn absence_is_not_certain_within_the_lookback_after_a_deleted_log() {
    assert_eq!(
        count_unpaid_after_deletion(0, &[0, 1], 300, 10 * MINUTE),
        (1, 0)
    );
}

#[test]
fn absence_is_not_certain_within_the_margin_after_a_deleted_log() {
    assert_eq!(count_unpaid_after_deletion(0, &[0, 1], 300, MINUTE), (1, 0));
}

#[test]
fn deleted_log_of_an_eastern_zone_leaves_no_absence_certain() {
    assert_eq!(
        count_unpaid_after_deletion(0, &[7_200, 7_201], 7_200, MINUTE),
        (1, 0)
    );
}
