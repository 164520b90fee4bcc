//! Schedules new fetches of the seconds whose events can still grow, which changes no count.

use super::floor_time;
use super::known_files::KnownFiles;
use super::returned_lines::{FileKey, get_file_key};
use insitu_model::record::Line;
use insitu_query::Micros;
use insitu_query::time::{SECOND, Window};
use std::collections::{BTreeMap, BTreeSet};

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
    /// Adds the seconds of those `lines`, fetched at `now`, that are the last of their files. Forgets the other files of
    /// `complete_window`, from which `lines` lacks only those of `lost_nodes`.
    pub fn update(
        &mut self,
        lines: &[Line],
        known_files: &KnownFiles,
        complete_window: Option<Window>,
        lost_nodes: &BTreeSet<String>,
        now: Micros,
    ) {
        let seconds = complete_window.map_or(0..0, |window| {
            floor_time(window.since, SECOND)..window.until
        });
        for (_, schedule) in self.0.range_mut(seconds.clone()) {
            (schedule.file_lengths).retain(|(node, _), _| lost_nodes.contains(node));
        }
        for line in lines.iter().filter(|line| line.is_last_in_file) {
            let schedule = self
                .0
                .entry(floor_time(line.key.time, SECOND))
                .or_insert(Schedule {
                    first_fetch_time: now,
                    due_time: now,
                    file_lengths: BTreeMap::new(),
                });
            let key = get_file_key(line);
            let length = known_files.get_length(&key);
            schedule.file_lengths.insert(key, length);
        }
        (self
            .0
            .extract_if(seconds, |_, schedule| schedule.file_lengths.is_empty()))
        .for_each(drop);
    }

    /// The newest `max_count` seconds with a file that has grown since they were last fetched or taken.
    pub fn take_grown_seconds(
        &mut self,
        known_files: &KnownFiles,
        max_count: usize,
    ) -> Vec<Micros> {
        let take_second = |(&second, schedule): (&Micros, &mut Schedule)| {
            let mut has_grown = false;
            for (key, length) in &mut schedule.file_lengths {
                let new_length = known_files.get_length(key).max(*length);
                has_grown |= std::mem::replace(length, new_length) < new_length;
            }
            has_grown.then_some(second)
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

#[cfg(test)]
mod tests {
    use super::super::returned_lines::tests::create_line;
    use super::*;

    #[test]
    fn finished_second_is_fetched_again_only_if_its_own_node_was_lost() {
        let (files, window) = (KnownFiles::default(), Some(Window::at(0)));
        for (lost_node, expected_count) in [("a", 1), ("unrelated", 0)] {
            let lost_nodes = BTreeSet::from([lost_node.to_owned()]);
            let mut events = GrowingEvents::default();
            events.update(
                &[create_line(0, 0, "failed\n")],
                &files,
                window,
                &lost_nodes,
                0,
            );
            events.update(&[], &files, window, &lost_nodes, 0);
            assert_eq!(events.take_due_seconds(SECOND).len(), expected_count);
        }
    }
}
