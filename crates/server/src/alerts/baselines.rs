//! How many matches the loss of a node may have added to a group, by a pattern's last counts before that loss.
//!
//! The remaining logs cannot show that a trace has lost the event with its group's value, or the pair that joined its parts.

use super::losses::Evidence;
use super::observation::{Group, Observation};
use super::sample::NodeShares;
use insitu_query::Micros;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// All matches of the smaller groups are taken to have moved.
const MAX_STORED_GROUPS: usize = 100;

/// The lowest and the highest count of a group.
type CountRange = [u64; 2];

/// An evaluation beside a loss does not show the counts on all logs, so its baseline includes the earlier ones.
#[derive(Clone, Serialize, Deserialize)]
struct Baseline {
    time: Micros,
    /// Of the first evaluation that it includes.
    start_time: Micros,
    /// The end of the counted window.
    until: Micros,
    counts: Vec<(Group, CountRange)>,
    /// Of the groups that `counts` lacks.
    other_count: u64,
    shares: NodeShares,
    evidence: Evidence,
}

/// The last evaluation's baseline, and each earlier one with the nodes that have been lost since. A node is in only one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Baselines(Vec<Baseline>);

/// The bounds of the matches that the lost nodes of the baselines may have added to the groups of one observation.
#[derive(Default)]
pub(super) struct AddedMatches {
    /// For each baseline, the most matches that have changed their group, and its lowest counts.
    moves: Vec<(u64, BTreeMap<Group, u64>)>,
    /// Further parts of traces that have lost a pair.
    split_count: u64,
}

impl AddedMatches {
    /// The most of the `count` matches of `group` that it would lack without the losses.
    pub fn compute_max_count(&self, group: &Group, count: u64) -> u64 {
        let compute_moved_count = |(moved_count, counts): &(u64, BTreeMap<Group, u64>)| {
            (count.saturating_sub(counts.get(group).copied().unwrap_or(0))).min(*moved_count)
        };
        self.moves.iter().map(compute_moved_count).sum::<u64>() + self.split_count
    }
}

impl Baselines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Compares `observation` with the baselines that are younger than `hold`, and adds its own.
    pub fn add_observation(
        &mut self,
        observation: &Observation,
        hold: Micros,
        now: Micros,
    ) -> AddedMatches {
        self.0.retain(|baseline| now - baseline.time < hold);
        let list_lost_nodes = |it: &Baseline| observation.list_lost_nodes(&it.evidence, it.until);
        let lost_nodes = Vec::from_iter(self.0.iter().map(list_lost_nodes));
        let mut added = AddedMatches::default();
        for (baseline, nodes) in self.0.iter().zip(&lost_nodes) {
            let shares = nodes.iter().filter_map(|node| baseline.shares.get(*node));
            let movable_count: u64 = shares.clone().map(|share| share.movable_count).sum();
            added.split_count += shares.map(|share| share.paired_count).sum::<u64>();
            if movable_count > 0 {
                let decreases = (baseline.counts.iter())
                    .map(|(group, [_, max])| max.saturating_sub(observation.get_max_count(group)));
                let moved_count = movable_count.min(decreases.sum::<u64>() + baseline.other_count);
                let counts =
                    (baseline.counts.iter()).map(|(group, [min, _])| (group.clone(), *min));
                added.moves.push((moved_count, counts.collect()));
            }
        }
        added.split_count = added.split_count.min(observation.max_split_count);
        // Without new shares, the old ones stay for the nodes that fail later.
        let Some(shares) = &observation.node_shares else {
            return added;
        };
        let all_lost_nodes = BTreeSet::from_iter(lost_nodes.iter().flatten().copied());
        let mut next = Baseline::new(observation, shares.clone(), now);
        for (baseline, nodes) in self.0.iter_mut().zip(&lost_nodes) {
            if !all_lost_nodes.is_empty() && now - baseline.start_time < hold {
                next.include_earlier(baseline);
            }
            baseline.shares.retain(|node, _| nodes.contains(&node));
            baseline.evidence.retain_nodes(nodes);
        }
        next.shares.retain(|node, _| !all_lost_nodes.contains(node));
        let nodes = next.shares.keys().cloned().collect();
        next.evidence = Evidence::new(Some(&nodes), &observation.losses);
        self.0.push(next);
        self.0.retain(|baseline| !baseline.shares.is_empty());
        added
    }
}

impl Baseline {
    /// Without `evidence`.
    fn new(observation: &Observation, shares: NodeShares, time: Micros) -> Baseline {
        let counts = observation.max_counts.iter();
        let counts = counts.map(|(group, count)| (group.clone(), [*count; 2]));
        let (counts, other_count) = keep_largest_groups(counts.collect());
        Baseline {
            time,
            start_time: time,
            until: observation.until,
            counts,
            other_count,
            shares,
            evidence: Evidence::default(),
        }
    }

    fn include_earlier(&mut self, earlier: &Baseline) {
        self.start_time = self.start_time.min(earlier.start_time);
        for (node, other) in &earlier.shares {
            let share = self.shares.entry(node.clone()).or_default();
            share.movable_count = share.movable_count.max(other.movable_count);
            share.paired_count = share.paired_count.max(other.paired_count);
        }
        let sides = [&*self, earlier].map(|it| BTreeMap::from_iter(it.counts.iter().cloned()));
        let groups = BTreeSet::from_iter(sides.iter().flat_map(BTreeMap::keys));
        let unite_ranges = |group: &Group| {
            let [own, other] =
                (sides.each_ref()).map(|it| it.get(group).copied().unwrap_or_default());
            (group.clone(), [own[0].min(other[0]), own[1].max(other[1])])
        };
        let (counts, other_count) =
            keep_largest_groups(groups.into_iter().map(unite_ranges).collect());
        self.counts = counts;
        self.other_count = self.other_count.max(earlier.other_count) + other_count;
    }
}

/// Also returns the sum of the highest counts of the others.
fn keep_largest_groups(mut counts: Vec<(Group, CountRange)>) -> (Vec<(Group, CountRange)>, u64) {
    counts.sort_by_key(|(_, [_, max])| Reverse(*max));
    let others = counts.split_off(counts.len().min(MAX_STORED_GROUPS));
    (counts, others.iter().map(|(_, [_, max])| max).sum())
}
