//! Combines the coverage of a follower's requests into that of its whole window.

use insitu_model::coverage::{Coverage, Gap, GapReason, NodeCoverage, NodeStatus, Round};
use insitu_query::time::{Window, get_current_time};
use std::collections::{BTreeMap, BTreeSet};

/// Replaces what `coverage` says about `window` for each node of `updates`.
pub fn replace_window<'a>(
    coverage: &mut Coverage,
    window: Window,
    updates: impl Iterator<Item = &'a NodeCoverage>,
) {
    let mut updates = BTreeMap::from_iter(updates.map(|update| (update.node.as_str(), update)));
    for node in &mut coverage.nodes {
        if let Some(update) = updates.remove(node.node.as_str()) {
            update_node(node, window, update);
        }
    }
    for update in updates.into_values() {
        let reason = GapReason::Inventory;
        let gap = Gap {
            window: coverage.window,
            reason,
            path: None,
            round: None,
            detail: None,
        };
        let mut joined = update.clone();
        if update.status != NodeStatus::Excluded {
            (joined.reason, joined.ranges, joined.gaps) = (Some(reason), Vec::new(), vec![gap]);
            update_node(&mut joined, window, update);
        }
        coverage.nodes.push(joined);
    }
}

/// Makes those of `returned_nodes` that are `missing` partial. A node's lines may come from a sweep that did not finish,
/// or from a fetch whose count it has missed.
pub fn mark_returned_nodes(coverage: &mut Coverage, returned_nodes: &BTreeSet<String>) {
    for node in &mut coverage.nodes {
        if node.status == NodeStatus::Missing && returned_nodes.contains(&node.node) {
            node.status = NodeStatus::Partial;
            (node.gaps.iter_mut()).for_each(|gap| gap.round = Some(Round::Fetch));
        }
    }
}

/// The `gone` gaps of a follower's searches, by node and path. No later request can return their lines.
#[derive(Default)]
pub struct LostContent(BTreeMap<(String, Option<String>), Gap>);

impl LostContent {
    pub fn add_gaps(&mut self, coverage: &Coverage) {
        for node in &coverage.nodes {
            for gap in node.gaps.iter().filter(|gap| gap.reason == GapReason::Gone) {
                let known = self
                    .0
                    .entry((node.node.clone(), gap.path.clone()))
                    .or_insert_with(|| gap.clone());
                known.window = known.window.unite(gap.window);
            }
        }
    }

    pub fn amend_coverage(&self, coverage: &mut Coverage) {
        for ((name, path), gap) in &self.0 {
            let Some(node) = coverage.nodes.iter_mut().find(|node| node.node == *name) else {
                continue;
            };
            let mut gap = gap.clone();
            for same in node.gaps.extract_if(.., |other| {
                other.reason == GapReason::Gone && other.path == *path
            }) {
                gap.window = gap.window.unite(same.window);
            }
            node.gaps.push(gap);
            if !node.status.is_failed() {
                (node.status, node.reason) = (NodeStatus::Partial, Some(GapReason::Gone));
            }
        }
    }
}

/// The parts of `range` before and after `removed`.
fn subtract_window(range: Window, removed: Window) -> impl Iterator<Item = Window> {
    let before = Window {
        until: range.until.min(removed.since),
        ..range
    };
    let after = Window {
        since: range.since.max(removed.until),
        ..range
    };
    [before, after]
        .into_iter()
        .filter(|part| part.since < part.until)
}

/// Extends `merged` by `next`, which does not start before it, if they touch.
fn merge_windows(next: &mut Window, merged: &mut Window) -> bool {
    let is_adjacent = next.since <= merged.until;
    if is_adjacent {
        merged.until = merged.until.max(next.until);
    }
    is_adjacent
}

/// `missing` as a loss after the count, since the lines that `node` has returned in `window` stay in the result.
fn keep_counted_ranges(
    node: &NodeCoverage,
    window: Window,
    missing: &NodeCoverage,
) -> NodeCoverage {
    let ranges = node.ranges.iter().filter(|range| range.overlaps(window));
    let ranges = Vec::from_iter(ranges.map(|range| range.intersect(window)));
    let mut gaps = Vec::new();
    for gap in &missing.gaps {
        let mut rest = vec![gap.window];
        for &range in ranges.iter().filter(|range| range.overlaps(gap.window)) {
            gaps.push(Gap {
                window: gap.window.intersect(range),
                round: Some(Round::Fetch),
                ..gap.clone()
            });
            rest = Vec::from_iter(
                rest.into_iter()
                    .flat_map(|part| subtract_window(part, range)),
            );
        }
        gaps.extend(rest.into_iter().map(|window| Gap {
            window,
            ..gap.clone()
        }));
    }
    NodeCoverage {
        ranges,
        gaps,
        ..missing.clone()
    }
}

fn update_node(node: &mut NodeCoverage, window: Window, update: &NodeCoverage) {
    // A node that a window's lack of matches excludes keeps the matches of other times.
    let covered_update;
    let update = if update.status == NodeStatus::Excluded
        && update.reason.is_none()
        && !node.ranges.is_empty()
    {
        let until = window.until.min(get_current_time());
        covered_update = NodeCoverage {
            status: NodeStatus::Complete,
            ranges: Vec::from_iter((window.since < until).then_some(Window { until, ..window })),
            ..update.clone()
        };
        &covered_update
    } else if update.status == NodeStatus::Missing && !node.ranges.is_empty() {
        covered_update = keep_counted_ranges(node, window, update);
        &covered_update
    } else {
        update
    };
    let kept_ranges = node
        .ranges
        .iter()
        .flat_map(|&range| subtract_window(range, window));
    let mut ranges = Vec::from_iter(kept_ranges.chain(update.ranges.iter().copied()));
    ranges.sort_by_key(|range| range.since);
    ranges.dedup_by(merge_windows);

    let kept_gaps = node.gaps.iter().flat_map(|gap| {
        subtract_window(gap.window, window).map(|window| Gap {
            window,
            ..gap.clone()
        })
    });
    let mut gaps = Vec::from_iter(kept_gaps.chain(update.gaps.iter().cloned()));
    gaps.sort_by(|left, right| {
        (&left.path, left.window.since).cmp(&(&right.path, right.window.since))
    });
    gaps.dedup_by(|next, merged| {
        (&next.path, next.reason, next.round) == (&merged.path, merged.reason, merged.round)
            && merge_windows(&mut next.window, &mut merged.window)
    });

    let has_failure = gaps
        .iter()
        .any(|gap| gap.reason != GapReason::BeforeOldestLog);
    if update.status.is_failed() || !has_failure {
        node.clone_from(update);
    }
    if node.status == NodeStatus::Missing && !ranges.is_empty() {
        node.status = NodeStatus::Partial;
    }
    (node.ranges, node.gaps) = (ranges, gaps);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gone_gap_of_a_search_outlasts_a_complete_count() {
        let window = Window {
            since: 0,
            until: 50,
        };
        let build_coverage = |status, gaps: Vec<Gap>| Coverage {
            window,
            timeline_window: None,
            nodes: vec![NodeCoverage {
                node: "web".to_owned(),
                status,
                reason: gaps.first().map(|gap| gap.reason),
                ranges: vec![window],
                gaps,
                services: Vec::new(),
                assumed: Vec::new(),
                deleted: Vec::new(),
                last_seen: None,
            }],
        };
        let gap = Gap {
            window,
            reason: GapReason::Gone,
            path: Some("app.log.1".into()),
            round: None,
            detail: None,
        };
        let search = build_coverage(NodeStatus::Partial, vec![gap]);
        let mut lost_content = LostContent::default();
        lost_content.add_gaps(&search);
        let mut count = build_coverage(NodeStatus::Complete, Vec::new());
        lost_content.amend_coverage(&mut count);
        assert_eq!(count, search);
    }

    #[test]
    fn a_poll_after_a_nodes_retirement_keeps_its_earlier_gap() {
        let gap = Gap {
            window: Window {
                since: 0,
                until: 50,
            },
            reason: GapReason::Retired,
            path: None,
            round: None,
            detail: None,
        };
        let retired = NodeCoverage {
            node: "old".to_owned(),
            status: NodeStatus::Missing,
            reason: Some(GapReason::Retired),
            ranges: Vec::new(),
            gaps: vec![gap],
            services: Vec::new(),
            assumed: Vec::new(),
            deleted: Vec::new(),
            last_seen: None,
        };
        let excluded = NodeCoverage {
            status: NodeStatus::Excluded,
            gaps: Vec::new(),
            ..retired.clone()
        };
        let mut node = retired.clone();
        update_node(
            &mut node,
            Window {
                since: 90,
                until: 100,
            },
            &excluded,
        );
        assert_eq!(node, retired);
    }
}
