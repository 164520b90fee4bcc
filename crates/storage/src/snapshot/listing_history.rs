//! The last listing of each file, while the node has a follower. It shows what a deleted file had that no poll has read.

use foldhash::HashMap;
use insitu_logfiles::{Listing, Stream};
use insitu_query::Micros;
use insitu_query::time::{HOUR, get_current_time};
use parking_lot::Mutex;

/// Listings are recorded for this long after a poll.
const RECORDING_DURATION: Micros = HOUR;
/// Past this, the half that vanished first is dropped.
const MAX_VANISHED_COUNT: usize = 4_096;

#[derive(Clone)]
pub struct ListedGeneration {
    /// Has only that generation.
    pub stream: Stream,
    /// The end of the last listing that had it.
    pub listed_time: Micros,
    /// The start of the first listing that has lacked it since.
    pub vanished_time: Option<Micros>,
}

#[derive(Default)]
pub struct ListingHistory(Mutex<State>);

#[derive(Default)]
struct State {
    /// By generation ID.
    files: HashMap<u64, ListedGeneration>,
    poll_time: Option<Micros>,
}

impl ListingHistory {
    /// `listing` has the files of all access groups, and began at `start`.
    pub fn record_listing(&self, listing: &Listing, start: Micros) {
        let state = &mut *self.0.lock();
        match state.poll_time {
            Some(time) if start - time > RECORDING_DURATION => *state = State::default(),
            Some(_) => {
                state.add_files(listing);
                state.mark_vanished_files(start);
            }
            None => {}
        }
    }

    /// Starts or prolongs the recording. `listing` is that of a poll.
    pub fn record_poll(&self, listing: &Listing) {
        let state = &mut *self.0.lock();
        if state.poll_time.replace(get_current_time()).is_none() {
            state.add_files(listing);
        }
    }

    /// Each with its ID.
    pub fn list_files(
        &self,
        is_needed: impl Fn(u64, &ListedGeneration) -> bool,
    ) -> HashMap<u64, ListedGeneration> {
        let state = self.0.lock();
        let files = state
            .files
            .iter()
            .filter(|(id, file)| is_needed(**id, file));
        files.map(|(id, file)| (*id, file.clone())).collect()
    }
}

impl State {
    fn add_files(&mut self, listing: &Listing) {
        let now = get_current_time();
        for stream in &listing.streams {
            for generation in &stream.generations {
                let file = (self.files.entry(generation.id)).or_insert_with(|| ListedGeneration {
                    stream: stream.clone(),
                    listed_time: now,
                    vanished_time: None,
                });
                file.stream.generations.clear();
                file.stream.generations.push(generation.clone());
                (file.listed_time, file.vanished_time) = (now, None);
            }
        }
    }

    fn mark_vanished_files(&mut self, start: Micros) {
        let absent_files = self.files.values_mut().filter(|it| it.listed_time < start);
        let mut times =
            Vec::from_iter(absent_files.map(|it| *it.vanished_time.get_or_insert(start)));
        if times.len() > MAX_VANISHED_COUNT {
            let median = *times.select_nth_unstable(MAX_VANISHED_COUNT / 2).1;
            (self.files).retain(|_, file| file.vanished_time.is_none_or(|time| time >= median));
        }
    }
}
