//! A broad pattern's early revisions and its estimate, on real indexes and with linked IDs.

use crate::support::{Fixture, share_machine, write_fleet};
use insitu_generator::{FleetConfig, Variant};
use insitu_testkit::time::SECOND;
use insitu_testkit::{Answer, Query};

/// Each revision is checked against the reference. A sample of all traces must give the exact count.
#[test]
fn newest_range_and_estimate_precede_the_exact_count() {
    let _machine = share_machine();
    for variants in [vec![], vec![Variant::Proxy]] {
        let logs = tempfile::tempdir().unwrap();
        let config = FleetConfig {
            node_count: 8,
            gigabytes_per_day: 10.0,
            variants,
            ..FleetConfig::default()
        };
        let window = write_fleet(logs.path(), config, 40 * SECOND);
        let fixture = Fixture::start(logs.path());
        fixture.cluster.client.wait_until_indexed().unwrap();
        let patterns = [
            "{*}",
            "{service:gateway} then {service:inventory}",
            "{service:gateway} and not {level:error}",
        ];
        for (pattern, plan) in patterns.into_iter().flat_map(|pattern| {
            [
                [
                    "--plan-sample-bits=0",
                    "--explain",
                    "--plan-direct-shuffle=true",
                ],
                [
                    "--plan-sample-bits=3",
                    "--plan-owner-count=3",
                    "--plan-direct-shuffle=false",
                ],
            ]
            .map(|plan| (pattern, plan))
        }) {
            let mut query = Query::traces(pattern, window.clone())
                .with_clock_skew(SECOND / 2)
                .with_arguments(&["--plan-broad-tuple-count=2000", plan[0], plan[1], plan[2]]);
            query.revisions = true;
            query.limit = Some(5);
            let answer = fixture.check_query(&query);
            let total = answer.summary.count.total;
            let revisions = &answer.earlier_revisions;
            let first = revisions
                .iter()
                .find(|revision| !revision.traces.is_empty());
            assert!(first.unwrap().summary.count.total < total / 2, "{query}");
            let has_estimate = |revision: &Answer| revision.summary.count.estimate.is_some();
            assert!(revisions.iter().any(has_estimate), "{query}");
            // On an overloaded machine, a node can miss the pass that has the estimate.
            let estimated = revisions.iter().filter(|revision| {
                (revision.summary.coverage.nodes.iter()).all(|node| !node.ranges.is_empty())
                    && !(revision.summary.notices.iter()).any(|notice| notice.contains("sample"))
            });
            for estimate in estimated
                .take(2)
                .filter_map(|revision| revision.summary.count.estimate)
            {
                let tolerance = 2 * (estimate.high - estimate.low);
                assert!(
                    estimate.value.abs_diff(total) <= tolerance,
                    "{query}: {estimate:?}, {total}"
                );
            }
        }
    }
}
