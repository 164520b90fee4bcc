//! Makes the last coordinator's summary true of all the records that the user has.

use insitu_model::coverage::{Gap, GapReason, NodeStatus, Round};
use insitu_model::record::{Certainty, Count, Record, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_model::timeline::UndecidedLines;
use insitu_protocol::Resume;
use std::path::Path;

pub(super) const MISSING_LINES_REASON: &str =
    "the query was resumed, and lacks lines that were on disk when it started";

/// What only the client knows of a revision's traces, since it builds them.
#[derive(Default)]
pub(super) struct TimelineNotes {
    trace_count: u64,
    certain_count: u64,
    /// The matches of which no event with the ID could be fetched.
    unknown_count: u64,
    truncation: Option<String>,
    undecided_lines: UndecidedLines,
}

impl TimelineNotes {
    pub fn add_traces(&mut self, records: &[Record]) {
        for record in records {
            let Record::Trace(trace) = record else {
                continue;
            };
            let event_count = trace.events.len();
            self.trace_count += 1;
            (trace.events.iter()).for_each(|line| self.undecided_lines.add_returned_line(line));
            self.certain_count += u64::from(trace.certainty == Certainty::Certain);
            let is_named = (trace.events.iter()).any(|line| line.get_trace_name().is_some());
            self.unknown_count += u64::from(!is_named && trace.trace_id.starts_with("unknown-"));
            if trace.is_truncated && self.truncation.is_none() {
                self.truncation = Some(format!(
                    "the timeline of {} is cut to {event_count} events",
                    trace.trace_id
                ));
            }
        }
    }

    /// Compares a result that several coordinators have sent with the first one's count.
    pub fn amend_resumed_summary(&self, summary: &mut Summary, request: &Request, resume: &Resume) {
        let (limit, first_total) = (
            request.options.limit.unwrap_or(u64::MAX),
            resume.lost.first_total,
        );
        let mut gaps = summary.coverage.nodes.iter().flat_map(|node| &node.gaps);
        let has_lost_log = gaps.any(|gap| gap.reason == GapReason::Gone);
        // The gap of a lost node or log stands for its own matches, but also makes those of other nodes uncertain.
        let has_lost_matches =
            (has_lost_log || has_uncounted_node(summary)) && !request.options.only_certain;
        let counted_total = summary.count.total;
        let has_traces = self.trace_count > 0;
        // With other nodes and clock offsets, a coordinator can lack a match although no log has changed.
        let lacks_traces =
            has_traces && self.trace_count < first_total.min(limit) && !has_lost_matches;
        if lacks_traces || (has_traces && self.trace_count < counted_total.min(limit)) {
            summary.truncate(
                "the query was resumed, and its next coordinator did not find all matches that were counted",
            );
        }
        // The first count may include ranges that a `partial` node no longer has.
        let has_first_ranges =
            (summary.coverage.nodes.iter()).all(|node| node.status != NodeStatus::Partial);
        let count = &mut summary.count;
        count.exact &= !(lacks_traces && count.total < first_total);
        if lacks_traces && count.total < first_total && has_first_ranges {
            let missing_count = first_total - std::mem::replace(&mut count.total, first_total);
            match request.options.only_certain {
                true => count.certain += missing_count,
                false => count.possible += missing_count,
            }
            if request.operation.get_aggregate().is_some() {
                summary.notices.push(
                    "the query was resumed, and its rows lack some of the counted matches".into(),
                );
            }
        }
        self.adjust_certainty(count);
        for node in &mut summary.coverage.nodes {
            remove_explained_losses(&mut node.gaps);
        }
    }

    /// Counts each returned trace with the certainty of its record, for which the last coordinator may have other gaps.
    fn adjust_certainty(&self, count: &mut Count) {
        let possible_count = self.trace_count - self.certain_count;
        // The second bound is the lower one if more traces were returned than are counted.
        let mut bounds = [
            self.certain_count.min(count.total),
            count.total.saturating_sub(possible_count),
        ];
        bounds.sort_unstable();
        count.certain = count.certain.clamp(bounds[0], bounds[1]);
        count.possible = count.total - count.certain;
    }

    fn replace_count(&self, summary: &mut Summary) {
        summary.count.total = self.trace_count;
        summary.count.certain = self.certain_count;
        summary.count.possible = self.trace_count - self.certain_count;
    }

    pub fn amend_summary(&self, summary: &mut Summary, request: &Request) {
        match request.operation {
            Operation::Traces { .. } if request.options.analysis.is_none() => {}
            Operation::Trace { .. } => {}
            _ => return,
        }
        summary.returned = self.trace_count;
        self.undecided_lines.add_gaps(summary);
        if self.trace_count > summary.count.total {
            match has_uncounted_node(summary) {
                true => summary.notices.push(
                    "the query was resumed without a node, so its count and rows lack some of the returned traces".into(),
                ),
                // Two IDs may share a fingerprint, and a trace from an earlier coordinator may no longer match.
                false => self.replace_count(summary),
            }
        }
        if let Some(reason) = self.truncation.clone() {
            summary.truncate(reason);
        }
        if let count @ 1.. = self.unknown_count {
            summary.notices.push(format!(
                "the nodes of {count} matches did not send the events that name them, so their IDs start with \"unknown-\""
            ));
        }
    }
}

/// Whether an earlier coordinator had a node that the last one has not counted.
fn has_uncounted_node(summary: &Summary) -> bool {
    let mut nodes = summary.coverage.nodes.iter();
    nodes.any(|node| node.status == NodeStatus::Partial && node.ranges.is_empty())
}

/// `resume` describes the records before `summary`. With `lacks_matches`, they lack a match that the last
/// coordinator counts among its results.
pub(super) fn amend_summary(
    summary: &mut Summary,
    request: &Request,
    resume: &Resume,
    lacks_matches: bool,
) {
    if summary.status == Status::Refused {
        return convert_refusal(summary, request, resume);
    }
    let truncation = match request.operation {
        Operation::Traces { .. } | Operation::Trace { .. } => {
            summary.returned = resume.returned_count;
            lacks_matches.then_some(
                "the query was resumed or lost a node, and the order of the matches changed after the first were returned",
            )
        }
        _ => lacks_matches.then_some(MISSING_LINES_REASON),
    };
    let truncation = truncation.or_else(|| {
        (summary.status == Status::Complete && has_known_loss(request, resume))
            .then_some(MISSING_LINES_REASON)
    });
    if let Some(reason) = truncation {
        summary.truncate(reason);
    }
}

/// Whether `resume` alone shows that the records lack something. An agent of an earlier release does not check that,
/// and no file is lost if a line's time moves past the cursor.
fn has_known_loss(request: &Request, resume: &Resume) -> bool {
    let lost = &resume.lost;
    let counts_left_out_lines =
        (request.options.follow.as_ref()).is_some_and(|poll| poll.applies_limit());
    let expected_count = match request.operation {
        Operation::Search { .. } if !counts_left_out_lines => {
            (lost.first_total).min(request.options.limit.unwrap_or(u64::MAX))
        }
        _ => 0,
    };
    resume.returned_count < expected_count || !lost.gaps.is_empty() || lost.truncation.is_some()
}

/// `refused` says that nothing ran, and `missing` that none of a node's data is in the result.
fn convert_refusal(summary: &mut Summary, request: &Request, resume: &Resume) {
    let cause = summary.reason.take().unwrap_or_default();
    summary.reason = Some(format!(
        "the query lost its coordinator, and the next one refused to continue: {cause}"
    ));
    (summary.status, summary.retry_after_ms) = (Status::Truncated, None);
    summary.returned = resume.returned_count;
    summary.count.total = resume.lost.first_total.max(resume.returned_count);
    match request.operation {
        Operation::Traces { .. } => summary.count.possible = summary.count.total,
        _ => summary.count.certain = summary.count.total,
    }
    for node in &mut summary.coverage.nodes {
        node.status = NodeStatus::Partial;
        node.gaps
            .iter_mut()
            .for_each(|gap| gap.round = Some(Round::Fetch));
    }
}

/// A resumed query takes each file that its new snapshot lacks for `gone`, also one that the agent cannot read.
fn remove_explained_losses(gaps: &mut Vec<Gap>) {
    let is_unreadable = |gap: &&Gap| gap.reason == GapReason::Unreadable;
    let unreadable_gaps = Vec::from_iter(gaps.iter().filter(is_unreadable).cloned());
    gaps.retain(|gap| {
        let is_cause = |unreadable: &Gap| {
            unreadable.window.unite(gap.window) == unreadable.window
                && (gap.path.as_ref().zip(unreadable.path.as_ref())).is_some_and(
                    |(path, unreadable_path)| Path::new(path).starts_with(unreadable_path),
                )
        };
        gap.reason != GapReason::Gone || !unreadable_gaps.iter().any(is_cause)
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::coverage::{Coverage, NodeCoverage};
    use insitu_model::record::{Count, Stats};
    use insitu_model::request::Options;
    use insitu_protocol::{Losses, ResumeCursor};
    use insitu_query::time::{HOUR, Window};

    #[test]
    fn file_that_the_agent_may_not_read_is_not_gone() {
        let build_gap = |reason, path: &str| Gap {
            window: Window::ALL,
            reason,
            path: Some(path.into()),
            round: None,
            detail: Some(format!(
                "unreadable: {}",
                std::io::Error::from_raw_os_error(13)
            )),
        };
        for (unreadable_path, expected_count) in [("/a/b.log", 1), ("/a", 1), ("/a/b", 2)] {
            let mut gaps = vec![
                build_gap(GapReason::Unreadable, unreadable_path),
                build_gap(GapReason::Gone, "/a/b.log"),
            ];
            remove_explained_losses(&mut gaps);
            assert_eq!(gaps.len(), expected_count, "{unreadable_path}");
        }
    }

    /// A query with a limit of 10, which is resumed after 10 traces.
    fn build_resumed_query(status: Status) -> (Request, Resume, Summary) {
        let operation = Operation::Traces {
            pattern: "{a}".into(),
            aggregate: None,
        };
        let options = Options {
            limit: Some(10),
            ..Options::default()
        };
        let request = Request {
            operation,
            window: Window {
                since: 0,
                until: HOUR,
            },
            options,
        };
        let cursor = ResumeCursor::Trace {
            match_time: 0,
            trace_id: String::new(),
        };
        let resume = Resume {
            cursor,
            returned_count: 10,
            started: 2 * HOUR,
            lost: Losses::default(),
            returned_matches: None,
        };
        let summary = Summary {
            clocks: Default::default(),
            revision: 1,
            is_final: true,
            status,
            reason: None,
            retry_after_ms: None,
            count: Count::default(),
            returned: 0,
            notices: Vec::new(),
            step_counts: Vec::new(),
            files: Vec::new(),
            first_seen: None,
            groups: None,
            coverage: Coverage {
                window: request.window,
                timeline_window: None,
                expired_window: None,
                nodes: Vec::new(),
            },
            stats: Stats::default(),
            plan: None,
        };
        (request, resume, summary)
    }

    #[test]
    fn a_truncated_count_has_no_matches_of_a_node_without_ranges() {
        let (mut request, mut resume, mut summary) = build_resumed_query(Status::Truncated);
        (
            request.options.limit,
            resume.lost.first_total,
            summary.count.total,
        ) = (None, 26, 20);
        summary.coverage.nodes.push(NodeCoverage {
            node: "gateway".into(),
            status: NodeStatus::Partial,
            reason: None,
            ranges: Vec::new(),
            gaps: Vec::new(),
            services: Vec::new(),
            assumed: Vec::new(),
            deleted: Vec::new(),
            last_seen: None,
        });
        let notes = TimelineNotes {
            trace_count: 20,
            ..TimelineNotes::default()
        };
        notes.amend_resumed_summary(&mut summary, &request, &resume);
        assert_eq!(summary.count.total, 20);
    }

    #[test]
    fn a_refusal_after_the_first_record_is_a_truncation() {
        let (request, resume, mut summary) = build_resumed_query(Status::Refused);
        amend_summary(&mut summary, &request, &resume, false);
        assert_eq!((summary.status, summary.returned), (Status::Truncated, 10));
    }
}
