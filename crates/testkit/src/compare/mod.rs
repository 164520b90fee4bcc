//! Compares a cluster's answer with the reference's result.

mod rows;
pub(crate) mod timeline;

use crate::Operation;
use crate::answer::{Answer, Certainty, Line, NodeStatus, Status, Trace};
use crate::reference::pattern::{Assumptions, Occurrence};
use crate::reference::{DEFAULT_CLOCK_SKEW, Expected, ExpectedLine, ExpectedTrace};
use anyhow::{Context, Result, bail, ensure};
use insitu_formats::normalize_trace_id;
use std::collections::{HashMap, HashSet, VecDeque};

impl Expected {
    /// Returns the first difference as an error.
    ///
    /// Without `clock_skew` in the query, the cluster may have measured its clocks, so a match may be
    /// certain there and only possible here.
    pub fn check(&self, answer: &Answer) -> Result<()> {
        let check_all = || {
            self.check_coverage(answer)?;
            self.check_count(answer)?;
            let mut ids = HashSet::new();
            if let Some(line) = answer.get_all_lines().find(|line| !ids.insert(&line.id)) {
                bail!("two lines have the ID of {line:?}");
            }
            self.check_lines(&answer.lines)?;
            self.check_rows(&answer.rows)?;
            self.check_traces(&answer.traces)
        };
        check_all().with_context(|| self.query.to_string())
    }

    fn check_coverage(&self, answer: &Answer) -> Result<()> {
        let summary = &answer.summary;
        let mut nodes: Vec<&str> = summary
            .coverage
            .nodes
            .iter()
            .map(|node| node.node.as_str())
            .collect();
        nodes.sort_unstable();
        ensure!(
            nodes == self.nodes,
            "coverage lists {nodes:?}, expected {:?} ({:?})",
            self.nodes,
            summary.reason
        );
        let uncovered = answer.get_uncovered_nodes();
        ensure!(
            uncovered == self.missing_nodes,
            "{uncovered:?} are not covered, expected {:?}; the first is {:?}",
            self.missing_nodes,
            summary
                .coverage
                .nodes
                .iter()
                .find(|node| uncovered.contains(&node.node.as_str()))
        );
        let status = if uncovered.is_empty() {
            Status::Complete
        } else {
            Status::Partial
        };
        ensure!(
            summary.status == status,
            "status is {:?} ({:?}), expected {status:?}",
            summary.status,
            summary.reason
        );
        ensure!(
            answer.exit_code == status.get_exit_code(),
            "exit code is {} for {status:?}",
            answer.exit_code
        );
        let has_excluded_node = summary
            .coverage
            .nodes
            .iter()
            .any(|node| node.status == NodeStatus::Excluded);
        let is_search = !matches!(
            self.query.operation,
            Operation::Traces { .. } | Operation::Trace { .. }
        );
        ensure!(
            is_search || !has_excluded_node,
            "a trace query excluded a node"
        );
        Ok(())
    }

    fn check_count(&self, answer: &Answer) -> Result<()> {
        let (actual, expected) = (answer.summary.count, self.count);
        let is_certain_count_right = match (&self.pattern, self.query.clock_skew) {
            (None, _) => true,
            (Some(_), Some(_)) => actual == expected,
            (Some(_), None) => {
                actual.certain >= expected.certain
                    && actual.certain + actual.possible == actual.total
            }
        };
        ensure!(
            (actual.total, actual.exact) == (expected.total, expected.exact)
                && is_certain_count_right,
            "count is {actual:?}, expected {expected:?}"
        );
        if self.query.operation.is_aggregate() {
            return Ok(());
        }
        let record_count = (answer.lines.len() + answer.traces.len()) as u64;
        let expected_count = expected
            .total
            .min(self.query.limit.map_or(u64::MAX, |limit| limit as u64));
        ensure!(
            record_count == expected_count && answer.summary.returned == expected_count,
            "{record_count} records and returned = {}, expected {expected_count}",
            answer.summary.returned
        );
        Ok(())
    }

    fn check_lines(&self, lines: &[Line]) -> Result<()> {
        identify_lines(lines, &self.lines)?;
        for pair in lines.windows(2) {
            ensure!(
                (pair[0].time, &pair[0].id) > (pair[1].time, &pair[1].id),
                "not in descending order: {pair:?}"
            );
        }
        for (index, (line, expected)) in lines.iter().zip(&self.lines).enumerate() {
            ensure!(
                line.time == expected.line.time,
                "line {index} is {line:?}, expected {:?}",
                expected.line
            );
        }
        Ok(())
    }

    fn check_traces(&self, traces: &[Trace]) -> Result<()> {
        for (index, (trace, expected)) in traces.iter().zip(&self.traces).enumerate() {
            ensure!(
                normalize_trace_id(trace.trace_id.as_bytes()).as_ref() == Some(&expected.key),
                "trace {index} is {}, expected {:?} with match time {}",
                trace.trace_id,
                expected
                    .events
                    .first()
                    .and_then(|event| event.line.trace_id.as_ref()),
                expected.match_time
            );
            self.check_trace(trace, expected)
                .with_context(|| format!("trace {}", trace.trace_id))?;
        }
        Ok(())
    }

    fn check_trace(&self, trace: &Trace, expected: &ExpectedTrace) -> Result<()> {
        ensure!(!trace.truncated, "the timeline is truncated");
        let occurrences = identify_lines(&trace.events, &expected.events)?;
        if let Some(absent) = expected
            .events
            .iter()
            .find(|event| !occurrences.contains(&event.occurrence))
        {
            bail!("the timeline lacks {:?}", absent.line);
        }
        let positions: Vec<_> = occurrences
            .iter()
            .map(|event| (event.stream, event.position))
            .collect();
        timeline::check_order(trace, &positions)?;

        let Some(pattern) = &self.pattern else {
            return Ok(());
        };
        let is_measured = self.query.clock_skew.is_none() && trace.certainty > expected.certainty;
        ensure!(
            trace.certainty == expected.certainty || is_measured,
            "match is {:?} ({:?}), expected {:?}",
            trace.certainty,
            trace.reason,
            expected.certainty
        );
        ensure!(
            trace.certainty == Certainty::Certain || trace.reason.is_some(),
            "a possible match has no reason"
        );

        // The events marked as matched must prove the match without the others.
        let positive_steps = pattern.get_positive_steps();
        let mut marked = occurrences;
        for (occurrence, event) in marked.iter_mut().zip(&trace.events) {
            ensure!(
                !event.matched || occurrence.steps != 0,
                "a matched event matches no step: {event:?}"
            );
            occurrence.steps &= if event.matched {
                u32::MAX
            } else {
                !positive_steps
            };
        }
        let clock_skew = self.query.clock_skew.unwrap_or(DEFAULT_CLOCK_SKEW);
        let proven = pattern.root.evaluate(
            &marked,
            Assumptions {
                clock_skew,
                absence: expected.certainty,
            },
        );
        ensure!(
            proven >= Some(expected.certainty),
            "the matched events alone give {proven:?}"
        );
        Ok(())
    }
}

/// Pairs each of `lines` with a distinct, equal line of `expected`.
fn identify_lines(lines: &[Line], expected: &[ExpectedLine]) -> Result<Vec<Occurrence>> {
    let mut unused: HashMap<_, VecDeque<&ExpectedLine>> = HashMap::new();
    for candidate in expected {
        unused
            .entry((
                &candidate.line.node,
                &candidate.line.path,
                candidate.line.offset,
            ))
            .or_default()
            .push_back(candidate);
    }
    let identify_line = |line| {
        let line: &Line = line;
        let candidates = unused.get_mut(&(&line.node, &line.path, line.offset));
        let candidates = candidates.with_context(|| format!("unexpected line {line:?}"))?;
        let logged = Line {
            id: String::new(),
            matched: false,
            unterminated: false,
            ..line.clone()
        };
        let index = candidates
            .iter()
            .position(|candidate| candidate.line == logged);
        let candidate = index.and_then(|index| candidates.remove(index));
        let describe_error = || {
            format!(
                "got {line:?}, expected {:?}",
                candidates.front().map(|first| &first.line)
            )
        };
        Ok(candidate.with_context(describe_error)?.occurrence)
    };
    lines.iter().map(identify_line).collect()
}
