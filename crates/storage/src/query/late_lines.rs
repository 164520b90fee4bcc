//! Leaves out what was written between a query's start and a late snapshot. See `docs/promises.md`.

use crate::query::lines::locate::LocatorFinder;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::Selection;
use crate::snapshot::log_file::{LateRange, LogFile};
use crate::snapshot::stream::tail::Tail;
use crate::snapshot::stream::undated::find_first_line;
use crate::store::read_last_time;
use insitu_index::events::Locator;
use insitu_model::late_lines::LateLines;
use insitu_query::time::{MILLISECOND, Window, get_current_time};
use insitu_query::{Micros, Resolution};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const UNDATED_DETAIL: &str = "the query reached the node late, and lines without a timestamp may have been written \
    before or after its start; repeat the query";
/// A modification time comes from a coarse clock, so the timestamp of a line can be this much later.
const MAX_USUAL_TIMESTAMP_LEAD: Micros = 100 * MILLISECOND;

impl NodeSnapshot {
    /// See [`insitu_model::store::Snapshot::list_earlier_lengths`].
    pub(super) fn list_grown_files(&self, query_age: Micros) -> BTreeMap<u64, u64> {
        let start_time = get_current_time().saturating_sub(query_age);
        let start = Instant::now().checked_sub(Duration::from_micros(query_age.unsigned_abs()));
        let find_earlier_length = |(index, file): (usize, &LogFile)| {
            let generation = &file.content.generation;
            if generation.modified < start_time {
                return None;
            }
            let lengths = &self.shared.listed_lengths;
            let length = start.map_or(0, |start| lengths.find_length(generation.id, start));
            if length >= generation.length.unwrap_or(u64::MAX) {
                return None;
            }
            Some((
                generation.id,
                self.find_late_offset(index, length, start_time)?,
            ))
        };
        let files = self.files.iter().enumerate();
        files.filter_map(find_earlier_length).collect()
    }

    /// The offset, from `listed_length` on, after which no event that is dated after `start_time` was on disk by then.
    /// Such an event may have a late write time, or a writer whose clock is ahead. `None` if all of them may have been.
    fn find_late_offset(
        &self,
        file_index: usize,
        listed_length: u64,
        start_time: Micros,
    ) -> Option<u64> {
        let file = &self.files[file_index];
        let generation = &file.content.generation;
        if file.head.first_time.is_none() || generation.is_compressed {
            return Some(listed_length);
        }
        let late_time = start_time.saturating_add(self.measure_writer_lead(file).unwrap_or(0));
        let is_late = |locator: &Locator| !self.may_start_before(file, locator, late_time);
        LocatorFinder::new(self).find_offset((file_index, listed_length), is_late)
    }

    /// How far the last timestamp of `file` is ahead of its modification time, if that is unusual.
    fn measure_writer_lead(&self, file: &LogFile) -> Option<Micros> {
        let generation = &file.content.generation;
        let get_lead = |time: Micros| {
            Some(time.saturating_sub(generation.modified))
                .filter(|&lead| lead > MAX_USUAL_TIMESTAMP_LEAD)
        };
        // That reads much less than a tail.
        if read_last_time(file).is_some_and(|time| get_lead(time).is_none()) {
            return None;
        }
        let tail = Tail::read(&file.content, generation.length, &self.work).ok()?;
        get_lead(tail.last_time?)
    }

    pub(super) fn set_late_ranges(&self, late_lines: &LateLines) {
        let window = late_lines.window;
        for file in &self.files {
            if let Some(&offset) = late_lines.listed_lengths.get(&file.content.generation.id) {
                file.late_range.get_or_init(|| LateRange { offset, window });
            }
        }
    }

    /// Adds a gap for each file with a match whose late lines cannot be left out.
    pub(super) fn report_undated_late_lines(&self) {
        for file in &self.files {
            if let Some(late) = file.late_range.get()
                && file.get_excluded_range().is_none()
                && file.has_matches.load(Relaxed)
            {
                self.add_ambiguous_gap(file, late.window, UNDATED_DETAIL);
            }
        }
    }

    /// See [`insitu_model::store::Snapshot::check_window_end`].
    pub(super) fn set_window_end(&self, end: Micros) {
        for file in &self.files {
            let generation = &file.content.generation;
            if generation.modified >= end
                && generation.write_history.find_events_around(end).is_some()
            {
                let window = Window::at(end).unite(Window::at(generation.modified));
                file.late_write_times.get_or_init(|| window);
            }
        }
    }

    /// Adds a gap for each file with a match that only its late write time keeps out of `selection`.
    pub(super) fn report_late_write_times(&self, selection: &Selection<'_>) {
        for file in &self.files {
            let Some(&late) = file.late_write_times.get() else {
                continue;
            };
            let is_in_doubt = |locator: &Locator| {
                matches!(locator.resolution, Resolution::Undated(_))
                    && self.may_start_before(file, locator, late.since)
            };
            let has_match = |&(filter, window): &(_, Window)| {
                let since = window.until;
                late.contains(since)
                    && self.has_match_in_doubt(
                        file,
                        selection,
                        (filter, Window { since, ..late }),
                        &is_in_doubt,
                    )
            };
            let history = &file.content.generation.write_history;
            if let Some(since) = history.find_events_around(late.since)
                && selection.steps.iter().any(has_match)
            {
                self.add_ambiguous_gap(file, Window { since, ..late }, UNDATED_DETAIL);
            }
        }
    }

    /// Whether the first line of the event at `locator` may have been written before `time`. The bounds of the last event of
    /// a listing are those of its last line.
    fn may_start_before(&self, file: &LogFile, locator: &Locator, time: Micros) -> bool {
        if (locator.time).saturating_sub(locator.resolution.get_max_lead()) < time {
            return true;
        }
        let (generation, offset) = (&file.content.generation, locator.offset);
        let history = &generation.write_history;
        let may_precede = |bytes| history.bound_write_time(bytes, generation.modified).0 < time;
        let read_first_line = || {
            let length = locator.frames.end.saturating_sub(offset) as usize;
            let mut reader = file.content.open_reader(&self.work);
            let text = reader.read_prefix(offset, length).ok()?;
            Some(find_first_line(offset..locator.frames.end, &text))
        };
        let has_earlier_line = || {
            locator.time == history.get_event_time(offset..offset)
                && locator.frames.end >= history.get_listed_length(offset)
                && read_first_line().is_none_or(may_precede)
        };
        let may_have_touch_time =
            generation.may_be_touched() && locator.time == generation.modified;
        matches!(locator.resolution, Resolution::Undated(_))
            && may_precede(offset..offset)
            && (may_have_touch_time || has_earlier_line())
    }
}
