//! How many matches the loss of a node may have added to a group, by a pattern's last counts before that loss.
//!
//! The remaining logs cannot show that a trace has lost the event with its group's value, or the pair that joined its parts.

use super::losses::{Evidence, Loss};
use super::observation::{Group, Observation};
use super::sample::NodeShares;
use super::targets::Target;
use insitu_query::Micros;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// The matches of a failed node are taken to grow at most this much, so that a few cannot hide a later incident.
const MAX_GROWTH_FACTOR: u64 = 10;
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
    /// See [`Observation::ungrouped_total`].
    #[serde(default)]
    total: u64,
    shares: NodeShares,
    evidence: Evidence,
}

/// The last evaluation's baseline, and each earlier one with the nodes that have been lost since. A node is in only one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Baselines(Vec<Baseline>);

/// The bounds of the matches that the lost nodes of the baselines may have added to the groups of one observation.
#[derive(Default)]
pub(super) struct AddedMatches {
    moves: Vec<Moves>,
    /// Further parts of traces that have lost a pair.
    split_count: u64,
}

/// The matches that the lost nodes of one baseline may have moved to other groups.
struct Moves {
    /// The bound for any group, by the decrease of the others. New matches can hide that decrease.
    count: u64,
    /// The bounds by the timelines.
    targets: BTreeMap<Target, u64>,
    /// The baseline's lowest.
    counts: BTreeMap<Group, u64>,
}

impl Moves {
    fn compute_max_count(&self, group: &Group, count: u64) -> u64 {
        let value = group.first().cloned();
        let absent = (value == Some(None)).then_some(Target::MaybeAbsent);
        let targets = [Target::Selected, Target::Unknown]
            .into_iter()
            .chain(absent)
            .chain(value.map(Target::Value));
        let target_count: u64 = targets.filter_map(|it| self.targets.get(&it)).sum();
        let increase = count.saturating_sub(self.counts.get(group).copied().unwrap_or(0));
        increase.min(self.count.max(target_count))
    }
}

impl AddedMatches {
    /// The most of the `count` matches of `group` that it would lack without the losses.
    pub fn compute_max_count(&self, group: &Group, count: u64) -> u64 {
        let moved_counts = self
            .moves
            .iter()
            .map(|it| it.compute_max_count(group, count));
        moved_counts.sum::<u64>() + self.split_count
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
            let targets = baseline.sum_targets(nodes, observation);
            if movable_count > 0 || !targets.is_empty() {
                let decreases = (baseline.counts.iter())
                    .map(|(group, [_, max])| max.saturating_sub(observation.get_max_count(group)));
                let moved_count = movable_count.min(decreases.sum::<u64>() + baseline.other_count);
                let counts =
                    (baseline.counts.iter()).map(|(group, [min, _])| (group.clone(), *min));
                added.moves.push(Moves {
                    count: moved_count,
                    targets,
                    counts: counts.collect(),
                });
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
            total: observation.ungrouped_total,
            shares,
            evidence: Evidence::default(),
        }
    }

    /// How many matches of `observation` the loss of `nodes` may have moved to each target.
    fn sum_targets(&self, nodes: &[&String], observation: &Observation) -> BTreeMap<Target, u64> {
        let shares = || nodes.iter().filter_map(|it| self.shares.get_key_value(*it));
        let hidden_count: u64 = shares().map(|(_, share)| share.hidden_count).sum();
        let old_total = self.total.saturating_sub(hidden_count);
        let total = (observation.ungrouped_total)
            .clamp(old_total, old_total.saturating_mul(MAX_GROWTH_FACTOR));
        let mut targets = BTreeMap::new();
        for (node, share) in shares() {
            let mut losses = observation.losses.get(node).into_iter().flatten();
            // A failed node goes on logging, so its part grows with the total.
            let may_grow = losses.any(|loss| !matches!(loss, Loss::Deletion(..)));
            for (target, count) in &share.targets {
                let is_shown = matches!(target, Target::Value(_) | Target::Selected);
                *targets.entry(target.clone()).or_default() +=
                    match may_grow && is_shown && old_total > 0 {
                        true => count.saturating_mul(total).div_ceil(old_total),
                        false => *count,
                    };
            }
        }
        targets
    }

    fn include_earlier(&mut self, earlier: &Baseline) {
        self.start_time = self.start_time.min(earlier.start_time);
        self.total = self.total.max(earlier.total);
        for (node, other) in &earlier.shares {
            let share = self.shares.entry(node.clone()).or_default();
            share.movable_count = share.movable_count.max(other.movable_count);
            share.paired_count = share.paired_count.max(other.paired_count);
            for (target, other_count) in &other.targets {
                let count = share.get_target_count(target);
                *count = (*count).max(*other_count);
            }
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
