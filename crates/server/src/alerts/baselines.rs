//! How many matches the loss of a node may have added to a group, by a pattern's last counts before that loss.
//!
//! The remaining logs cannot show that a trace has lost the event with its group's value, or the pair that joined its parts.

use super::losses::Evidence;
use super::observation::{Group, Observation};
use super::sample::NodeShares;
use insitu_query::Micros;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// All matches of the smaller groups are taken to have moved.
const MAX_STORED_GROUPS: usize = 100;

#[derive(Clone, Serialize, Deserialize)]
struct Baseline {
    time: Micros,
    /// The end of the counted window.
    until: Micros,
    counts: Vec<(Group, u64)>,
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
    /// For each baseline, the most matches that have changed their group, and its counts.
    moves: Vec<(u64, Vec<(Group, u64)>)>,
    /// Further parts of traces that have lost a pair.
    split_count: u64,
}

impl AddedMatches {
    /// The most of the `count` matches of `group` that it would lack without the losses.
    pub fn compute_max_count(&self, group: &Group, count: u64) -> u64 {
        let compute_moved_count = |(moved_count, counts): &(u64, Vec<(Group, u64)>)| {
            let previous = counts.iter().find(|(other, _)| other == group);
            (count.saturating_sub(previous.map_or(0, |(_, count)| *count))).min(*moved_count)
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
        let (mut added, mut all_lost_nodes) = (AddedMatches::default(), BTreeSet::new());
        for baseline in &mut self.0 {
            let lost_nodes = observation.list_lost_nodes(&baseline.evidence, baseline.until);
            let shares = (lost_nodes.iter()).filter_map(|node| baseline.shares.get(*node));
            let movable_count: u64 = shares.clone().map(|share| share.movable_count).sum();
            added.split_count += shares.map(|share| share.paired_count).sum::<u64>();
            if movable_count > 0 {
                let decreases = (baseline.counts.iter())
                    .map(|(group, count)| count.saturating_sub(observation.get_max_count(group)));
                let moved_count = movable_count.min(decreases.sum::<u64>() + baseline.other_count);
                added.moves.push((moved_count, baseline.counts.clone()));
            }
            // Without new shares, the old ones stay for the nodes that fail later.
            if observation.node_shares.is_some() {
                baseline.shares.retain(|node, _| lost_nodes.contains(&node));
                baseline.evidence.retain_nodes(&lost_nodes);
                all_lost_nodes.extend(baseline.shares.keys().cloned());
            }
        }
        added.split_count = added.split_count.min(observation.max_split_count);
        if let Some(mut shares) = observation.node_shares.clone() {
            shares.retain(|node, _| !all_lost_nodes.contains(node));
            self.0.push(Baseline::new(observation, shares, now));
        }
        self.0.retain(|baseline| !baseline.shares.is_empty());
        added
    }
}

impl Baseline {
    fn new(observation: &Observation, shares: NodeShares, time: Micros) -> Baseline {
        let mut counts = Vec::from_iter(&observation.max_counts);
        counts.sort_by_key(|(_, count)| Reverse(**count));
        let others = counts.split_off(counts.len().min(MAX_STORED_GROUPS));
        let nodes = shares.keys().cloned().collect();
        Baseline {
            time,
            until: observation.until,
            counts: Vec::from_iter(
                counts
                    .into_iter()
                    .map(|(group, count)| (group.clone(), *count)),
            ),
            other_count: others.into_iter().map(|(_, count)| count).sum(),
            evidence: Evidence::new(Some(&nodes), &observation.losses),
            shares,
        }
    }
}
