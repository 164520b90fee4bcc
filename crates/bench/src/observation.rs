//! A compact digest of one answer, so that checking can wait until timing has ended.

use crate::model::Claim;
use crate::statistics::{Sample, format_bytes};
use anyhow::{Result, anyhow};
use insitu_generator::Micros;
use insitu_model::coverage::{self, GapReason, Round};
use insitu_model::record;
use insitu_model::record::{Line, Record, Summary};
use insitu_testkit::Answer;
use insitu_testkit::answer::{self, NodeStatus, Status};
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Agents ping until the round trip is at most 4 ms, and a timeline rounds their offsets to milliseconds.
const MAX_CLOCK_ERROR: Micros = 5_000;

/// A hash of a line's node and bytes.
pub type LineDigest = u64;

pub fn digest_line(node: &str, text: &[u8]) -> LineDigest {
    xxh3_64_with_seed(text, xxh3_64(node.as_bytes()))
}

/// What a client has received for one query.
#[derive(Debug, Default)]
pub struct Revisions {
    pub observations: Vec<Observation>,
    /// Why the response ended early.
    pub error: Option<String>,
}

impl Revisions {
    pub fn get_final(&self) -> Result<&Observation> {
        match (&self.error, self.observations.last()) {
            (Some(error), _) => Err(anyhow!("{error}")),
            (None, Some(last)) if last.is_final => Ok(last),
            (None, _) => Err(anyhow!("the result has no final summary")),
        }
    }
}

/// One revision.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Observation {
    /// Until the summary arrived.
    #[serde(skip)]
    pub elapsed: Duration,
    pub revision: u32,
    pub is_final: bool,
    /// A budget has cut the window or the results.
    #[serde(skip)]
    pub is_over_budget: bool,
    /// The later `since` that a budget has set for the whole fleet.
    #[serde(skip)]
    pub budget_since: Option<Micros>,
    pub status: Status,
    pub reason: Option<String>,
    pub count: u64,
    pub estimate: Option<record::Estimate>,
    /// The number of nodes in the coverage.
    pub node_count: usize,
    pub uncovered_nodes: Vec<UncoveredNode>,
    pub network_bytes: u64,
    pub max_node_bytes: u64,
    pub log_bytes_read: u64,
    pub index_bytes_read: u64,
    /// The total length of the returned lines.
    pub returned_bytes: u64,
    /// The most nodes that one returned timeline has events of.
    pub max_timeline_node_count: usize,
    /// Empty unless the query ran with `explain` on an open connection.
    pub rounds: Vec<record::RoundStats>,
    pub plan: Option<String>,
    #[serde(skip)]
    pub lines: Vec<LineDigest>,
    #[serde(skip)]
    pub traces: Vec<TraceDigest>,
}

#[derive(Clone, Debug, Serialize)]
pub struct UncoveredNode {
    pub name: String,
    pub status: NodeStatus,
    pub reason: Option<String>,
    #[serde(skip)]
    pub claim: Claim,
}

#[derive(Clone, Debug)]
pub struct TraceDigest {
    pub trace_id: String,
    pub match_time: Micros,
    pub is_truncated: bool,
    pub lines: Vec<LineDigest>,
    /// For each of `lines`: a hash of its node, and its corrected time since the trace's start.
    placements: Vec<(u64, Micros)>,
}

impl TraceDigest {
    /// Whether `other` differs at most by swaps of two nodes' lines that are within [`MAX_CLOCK_ERROR`] of each other.
    fn has_same_timeline(&self, other: &TraceDigest) -> bool {
        let [own, others] = [self, other].map(|trace| {
            let mut lines = Vec::from_iter(trace.lines.iter().zip(0..trace.lines.len()));
            lines.sort_unstable();
            lines
                .into_iter()
                .unzip::<&LineDigest, usize, Vec<&LineDigest>, Vec<usize>>()
        });
        if (&self.trace_id, self.is_truncated, own.0)
            != (&other.trace_id, other.is_truncated, others.0)
        {
            return false;
        }
        // In the order of `other`, the indexes in `self`. An insertion sort swaps each inverted pair once.
        let mut indexes = vec![0; own.1.len()];
        (own.1.into_iter().zip(others.1))
            .for_each(|(index, other_index)| indexes[other_index] = index);
        for mut end in 1..indexes.len() {
            while end > 0 && indexes[end - 1] > indexes[end] {
                let [first, second] = [end - 1, end].map(|index| self.placements[indexes[index]]);
                if first.0 == second.0 || (first.1 - second.1).abs() > MAX_CLOCK_ERROR {
                    return false;
                }
                indexes.swap(end - 1, end);
                end -= 1;
            }
        }
        true
    }
}

impl Observation {
    pub fn from_records(records: Vec<Record>, summary: Summary, elapsed: Duration) -> Observation {
        let mut lines = Vec::new();
        let mut traces = Vec::new();
        let (mut returned_bytes, mut max_timeline_node_count) = (0, 0);
        let mut digest = |line: &Line| {
            returned_bytes += line.content.get_text().len() as u64;
            digest_line(&line.key.node, line.content.get_text())
        };
        for record in records {
            match record {
                Record::Line(line) => lines.push(digest(&line)),
                Record::Trace(trace) => {
                    let node_count = count_distinct(trace.events.iter().map(|line| &line.key.node));
                    max_timeline_node_count = max_timeline_node_count.max(node_count);
                    traces.push(TraceDigest {
                        lines: trace.events.iter().map(&mut digest).collect(),
                        match_time: trace.match_time,
                        is_truncated: trace.is_truncated,
                        placements: (trace.events.iter())
                            .map(|line| (xxh3_64(line.key.node.as_bytes()), line.placement.offset))
                            .collect(),
                        trace_id: trace.trace_id,
                    });
                }
                _ => {}
            }
        }
        let mut gaps = summary.coverage.nodes.iter().flat_map(|node| &node.gaps);
        let is_over_budget = summary.status == record::Status::Truncated
            && !gaps.clone().any(|gap| gap.reason == GapReason::Deadline)
            || gaps.any(|gap| gap.reason == GapReason::Budget);
        let budget_since = find_budget_since(&summary.coverage.nodes);
        let describe_uncovered = |node: &coverage::NodeCoverage| {
            let status = match node.status {
                coverage::NodeStatus::Missing => NodeStatus::Missing,
                coverage::NodeStatus::Partial => NodeStatus::Partial,
                coverage::NodeStatus::Pending => NodeStatus::Pending,
                coverage::NodeStatus::Complete
                | coverage::NodeStatus::Excluded
                | coverage::NodeStatus::Terminated => return None,
            };
            let reason = node.reason.or(node.gaps.last().map(|gap| gap.reason));
            Some(UncoveredNode {
                name: node.node.clone(),
                status,
                reason: reason.map(|reason| format!("{reason:?}").to_lowercase()),
                claim: Claim::from_coverage(node, budget_since),
            })
        };
        Observation {
            elapsed,
            revision: summary.revision,
            is_final: summary.is_final,
            is_over_budget,
            budget_since,
            status: match summary.status {
                record::Status::Complete => Status::Complete,
                record::Status::Partial => Status::Partial,
                record::Status::Truncated => Status::Truncated,
                record::Status::Refused => Status::Refused,
            },
            reason: summary.reason,
            count: summary.count.total,
            estimate: summary.count.estimate,
            node_count: summary.coverage.nodes.len(),
            uncovered_nodes: summary
                .coverage
                .nodes
                .iter()
                .filter_map(describe_uncovered)
                .collect(),
            network_bytes: summary.stats.network_bytes,
            max_node_bytes: summary.stats.max_node_bytes,
            log_bytes_read: summary.stats.log_bytes_read,
            index_bytes_read: summary.stats.index_bytes_read,
            returned_bytes,
            max_timeline_node_count,
            plan: summary.plan.as_ref().map(|plan| plan.description.clone()),
            rounds: summary.plan.map(|plan| plan.rounds).unwrap_or_default(),
            lines,
            traces,
        }
    }

    /// Whether it has as many results as its count and `limit` allow, and none is truncated.
    pub fn has_all_results(&self, limit: Option<usize>) -> bool {
        self.lines.len() + self.traces.len() == limit.unwrap_or(usize::MAX).min(self.count as usize)
            && !self.traces.iter().any(|trace| trace.is_truncated)
    }

    pub fn has_same_results(&self, other: &Observation) -> bool {
        (self.count, &self.lines, self.traces.len())
            == (other.count, &other.lines, other.traces.len())
            && (self.traces.iter().zip(&other.traces))
                .all(|(own, other)| own.has_same_timeline(other))
    }

    /// Generated logs are UTF-8, so every line of `answer` has its `text`.
    pub fn from_answer(answer: &Answer, elapsed: Duration) -> Observation {
        fn get_text(line: &answer::Line) -> &[u8] {
            line.text.as_deref().unwrap_or_default().as_bytes()
        }
        let digest_lines = |lines: &[answer::Line]| {
            lines
                .iter()
                .map(|line| digest_line(&line.node, get_text(line)))
                .collect()
        };
        let summary = &answer.summary;
        let uncovered_nodes = summary
            .coverage
            .nodes
            .iter()
            .filter(|node| matches!(node.status, NodeStatus::Missing | NodeStatus::Partial));
        Observation {
            elapsed,
            revision: 1,
            is_final: true,
            is_over_budget: false,
            budget_since: None,
            status: summary.status,
            reason: summary.reason.clone(),
            count: summary.count.total,
            estimate: None,
            node_count: summary.coverage.nodes.len(),
            uncovered_nodes: uncovered_nodes
                .map(|node| UncoveredNode {
                    name: node.node.clone(),
                    status: node.status,
                    reason: node.reason.clone(),
                    claim: match node.status {
                        NodeStatus::Missing => Claim::MISSING,
                        _ => Claim::UNKNOWN,
                    },
                })
                .collect(),
            network_bytes: summary.stats.network_bytes,
            max_node_bytes: summary.stats.max_node_bytes,
            log_bytes_read: summary.stats.log_bytes_read,
            index_bytes_read: summary.stats.index_bytes_read,
            returned_bytes: answer
                .get_all_lines()
                .map(|line| get_text(line).len() as u64)
                .sum(),
            max_timeline_node_count: (answer.traces.iter())
                .map(|trace| count_distinct(trace.events.iter().map(|line| &line.node)))
                .max()
                .unwrap_or(0),
            rounds: Vec::new(),
            plan: None,
            lines: digest_lines(&answer.lines),
            traces: answer
                .traces
                .iter()
                .map(|trace| TraceDigest {
                    trace_id: trace.trace_id.clone(),
                    match_time: trace.match_time,
                    is_truncated: trace.truncated,
                    placements: (trace.events.iter())
                        .map(|line| {
                            (
                                xxh3_64(line.node.as_bytes()),
                                (line.offset_ms.0 * 1e3) as Micros,
                            )
                        })
                        .collect(),
                    lines: digest_lines(&trace.events),
                })
                .collect(),
        }
    }
}

/// The end of the `budget` gap that every node with ranges has before them.
fn find_budget_since(nodes: &[coverage::NodeCoverage]) -> Option<Micros> {
    let find_gap_end = |node: &coverage::NodeCoverage| {
        let gap = node.gaps.iter().rfind(|gap| {
            gap.reason == GapReason::Budget && gap.round.is_none() && gap.path.is_none()
        })?;
        Some(gap.window.until)
    };
    let answering_nodes = nodes.iter().filter(|node| !node.ranges.is_empty());
    let mut gap_ends = answering_nodes.map(find_gap_end);
    let since = gap_ends.next()??;
    gap_ends.all(|end| end == Some(since)).then_some(since)
}

fn count_distinct<T: Ord>(items: impl Iterator<Item = T>) -> usize {
    items.collect::<BTreeSet<_>>().len()
}

/// Two lines of medians per query. The figures for the busiest agent are maxima.
pub fn format_traffic(observations: &[&Observation]) -> String {
    let collect = |get_bytes: &dyn Fn(&Observation) -> u64| -> Sample {
        observations
            .iter()
            .map(|observation| get_bytes(observation) as f64)
            .collect()
    };
    let format_median =
        |get_bytes: &dyn Fn(&Observation) -> u64| format_bytes(collect(get_bytes).get_median());
    let rounds = [Round::Count, Round::Join, Round::Fetch].map(|round| {
        let get_stats = |observation: &Observation| {
            let entry = observation.rounds.iter().find(|entry| entry.round == round);
            entry.map(|entry| entry.stats.clone()).unwrap_or_default()
        };
        let elapsed: Sample = observations
            .iter()
            .map(|observation| get_stats(observation).elapsed_ms)
            .collect();
        format!(
            "{round:?} {:.1} ms, {} (busiest {})",
            elapsed.get_median(),
            format_median(&|observation| get_stats(observation).network_bytes),
            format_bytes(collect(&|observation| get_stats(observation).max_node_bytes).get_max()),
        )
    });
    format!(
        "network {} (max {}), busiest agent {}, returned lines {}; read {} of logs, {} of index\n  rounds: {}",
        format_median(&|observation| observation.network_bytes),
        format_bytes(collect(&|observation| observation.network_bytes).get_max()),
        format_bytes(collect(&|observation| observation.max_node_bytes).get_max()),
        format_median(&|observation| observation.returned_bytes),
        format_median(&|observation| observation.log_bytes_read),
        format_median(&|observation| observation.index_bytes_read),
        rounds.join("; ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_near_lines_of_different_nodes_may_swap() {
        let build_trace = |lines: [LineDigest; 4]| TraceDigest {
            trace_id: String::new(),
            match_time: 0,
            is_truncated: false,
            lines: lines.into(),
            placements: vec![(1, 0), (2, 900), (2, 1_000), (1, 50_000)],
        };
        let results = [[1, 0, 2, 3], [0, 2, 1, 3], [0, 1, 3, 2], [0, 1, 2, 9]]
            .map(|lines| build_trace([0, 1, 2, 3]).has_same_timeline(&build_trace(lines)));
        assert_eq!(results, [true, false, false, false]);
    }
}
