//! A `certain` match holds in true time, also if a clock is wrong or a line has no timestamp.

use crate::partial_answers::RELAY_PLAN;
use crate::support::{ALL_TIME, share_machine, start_cluster};
use insitu_testkit::answer::{Status, Summary};
use insitu_testkit::time::{MINUTE, get_current_time};
use insitu_testkit::{Query, ScriptedLogs, wait_until};
use std::time::Duration;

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
