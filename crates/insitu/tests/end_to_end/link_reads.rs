//! On indexed logs, no plan of a join with linked IDs scans the logs, unless a step needs the parents of 64-bit IDs.

use crate::links::PLANS;
use crate::support::{ALL_TIME, FLEET_START, share_machine, start_cluster};
use insitu_testkit::answer::Status;
use insitu_testkit::time::{MILLISECOND, format_time};
use insitu_testkit::{LocalCluster, Query};
use std::collections::BTreeMap;
use std::fmt::Write;

const REQUEST_COUNT: u64 = 20_000;
const FAILURE_COUNT: u64 = 20;
/// The further lines of each failed request, which no count needs.
const FAILURE_DETAIL_COUNT: u64 = 300;
/// These requests share one request ID, which makes it a constant. None of them fails.
const POLL_COUNT: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq)]
enum ShortIds {
    Absent,
    OneUnrelatedLine,
    AllPaymentLines,
}

struct IndexedFleet {
    cluster: LocalCluster,
    log_bytes: u64,
    _logs: tempfile::TempDir,
}

impl IndexedFleet {
    /// `gateway` logs only request IDs, `checkout` logs them with trace IDs, and `payment` and `stock` log only trace IDs.
    fn start(short_ids: ShortIds) -> IndexedFleet {
        let mut texts: BTreeMap<&str, String> = BTreeMap::new();
        let padding = "x".repeat(200);
        let mut add_line = |node, index: u64, line: String| {
            let time = format_time(FLEET_START + index as i64 * MILLISECOND);
            writeln!(texts.entry(node).or_default(), "{time} {line} {padding}").unwrap();
        };
        for index in 0..REQUEST_COUNT + POLL_COUNT {
            let low_half = format!("a3ce929d{index:08x}");
            let long_trace = format!("trace_id=4bf92f3577b34da6{low_half}");
            let request_number = index.min(REQUEST_COUNT);
            let request = format!("request_id=c41b9d0e-77a2-4358-a1de-{request_number:012x}");
            let is_failed = index < REQUEST_COUNT && index % (REQUEST_COUNT / FAILURE_COUNT) == 0;
            let [checkout, payment] = match is_failed {
                true => ["ERROR aborted", "ERROR declined"],
                false => ["INFO ordered", "INFO charged"],
            };
            add_line("gateway", index, format!("INFO served {request}"));
            add_line(
                "checkout",
                index,
                format!("{checkout} {long_trace} {request}"),
            );
            let trace = match short_ids {
                ShortIds::AllPaymentLines => format!("trace_id={low_half}"),
                _ => long_trace.clone(),
            };
            add_line("payment", index, format!("{payment} {trace}"));
            for _ in 0..FAILURE_DETAIL_COUNT * u64::from(is_failed) {
                add_line("stock", index, format!("INFO released {long_trace}"));
            }
        }
        if short_ids == ShortIds::OneUnrelatedLine {
            add_line("cron", 0, "INFO tick trace_id=7fe3ca512f45389d".into());
        }
        let logs = tempfile::tempdir().unwrap();
        for (node, text) in &texts {
            std::fs::create_dir(logs.path().join(node)).unwrap();
            std::fs::write(logs.path().join(node).join("app.log"), text).unwrap();
        }
        let cluster = start_cluster(logs.path());
        cluster.client.wait_until_indexed().unwrap();
        IndexedFleet {
            cluster,
            log_bytes: texts.values().map(|text| text.len() as u64).sum(),
            _logs: logs,
        }
    }

    /// The bytes that a query with [`FAILURE_COUNT`] matches reads, as a share of all logs.
    #[track_caller]
    fn measure_read_share(&self, pattern: &str, flags: &[&str]) -> f64 {
        let query = Query::traces(pattern, ALL_TIME).with_arguments(flags);
        let query = query.with_limit(Some(0)).with_arguments(&["--timeout=10m"]);
        let summary = self.cluster.client.run_query(&query).unwrap().summary;
        let outcome = (summary.status, summary.count.total);
        assert_eq!(
            outcome,
            (Status::Complete, FAILURE_COUNT),
            "{pattern} {flags:?}"
        );
        summary.stats.log_bytes_read as f64 / self.log_bytes as f64
    }
}

#[test]
fn no_plan_scans_indexed_logs_for_a_proxy_step_beside_a_rare_step() {
    let _machine = share_machine();
    for short_ids in [
        ShortIds::Absent,
        ShortIds::OneUnrelatedLine,
        ShortIds::AllPaymentLines,
    ] {
        let fleet = IndexedFleet::start(short_ids);
        for pattern in [
            "{served} and {aborted}",
            "{aborted} and not {served} times 2",
        ] {
            for plan in PLANS.into_iter().chain([&["--plan-semi-join=off"][..]]) {
                let share = fleet.measure_read_share(pattern, plan);
                assert!(share < 0.05, "{short_ids:?} {pattern} {plan:?}: {share}");
            }
        }
    }
}

#[test]
fn rare_step_with_64_bit_ids_scans_the_128_bit_ids_once() {
    let _machine = share_machine();
    let fleet = IndexedFleet::start(ShortIds::AllPaymentLines);
    let flags = ["--plan-semi-join=sorted-set"];
    // The lines with 128-bit IDs are 44% of the logs.
    let share = fleet.measure_read_share("{served} and {declined}", &flags);
    assert!(share < 0.6, "{share}");
}
