//! What a snapshot could not cover, and the node's status.

mod ambiguous_files;
pub mod duplicates;
pub mod far_future;
pub mod findings;
mod readings;
mod repetitions;
pub mod shared_files;
pub mod snapshot_files;
mod stem_services;
pub mod undecided;
mod unknown_pods;
pub mod unknown_units;

pub use readings::{UndecidedEvent, is_candidate_step};

use crate::content::count_read_errors;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::report::findings::CUT_NOTICE;
use crate::snapshot::log_file::{LogFile, Part};
use crate::snapshot::stream::zone_check::describe_wrong_zone;
use insitu_formats::TimeSource;
use insitu_formats::limits::MIN_CUT_BYTES;
use insitu_index::events::{FrameCursor, LocatedEvent, TimeRange};
use insitu_model::coverage::{Gap, GapReason};
use insitu_model::store::{SnapshotReport, get_log_id};
use insitu_query::Micros;
use insitu_query::ids::IdKinds;
use insitu_query::time::Window;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::Ordering;

const EXCESS_NOTICE: &str = "an event reaches the field limit of 90,000 array elements or 100,000 fields: only bare words match its further values, and aggregates lack them";

pub fn describe_ambiguous_gap(gap: &Gap) -> Option<String> {
    let detail = gap.detail.as_ref()?;
    let path = gap.path.as_deref().unwrap_or("a log");
    (gap.reason == GapReason::Ambiguous).then(|| format!("{path} is {detail}"))
}

fn is_inside_line(byte: u8) -> bool {
    !matches!(byte, b'\n' | 0)
}

impl NodeSnapshot {
    /// Adds a notice if a returned event may be incomplete or its date is a guess, and a gap if it is surely incomplete.
    pub(super) fn add_event_notices(&self, file: &LogFile, located: &LocatedEvent<'_, '_>) {
        let event = located.event;
        self.report_ambiguous_time(file, &located.locator);
        let is_rest = self.is_rest_of_cut_line(file, located);
        if is_rest || event.is_cut() && event.raw.len() >= MIN_CUT_BYTES {
            self.findings.lock().add_cut_gap(file, located.locator.time);
        }
        let notices = [
            (event.is_cut(), CUT_NOTICE),
            (
                event.is_date_ambiguous,
                "the order of day and month is inferred; set `date_order`",
            ),
            (
                file.head.is_date_assumed,
                "times of day take their dates from the file's name or modification time",
            ),
        ];
        for (_, text) in notices.into_iter().filter(|(applies, _)| *applies) {
            self.findings
                .lock()
                .notices
                .insert(format!("in {}, {text}", file.get_stream_path()));
        }
    }

    /// Only the byte before the event can tell, so it is read only for an event that takes its time from the previous
    /// one. In an archive without seek points, that is left to [`Self::check_line_starts`].
    fn is_rest_of_cut_line(&self, file: &LogFile, located: &LocatedEvent<'_, '_>) -> bool {
        let start = located.buffer_offset + located.event.frame.start as u64;
        let generation = &file.content.generation;
        let read_previous_byte = || match located.event.frame.start.checked_sub(1) {
            Some(index) => Some(located.buffer[index]),
            None if generation.is_seekable() => {
                let mut reader = file.content.open_reader(&self.work);
                reader.read_prefix(start - 1, 1).ok()?.pop()
            }
            None => {
                let entry = (generation.id, start, located.locator.time);
                self.findings.lock().unchecked_starts.insert(entry);
                None
            }
        };
        located.event.time_source != TimeSource::Own
            && file.head.first_time.is_some()
            && start >= MIN_CUT_BYTES as u64
            && read_previous_byte().is_some_and(is_inside_line)
    }

    /// Whether the index or a scan has seen an event at the field limit that may lie in `window`.
    pub(super) fn has_excess_fields(&self, window: Window) -> bool {
        self.list_known_times().any(|times| {
            times.ids.has_any(IdKinds::EXCESS_FIELDS) && times.to_window().overlaps(window)
        })
    }

    /// Those of all ranges that the index or a scan has seen, except in files that are [`LogFile::is_decided`].
    fn list_known_times(&self) -> impl Iterator<Item = TimeRange> {
        let files = self.files.iter().filter(|file| !file.is_decided());
        let extents =
            (files.clone()).flat_map(|file| file.parts.iter().filter_map(Part::get_extent));
        let cached = files.flat_map(|file| {
            let get_chunks = |(start, end): (&FrameCursor, _)| {
                (self.shared.scan_cache).get_chunks(&file.content, start.offset, end)
            };
            file.list_unindexed_ranges().flat_map(get_chunks)
        });
        let scanned = Vec::from_iter(self.scanned_ranges.lock().iter().map(|range| range.times));
        (extents.map(|extent| extent.chunk.times))
            .chain(cached.map(|chunk| chunk.times))
            .chain(scanned)
    }

    /// Decodes each archive of [`Findings::unchecked_starts`] again, after the call has released its decoder.
    fn check_line_starts(&self) {
        let starts = Vec::from_iter(self.findings.lock().unchecked_starts.iter().copied());
        for starts in starts.chunk_by(|left, right| left.0 == right.0) {
            let Some(file) =
                (self.files.iter()).find(|file| file.content.generation.id == starts[0].0)
            else {
                continue;
            };
            let mut reader = file.content.open_reader(&self.work);
            for entry @ &(_, offset, time) in starts {
                let result = reader.read_prefix(offset - 1, 1);
                let mut findings = self.findings.lock();
                findings.unchecked_starts.remove(entry);
                match result.as_deref() {
                    Ok(&[byte]) if is_inside_line(byte) => findings.add_cut_gap(file, time),
                    Ok(_) => {}
                    Err(error) => findings.add_error(file, Window::at(time), error),
                }
            }
        }
    }

    /// Also those of reads whose callers go on without their result. Such a read may affect any event of its file.
    fn list_read_gaps(&self) -> Vec<Gap> {
        let mut findings = self.findings.lock();
        let has_new_error = count_read_errors() != self.read_error_count;
        for file in (self.files.iter()).filter(|it| has_new_error || it.get_outline().is_none()) {
            if let Some(error) = file.content.read_error.get() {
                findings.add_error(file, Window::ALL, error);
            }
        }
        findings.gaps.clone()
    }

    /// The ID of the log that `gap` names, if the snapshot has it, and the gap's window.
    fn find_ambiguous_log(&self, gap: &Gap) -> Option<(u32, Window)> {
        let path = gap.path.as_deref()?;
        let file = (self.files.iter())
            .find(|file| file.get_path() == path || file.get_stream().path == Path::new(path))?;
        Some((get_log_id(file.get_ordered_stream()), gap.window))
    }

    pub(super) fn create_report(&self, window: Window) -> SnapshotReport {
        self.check_line_starts();
        self.report_repeated_files();
        let mut gaps = self.list_read_gaps();
        let untimed_paths: BTreeSet<&String> = self
            .files
            .iter()
            .filter(|file| file.has_matches.load(Ordering::Relaxed))
            .filter(|file| file.head.first_time.is_none())
            .map(|file| &file.get_fields().path)
            .collect();
        for files in self
            .files
            .chunk_by(|left, right| left.stream_index == right.stream_index)
        {
            let mut oldest_time = Micros::MAX;
            for file in files {
                if oldest_time > window.since {
                    oldest_time =
                        oldest_time.min(file.get_known_window(&self.shared.scan_cache).since);
                }
            }
            if oldest_time > window.since {
                gaps.push(Gap {
                    window: Window {
                        since: Micros::MIN,
                        until: oldest_time,
                    },
                    reason: GapReason::BeforeOldestLog,
                    path: Some(files[0].get_stream_path()),
                    round: None,
                    detail: None,
                });
            }
        }
        if self.files.is_empty() && !self.shared.sources.is_empty() {
            gaps.push(Gap {
                window,
                reason: GapReason::BeforeOldestLog,
                path: None,
                round: None,
                detail: Some("no source has a log file with content".into()),
            });
        }
        gaps.retain(|gap| gap.window.overlaps(window));
        for gap in &mut gaps {
            gap.window = gap.window.intersect(window);
        }
        gaps.extend_from_slice(&self.findings.lock().context_gaps);
        let notice = untimed_paths.first().map(|path| {
            let others = match untimed_paths.len() - 1 {
                0 => String::new(),
                count => format!(" and {count} more files"),
            };
            format!("events without a recognised timestamp in {path}{others} take the time at which the agent first saw them; see `insitu check`")
        });
        let describe_zone = |file| {
            describe_wrong_zone(file, window, self.time, &self.shared.scan_cache, &self.work)
        };
        let streams = self
            .files
            .chunk_by(|left, right| left.stream_index == right.stream_index);
        let notices = notice
            .into_iter()
            .chain(
                streams
                    .filter_map(<[LogFile]>::last)
                    .filter_map(describe_zone),
            )
            .chain(self.has_excess_fields(window).then(|| EXCESS_NOTICE.into()))
            .chain(gaps.iter().filter_map(describe_ambiguous_gap))
            .chain(self.findings.lock().notices.clone())
            .collect();
        let assumed_files = Vec::from_iter(self.findings.lock().assumed_files.clone());
        let (doubtful_gaps, has_only_ambiguous_values) =
            self.findings.lock().list_doubtful_gaps(&gaps);
        SnapshotReport {
            ambiguous_logs: Vec::from_iter(
                (doubtful_gaps.into_iter()).filter_map(|gap| self.find_ambiguous_log(gap)),
            ),
            has_only_ambiguous_values,
            assumed: self.list_assumed_paths(assumed_files, window),
            snapshot_time: self.time,
            gaps,
            notices,
        }
    }
}
