//! Scans the tail of a live file through its index in memory, and adds to that index what it had to parse.

use super::NodeSnapshot;
use super::pairs::ScannedRange;
use super::predicates::{PredicateInfo, Predicates};
use super::scan::ScanTask;
use crate::content::{Cursor, EventStream, LocatedEvent, Locator, Stage, TimeRange};
use crate::located::LocatedReader;
use crate::tail_cache::{RowClass, TailPiece, TailRow, TailRows};
use insitu_logfiles::ReadError;
use insitu_query::filter::{Filter, SourceFields, Target};
use insitu_query::time::Window;
use std::cell::OnceCell;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

/// Parsing a shorter range again costs less than keeping it, and the scan cache divides a longer one into chunks.
const TAIL_BYTES: Range<u64> = 4 << 10..4 << 20;

/// The rows of a tail that a scan must parse and visit.
pub enum TailFilter<'a> {
    Steps(&'a Predicates<'a>),
    Rows(&'a dyn Fn(&TailRow) -> bool),
}

impl NodeSnapshot {
    /// Like [`Self::scan`], but may leave out the events that `filter` rejects.
    pub(super) fn scan_candidates(
        &self,
        task: &ScanTask<'_>,
        filter: &TailFilter<'_>,
        mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let file = task.file;
        let content = &file.content;
        let is_live_tail = task.times.is_none()
            && task.end.is_none()
            && !content.is_settled
            && !content.generation.is_compressed
            && content.continuation.is_none()
            && file.head.first_time.is_some()
            && !file.head.is_date_assumed
            && task.start.offset >= file.visible_start
            && TAIL_BYTES.contains(&task.get_length());
        if !is_live_tail || self.shared.indexer.is_none() {
            return self.scan(task, visit);
        }
        let mut pieces = (self.shared.tail_cache).get_pieces(content, task.start.offset);
        let locators = self.list_tail_candidates(task, &pieces, filter);
        if !locators.is_empty() {
            let mut reader = LocatedReader::new(content, &self.work);
            self.read_events(file, &mut reader, &locators, |located| {
                _ = visit(Some(located))
            });
            visit(None)?;
        }
        let start = pieces.last().map_or(&task.start, |piece| &piece.end);
        let stream = EventStream::new(content, &self.work, start.clone(), None);
        let piece_times = pieces.iter().map(|piece| piece.events.times);
        let mut times = piece_times.fold(TimeRange::default(), TimeRange::merge);
        match self.record_piece(stream, &mut times, visit) {
            Ok(ControlFlow::Break(())) => return ControlFlow::Break(()),
            Ok(ControlFlow::Continue(None)) => {}
            Ok(ControlFlow::Continue(Some(piece))) => {
                pieces.push(piece.into());
                self.shared.tail_cache.set_pieces(content, pieces);
            }
            Err(error) => self.findings.lock().add_error(file, Window::ALL, &error),
        }
        file.oldest_scanned_time
            .fetch_min(times.min, Ordering::Relaxed);
        self.scanned_ranges.lock().push(ScannedRange {
            generation: content.generation.id,
            offsets: task.start.offset..u64::MAX,
            times,
        });
        ControlFlow::Continue(())
    }

    /// Visits all events of `stream` and adds them to `times`. Returns those before its last frame, which may still
    /// grow, if they are worth keeping.
    fn record_piece(
        &self,
        mut stream: EventStream,
        times: &mut TimeRange,
        mut visit: impl FnMut(Option<LocatedEvent<'_, '_>>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<(), Option<TailPiece>>, ReadError> {
        let start_offset = stream.get_offset();
        let mut events = Some(TailRows::default());
        let mut end: Option<Cursor> = None;
        while stream.get_stage() != Stage::Finished {
            let stage = stream.advance(|located| {
                times.add_event(located.event);
                if end.is_none() {
                    events.take_if(|rows| !rows.add_event(&located, self.shared.fingerprint_seed));
                }
                let _ = visit(Some(located));
            });
            if visit(None).is_break() || self.report_progress().is_break() {
                return Ok(ControlFlow::Break(()));
            }
            if stage? == Stage::LastFrame {
                end = Some(stream.get_cursor());
            }
        }
        let end = end.filter(|end| end.offset - start_offset >= TAIL_BYTES.start);
        let create_piece = |(events, end): (TailRows, Cursor)| {
            Some(TailPiece {
                mark: stream.reader.create_mark(end.offset).ok()?,
                events,
                start_offset,
                end,
                created: Instant::now(),
            })
        };
        Ok(ControlFlow::Continue(
            events.zip(end).and_then(create_piece),
        ))
    }

    /// The rows of `pieces` from the start of `task` on that `filter` does not reject.
    fn list_tail_candidates(
        &self,
        task: &ScanTask<'_>,
        pieces: &[Arc<TailPiece>],
        filter: &TailFilter<'_>,
    ) -> Vec<Locator> {
        let start = task.start.offset;
        let bytes = OnceCell::new();
        let get_frames = |row: &TailRow| {
            let read_bytes = || {
                let length = pieces.last()?.end.offset - start;
                let mut reader = task.file.content.open_reader(&self.work);
                reader.read_prefix(start, length as usize).ok()
            };
            let frames = &row.locator.frames;
            let range = (frames.start - start) as usize..(frames.end - start) as usize;
            bytes.get_or_init(read_bytes).as_ref()?.get(range)
        };
        let mut locators = Vec::new();
        for TailRows { classes, rows, .. } in pieces.iter().map(|piece| &piece.events) {
            let rows = &rows[rows.partition_point(|row| row.locator.frames.start < start)..];
            let get_locator = |row: &TailRow| row.locator.clone();
            match filter {
                TailFilter::Rows(is_needed) => {
                    locators.extend(rows.iter().filter(|row| is_needed(row)).map(get_locator))
                }
                TailFilter::Steps(predicates) => {
                    let source = task.file.get_fields();
                    let create_test = |class| ClassTest::new(predicates, class, source);
                    let tests = Vec::from_iter(classes.iter().map(create_test));
                    let may_match = |row: &&TailRow| {
                        tests[usize::from(row.class)].may_match(row, || get_frames(row))
                    };
                    locators.extend(rows.iter().filter(may_match).map(get_locator));
                }
            }
        }
        locators
    }
}

/// Decides the rows of one class as far as that needs no parse.
struct ClassTest<'a> {
    predicates: &'a Predicates<'a>,
    /// By predicate.
    results: Vec<ClassResult>,
    /// The steps that the class leaves open.
    steps: Vec<(&'a Filter, Window)>,
}

#[derive(Clone, Copy)]
enum ClassResult {
    Known(bool),
    /// False for a verbatim row in which the predicate's literal prefilter finds nothing.
    Searchable,
    Unknown,
}

impl<'a> ClassTest<'a> {
    fn new(
        predicates: &'a Predicates<'a>,
        class: &RowClass,
        source: &SourceFields,
    ) -> ClassTest<'a> {
        let decide = |info: &PredicateInfo<'_>| {
            let target = &info.predicate.target;
            let passes = |value: Option<&[u8]>| {
                value.is_some_and(|value| info.predicate.test.matches(value))
            };
            let source_value = target.get_source_value(source);
            match target {
                Target::Level => {
                    ClassResult::Known(passes(class.level.map(|level| level.as_str().as_bytes())))
                }
                Target::Service => {
                    ClassResult::Known(passes(class.service.as_deref().or(source_value)))
                }
                Target::Node | Target::Path => ClassResult::Known(passes(source_value)),
                Target::AnyValue | Target::Message | Target::Named(_) if !passes(source_value) => {
                    ClassResult::Searchable
                }
                _ => ClassResult::Unknown,
            }
        };
        let mut test = ClassTest {
            predicates,
            results: predicates.infos.iter().map(decide).collect(),
            steps: Vec::new(),
        };
        let steps = predicates.selection.steps.iter().copied();
        test.steps = steps
            .filter(|(filter, _)| test.may_pass(filter, || None))
            .collect();
        test
    }

    /// `get_frames` returns the raw bytes around `row`, or `None` if they cannot be read.
    fn may_match<'b>(&self, row: &TailRow, get_frames: impl Fn() -> Option<&'b [u8]>) -> bool {
        self.steps.iter().any(|(filter, window)| {
            window.contains(row.locator.time)
                && (!row.is_verbatim || self.may_pass(filter, &get_frames))
        })
    }

    fn may_pass<'b>(&self, filter: &Filter, get_frames: impl Fn() -> Option<&'b [u8]>) -> bool {
        let result = filter.evaluate(&mut |predicate| {
            let index = self.predicates.get_index(predicate);
            match self.results[index] {
                ClassResult::Known(result) => Some(result),
                ClassResult::Searchable => {
                    let frames = get_frames()?;
                    let prefilter = self.predicates.infos[index].get_literal_prefilter(false)?;
                    prefilter.find(frames, 0).is_none().then_some(false)
                }
                ClassResult::Unknown => None,
            }
        });
        result != Some(false)
    }
}
