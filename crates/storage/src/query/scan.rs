//! Reads events by parsing the log, where the index does not cover it.

pub mod assumptions;
mod deferred_joins;
pub mod prefilter;
pub mod scanned_range;
pub mod tail;
pub mod tail_rows;
pub mod unindexed;

use crate::content::EventStream;
use crate::content::boundary::find_cursor;
use crate::pool::{Cost, THREAD_COST};
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::scanned_range::ScannedRange;
use crate::snapshot::log_file::LogFile;
use insitu_index::SegmentUse;
use insitu_index::block::Block;
use insitu_index::chunk::Chunk;
use insitu_index::codec::IndexError;
use insitu_index::events::{EventSource, FrameCursor, LocatedEvent, Stage, TimeRange};
use insitu_logfiles::ReadError;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

/// Each task of a compressed file first inflates from the previous checkpoint, so its tasks are longer.
const COMPRESSED_TASK_BYTES: u64 = 8 << 20;

/// A plain range that was never parsed is split into pieces of at least this size, and about this many at
/// most.
const MIN_PIECE_BYTES: u64 = 8 << 20;
const MAX_PIECE_COUNT: u64 = 256;

const PARSE_COST_PER_BYTE: Cost = 1;

/// A range of whole frames for one thread to parse.
#[derive(Clone)]
pub struct ScanTask<'a> {
    pub file: &'a LogFile,
    pub start: FrameCursor,
    /// `None` is the end of the content.
    pub end: Option<u64>,
    /// `None` if the range was never parsed.
    pub times: Option<TimeRange>,
}

impl<'a> ScanTask<'a> {
    pub fn from_chunk(file: &'a LogFile, chunk: &Chunk) -> ScanTask<'a> {
        ScanTask {
            file,
            start: chunk.start.clone(),
            end: Some(chunk.end.offset),
            times: Some(chunk.times),
        }
    }

    pub fn from_block(file: &'a LogFile, block: &Block) -> ScanTask<'a> {
        ScanTask {
            file,
            start: block.start.clone(),
            end: Some(block.get_range().end),
            times: Some(block.times),
        }
    }

    pub fn estimate_cost(&self) -> Cost {
        self.get_length().saturating_mul(PARSE_COST_PER_BYTE)
    }

    pub fn get_window(&self) -> Window {
        self.times.map_or(Window::ALL, TimeRange::to_window)
    }

    pub fn get_length(&self) -> u64 {
        self.file
            .content
            .estimate_length(self.start.offset, self.end)
    }
}

/// The number of bytes of `file` that one thread should read in order.
pub fn get_task_bytes(file: &LogFile) -> u64 {
    match &file.content.generation {
        generation if !generation.is_compressed => 0,
        generation if generation.is_seekable() => COMPRESSED_TASK_BYTES,
        _ => u64::MAX,
    }
}

impl NodeSnapshot {
    /// Splits an unindexed range into its known chunks and pieces of the rest, in file order.
    pub(super) fn split_range<'a>(
        &self,
        file: &'a LogFile,
        start: &FrameCursor,
        end: Option<u64>,
    ) -> Vec<ScanTask<'a>> {
        let mut tasks = self.split_at_chunks(file, start, end);
        let is_long = |task: &mut ScanTask<'_>| {
            task.times.is_none()
                && !file.content.generation.is_compressed
                && task.get_length() > 2 * MIN_PIECE_BYTES
                && !self.is_live_tail(task)
        };
        if let Some(rest) = tasks.pop_if(is_long) {
            let mut start = rest.start.clone();
            for next_start in self.find_piece_starts(&rest) {
                tasks.extend(self.split_at_chunks(file, &start, Some(next_start.offset)));
                start = next_start;
            }
            tasks.extend(self.split_at_chunks(file, &start, end));
        }
        tasks
    }

    /// The cursors are near multiples of a power of two, so that a later query finds the chunks of the same
    /// pieces, even if this one is cancelled.
    fn find_piece_starts(&self, task: &ScanTask<'_>) -> Vec<FrameCursor> {
        let (start, length) = (task.start.offset, task.get_length());
        let piece_bytes = (length / MAX_PIECE_COUNT)
            .next_power_of_two()
            .max(MIN_PIECE_BYTES);
        let first_end = (start + piece_bytes / 2).next_multiple_of(piece_bytes);
        let ends: Vec<u64> = (first_end..start + length)
            .step_by(piece_bytes as usize)
            .collect();
        let cursors = self
            .shared
            .pool
            .map(&ends, ends.len() as Cost * THREAD_COST / 2, |&end| {
                find_cursor(&task.file.content, end, &self.work)
            });
        cursors.into_iter().flatten().collect()
    }

    /// The known chunks from `start`, and the rest.
    pub(super) fn split_at_chunks<'a>(
        &self,
        file: &'a LogFile,
        start: &FrameCursor,
        end: Option<u64>,
    ) -> Vec<ScanTask<'a>> {
        let chunks = self
            .shared
            .scan_cache
            .get_chunks(&file.content, start.offset, end);
        let rest = match chunks.last() {
            Some(chunk) if chunk.is_last_frame || Some(chunk.end.offset) == end => None,
            last => Some(last.map_or(start, |chunk| &chunk.end).clone()),
        };
        let known_tasks = chunks.iter().map(|chunk| ScanTask::from_chunk(file, chunk));
        known_tasks
            .chain(rest.map(|start| ScanTask {
                file,
                start,
                end,
                times: None,
            }))
            .collect()
    }

    /// The tasks of all unindexed ranges that may have events in `window`, newest first. Records the files
    /// that it assumes to have none.
    pub(super) fn list_scan_tasks(&self, window: Window) -> Vec<ScanTask<'_>> {
        self.list_tasks(window, true)
    }

    /// Like [`Self::list_scan_tasks`]. Without `splits_ranges` it reads nothing, and an unread range is one task.
    pub(super) fn list_tasks(&self, window: Window, splits_ranges: bool) -> Vec<ScanTask<'_>> {
        let mut tasks: Vec<ScanTask<'_>> = Vec::new();
        for (file_index, is_assumed) in self.list_unindexed_files(window) {
            let file = &self.files[file_index];
            for (start, end) in file.list_unindexed_ranges() {
                let first_index = tasks.len();
                let task_bytes = get_task_bytes(file);
                let range_tasks = match is_assumed || !splits_ranges {
                    true => self.split_at_chunks(file, start, end),
                    false => self.split_range(file, start, end),
                };
                for task in range_tasks {
                    if is_assumed && task.times.is_none() {
                        self.findings.lock().assumed_files.insert(file_index);
                        continue;
                    }
                    if !task.get_window().overlaps(window) {
                        continue;
                    }
                    match tasks[first_index..].last_mut() {
                        Some(last)
                            if task.times.is_some()
                                && last.get_length() < task_bytes
                                && (last.end == Some(task.start.offset)
                                    || task_bytes == u64::MAX) =>
                        {
                            last.end = task.end;
                            last.times = last
                                .times
                                .zip(task.times)
                                .map(|(left, right)| left.merge(right));
                        }
                        _ => tasks.push(task),
                    }
                }
            }
        }
        tasks.sort_by_key(|task| {
            let modified = task.file.content.generation.modified;
            std::cmp::Reverse((task.get_window().until, modified, task.start.offset))
        });
        tasks
    }

    /// The tasks that read from the log what the damaged segment of `used` cannot answer.
    pub(super) fn replace_by_scans(
        &self,
        used: &SegmentUse,
        window: Window,
        error: &IndexError,
    ) -> Vec<ScanTask<'_>> {
        used.segment.mark_damaged(error);
        let tasks = used.extents.iter().map(|(file_index, extent)| {
            ScanTask::from_chunk(&self.files[*file_index], &extent.chunk)
        });
        tasks
            .filter(|task| task.get_window().overlaps(window))
            .collect()
    }

    /// Passes each event of `task` to `visit`, and `None` after each read, when `visit` may break. What
    /// cannot be read becomes a gap.
    pub(super) fn scan(
        &self,
        task: &ScanTask<'_>,
        mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let file = task.file;
        let mut oldest_time = Micros::MAX;
        let mut times = TimeRange::default();
        let visit_visible = |event: Option<LocatedEvent<'_, '_>>| match &event {
            None => visit(None)
                .continue_value()
                .map_or(ControlFlow::Break(()), |()| self.report_progress()),
            Some(located) if located.locator.offset < file.visible_start => {
                ControlFlow::Continue(())
            }
            Some(located) => {
                oldest_time = oldest_time.min(located.locator.time);
                if task.times.is_none() {
                    times.add_event(located.event);
                }
                match file.is_hidden(located.locator.offset, located.locator.time) {
                    true => ControlFlow::Continue(()),
                    false => visit(event),
                }
            }
        };
        let mut stream = EventStream::new(&file.content, &self.work, task.start.clone(), task.end);
        let result = match task.times {
            None => {
                self.shared
                    .scan_cache
                    .record_chunks(&mut stream, task.end.is_some(), visit_visible)
            }
            Some(_) => drain_stream(stream, visit_visible),
        };
        file.oldest_scanned_time
            .fetch_min(oldest_time, Ordering::Relaxed);
        if task.times.is_none() && !matches!(result, Ok(ControlFlow::Break(()))) {
            self.scanned_ranges.lock().push(ScannedRange {
                generation: file.content.generation.id,
                offsets: task.start.offset..task.end.unwrap_or(u64::MAX),
                times,
            });
        }
        result.unwrap_or_else(|error| {
            self.findings
                .lock()
                .add_error(file, task.get_window(), &error);
            ControlFlow::Continue(())
        })
    }
}

fn drain_stream(
    mut stream: EventStream,
    mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, ReadError> {
    loop {
        let stage = stream.advance(|event| _ = visit(Some(event)));
        let flow = visit(None);
        if flow.is_break() || stage? == Stage::Finished {
            return Ok(flow);
        }
    }
}
