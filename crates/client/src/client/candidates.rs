//! The order in which a client tries its coordinators: the one that answered last, and then those of the nearest region.

use insitu_protocol::get_region_label;
use insitu_protocol::runtime::Runtime;
use insitu_trust::Inventory;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// A client that every agent refuses must not dial a whole large fleet.
const MAX_CANDIDATES: usize = 256;
/// The regions that a new client dials at once.
const MAX_PARALLEL_DIALS: usize = 8;
/// How many coordinators of the nearest region come before those of others.
const NEAR_CANDIDATE_COUNT: usize = 3;
/// A client that has failed over to another region tries the nearest one again after this long.
const NEAR_RETRY_PERIOD: Duration = Duration::from_secs(60);

/// What a client has learned about its coordinators, which it names by their indexes.
pub(super) struct Preferences {
    /// The `region` label of each coordinator.
    regions: Vec<Option<String>>,
    state: Mutex<State>,
}

struct State {
    /// The coordinator that answered last.
    preferred: usize,
    /// The coordinator that was the first to connect, and when one of its region was last tried first.
    nearest: Option<(usize, Instant)>,
}

impl Preferences {
    /// Without an `inventory`, all `coordinators` share a region.
    pub fn new(
        coordinators: &[(String, String)],
        inventory: Option<&Inventory>,
        preferred: usize,
    ) -> Preferences {
        let nodes = inventory.iter().flat_map(|inventory| &inventory.nodes);
        let labels: HashMap<&str, &str> = nodes
            .filter_map(|node| Some((node.name.as_str(), get_region_label(node)?)))
            .collect();
        let get_region = |(name, _): &(String, String)| Some((*labels.get(name.as_str())?).into());
        Preferences {
            regions: coordinators.iter().map(get_region).collect(),
            state: Mutex::new(State {
                preferred,
                nearest: None,
            }),
        }
    }

    /// Like [`Preferences::new`]. It keeps what `self` knows of those `old_coordinators` that remain.
    pub fn renew(
        &self,
        old_coordinators: &[(String, String)],
        coordinators: &[(String, String)],
        inventory: &Inventory,
        runtime: &dyn Runtime,
    ) -> Preferences {
        let find_index = |old_index: usize| {
            let old = old_coordinators.get(old_index)?;
            coordinators.iter().position(|new| new == old)
        };
        let state = self.state.lock();
        let preferred = find_index(state.preferred)
            .unwrap_or_else(|| runtime.get_random() as usize % coordinators.len().max(1));
        let mut renewed = Preferences::new(coordinators, Some(inventory), preferred);
        renewed.state.get_mut().nearest = state
            .nearest
            .and_then(|(index, time)| Some((find_index(index)?, time)));
        renewed
    }

    pub fn record_connection(&self, index: usize) {
        let nearest = &mut self.state.lock().nearest;
        nearest.get_or_insert((index, Instant::now()));
    }

    pub fn record_answer(&self, index: usize) {
        self.state.lock().preferred = index;
    }

    /// The coordinators in the order for one query, and how many of them to dial at once. A new client dials one of each
    /// region, and the nearest connects first.
    pub fn list_candidates(&self, runtime: &dyn Runtime) -> (VecDeque<usize>, usize) {
        let state = &mut *self.state.lock();
        let mut first = state.preferred;
        if let Some((nearest, last_try)) = &mut state.nearest {
            let is_far = self.regions[first] != self.regions[*nearest];
            if !is_far || last_try.elapsed() >= NEAR_RETRY_PERIOD {
                *last_try = Instant::now();
                first = if is_far { *nearest } else { first };
            }
        }
        // Neighbours in the inventory tend to fail together, so all but the first are in random order.
        let mut candidates = Vec::from_iter(0..self.regions.len());
        candidates.sort_by_cached_key(|&index| (index != first, runtime.get_random()));
        let near_region = state.nearest.map(|(index, _)| &self.regions[index]);
        let mut counts: BTreeMap<&Option<String>, usize> = BTreeMap::new();
        candidates.sort_by_cached_key(|&index| {
            let region = &self.regions[index];
            let count = counts.entry(region).or_default();
            *count += 1;
            let is_early = near_region == Some(region) && *count <= NEAR_CANDIDATE_COUNT;
            (index != first, !is_early, *count)
        });
        candidates.truncate(MAX_CANDIDATES);
        let dial_count = match near_region {
            Some(_) => 1,
            None => counts.len().min(MAX_PARALLEL_DIALS),
        };
        (candidates.into(), dial_count)
    }
}
