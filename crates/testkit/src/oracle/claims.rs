//! Checks that a summary's coverage is consistent, and reads which events it claims.

use super::{EventSource, KnownEvent, require};
use crate::Query;
use crate::answer::{NodeCoverage, NodeStatus, Status, Summary, TimeRange};
use crate::time::{Micros, SECOND};
use anyhow::Result;
use std::ops::Range;

/// The reasons for which a node reports content that it has read in part, or with `inventory`, nodes that the
/// query has left out.
const CONTENT_REASONS: [&str; 6] = [
    "unreadable",
    "damaged",
    "gone",
    "deleted",
    "ambiguous",
    "inventory",
];

/// The agents' default `clock_skew`, and 100 ms for the measurement of a query's start.
const MAX_DEFAULT_LATENESS: Micros = SECOND * 6 / 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Inclusion {
    Forbidden,
    Allowed,
    Required,
}

/// Whether one event takes part in each aspect of an answer.
#[derive(Clone, Copy, Debug)]
pub struct Inclusions {
    /// In counts, rows and matches.
    pub count: Inclusion,
    /// In returned lines and timelines.
    pub fetch: Inclusion,
    /// In an answer without gaps.
    pub complete: Inclusion,
    /// The event may have been counted and then lost, with its node or its file.
    pub is_lost_after_count: bool,
}

pub struct Claims {
    /// By node index.
    nodes: Vec<NodeCoverage>,
    is_count_exact: bool,
    /// Set if the window has not ended: how far past its node's range an event may be dated that was written after the start.
    max_lateness: Option<Micros>,
    /// The query's window, or its newer part if a tuple budget has moved `since` for the whole fleet.
    pub window: Range<Micros>,
    /// Some node is not `complete` or `excluded`.
    pub has_gaps: bool,
    /// All nodes are covered, and the count lacks the links of a constant, so no absence is certain.
    pub has_unlinked_tuples: bool,
}

impl Claims {
    /// The claims of an answer that covers all of `nodes` but those that pass `is_missing`.
    pub fn assume(nodes: Vec<String>, query: &Query, is_missing: impl Fn(&str) -> bool) -> Claims {
        let create_coverage = |node: String| match is_missing(&node) {
            true => NodeCoverage {
                node,
                status: NodeStatus::Missing,
                gaps: vec![TimeRange::default()],
                ..NodeCoverage::default()
            },
            false => NodeCoverage {
                node,
                ..NodeCoverage::default()
            },
        };
        let nodes: Vec<_> = nodes.into_iter().map(create_coverage).collect();
        let has_gaps = !nodes.iter().all(NodeCoverage::is_covered);
        Claims {
            nodes,
            is_count_exact: !has_gaps,
            max_lateness: None,
            window: query.window.clone(),
            has_gaps,
            has_unlinked_tuples: false,
        }
    }

    pub fn read(source: &dyn EventSource, query: &Query, summary: &Summary) -> Result<Claims> {
        let names = source.list_nodes();
        let listed = &summary.coverage.nodes;
        let find_node = |name: &String| listed.iter().find(|node| node.node == *name).cloned();
        let mut nodes: Vec<_> = names.iter().filter_map(find_node).collect();
        require!(
            nodes.len() == names.len() && listed.len() == names.len(),
            Coverage,
            "the coverage lists {:?}, expected {names:?}",
            Vec::from_iter(listed.iter().map(|node| &node.node))
        );
        // A node's snapshot time is on its own clock, which may be behind.
        let searched_end = query
            .window
            .end
            .min(source.get_timing().period.start - SECOND);
        for node in &nodes {
            check_node(node, query.window.start.max(0)..searched_end)?;
            check_deleted_gaps(node, &source.list_deleted_times(&node.node), query)?;
            require!(
                node.is_covered() || summary.status != Status::Complete,
                Coverage,
                "a complete result has {node:?}"
            );
        }
        let has_gaps = !nodes.iter().all(NodeCoverage::is_covered);
        require!(
            has_gaps || summary.status != Status::Partial,
            Coverage,
            "a partial result names no node"
        );
        let list_ends = |node: &NodeCoverage| node.ranges.iter().filter_map(|range| range.to).max();
        let common_end = nodes.iter().filter_map(list_ends).min();
        require!(
            query.window.end != Micros::MAX
                || common_end.is_none_or(|end| summary.coverage.until <= Some(end)),
            Coverage,
            "the coverage ends at {:?}, after a node's range at {common_end:?}",
            summary.coverage.until
        );
        let timing = source.get_timing();
        let max_offset = timing.clock_offsets.iter().map(|offset| offset.abs()).max();
        let max_lateness = (query.window.end > timing.period.end).then(|| {
            let skew = query.clock_skew.unwrap_or(0).max(MAX_DEFAULT_LATENESS);
            skew + timing.clock_tolerance + max_offset.unwrap_or(0)
        });
        let since = remove_budget_gaps(&mut nodes).unwrap_or(query.window.start);
        Ok(Claims {
            nodes,
            is_count_exact: summary.count.exact,
            max_lateness,
            window: since..query.window.end,
            has_gaps,
            has_unlinked_tuples: !has_gaps && summary.reports_constant() && !summary.count.exact,
        })
    }

    pub fn get_inclusions(&self, event: &KnownEvent) -> Inclusions {
        let node = &self.nodes[event.occurrence.node as usize];
        let is_retired = node.reason.as_deref() == Some("retired");
        let (count, fetch) = match node.status {
            NodeStatus::Excluded if is_retired => (Inclusion::Forbidden, Inclusion::Forbidden),
            NodeStatus::Complete | NodeStatus::Excluded => {
                (Inclusion::Required, Inclusion::Required)
            }
            NodeStatus::Missing | NodeStatus::Terminated => {
                (Inclusion::Forbidden, Inclusion::Forbidden)
            }
            NodeStatus::Partial | NodeStatus::Pending => read_partial_claim(node, event),
        };
        let complete = match event.is_concurrent {
            true if self.is_late(node, event) => Inclusion::Forbidden,
            true => Inclusion::Allowed,
            false => Inclusion::Required,
        };
        Inclusions {
            // An exact count is that of the complete logs, whatever the coverage says.
            count: if self.is_count_exact && !is_retired {
                complete
            } else {
                count.min(complete)
            },
            fetch: fetch.min(complete),
            complete,
            is_lost_after_count: fetch == Inclusion::Allowed,
        }
    }

    /// Whether `event`, which was written after the query's start, lies past all that the coverage of `node` states.
    fn is_late(&self, node: &NodeCoverage, event: &KnownEvent) -> bool {
        let end = node
            .ranges
            .iter()
            .chain(node.list_losses())
            .map(|range| range.get_bounds().end)
            .max();
        (end.zip(self.max_lateness))
            .is_some_and(|(end, lateness)| event.occurrence.time > end.saturating_add(lateness))
    }

    /// The gaps of all nodes that overlap `window`, without `before_oldest_log`.
    pub fn list_gaps(&self, window: &Range<Micros>) -> impl Iterator<Item = &TimeRange> {
        let gaps = self.nodes.iter().flat_map(NodeCoverage::list_losses);
        gaps.filter(|gap| gap.overlaps(window))
    }

    pub fn list_deleted_gaps(&self) -> impl Iterator<Item = &TimeRange> {
        self.nodes.iter().flat_map(NodeCoverage::list_deleted_gaps)
    }

    /// Whether a `deleted` gap of any node overlaps `window`.
    pub fn has_deleted_gap(&self, window: &Range<Micros>) -> bool {
        self.list_deleted_gaps().any(|gap| gap.overlaps(window))
    }

    pub fn describe_event(&self, event: &KnownEvent) -> String {
        format!(
            "{event:?} of {:?}",
            self.nodes[event.occurrence.node as usize]
        )
    }
}

/// Whether no event of `gap` has taken part in the answer.
pub fn is_unread(gap: &TimeRange) -> bool {
    gap.round.is_none() && !is_content_gap(gap)
}

fn is_content_gap(gap: &TimeRange) -> bool {
    gap.path.is_some() || CONTENT_REASONS.iter().any(|reason| gap.has_reason(reason))
}

fn check_node(node: &NodeCoverage, window: Range<Micros>) -> Result<()> {
    require!(
        node.is_covered() == node.list_losses().next().is_none(),
        Coverage,
        "status and gaps disagree: {node:?}"
    );
    require!(
        node.status != NodeStatus::Missing || (node.reason.is_some() && node.ranges.is_empty()),
        Coverage,
        "missing with ranges or without a reason: {node:?}"
    );
    for gap in node.list_losses().filter(|gap| is_unread(gap)) {
        require!(
            !node
                .ranges
                .iter()
                .any(|range| range.overlaps(&gap.get_bounds())),
            Coverage,
            "a range overlaps a gap: {node:?}"
        );
    }
    require!(
        (node.gaps.iter()).all(|gap| !gap.complete || gap.has_reason("deleted")),
        Coverage,
        "a gap other than `deleted` leaves the node complete: {node:?}"
    );
    let mut end = window.start;
    let entries = || node.ranges.iter().chain(&node.gaps);
    while let Some(entry) = entries().find(|entry| entry.contains(end)) {
        end = entry.get_bounds().end;
    }
    require!(
        end >= window.end
            || node.status == NodeStatus::Excluded
            || node.reason.as_deref() == Some("retired"),
        Coverage,
        "ranges and gaps leave out a part of the window: {node:?}"
    );
    Ok(())
}

/// A `deleted` gap needs a deletion, and a node that has answered has one for each deletion in the window.
fn check_deleted_gaps(
    node: &NodeCoverage,
    deleted_times: &[Range<Micros>],
    query: &Query,
) -> Result<()> {
    for gap in node.list_deleted_gaps() {
        require!(
            deleted_times.iter().any(|times| gap.overlaps(times)),
            Coverage,
            "no log was deleted in {gap:?} of {}",
            node.node
        );
    }
    for times in deleted_times {
        let ends = [times.start, times.end - 1];
        let is_reported = |time| node.list_deleted_gaps().any(|gap| gap.contains(time));
        require!(
            node.status != NodeStatus::Complete
                || (ends.into_iter())
                    .all(|time| !query.window.contains(&time) || is_reported(time)),
            Coverage,
            "{node:?} lacks a gap for the log that was deleted in {times:?}"
        );
    }
    Ok(())
}

/// If a budget has moved `since` on every node with ranges, removes those gaps and returns the new `since`.
fn remove_budget_gaps(nodes: &mut [NodeCoverage]) -> Option<Micros> {
    let is_budget_gap = |gap: &TimeRange| gap.has_reason("budget") && is_unread(gap);
    let answering = nodes.iter().filter(|node| !node.ranges.is_empty());
    let mut ends = answering.map(|node| node.gaps.iter().find(|gap| is_budget_gap(gap))?.to);
    let since = ends.next()??;
    if ends.any(|end| end != Some(since)) {
        return None;
    }
    for node in nodes {
        node.gaps.retain(|gap| !is_budget_gap(gap));
    }
    Some(since)
}

/// The inclusion of `event` in the count and in the fetch.
fn read_partial_claim(node: &NodeCoverage, event: &KnownEvent) -> (Inclusion, Inclusion) {
    let node_gaps = || node.list_losses().filter(|gap| !is_content_gap(gap));
    // The lookback and the margin, where they are not listed, are in the state of the nearest listed time.
    let entries = || {
        node.ranges
            .iter()
            .chain(node_gaps())
            .map(TimeRange::get_bounds)
    };
    let first_time = entries().map(|bounds| bounds.start).min();
    let last_time = entries().map(|bounds| bounds.end - 1).max();
    let time = event.occurrence.time;
    let listed_time = time
        .max(first_time.unwrap_or(time))
        .min(last_time.unwrap_or(time));

    let is_in_range = node.ranges.iter().any(|range| range.contains(listed_time));
    let gaps = node.list_losses().filter(|gap| match is_content_gap(gap) {
        true => gap.contains(time) && is_in_stream(event, gap),
        false => gap.contains(listed_time),
    });
    // With a `detail`, an `inventory` gap is about other nodes, and this node has answered in full.
    let gaps = gaps.filter(|gap| !(gap.has_reason("inventory") && gap.detail.is_some()));
    let claims = gaps.map(|gap| match gap.round.as_deref() {
        _ if is_unread(gap) => (Inclusion::Forbidden, Inclusion::Forbidden),
        Some("fetch") if is_in_range => (Inclusion::Required, Inclusion::Allowed),
        _ => (Inclusion::Allowed, Inclusion::Allowed),
    });
    claims.min().unwrap_or(match is_in_range {
        true => (Inclusion::Required, Inclusion::Required),
        false => (Inclusion::Forbidden, Inclusion::Forbidden),
    })
}

/// The files of one stream share their name up to the first dot. A gap may also name a directory.
fn is_in_stream(event: &KnownEvent, gap: &TimeRange) -> bool {
    fn get_stem(path: &str) -> Option<&str> {
        path.rsplit('/').next()?.split('.').next()
    }
    let path = gap.path.as_deref();
    let is_ancestor = |path| std::path::Path::new(&*event.path).starts_with(path);
    path.is_none_or(|path| get_stem(path) == get_stem(&event.path) || is_ancestor(path))
}
