//! Groups lines into frames. A frame's extent depends only on its own lines and a bounded number of lines after them.

use crate::context::FileLayout;
use crate::framing::continuation::{
    Classifier, Membership, MultilineState, has_boundary_form, is_obvious_boundary,
};
use crate::framing::entries::Entries;
use crate::framing::envelope::Envelope;
use crate::framing::interleaved::{Interleaving, MAX_GAP_LINES, Run};
use crate::framing::journal::JournalEntry;
use crate::framing::line::{Ending, Line, trim_line};
pub use crate::framing::streams::Piece;
use crate::framing::streams::Streams;
use crate::framing::wrapped::{EvidenceFinder, WrappedLine};
use crate::framing::{prefixed, repeated_header};
use crate::limits::MAX_FRAME_BYTES;
use crate::scan::skip_while;
use crate::structured::journal_json::find_entry_time;
use std::ops::Range;

pub struct Frame {
    pub range: Range<usize>,
    /// Where the last line ends, before its newline.
    pub text_end: usize,
    pub has_color: bool,
}

pub struct Framer<'a> {
    bytes: &'a [u8],
    is_end: bool,
    /// The length of the frames that were returned, with the ignored bytes around them.
    pub consumed: usize,
    /// The line that ended the last frame.
    lookahead: Option<Line<'a>>,
    /// Of the line that was found last. Most lines have none, so it is not copied along with them.
    envelope: Option<Envelope<'a>>,
    /// The lines of the last frame if it consists of container records, and otherwise empty.
    pub pieces: Vec<Piece<'a>>,
    /// The lines of the last frame if it has several events whose plain lines interleave, and otherwise empty.
    pub runs: Vec<Run>,
    entries: Entries<'a, JournalEntry<'a>>,
    wrapped_lines: Entries<'a, WrappedLine<'a>>,
    evidence_finder: EvidenceFinder,
}

impl<'a> Framer<'a> {
    pub fn new(bytes: &'a [u8], is_end: bool) -> Framer<'a> {
        Framer {
            bytes,
            is_end,
            consumed: 0,
            lookahead: None,
            envelope: None,
            pieces: Vec::new(),
            runs: Vec::new(),
            entries: Entries::new(),
            wrapped_lines: Entries::new(),
            evidence_finder: EvidenceFinder::default(),
        }
    }

    /// The next frame, or `None` if the remaining bytes hold no frame that is known to be whole.
    #[inline(always)]
    pub fn find_frame(&mut self, classifier: &mut Classifier) -> Option<Frame> {
        let head = self.find_head()?;
        self.pieces.clear();
        self.runs.clear();
        let frame = match self.envelope {
            Some(envelope) => self.collect_pieces(
                Piece {
                    line: head,
                    envelope,
                    event_index: 0,
                },
                classifier,
            ),
            None if find_entry_time(head.bytes).is_some()
                && (self.entries).start_frame(head, &classifier.format.context.layout) =>
            {
                let input = (self.bytes, self.is_end);
                let frame = (self.entries).find_frame(input, &mut self.runs, classifier);
                self.lookahead = self.entries.get_next_line();
                frame
            }
            None if classifier.format.context.layout.wrapper.is_some()
                && classifier.format.event_start.is_none() =>
            {
                self.collect_wrapped_lines(head, classifier)
            }
            None => self.collect_lines(head, classifier),
        }?;
        self.consumed = frame.range.end;
        Some(frame)
    }

    /// The frame of `head`, which is in no envelope.
    #[inline(always)]
    fn collect_lines(&mut self, head: Line<'a>, classifier: &mut Classifier) -> Option<Frame> {
        let (frame, multiline) = self.collect_adjacent_lines(head, classifier, |_, _| None)?;
        match multiline.filter(MultilineState::has_prefixed_trace) {
            Some(state) => self.collect_runs(frame, head, Some(state), classifier),
            None if frame.text_end == head.get_end()
                && repeated_header::has_exception_after_header(head.bytes)
                && self.may_have_late_frame(&frame.range)? =>
            {
                self.collect_runs(frame, head, None, classifier)
            }
            None => Some(frame),
        }
    }

    /// The event of `head` and the lines that directly follow it. `decide` can settle whether a line is a member.
    #[inline(always)]
    fn collect_adjacent_lines(
        &mut self,
        head: Line<'a>,
        classifier: &mut Classifier,
        decide: impl Fn(&FileLayout, &[u8]) -> Option<bool>,
    ) -> Option<(Frame, Option<MultilineState>)> {
        let (mut multiline, mut previous) = (None, head);
        let frame = self.extend_frame(head, |line, envelope| {
            let previous = std::mem::replace(&mut previous, *line);
            let file = &classifier.format.context.layout;
            let may_continue = envelope.is_none()
                && !(file.columns.first())
                    .is_some_and(|columns| columns.is_header_boundary(previous.bytes, line.bytes))
                && decide(file, line.bytes).unwrap_or_else(|| {
                    multiline.is_some()
                        || classifier.format.event_start.is_some()
                        || !is_obvious_boundary(file, head.bytes, line.bytes)
                });
            if may_continue {
                let follows_blank_line = line.start > previous.get_next_start();
                classifier.continues_lines(&mut multiline, &head, line, follows_blank_line)
            } else {
                Membership::Unrelated
            }
        })?;
        Some((frame, multiline))
    }

    /// The frame of `head` in a file with a wrapper. Lines without a header and the parts of a database's record
    /// continue a line as in any other file.
    #[inline(never)]
    fn collect_wrapped_lines(
        &mut self,
        head: Line<'a>,
        classifier: &mut Classifier,
    ) -> Option<Frame> {
        let file = &classifier.format.context.layout;
        let may_have_evidence = self.evidence_finder.may_follow(&head, self.bytes, file);
        if may_have_evidence {
            if !self.wrapped_lines.start_frame(head, file) {
                return self.collect_lines(head, classifier);
            }
            let input = (self.bytes, self.is_end);
            let frame = (self.wrapped_lines).find_frame(input, &mut self.runs, classifier)?;
            if frame.text_end > head.get_end() {
                self.lookahead = None;
                return Some(frame);
            }
        }
        let decide = |file: &FileLayout, line: &[u8]| {
            if !may_have_evidence && has_boundary_form(head.bytes, line) {
                return Some(false);
            }
            WrappedLine::parse(line, file)?;
            WrappedLine::parse(head.bytes, file)?;
            Some(prefixed::is_database_part(
                head.bytes,
                line,
                file.header_rules,
            ))
        };
        Some(self.collect_adjacent_lines(head, classifier, decide)?.0)
    }

    #[inline(always)]
    fn find_line(&mut self, start: usize) -> Option<Line<'a>> {
        let line = Line::find(self.bytes, start, self.is_end)?;
        self.envelope = Envelope::parse(trim_line(line.bytes));
        Some(line)
    }

    /// Skips holes and blank lines.
    #[inline(always)]
    fn find_head(&mut self) -> Option<Line<'a>> {
        if let Some(line) = self.lookahead.take().filter(|line| line.bytes[0] != 0) {
            return Some(line);
        }
        loop {
            self.consumed = skip_while(self.bytes, self.consumed, |byte| byte == 0);
            let line = self.find_line(self.consumed)?;
            if !line.is_blank() {
                return Some(line);
            }
            self.consumed = line.get_next_start();
        }
    }

    /// The frame of `head` and the following lines up to the last member that `classify` finds.
    #[inline(always)]
    fn extend_frame(
        &mut self,
        head: Line<'a>,
        mut classify: impl FnMut(&Line<'a>, &Option<Envelope<'a>>) -> Membership,
    ) -> Option<Frame> {
        let range = head.start..head.get_next_start();
        let mut frame = Frame {
            range,
            text_end: head.get_end(),
            has_color: head.has_color,
        };
        let mut position = frame.range.end;
        let (mut is_tentative, mut has_color) = (false, head.has_color);
        if head.ending != Ending::Newline {
            return Some(frame);
        }
        loop {
            let Some(line) = self.find_line(position) else {
                return (self.is_end || self.bytes.len() - head.start > MAX_FRAME_BYTES)
                    .then_some(frame);
            };
            position = line.get_next_start();
            if line.ending == Ending::Cut || position - head.start > MAX_FRAME_BYTES {
                break;
            }
            if line.is_blank() {
                continue;
            }
            has_color |= line.has_color;
            match classify(&line, &self.envelope) {
                Membership::Unrelated => {
                    self.lookahead = (!is_tentative).then_some(line);
                    break;
                }
                Membership::Tentative => is_tentative = true,
                Membership::Member => {
                    is_tentative = false;
                    frame.range.end = position;
                    frame.text_end = line.get_end();
                    frame.has_color = has_color;
                }
            }
        }
        Some(frame)
    }

    /// A cheap test of whether a first stack frame with a header may follow `exception` after the lines of other events.
    /// `None` if that takes more bytes.
    #[inline(never)]
    fn may_have_late_frame(&self, exception: &Range<usize>) -> Option<bool> {
        let mut start = exception.end;
        for _ in 0..=MAX_GAP_LINES {
            let Some(line) = Line::find(self.bytes, start, self.is_end) else {
                return (self.is_end || self.bytes.len() - exception.start > MAX_FRAME_BYTES)
                    .then_some(false);
            };
            if repeated_header::may_open(line.bytes) && repeated_header::has_marker(line.bytes) {
                return Some(true);
            }
            start = line.get_next_start();
        }
        Some(false)
    }

    /// Extends `frame`, which is one event with a stack trace, to the lines of that trace after other events.
    #[inline(never)]
    fn collect_runs(
        &mut self,
        frame: Frame,
        head: Line<'a>,
        state: Option<MultilineState>,
        classifier: &mut Classifier,
    ) -> Option<Frame> {
        // Without a next line, the input or the size limit has ended the frame.
        if self.lookahead.take().is_none() {
            return Some(frame);
        }
        let lines = Line {
            bytes: &self.bytes[head.start..frame.text_end],
            has_color: frame.has_color,
            ..head
        };
        let mut interleaving = Interleaving::new(head, state, frame.range);
        let frame = self.extend_frame(lines, |line, envelope| match envelope {
            Some(_) => Membership::Unrelated,
            None => interleaving.add_line(line, classifier),
        })?;
        interleaving
            .runs
            .retain(|run| run.range.start < frame.range.end);
        if interleaving.runs.len() > 1 {
            self.runs = interleaving.runs;
        }
        Some(frame)
    }

    /// Joins the pieces of split lines and the lines of stack traces, per stream.
    #[inline(never)]
    fn collect_pieces(&mut self, head: Piece<'a>, classifier: &mut Classifier) -> Option<Frame> {
        let mut pieces = std::mem::take(&mut self.pieces);
        pieces.push(head);
        let mut streams = Streams::new(head, self.bytes, self.is_end);
        let frame = self.extend_frame(head.line, |&line, envelope| match *envelope {
            Some(envelope) => streams.add_line(line, envelope, &mut pieces, classifier),
            None => Membership::Unrelated,
        });
        let end = frame.as_ref().map_or(0, |frame| frame.range.end);
        pieces.truncate(pieces.partition_point(|piece| piece.line.start < end));
        self.pieces = pieces;
        frame.filter(|_| !streams.needs_more_bytes)
    }
}
