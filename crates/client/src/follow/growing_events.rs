//! Schedules new fetches of the seconds whose events can still grow, which changes no count.

use super::floor_time;
use super::known_files::KnownFiles;
use super::returned_lines::{FileKey, get_file_key};
use insitu_model::record::Line;
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use std::collections::BTreeMap;

/// The time to the next fetch is the time for which an event has been the last of its file, divided by this.
const INTERVAL_DIVISOR: Micros = 4;
const MAX_INTERVAL: Micros = 30 * SECOND;
/// The most seconds that one poll fetches again because they are due, and because a file has grown.
const MAX_DUE_COUNT: usize = 4;
pub const MAX_GROWN_COUNT: usize = 64;

struct Schedule {
    first_fetch_time: Micros,
    due_time: Micros,
    /// Of the files that ended in this second when it was fetched.
    file_lengths: BTreeMap<FileKey, Option<u64>>,
}

/// By the start of a second that has the last event of some file.
#[derive(Default)]
pub struct GrowingEvents(BTreeMap<Micros, Schedule>);

impl GrowingEvents {
    /// Adds the seconds of those `lines`, fetched at `now`, that are the last of their files. Removes the other
    /// seconds of `complete_window`, from which no line is missing in `lines`.
    pub fn update(
        &mut self,
        lines: &[Line],
        known_files: &KnownFiles,
        complete_window: Option<Window>,
        now: Micros,
    ) {
        let mut previous = BTreeMap::new();
        if let Some(window) = complete_window {
            previous.extend(
                self.0
                    .extract_if(floor_time(window.since, SECOND)..window.until, |_, _| true),
            );
        }
        for line in lines.iter().filter(|line| line.is_last_in_file) {
            let second = floor_time(line.key.time, SECOND);
            let schedule = self.0.entry(second).or_insert_with(|| {
                previous.remove(&second).unwrap_or(Schedule {
                    first_fetch_time: now,
                    due_time: now,
                    file_lengths: BTreeMap::new(),
                })
            });
            let key = get_file_key(line);
            let length = known_files.get_length(&key);
            schedule.file_lengths.insert(key, length);
        }
    }

    /// The newest `max_count` seconds with a file that has grown since their last fetch.
    pub fn take_grown_seconds(
        &mut self,
        known_files: &KnownFiles,
        max_count: usize,
    ) -> Vec<Micros> {
        let take_second = |(&second, schedule): (&Micros, &mut Schedule)| {
            let grown = (schedule.file_lengths)
                .extract_if(.., |key, length| known_files.get_length(key) > *length);
            (grown.count() > 0).then_some(second)
        };
        self.0
            .iter_mut()
            .rev()
            .filter_map(take_second)
            .take(max_count)
            .collect()
    }

    /// The seconds to fetch at `now`, in ascending order. Each is due again later, unless it is removed.
    pub fn take_due_seconds(&mut self, now: Micros) -> Vec<Micros> {
        let mut due: Vec<_> = self
            .0
            .iter_mut()
            .filter(|(_, schedule)| schedule.due_time <= now)
            .collect();
        due.sort_by_key(|(_, schedule)| schedule.due_time);
        due.truncate(MAX_DUE_COUNT);
        due.sort_by_key(|(second, _)| **second);
        let postpone = |(&second, schedule): (&Micros, &mut Schedule)| {
            schedule.due_time =
                now + MAX_INTERVAL.min((now - schedule.first_fetch_time) / INTERVAL_DIVISOR);
            second
        };
        due.into_iter().map(postpone).collect()
    }
}
