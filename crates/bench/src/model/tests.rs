//! Holds the model to the reference evaluator, which reads the written logs.

use super::{Claim, Model, ModelQuery};
use crate::commands::load::mix::{QueryClass, QuerySource};
use crate::commands::load::verdict::{CheckedOutcome, Outcome, SickNodes, Verdict};
use crate::observation::{Observation, Revisions, TraceDigest, UncoveredNode};
use clap::ValueEnum;
use insitu_generator::{Fleet, FleetConfig, LogWriter, SECOND, Variant};
use insitu_model::coverage::{self, Gap, GapReason, Round};
use insitu_model::record;
use insitu_query::time::Window;
use insitu_testkit::answer::{Line, NodeCoverage, NodeStatus, Status, Trace};
use insitu_testkit::{Answer, Reference};
use rand::{SeedableRng, rngs::StdRng};
use std::time::Duration;
use tempfile::TempDir;

struct Fixture {
    model: Model,
    directory: TempDir,
}

impl Fixture {
    fn new(node_count: usize, variants: Vec<Variant>) -> Fixture {
        let config = FleetConfig {
            node_count,
            gigabytes_per_day: 0.2,
            failure_scale: 30.0,
            variants,
            ..FleetConfig::default()
        };
        let model = Model {
            fleet: Fleet::new(config).unwrap(),
            history: 1_700_000_000 * SECOND..1_700_000_200 * SECOND,
        };
        let directory = TempDir::new().unwrap();
        LogWriter::new(&model.fleet, directory.path())
            .write_history(model.history.clone())
            .unwrap();
        Fixture { model, directory }
    }

    fn draw_query(&self, class: QueryClass, seed: u64) -> ModelQuery {
        let source = QuerySource {
            model: &self.model,
            max_window: 150 * SECOND,
            write_lag: 0,
        };
        source.draw_query(class, &mut StdRng::seed_from_u64(seed))
    }

    /// The reference's result, with each timeline in the order of true time.
    fn observe_reference(&self, query: &ModelQuery, missing_nodes: &[&str]) -> Observation {
        let reference = Reference::open(self.directory.path())
            .unwrap()
            .with_missing_nodes(missing_nodes);
        let expected = reference.evaluate(&query.query).unwrap();
        let nodes = &self.model.fleet.nodes;
        let mut answer = Answer::default();
        answer.summary.count = expected.count;
        answer.summary.status = if missing_nodes.is_empty() {
            Status::Complete
        } else {
            Status::Partial
        };
        for node in nodes {
            let status = if missing_nodes.contains(&node.name.as_str()) {
                NodeStatus::Missing
            } else {
                NodeStatus::Complete
            };
            answer.summary.coverage.nodes.push(NodeCoverage {
                node: node.name.clone(),
                status,
                ..NodeCoverage::default()
            });
        }
        answer.lines = expected
            .lines
            .into_iter()
            .map(|expected| expected.line)
            .take(query.query.limit.unwrap())
            .collect();
        for trace in expected.traces {
            let mut events: Vec<Line> = trace
                .events
                .into_iter()
                .map(|expected| expected.line)
                .collect();
            events.sort_by_key(|line| {
                line.time
                    - nodes
                        .iter()
                        .find(|node| node.name == line.node)
                        .unwrap()
                        .clock_offset
            });
            answer.traces.push(Trace {
                trace_id: events[0].trace_id.clone().unwrap(),
                match_time: trace.match_time,
                events,
                ..Trace::default()
            });
        }
        Observation::from_answer(&answer, Duration::ZERO)
    }
}

#[test]
fn model_accepts_the_reference_answers() {
    for node_count in [8, 12] {
        let fixture = Fixture::new(node_count, vec![Variant::JsonOnly]);
        for &class in QueryClass::value_variants() {
            let mut match_count = 0;
            for (seed, missing_nodes) in [(1, &[][..]), (2, &[]), (3, &["payment-1", "gateway-2"])]
            {
                let query = fixture.draw_query(class, seed);
                let observation = fixture.observe_reference(&query, missing_nodes);
                fixture
                    .model
                    .check(&query, &observation)
                    .unwrap_or_else(|error| panic!("{error:#}: {}", query.query));
                match_count += observation.count;
            }
            assert!(
                match_count > 0,
                "{class:?} has no matches on {node_count} nodes"
            );
        }
    }
}

#[test]
fn model_counts_like_the_reference_in_every_format() {
    let variants = [vec![], vec![Variant::Realistic]];
    for fixture in variants.map(|variants| Fixture::new(12, variants)) {
        for &class in QueryClass::value_variants() {
            let mut query = fixture.draw_query(class, 1);
            query.query.limit = Some(0);
            let mut observation = fixture.observe_reference(&query, &[]);
            observation.traces.clear();
            fixture
                .model
                .check(&query, &observation)
                .unwrap_or_else(|error| panic!("{error:#}: {}", query.query));
        }
    }
}

#[test]
fn model_rejects_each_kind_of_wrong_answer() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let query = fixture.draw_query(QueryClass::Flagship, 1);
    let right = fixture.observe_reference(&query, &[]);
    let check = |corrupt: fn(&mut Observation), expected_message: &str| {
        let mut observation = right.clone();
        corrupt(&mut observation);
        let message = format!(
            "{:#}",
            fixture.model.check(&query, &observation).unwrap_err()
        );
        assert!(message.contains(expected_message), "{message}");
    };
    check(|observation| observation.count += 1, "the count is");
    check(
        |observation| observation.node_count -= 1,
        "coverage has 7 of 8",
    );
    check(
        |observation| observation.status = Status::Partial,
        "the status is",
    );
    check(
        |observation| observation.status = Status::Truncated,
        "the status is",
    );
    check(
        |observation| {
            observation.status = Status::Truncated;
            observation.traces[0].is_truncated = true;
            observation.traces[0].lines.truncate(5);
        },
        "truncated at 5 of",
    );
    check(
        |observation| drop(observation.traces.pop()),
        "results, expected",
    );
    check(
        |observation| observation.traces.swap(0, 1),
        "result 0 has the time",
    );
    check(
        |observation| observation.traces[1] = observation.traces[0].clone(),
        "is repeated",
    );
    check(
        |observation| observation.traces[0].lines[3] ^= 1,
        "not in the logs",
    );
    check(
        |observation| observation.traces[0].lines.truncate(5),
        "lacks this event",
    );
    check(
        |observation| observation.traces[0].lines.swap(0, 1),
        "not in file order",
    );
    check(
        |observation| observation.traces[0].lines[..3].rotate_right(1),
        "parent span",
    );

    let mut silent_gap = fixture.observe_reference(&query, &["payment-1"]);
    (silent_gap.status, silent_gap.uncovered_nodes) = (Status::Complete, Vec::new());
    assert!(fixture.model.check(&query, &silent_gap).is_err());
}

#[test]
fn truncated_answer_may_lack_only_its_oldest_results() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let query = fixture.draw_query(QueryClass::Flagship, 1);
    let right = fixture.observe_reference(&query, &["gateway-2"]);
    assert!(right.traces.len() > 2);
    for (status, removed_index, is_accepted) in [
        (Status::Truncated, right.traces.len() - 1, true),
        (Status::Truncated, 0, false),
        (Status::Truncated, 1, false),
        (Status::Partial, right.traces.len() - 1, false),
    ] {
        let mut observation = right.clone();
        observation.status = status;
        observation.traces.remove(removed_index);
        let result = fixture.model.check(&query, &observation);
        assert_eq!(
            result.is_ok(),
            is_accepted,
            "{status:?} without result {removed_index}: {result:?}"
        );
    }
}

#[test]
fn timeline_may_be_truncated_only_at_its_limit() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let mut query = fixture.draw_query(QueryClass::Flagship, 1);
    let mut observation = fixture.observe_reference(&query, &[]);
    observation.status = Status::Truncated;
    observation.traces[0].is_truncated = true;
    observation.traces[0].lines.truncate(5);
    for (limit, is_accepted) in [(5, true), (6, false)] {
        query.query.max_timeline_events = Some(limit);
        let result = fixture.model.check(&query, &observation);
        assert_eq!(result.is_ok(), is_accepted, "{limit}: {result:?}");
    }
}

#[test]
fn partial_node_may_contribute_any_of_its_events() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let query = fixture.draw_query(QueryClass::Flagship, 1);
    let mut without_node = fixture.observe_reference(&query, &["payment-1"]);
    let mut with_node = fixture.observe_reference(&query, &[]);
    (with_node.status, with_node.uncovered_nodes) =
        (Status::Partial, without_node.uncovered_nodes.clone());
    assert!(
        fixture.model.check(&query, &with_node).is_err(),
        "a missing node cannot contribute"
    );

    for observation in [&mut with_node, &mut without_node] {
        observation.uncovered_nodes[0].claim = Claim::UNKNOWN;
        fixture.model.check(&query, observation).unwrap();
    }
    without_node.count -= 1;
    assert!(fixture.model.check(&query, &without_node).is_err());
}

#[test]
fn match_may_lack_its_id_only_if_the_fetch_lost_all_its_nodes() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let query = fixture.draw_query(QueryClass::Flagship, 1);
    let check = |is_lost: fn(&str) -> bool, corrupt: fn(&mut TraceDigest)| {
        let mut observation = fixture.observe_reference(&query, &[]);
        observation.status = Status::Partial;
        let lost_nodes = (fixture.model.fleet.nodes.iter()).filter(|node| is_lost(&node.name));
        observation.uncovered_nodes = Vec::from_iter(lost_nodes.map(|node| UncoveredNode {
            name: node.name.clone(),
            status: NodeStatus::Pending,
            reason: None,
            claim: Claim {
                fetched_since: i64::MAX,
                ..Claim::COMPLETE
            },
        }));
        observation.traces[0].trace_id = "unknown-0123456789abcdef".into();
        corrupt(&mut observation.traces[0]);
        fixture.model.check(&query, &observation).is_ok()
    };
    assert!(check(|_| true, |trace| trace.lines.clear()));
    assert!(!check(|_| true, |_| {}));
    assert!(!check(
        |name| !name.starts_with("checkout"),
        |trace| trace.lines.clear()
    ));
    assert!(!check(
        |_| true,
        |trace| {
            trace.lines.clear();
            trace.match_time += 1;
        }
    ));
}

#[test]
fn claim_follows_the_frontier_and_the_round_of_a_gap() {
    let create_gap = |since, until, round| Gap {
        window: Window { since, until },
        reason: GapReason::Pending,
        path: None,
        round,
        detail: None,
    };
    let read_claim = |range_start: Option<i64>, gaps| {
        Claim::from_coverage(
            &coverage::NodeCoverage {
                node: "payment-1".to_owned(),
                status: coverage::NodeStatus::Pending,
                reason: Some(GapReason::Pending),
                ranges: Vec::from_iter(range_start.map(|since| Window { since, until: 90 })),
                gaps,
                services: Vec::new(),
                assumed: Vec::new(),
                deleted: Vec::new(),
                last_seen: None,
            },
            None,
        )
    };
    assert_eq!(
        read_claim(None, vec![create_gap(10, 90, None)]),
        Claim::MISSING
    );
    assert_eq!(
        read_claim(Some(40), vec![create_gap(10, 40, None)]),
        Claim::since(40)
    );
    assert_eq!(
        read_claim(Some(10), vec![create_gap(10, 90, Some(Round::Fetch))]),
        Claim {
            fetched_since: i64::MAX,
            ..Claim::COMPLETE
        }
    );
    assert_eq!(
        read_claim(Some(10), vec![create_gap(10, 90, Some(Round::Join))]),
        Claim::UNKNOWN
    );
}

#[test]
fn answer_must_reflect_exactly_the_range_of_a_pending_node() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let mut query = fixture.draw_query(QueryClass::Flagship, 1);
    query.query.limit = Some(0);
    let mut observation = fixture.observe_reference(&query, &["checkout-1"]);
    observation.traces.clear();
    let frontier = query.query.window.start.midpoint(query.query.window.end);
    observation.uncovered_nodes[0].claim = Claim::since(frontier);
    assert!(fixture.model.check(&query, &observation).is_err());

    // A match's time is that of its one checkout event.
    let count_matches = |window, missing_nodes| {
        fixture
            .observe_reference(&ModelQuery::flagship(window), missing_nodes)
            .count
    };
    observation.count = count_matches(query.query.window.start..frontier, &["checkout-1"][..])
        + count_matches(frontier..query.query.window.end, &[]);
    let mut query = ModelQuery::flagship(query.query.window);
    query.query.limit = Some(0);
    fixture.model.check(&query, &observation).unwrap();
}

#[test]
fn revision_over_the_budget_must_count_the_range_that_it_lists() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let window = fixture.draw_query(QueryClass::Flagship, 1).query.window;
    let since = window.start.midpoint(window.end);
    let count_matches =
        |window| (fixture.observe_reference(&ModelQuery::flagship(window), &[])).count;
    let create_coverage = |node: &insitu_generator::Node| coverage::NodeCoverage {
        node: node.name.clone(),
        status: coverage::NodeStatus::Partial,
        reason: Some(GapReason::Budget),
        ranges: vec![Window {
            since,
            until: window.end,
        }],
        gaps: vec![Gap {
            window: Window {
                since: window.start,
                until: since,
            },
            reason: GapReason::Budget,
            path: None,
            round: None,
            detail: None,
        }],
        services: Vec::new(),
        assumed: Vec::new(),
        deleted: Vec::new(),
        last_seen: None,
    };
    let get_verdict = |count| {
        let mut summary = record::Summary {
            clocks: Default::default(),
            revision: 1,
            is_final: true,
            status: record::Status::Truncated,
            reason: None,
            retry_after_ms: None,
            count: Default::default(),
            returned: 0,
            notices: Vec::new(),
            step_counts: Vec::new(),
            files: Vec::new(),
            first_seen: None,
            groups: None,
            coverage: coverage::Coverage {
                timeline_window: None,
                expired_window: None,
                window: Window {
                    since: window.start,
                    until: window.end,
                },
                nodes: Vec::new(),
            },
            stats: Default::default(),
            plan: None,
        };
        summary.count.total = count;
        summary.coverage.nodes = fixture
            .model
            .fleet
            .nodes
            .iter()
            .map(create_coverage)
            .collect();
        let mut query = ModelQuery::flagship(window.clone());
        query.query.limit = Some(0);
        let outcome = Outcome {
            class: QueryClass::Flagship,
            user: 0,
            offset: Duration::ZERO,
            due_time: jiff::Timestamp::UNIX_EPOCH,
            query,
            revisions: Revisions {
                observations: vec![Observation::from_records(
                    Vec::new(),
                    summary,
                    Duration::ZERO,
                )],
                error: None,
            },
        };
        let sick_nodes = SickNodes {
            slow: Vec::from_iter(
                fixture
                    .model
                    .fleet
                    .nodes
                    .iter()
                    .map(|node| node.name.clone()),
            ),
            ..SickNodes::default()
        };
        let checked = CheckedOutcome::new(&fixture.model, &sick_nodes, outcome);
        assert_eq!(checked.useful_revision, None);
        checked.verdict
    };
    assert_eq!(
        get_verdict(count_matches(since..window.end)),
        Verdict::Truncated
    );
    assert_eq!(get_verdict(count_matches(window.clone())), Verdict::Wrong);
    assert_eq!(get_verdict(0), Verdict::Wrong);
}

#[test]
fn useful_answer_covers_every_healthy_node_and_every_revision_is_checked() {
    let fixture = Fixture::new(8, vec![Variant::JsonOnly]);
    let query = fixture.draw_query(QueryClass::Flagship, 1);
    let sick_nodes = SickNodes {
        faulty: vec!["gateway-1".to_owned()],
        slow: vec!["payment-1".to_owned()],
    };
    let check = |missing_nodes: &[&[&str]], corrupt: fn(&mut Revisions)| {
        let observations = (1..)
            .zip(missing_nodes)
            .map(|(revision, nodes)| Observation {
                revision,
                is_final: revision as usize == missing_nodes.len(),
                ..fixture.observe_reference(&query, nodes)
            });
        let mut revisions = Revisions {
            observations: observations.collect(),
            error: None,
        };
        corrupt(&mut revisions);
        let outcome = Outcome {
            class: QueryClass::Flagship,
            user: 0,
            offset: Duration::ZERO,
            due_time: jiff::Timestamp::UNIX_EPOCH,
            query: query.clone(),
            revisions,
        };
        let checked = CheckedOutcome::new(&fixture.model, &sick_nodes, outcome);
        (checked.useful_revision, checked.verdict)
    };
    let growing: [&[&str]; 3] = [&["checkout-2"], &["gateway-1", "payment-1"], &["gateway-1"]];
    assert_eq!(check(&growing, |_| ()), (Some(1), Verdict::Right));
    assert_eq!(check(&growing[..2], |_| ()), (Some(1), Verdict::Uncovered));
    assert_eq!(check(&growing[..1], |_| ()), (None, Verdict::Uncovered));
    assert_eq!(
        check(&growing, |revisions| revisions.observations[0].count += 1),
        (None, Verdict::Wrong)
    );
    assert_eq!(
        check(&[&["payment-1"]], |revisions| revisions.observations[0]
            .status =
            Status::Truncated),
        (Some(0), Verdict::Truncated)
    );
    assert_eq!(
        check(&[&[]], |revisions| revisions.observations[0].status =
            Status::Truncated),
        (None, Verdict::Wrong)
    );
    assert_eq!(
        check(&growing, |revisions| drop(revisions.observations.pop())),
        (Some(1), Verdict::Failed)
    );
}
