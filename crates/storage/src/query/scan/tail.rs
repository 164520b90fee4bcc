//! Scans the tail of a live file through its index in memory, and adds to that index what it had to parse.

use super::ScanTask;
use super::tail_rows::list_step_candidates;
use super::unindexed::MIN_SHARED_BYTES;
use crate::cache::tails::{RowIds, TailPiece, TailRead, TailRows};
use crate::content::EventStream;
use crate::content::located::LocatedReader;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::plan::predicates::Predicates;
use crate::query::scan::scanned_range::ScannedRange;
use insitu_index::events::{EventSource, LocatedEvent, Stage, TimeRange};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Parsing a shorter range again costs less than keeping it. A piece ends after the read that brings it to the upper bound.
const PIECE_BYTES: Range<u64> = 16 << 10..256 << 10;

/// A snapshot keeps the IDs of this many ends of files, each with up to this many bytes and rows. That takes 100 kB at most.
const MAX_REST_COUNT: usize = 16;
const MAX_REST_BYTES: u64 = 2 * PIECE_BYTES.start;
const MAX_REST_ROW_COUNT: usize = 256;

/// The rows of a tail that a scan must parse and visit.
pub enum TailFilter<'a> {
    Steps(&'a Predicates<'a>),
    Rows(&'a dyn Fn(&RowIds) -> bool),
}

impl NodeSnapshot {
    /// Whether `task` is the end of a file that grows or did lately, and so short that a query does not wait for the indexer.
    pub fn is_live_tail(&self, task: &ScanTask<'_>) -> bool {
        let file = task.file;
        let content = &file.content;
        self.shared.indexer.is_some()
            && task.times.is_none()
            && task.end.is_none()
            && (!content.is_settled || self.shared.tail_cache.has_tail(content))
            && !content.generation.is_compressed
            && content.continuation.is_none()
            && file.head.first_time.is_some()
            && !file.head.is_date_assumed
            && task.start.offset >= file.visible_start
            && (PIECE_BYTES.start..MIN_SHARED_BYTES).contains(&task.get_length())
    }

    /// Like [`Self::scan`], but may leave out the events that `filter` rejects.
    pub fn scan_candidates(
        &self,
        task: &ScanTask<'_>,
        filter: &TailFilter<'_>,
        mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        if !self.is_live_tail(task) {
            return self.scan_rest(task, filter, visit);
        }
        let file = task.file;
        let mut pieces = (self.shared.tail_cache).get_pieces(
            (&file.content, self.listing_end),
            task.start.offset,
            &self.work,
        );
        self.record_pieces(task, &mut pieces)?;
        let mut reader = None;
        let mut rest = task.clone();
        let mut times = TimeRange::default();
        for piece in &pieces {
            let rows = &piece.events.rows;
            let first_row =
                rows.partition_point(|row| row.locator.frames.start < rest.start.offset);
            let mut locators: Vec<_> = match filter {
                TailFilter::Rows(is_needed) => (rows[first_row..].iter())
                    .filter(|row| is_needed(&row.ids))
                    .map(|row| row.locator.clone())
                    .collect(),
                TailFilter::Steps(predicates) => {
                    list_step_candidates(predicates, file, piece, first_row, &self.work)
                }
            };
            locators.retain(|locator| !file.is_hidden(locator.offset, locator.time));
            if !locators.is_empty() {
                let create_reader = || LocatedReader::new(&file.content, &self.work);
                let reader = reader.get_or_insert_with(create_reader);
                self.read_events(file, reader, &locators, |located| _ = visit(Some(located)));
                visit(None)?;
            }
            self.report_progress()?;
            rest.start = piece.end.clone();
            times = times.merge(piece.events.times);
        }
        // `reader` may hold a permit for a long frame, which the scan would wait for.
        drop(reader);
        file.oldest_scanned_time
            .fetch_min(times.min, Ordering::Relaxed);
        self.scan_rest(&rest, filter, visit)?;
        if let Some(rest_times) = self.find_times(&rest) {
            self.scanned_ranges.lock().push(ScannedRange {
                generation: file.content.generation.id,
                offsets: task.start.offset..u64::MAX,
                times: times.merge(rest_times),
            });
        }
        ControlFlow::Continue(())
    }

    /// Like [`Self::scan`]. A short end of a file is parsed once for the snapshot, and again only if `filter` needs one of
    /// its rows.
    fn scan_rest(
        &self,
        task: &ScanTask<'_>,
        filter: &TailFilter<'_>,
        mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        if task.times.is_some() || task.end.is_some() || task.get_length() > MAX_REST_BYTES {
            return self.scan(task, visit);
        }
        let key = (task.file.get_generation_id(), task.start.offset);
        let known_rows = self.rest_rows.lock().get(&key).cloned();
        match (known_rows, filter) {
            (Some(rows), TailFilter::Rows(is_needed)) if !rows.iter().any(is_needed) => {
                return self.report_progress();
            }
            (Some(_), _) => return self.scan(task, visit),
            (None, _) => {}
        }
        let mut rows = Vec::new();
        self.scan(task, |located| {
            let seed = self.shared.fingerprint_seed;
            rows.extend(located.as_ref().map(|it| RowIds::new(it.event, seed)));
            visit(located)
        })?;
        let has_read_error = self.findings.lock().has_read_error;
        let mut rest_rows = self.rest_rows.lock();
        if !has_read_error && rows.len() <= MAX_REST_ROW_COUNT && rest_rows.len() < MAX_REST_COUNT {
            rest_rows.insert(key, rows.into());
        }
        ControlFlow::Continue(())
    }

    /// Parses `task` from the end of `pieces` to its last frame, which may still grow, and adds to those and to the cache.
    /// Stops early at an error, which the scan of the rest then reports.
    fn record_pieces(
        &self,
        task: &ScanTask<'_>,
        pieces: &mut Vec<Arc<TailPiece>>,
    ) -> ControlFlow<()> {
        let content = &task.file.content;
        let start = pieces.last().map_or(&task.start, |piece| &piece.end);
        let mut start_offset = start.offset;
        if content.estimate_length(start_offset, None) < PIECE_BYTES.start {
            return ControlFlow::Continue(());
        }
        let read = TailRead::start(&content.generation);
        let mut stream = EventStream::new(content, &self.work, start.clone(), None);
        let mut events = TailRows::default();
        stream.start_checksum();
        while stream.get_stage() == Stage::Reading {
            self.report_progress()?;
            let mut is_recorded = true;
            let stage = stream.advance(|located| {
                is_recorded &= events.add_event(&located, self.shared.fingerprint_seed)
            });
            let min_length = match stage {
                Ok(Stage::Reading) if is_recorded => PIECE_BYTES.end,
                Ok(_) if is_recorded => 1,
                _ => break,
            };
            let end = stream.get_cursor();
            if end.offset - start_offset >= min_length {
                let checksum = stream.get_checksum();
                stream.start_checksum();
                let piece_start = std::mem::replace(&mut start_offset, end.offset);
                let piece = TailPiece::new(
                    std::mem::take(&mut events),
                    piece_start,
                    end,
                    checksum,
                    read.clone(),
                );
                let piece = Arc::new(piece);
                (self.shared.tail_cache).add_piece(content, piece.clone(), task.start.offset);
                pieces.push(piece);
            }
        }
        ControlFlow::Continue(())
    }
}
