//! Reads the events of a file's content: frames it, parses each frame and gives each event its time.

use crate::LineFormat;
use crate::fields::record::Record;
use crate::format::Syntax;
use crate::framing::continuation::Classifier;
use crate::framing::envelope::Envelope;
use crate::framing::frame::{Frame, Framer, Piece};
use crate::framing::interleaved::Run;
use crate::framing::line::{Line, decode_text, trim_line};
use crate::framing::{message_lines, stack_trace, trace_extent, wrapped};
use crate::limits::MAX_FRAME_BYTES;
use crate::skeleton::{Effort, SkeletonCache};
use crate::structured::delimited::Columns;
use crate::structured::{journal, journal_json, json, otlp};
use crate::time::buffered_request::find_buffered_time;
use crate::time::clock::{Clock, ReadState};
use crate::time::layout::TimeLayout;
use crate::time::resolution::Resolution;
use crate::time::syslog_time::compare_syslog_time;
use crate::{Event, Format, Micros, Skeleton, TimeSource, parse};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

/// The arena is freed after a frame that grew it past this size.
const MAX_KEPT_ARENA_BYTES: usize = 1 << 20;

/// With fewer frames, a sample may lie mostly within one long event.
const MIN_SAMPLE_FRAMES: usize = 8;

pub struct EventReader {
    /// The format at the file's start. That of `classifier` has the columns of the last header.
    format: Arc<Format>,
    classifier: Classifier,
    clock: Clock,
    arena: Bump,
    skeletons: SkeletonCache,
}

/// Where an event is in the reader's input.
struct Location<'a> {
    frame: &'a Frame,
    index_in_frame: usize,
    parts: &'a [Range<usize>],
    raw: &'a [u8],
}

impl EventReader {
    /// `modified` is the file's modification time, which supplies a missing year or timestamp.
    pub fn new(format: Arc<Format>, modified: Micros, state: ReadState) -> EventReader {
        let clock = Clock::new(&format, modified, state);
        let skeletons = SkeletonCache::new(&format);
        let mut reader = EventReader {
            skeletons,
            classifier: Classifier::new(format.clone()),
            format,
            clock,
            arena: Bump::new(),
        };
        reader.apply_columns();
        reader
    }

    /// Sets the columns of the next frame, as [`Event::columns`] or [`ReadState::get_columns`] gave them.
    #[inline]
    pub fn set_columns(&mut self, columns: Option<&Arc<Columns>>) {
        if self.clock.state.columns.as_ref() != columns {
            self.clock.state.columns = columns.cloned();
            self.apply_columns();
        }
    }

    fn apply_columns(&mut self) {
        self.classifier.format = self.format.clone();
        if let Some(columns) = &self.clock.state.columns {
            let layout = &mut Arc::make_mut(&mut self.classifier.format).context.layout;
            Arc::make_mut(layout).columns = vec![Columns::clone(columns)];
        }
    }

    /// Takes the columns that the last line of `text` names, if it is a header. The file has columns.
    #[cold]
    fn read_header(&mut self, text: &[u8]) {
        let start = memchr::memrchr(b'\n', text).map_or(0, |newline| newline + 1);
        let initial = &self.format.context.layout.columns;
        if let Some(columns) = initial[0].parse_next_header(&text[start..]) {
            let is_initial = matches!(initial.as_slice(), [only] if *only == columns);
            self.set_columns((!is_initial).then(|| Arc::new(columns)).as_ref());
        }
    }

    /// Visits the events of each whole frame in `bytes`, which starts at a frame, and returns the length of
    /// those frames. Unless `is_end`, a last frame that more bytes could extend is left unread. Bytes that
    /// belong to no event (blank lines, NUL holes) lie between frames. `Break` stops after the current frame.
    ///
    /// If `bytes` is longer than [`crate::limits::MAX_FRAME_BYTES`], the result is not 0.
    pub fn read(
        &mut self,
        bytes: &[u8],
        is_end: bool,
        mut visit: impl FnMut(&Event<'_>) -> ControlFlow<()>,
    ) -> usize {
        self.read_frames(bytes, is_end, &mut visit)
    }

    /// Makes the reader create skeletons sooner and keep more, for a consumer that reuses its own work by them.
    pub fn prefer_skeletons(&mut self) {
        self.skeletons.table.effort = Effort::HIGH;
    }

    /// The state after the last frame that was read.
    pub fn get_state(&self) -> ReadState {
        self.clock.state.clone()
    }

    /// Continues at another frame of the file, whose previous timestamp is `time`. `state` is of a frame near it.
    pub fn set_state(&mut self, state: ReadState, time: Micros) {
        self.set_columns(state.columns.as_ref());
        self.clock.state = state;
        self.clock.set_reference_time(time);
    }

    /// Finds a position near the end of `sample`, which may start anywhere in a file, at which a reader that
    /// began at the file's start is between frames and has the returned state.
    ///
    /// The state depends on the last two timestamps. So their events and the next must each start with a line
    /// that continues no frame, and the timestamps must have only one reading. The lines of a traceback
    /// that repeat one header look like such events too, so a sample of one needs a change of time before them.
    /// A file with columns has no such position, since any earlier line may be a header. In one with a wrapper, the sample
    /// must be longer than a gap inside an event.
    pub fn find_boundary(mut self, sample: &[u8]) -> Option<(usize, ReadState)> {
        let (mut starts, mut times) = (Vec::new(), Vec::new());
        let end = self.read(sample, false, |event| {
            starts.push(
                (event.time_source == TimeSource::Own && event.index_in_frame == 0)
                    .then_some(event.frame.start),
            );
            times.push(event.time);
            ControlFlow::Continue(())
        });
        let is_independent = |start: &Option<usize>| {
            start.is_some_and(|start| {
                self.classifier
                    .format
                    .measure_continuation(None, &sample[start..])
                    == 0
            })
        };
        let is_certain = starts.len() >= MIN_SAMPLE_FRAMES
            && !self.clock.has_used_context
            && self.format.context.layout.columns.is_empty()
            && (!self.format.has_wrapper() || end > wrapped::MAX_GAP_BYTES)
            && !(times[1] == times[times.len() - 2] && stack_trace::has_traceback_frame(sample))
            && starts
                .iter()
                .rev()
                .take(2)
                .chain([&Some(end)])
                .all(is_independent);
        is_certain.then_some((end, self.clock.state))
    }

    /// Not generic, so that the parsers are compiled and inlined once, in this crate.
    fn read_frames(
        &mut self,
        bytes: &[u8],
        is_end: bool,
        visit: &mut dyn FnMut(&Event<'_>) -> ControlFlow<()>,
    ) -> usize {
        let mut framer = Framer::new(bytes, is_end);
        let mut is_stopped = false;
        while !is_stopped && let Some(frame) = framer.find_frame(&mut self.classifier) {
            let mut visit = |event: &Event<'_>| is_stopped |= visit(event).is_break();
            if !framer.runs.is_empty() {
                self.read_runs(bytes, &frame, &mut framer.runs, &mut visit);
                if frame.range.len() > MAX_FRAME_BYTES / 2 {
                    self.clock.state.cut_time = self.clock.state.get_time();
                }
            } else if framer.pieces.is_empty() {
                self.read_lines(bytes, &frame, &mut visit);
                if !self.format.context.layout.columns.is_empty() {
                    self.read_header(&bytes[frame.range.start..frame.text_end]);
                }
            } else {
                self.read_pieces(bytes, &frame, &mut framer.pieces, &mut visit);
            }
        }
        if self.arena.allocated_bytes() > MAX_KEPT_ARENA_BYTES {
            self.arena = Bump::new();
        }
        framer.consumed
    }

    #[inline]
    fn read_lines(&mut self, bytes: &[u8], frame: &Frame, visit: &mut impl FnMut(&Event<'_>)) {
        let part = frame.range.start..frame.text_end;
        let raw = &bytes[part.clone()];
        if let (Syntax::Auto, Some(records)) =
            (&self.classifier.format.syntax, otlp::split_batch(raw))
        {
            for (index_in_frame, batch_record) in records.iter().enumerate() {
                self.arena.reset();
                let mut record = Record::new(&self.arena, &mut self.classifier.names);
                batch_record.add_fields(&mut record, raw);
                record
                    .add_further_fields(&self.classifier.format, &raw[batch_record.range.clone()]);
                record.resolve_ids(&self.classifier.format);
                let part =
                    part.start + batch_record.range.start..part.start + batch_record.range.end;
                let parts = std::slice::from_ref(&part);
                let location = Location {
                    frame,
                    index_in_frame,
                    parts,
                    raw: &bytes[part.clone()],
                };
                emit_event(
                    &mut record,
                    raw,
                    None,
                    location,
                    &self.classifier.format,
                    &mut self.clock,
                    visit,
                );
            }
            return;
        }
        let is_array =
            raw.starts_with(b"[{") && matches!(self.classifier.format.syntax, Syntax::Auto);
        if is_array || !self.read_part(bytes, frame, part.clone(), None, visit) {
            self.read_objects(bytes, frame, part, visit);
        }
    }

    /// Reads a line that may have several JSON objects, each of which is an event.
    #[cold]
    fn read_objects(
        &mut self,
        bytes: &[u8],
        frame: &Frame,
        part: Range<usize>,
        mut visit: &mut dyn FnMut(&Event<'_>),
    ) {
        let ranges = json::split_objects(&bytes[part.clone()])
            .unwrap_or_else(|| std::iter::once(0..part.len()).collect());
        for (index, range) in ranges.into_iter().enumerate() {
            self.read_part(
                bytes,
                frame,
                part.start + range.start..part.start + range.end,
                Some(index),
                &mut visit,
            );
        }
    }

    /// Visits the event at `part`. Without `index_in_frame`, returns false instead if it has several JSON objects.
    #[inline(always)]
    fn read_part(
        &mut self,
        bytes: &[u8],
        frame: &Frame,
        part: Range<usize>,
        index_in_frame: Option<usize>,
        visit: &mut impl FnMut(&Event<'_>),
    ) -> bool {
        let raw = &bytes[part.clone()];
        self.arena.reset();
        let EventReader {
            classifier,
            clock,
            arena,
            skeletons,
            ..
        } = self;
        let text = decode_text(raw, frame.has_color, arena);
        let location = Location {
            frame,
            index_in_frame: index_in_frame.unwrap_or(0),
            parts: std::slice::from_ref(&part),
            raw,
        };
        TextParser {
            classifier,
            clock,
            arena,
            skeletons,
        }
        .parse(None, text, location, index_in_frame.is_none(), visit)
    }

    #[cold]
    fn read_runs(
        &mut self,
        bytes: &[u8],
        frame: &Frame,
        runs: &mut [Run],
        visit: &mut impl FnMut(&Event<'_>),
    ) {
        runs.sort_by_key(|run| run.event_index);
        let events = runs.chunk_by(|left, right| left.event_index == right.event_index);
        for (index_in_frame, runs) in events.enumerate() {
            self.arena.reset();
            let mut parts = Vec::from_iter(runs.iter().map(|run| run.range.clone()));
            if let Some(last) = parts.last_mut().filter(|last| bytes[last.end - 1] == b'\n') {
                last.end -= 1;
            }
            let raw = join_parts(bytes, &parts, &self.arena);
            let location = Location {
                frame,
                index_in_frame,
                parts: &parts,
                raw,
            };
            let text = decode_text(raw, frame.has_color, &self.arena);
            TextParser {
                classifier: &mut self.classifier,
                clock: &mut self.clock,
                arena: &self.arena,
                skeletons: &mut self.skeletons,
            }
            .parse(None, text, location, false, visit);
        }
    }

    fn read_pieces(
        &mut self,
        bytes: &[u8],
        frame: &Frame,
        pieces: &mut [Piece<'_>],
        visit: &mut impl FnMut(&Event<'_>),
    ) {
        pieces.sort_by_key(|piece| piece.event_index);
        for (index_in_frame, pieces) in pieces
            .chunk_by(|a, b| a.event_index == b.event_index)
            .enumerate()
        {
            self.arena.reset();
            let EventReader {
                classifier,
                clock,
                arena,
                skeletons,
                ..
            } = self;
            let text = join_output(pieces, arena);
            let parts = collect_parts(pieces, arena);
            let raw = join_parts(bytes, parts, arena);
            let location = Location {
                frame,
                index_in_frame,
                parts,
                raw,
            };
            TextParser {
                classifier,
                clock,
                arena,
                skeletons,
            }
            .parse(Some(&pieces[0].envelope), text, location, false, visit);
        }
    }
}

/// The parts of an [`EventReader`], while its arena is borrowed.
struct TextParser<'a> {
    classifier: &'a mut Classifier,
    clock: &'a mut Clock,
    arena: &'a Bump,
    skeletons: &'a mut SkeletonCache,
}

impl TextParser<'_> {
    /// Visits the event whose decoded lines are `text`. If `may_split`, returns false instead if it has several JSON objects.
    #[inline(always)]
    fn parse(
        self,
        envelope: Option<&Envelope<'_>>,
        text: &[u8],
        location: Location<'_>,
        may_split: bool,
        visit: &mut impl FnMut(&Event<'_>),
    ) -> bool {
        let mut record = Record::new(self.arena, &mut self.classifier.names);
        if let Some(envelope) = envelope {
            envelope.add_fields(&mut record);
        }
        let SkeletonCache { table, admission } = self.skeletons;
        let may_have_cut_id = location.frame.text_end == location.frame.range.end
            && self
                .classifier
                .format
                .context
                .layout
                .profile
                .has_fixed_id_length();
        let key = (admission.count_text(text) && !may_have_cut_id)
            .then(|| table.create_key(&record, text))
            .flatten();
        let skeleton = key.and_then(
            #[inline(always)]
            |key| table.add_fields(key, &mut record, text),
        );
        let mut created = None;
        if skeleton.is_some() {
            admission.count_hit(text);
        } else {
            parse::add_fields(&mut record, &self.classifier.format, text);
            if record.has_text_after_object && may_split && json::split_objects(text).is_some() {
                return false;
            }
            self.classifier
                .format
                .context
                .layout
                .prevalent_names
                .apply(&mut record, &self.classifier.format);
            if may_have_cut_id
                && (location.parts.last()).is_some_and(|part| part.end == location.frame.text_end)
            {
                record.remove_cut_id(text, &self.classifier.format);
            }
            record.resolve_ids(&self.classifier.format);
            if record.envelope.is_some() {
                record.mark_pod_mentions();
            }
            if let Some(key) = key.filter(|&key| admission.count_miss(key, table)) {
                created = table
                    .create_skeleton(key, &record, text)
                    .map(|skeleton| (key, skeleton));
            }
        }
        emit_event(
            &mut record,
            text,
            skeleton,
            location,
            &self.classifier.format,
            self.clock,
            visit,
        );
        drop(record);
        if let Some((key, skeleton)) = created {
            table.insert(key, skeleton);
        }
        true
    }
}

#[inline(always)]
fn emit_event(
    record: &mut Record<'_>,
    text: &[u8],
    skeleton: Option<&Skeleton>,
    location: Location<'_>,
    format: &Format,
    clock: &mut Clock,
    visit: &mut impl FnMut(&Event<'_>),
) {
    record.canonical.finish(record.arena);
    let layout = (skeleton.and_then(Skeleton::get_time_layout))
        .unwrap_or_else(|| TimeLayout::from_fields(record.format, record.get_fields(), text));
    let own = (record.canonical.timestamp).and_then(|timestamp| clock.convert(timestamp));
    if record.format == LineFormat::Syslog
        && let Some(own) = own
    {
        compare_syslog_time(record, text, clock, own);
    }
    let (mut time, mut resolution, time_source) =
        message_lines::advance_clock(record, text, format, clock, own, layout);
    if record.format == LineFormat::Journal && resolution == Resolution::Microsecond {
        resolution = journal::find_queue(record).map_or(resolution, Resolution::Queued);
    }
    if let Some(cut_time) = clock.state.cut_time {
        clock.state.cut_time =
            trace_extent::review_after_cut(record, time - cut_time).then_some(cut_time);
    }
    let (canonical, mut fields, mut skeleton) = (&record.canonical, record.get_fields(), skeleton);
    if record.envelope.is_some()
        && (record.format == LineFormat::Access || canonical.level.is_none())
        && let Some(buffered) = find_buffered_time(record, location.raw, clock, time)
    {
        ((time, resolution, fields), skeleton) = (buffered, None);
    }
    visit(&Event {
        frame: location.frame.range.clone(),
        index_in_frame: location.index_in_frame as u32,
        parts: location.parts,
        raw: location.raw,
        format: record.format,
        envelope: record.envelope,
        time,
        time_source,
        is_date_ambiguous: clock.is_date_ambiguous(canonical.timestamp),
        resolution,
        level: canonical.level,
        message: canonical.message.unwrap_or_default(),
        service: canonical.service,
        trace_id: canonical.trace_id.or(canonical.request_id),
        has_trace_id: canonical.trace_id.is_some(),
        more_trace_ids: record.list_more_trace_ids(),
        request_id: canonical.request_id,
        span_id: canonical.span_id,
        parent_span_id: canonical.parent_span_id,
        fields,
        sparse_arrays: &record.sparse_arrays,
        alternatives: &record.alternatives,
        skeleton,
        columns: clock.state.columns.as_ref(),
    });
}

fn join_parts<'a>(bytes: &'a [u8], parts: &[Range<usize>], arena: &'a Bump) -> &'a [u8] {
    match parts {
        [part] => &bytes[part.clone()],
        _ => arena.alloc_slice_copy(
            &Vec::from_iter(parts.iter().map(|part| &bytes[part.clone()])).concat(),
        ),
    }
}

/// The text that the program wrote.
fn join_output<'a>(pieces: &[Piece<'a>], arena: &'a Bump) -> &'a [u8] {
    let text = match pieces {
        [piece] => piece.envelope.content.decode(arena),
        _ => {
            let capacity = pieces
                .iter()
                .map(|piece| piece.envelope.content.text.len() + 1)
                .sum();
            let mut text = ArenaVec::with_capacity_in(capacity, arena);
            for piece in pieces {
                text.extend_from_slice_copy(piece.envelope.content.decode(arena));
                text.extend((!piece.envelope.is_partial).then_some(b'\n'));
            }
            text.into_bump_slice()
        }
    };
    decode_text(text, pieces.iter().any(|piece| piece.line.has_color), arena)
}

/// The byte ranges of `pieces`, with adjacent lines merged.
fn collect_parts<'a>(pieces: &[Piece<'_>], arena: &'a Bump) -> &'a [Range<usize>] {
    let mut parts: ArenaVec<Range<usize>> = ArenaVec::with_capacity_in(1, arena);
    for (index, Piece { line, .. }) in pieces.iter().enumerate() {
        let end = if index + 1 == pieces.len() {
            line.get_end()
        } else {
            line.get_next_start()
        };
        match parts.last_mut() {
            Some(last) if last.end == line.start => last.end = end,
            _ => parts.push(line.start..end),
        }
    }
    parts.into_bump_slice()
}

impl Format {
    /// Whether each line has the header of syslog or of a supervisor, so that the events of several processes may interleave.
    pub fn has_wrapper(&self) -> bool {
        self.context.layout.wrapper.is_some()
    }

    /// The length of the whole lines at the start of a file that continue `previous_frame`, the last frame
    /// of the file before it. Without `previous_frame`, the length that could continue some frame.
    pub fn measure_continuation(&self, previous_frame: Option<&[u8]>, head: &[u8]) -> usize {
        let head = &head[..memchr::memrchr(b'\n', head).map_or(0, |newline| newline + 1)];
        let previous_frame: &[u8] = match previous_frame {
            Some(frame) if frame.ends_with(b"\n") => frame,
            Some(_) => return 0,
            // Any container record or journal entry could be the rest of a split line.
            None if Line::find(head, 0, true).is_some_and(|line| {
                Envelope::parse(trim_line(line.bytes)).is_some()
                    || journal_json::find_entry_time(line.bytes).is_some()
            }) =>
            {
                b""
            }
            // An error with a timestamp accepts the most continuation lines.
            None => b"2000-01-01 00:00:00 ERROR:  text\n",
        };
        let joined = [previous_frame, head].concat();
        let mut framer = Framer::new(&joined, true);
        let mut classifier = Classifier::new(Arc::new(self.clone()));
        // A reader withholds several frames while a later line could still join them.
        let last_line_end = previous_frame.trim_ascii_end().len();
        let mut frames = std::iter::from_fn(|| framer.find_frame(&mut classifier));
        let frame = frames.find(|frame| frame.range.end >= last_line_end);
        frame
            .filter(|frame| frame.range.start <= last_line_end)
            .map_or(0, |frame| {
                frame.range.end.saturating_sub(previous_frame.len())
            })
    }

    /// Where the frames end that start in the first `length` bytes of `head`, a file's first bytes, or `length` if that is later.
    /// `None` if that takes more bytes, which `is_end` rules out.
    pub fn find_frames_end(&self, head: &[u8], is_end: bool, length: usize) -> Option<usize> {
        let head = &head[..memchr::memrchr(b'\n', head).map_or(0, |newline| newline + 1)];
        let mut classifier = Classifier::new(Arc::new(self.clone()));
        let (mut framer, mut end) = (Framer::new(head, is_end), length);
        while framer.consumed < length {
            match framer.find_frame(&mut classifier) {
                Some(frame) if frame.range.start < length => end = end.max(frame.range.end),
                None if !is_end && framer.consumed < length => return None,
                _ => break,
            }
        }
        Some(end)
    }

    /// Whether an event starts in `continuation`, if that follows `previous_frame`.
    pub fn has_event_start(self: &Arc<Self>, previous_frame: &[u8], continuation: &[u8]) -> bool {
        let (joined, mut has_start) = ([previous_frame, continuation].concat(), false);
        EventReader::new(self.clone(), 0, ReadState::default()).read(&joined, true, |event| {
            has_start |= event.parts[0].start >= previous_frame.len();
            ControlFlow::Continue(())
        });
        has_start
    }
}
