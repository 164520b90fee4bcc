//! Proof that the promise checker notices a broken promise: each fault changes a right answer.

use super::Run;
use crate::support::{LONG_STALL_TIMEOUT, share_machine};
use insitu_testkit::Answer;
use insitu_testkit::answer::{Certainty, NodeStatus, Status, TimeRange, Trace};
use insitu_testkit::checker::{Probe, Promise, Record, Request};
use insitu_testkit::time::{HOUR, SECOND, get_current_time, sleep_until};

const LIMIT: usize = 30;

/// Breaks one promise in a right answer.
type Fault = (&'static str, Promise, fn(&mut Answer));

const LINE_FAULTS: &[Fault] = &[
    ("a dropped line", Promise::Completeness, |answer| {
        answer.lines.remove(5);
        answer.summary.count.total -= 1;
    }),
    ("a duplicate", Promise::Authenticity, |answer| {
        answer.lines[5] = answer.lines[4].clone()
    }),
    ("a changed byte", Promise::Authenticity, |answer| {
        answer.lines[5].text.as_mut().unwrap().push(' ')
    }),
    (
        "a count that is too high",
        Promise::Authenticity,
        |answer| answer.summary.count.total += 1,
    ),
    ("oldest first", Promise::Order, |answer| {
        answer.lines.reverse()
    }),
    ("an unnamed missing node", Promise::Completeness, |answer| {
        answer.lines.retain(|line| line.node != "host-3");
        answer.summary.count.total = answer.lines.len() as u64;
    }),
    (
        "lines that a gap in the other stream does not explain",
        Promise::Completeness,
        |answer| {
            (answer.summary.status, answer.exit_code) = (Status::Partial, 3);
            let node = &mut answer.summary.coverage.nodes[0];
            node.status = NodeStatus::Partial;
            node.gaps.push(TimeRange {
                path: Some("/logs/worker.log.1".into()),
                ..TimeRange::default()
            });
            answer.lines.retain(|line| line.node != node.node);
        },
    ),
    (
        "a count that includes a missing node",
        Promise::Authenticity,
        |answer| {
            lose_nodes(answer, |name| name == "host-3", NodeStatus::Missing);
            answer.lines.retain(|line| line.node != "host-3");
        },
    ),
    ("an unlisted node", Promise::Coverage, |answer| {
        answer.summary.coverage.nodes.truncate(8)
    }),
    (
        "a missing node in a complete result",
        Promise::Coverage,
        |answer| {
            answer.summary.coverage.nodes[0].status = NodeStatus::Missing;
        },
    ),
    ("an unflagged truncation", Promise::Completeness, |answer| {
        answer.lines.truncate(10)
    }),
    ("a wrong exit code", Promise::Flags, |answer| {
        answer.exit_code = 3
    }),
];

const TRACE_FAULTS: &[Fault] = &[
    ("a dropped trace", Promise::Completeness, |answer| {
        remove_trace(answer, 1);
    }),
    (
        "a trace that a failover skips although it got no event",
        Promise::Completeness,
        |answer| {
            (answer.summary.status, answer.exit_code) = (Status::Truncated, 3);
            answer.summary.reason = Some("the order of the matches changed".into());
            remove_trace(answer, 1);
        },
    ),
    ("a dropped event", Promise::Completeness, |answer| {
        drop(answer.traces[1].events.pop())
    }),
    ("a repeated trace", Promise::Authenticity, |answer| {
        answer.traces[1] = answer.traces[0].clone()
    }),
    (
        "a placeholder although no node was lost",
        Promise::Authenticity,
        |answer| {
            replace_with_placeholder(&mut answer.traces[1]);
        },
    ),
    (
        "a placeholder although no node ever answered",
        Promise::Authenticity,
        |answer| {
            (answer.summary.status, answer.exit_code) = (Status::Partial, 3);
            for node in &mut answer.summary.coverage.nodes {
                (node.status, node.reason) = (NodeStatus::Missing, Some("unreachable".into()));
                node.gaps = std::mem::take(&mut node.ranges);
            }
            for trace in &mut answer.traces {
                replace_with_placeholder(trace);
                trace.whole = Some(false);
            }
        },
    ),
    ("swapped traces", Promise::Order, |answer| {
        answer.traces.swap(0, 1)
    }),
    ("a wrong match time", Promise::Authenticity, |answer| {
        answer.traces[0].match_time += 1
    }),
    (
        "a timeline that is truncated without cause",
        Promise::Flags,
        |answer| answer.traces[0].truncated = true,
    ),
    (
        "possible matches without a reason",
        Promise::Flags,
        |answer| {
            answer
                .traces
                .iter_mut()
                .for_each(|trace| trace.reason = None);
        },
    ),
    ("a reversed timeline", Promise::Order, |answer| {
        answer.traces[0].events.reverse()
    }),
    ("timelines sorted by timestamp", Promise::Order, |answer| {
        answer
            .traces
            .iter_mut()
            .for_each(|trace| trace.events.sort_by_key(|event| event.time));
    }),
    ("children before parents", Promise::Order, |answer| {
        answer.traces[0].spans.reverse()
    }),
    ("near misses called certain", Promise::Certainty, |answer| {
        answer
            .traces
            .iter_mut()
            .for_each(|trace| trace.certainty = Certainty::Certain);
    }),
];

const STATS_FAULTS: &[Fault] = &[
    ("a dropped row", Promise::Completeness, |answer| {
        answer.summary.count.total -= answer.rows.remove(0).count
    }),
    (
        "a node that is counted twice",
        Promise::Authenticity,
        |answer| answer.rows[0].count *= 2,
    ),
    ("a repeated row", Promise::Authenticity, |answer| {
        answer.rows.push(answer.rows[0].clone())
    }),
];

const ABSENCE_FAULTS: &[Fault] = &[(
    "an absence that is certain before it has settled",
    Promise::Certainty,
    |answer| {
        answer.traces[0].certainty = Certainty::Certain;
    },
)];

/// For an answer with [`LIMIT`] results after [`lose_nodes_in_fetch`].
const PLACEHOLDER_FAULTS: &[Fault] = &[
    ("a dropped placeholder", Promise::Completeness, |answer| {
        remove_trace(answer, find_placeholder(answer))
    }),
    (
        "a timeline with a gap that looks whole",
        Promise::Flags,
        |answer| answer.traces[0].whole = Some(true),
    ),
    ("a dropped last result", Promise::Completeness, |answer| {
        remove_trace(answer, LIMIT - 1)
    }),
    ("a repeated placeholder", Promise::Authenticity, |answer| {
        let trace = answer.traces[find_placeholder(answer)].clone();
        answer.traces[LIMIT - 1] = Trace {
            trace_id: "unknown-0123456789abcdef".into(),
            ..trace
        };
    }),
    (
        "placeholders with one ID",
        Promise::Authenticity,
        |answer| {
            let placeholders = answer
                .traces
                .iter_mut()
                .filter(|trace| trace.events.is_empty());
            placeholders.for_each(|trace| trace.trace_id = "unknown-0123456789abcdef".into());
        },
    ),
    (
        "a placeholder for no match",
        Promise::Authenticity,
        |answer| {
            let index = find_placeholder(answer);
            answer.traces[index].match_time -= 100;
        },
    ),
    (
        "placeholders after the other results",
        Promise::Order,
        |answer| {
            answer.traces.sort_by_key(|trace| trace.events.is_empty());
        },
    ),
    (
        "placeholders for near misses called certain",
        Promise::Certainty,
        |answer| {
            let placeholders = answer
                .traces
                .iter_mut()
                .filter(|trace| trace.events.is_empty());
            placeholders.for_each(|trace| trace.certainty = Certainty::Certain);
        },
    ),
    (
        "placeholders for traces with covered events",
        Promise::Completeness,
        |answer| {
            let is_match_lost =
                |trace: &&mut Trace| trace.events.iter().all(|event| event.service == "gateway");
            answer
                .traces
                .iter_mut()
                .filter(is_match_lost)
                .for_each(replace_with_placeholder);
        },
    ),
    (
        "placeholders from nodes that were lost before the count",
        Promise::Authenticity,
        |answer| {
            let nodes = answer.summary.coverage.nodes.iter_mut();
            nodes
                .flat_map(|node| &mut node.gaps)
                .for_each(|gap| gap.round = None);
        },
    ),
];

fn remove_trace(answer: &mut Answer, index: usize) {
    let count = &mut answer.summary.count;
    count.total -= 1;
    match answer.traces.remove(index).certainty {
        Certainty::Certain => count.certain -= 1,
        Certainty::Possible => count.possible -= 1,
    }
}

fn replace_with_placeholder(trace: &mut Trace) {
    trace.trace_id = format!("unknown-{}", &trace.trace_id[trace.trace_id.len() - 16..]);
    (trace.events, trace.spans) = (Vec::new(), Vec::new());
}

fn find_placeholder(answer: &Answer) -> usize {
    answer
        .traces
        .iter()
        .position(|trace| trace.events.is_empty())
        .unwrap()
}

/// Changes only the summary. A `Partial` node is lost in the fetch round, and a `Missing` one before the count.
fn lose_nodes(answer: &mut Answer, is_lost: fn(&str) -> bool, status: NodeStatus) {
    let is_counted = status == NodeStatus::Partial;
    (
        answer.summary.status,
        answer.summary.count.exact,
        answer.exit_code,
    ) = (Status::Partial, is_counted, 3);
    for trace in &mut answer.traces {
        trace.whole = Some(false);
    }
    for node in answer
        .summary
        .coverage
        .nodes
        .iter_mut()
        .filter(|node| is_lost(&node.node))
    {
        (node.status, node.reason) = (status, Some("unreachable".into()));
        let (reason, round) = (node.reason.clone(), is_counted.then(|| "fetch".into()));
        node.gaps = vec![TimeRange {
            reason,
            round,
            ..node.ranges.remove(0)
        }];
    }
}

/// Makes the right answer for the loss of all nodes but one between the join and the fetch.
fn lose_nodes_in_fetch(answer: &mut Answer) {
    lose_nodes(answer, |name| name != "host-0", NodeStatus::Partial);
    for trace in &mut answer.traces {
        trace.events.retain(|event| event.node == "host-0");
        if trace.events.is_empty() {
            replace_with_placeholder(trace);
        }
    }
}

#[test]
fn checker_catches_planted_faults() {
    let _machine = share_machine();
    let mut run = Run::start(3, 5 * SECOND, "");
    run.run_under_faults(3, |_| Ok(()));
    sleep_until(get_current_time() + SECOND / 10);
    let (schedule, evidence) = (&run.schedule, run.load_evidence());
    let check_faults = |probe, limit, prepare_answer: fn(&mut Answer), faults: &[Fault]| {
        let start = get_current_time();
        let request = Request {
            limit,
            settle: Some(HOUR),
            ..Request::new(probe, schedule.start..start)
        };
        let query = request
            .to_query(schedule)
            .with_arguments(&["--stall-timeout", LONG_STALL_TIMEOUT]);
        let mut answer = run.cluster.client.run_query(&query).unwrap();
        let period = start..get_current_time();
        prepare_answer(&mut answer);
        let find_violation = |mut answer: Answer| {
            answer.summary.returned = (answer.lines.len() + answer.traces.len()) as u64;
            evidence
                .check_record(&Record::new(
                    schedule,
                    request.clone(),
                    period.clone(),
                    Ok(answer),
                ))
                .err()
        };
        assert_eq!(
            find_violation(answer.clone()).map(|violation| violation.description),
            None
        );
        for (name, promise, plant_fault) in faults {
            let mut faulty = answer.clone();
            plant_fault(&mut faulty);
            let violation = find_violation(faulty);
            assert_eq!(
                violation.as_ref().map(|violation| violation.promise),
                Some(*promise),
                "{name}: {violation:?}"
            );
        }
    };
    check_faults(Probe::EVERY_LINE, None, |_| {}, LINE_FAULTS);
    check_faults(Probe::Stats(0), None, |_| {}, STATS_FAULTS);
    check_faults(Probe::FLAGSHIP, None, |_| {}, TRACE_FAULTS);
    check_faults(Probe::ABSENCE, None, |_| {}, ABSENCE_FAULTS);
    check_faults(
        Probe::FLAGSHIP,
        Some(LIMIT),
        lose_nodes_in_fetch,
        PLACEHOLDER_FAULTS,
    );
}
