//! The lengths with which recent listings saw each generation. They show what was on disk before a query started.

use foldhash::HashMap;
use insitu_logfiles::{Generation, Listing};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Growth within this time of an entry updates that entry. It is well below the usual bound on clock skew.
const ENTRY_DURATION: Duration = Duration::from_millis(100);
/// Past this, a generation drops every second of its older entries.
const MAX_ENTRY_COUNT: usize = 256;

#[derive(Default)]
pub struct ListedLengths(Mutex<State>);

#[derive(Default)]
struct State {
    /// By generation, oldest first: the end of a listing that found a new length, and that length.
    histories: HashMap<u64, Vec<(Instant, u64)>>,
    last_listing: Arc<Listing>,
}

fn list_generations(listing: &Listing) -> impl Iterator<Item = &Arc<Generation>> {
    listing.streams.iter().flat_map(|it| &it.generations)
}

impl ListedLengths {
    /// Call it right after `listing`, which has the files of all access groups.
    pub fn record_listing(&self, listing: &Arc<Listing>) {
        let state = &mut *self.0.lock();
        let previous = std::mem::replace(&mut state.last_listing, listing.clone());
        let (histories, now) = (&mut state.histories, Instant::now());
        let mut previous_generations = list_generations(&previous);
        for generation in list_generations(listing) {
            if !(previous_generations.next()).is_some_and(|it| Arc::ptr_eq(it, generation)) {
                let length = generation.length.unwrap_or(u64::MAX);
                add_entry(histories.entry(generation.id).or_default(), now, length);
            }
        }
        if histories.len() > 2 * list_generations(listing).count() {
            let take_history = |id| histories.remove_entry(&id);
            let ids = list_generations(listing).map(|generation| generation.id);
            *histories = ids.filter_map(take_history).collect();
        }
    }

    /// The last length that `generation` was listed with before `time`, or 0.
    pub fn find_length(&self, generation: u64, time: Instant) -> u64 {
        let histories = &self.0.lock().histories;
        let mut entries = histories.get(&generation).into_iter().flatten();
        entries
            .rfind(|entry| entry.0 <= time)
            .map_or(0, |entry| entry.1)
    }
}

fn add_entry(entries: &mut Vec<(Instant, u64)>, now: Instant, length: u64) {
    match entries.last_mut() {
        Some(last) if last.1 == length => {}
        Some(last) if now - last.0 < ENTRY_DURATION => last.1 = length,
        _ => entries.push((now, length)),
    }
    if entries.len() > MAX_ENTRY_COUNT {
        let mut indexes = 0..;
        entries.retain(|_| {
            (indexes.next()).is_some_and(|index| index % 2 == 0 || index > MAX_ENTRY_COUNT / 2)
        });
    }
}
