//! Assigns the records of a container runtime to events. The lines of stdout and stderr may interleave.

use crate::EnvelopeFormat;
use crate::framing::continuation::{
    Classifier, MAX_BURST_DURATION, MAX_WRITE_DURATION, Membership, MultilineState,
    is_obvious_boundary, is_structured, is_written_together,
};
use crate::framing::envelope::Envelope;
use crate::framing::interleaved::{MAX_FAILURE_GAP_LINES, MAX_GAP_LINES};
use crate::framing::line::{Ending, Line, trim_line};
use crate::limits::MAX_FRAME_BYTES;
use crate::structured::json_scanner::Scalar;

/// How many events of one stream share a frame with a line of the other stream that is never finished.
const MAX_INTERLEAVED_EVENTS: usize = 256;

/// One line of a frame of container records.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    pub line: Line<'a>,
    pub envelope: Envelope<'a>,
    /// The event of the frame that the line belongs to.
    pub event_index: usize,
}

/// The last event of one stream in the frame.
#[derive(Clone)]
pub(super) struct OpenEvent<'a> {
    pub first: Piece<'a>,
    pub last: Envelope<'a>,
    pub multiline: Option<MultilineState>,
    /// The decoded pieces of its first line, if that has several. It is empty otherwise.
    joined_head: Vec<u8>,
    /// A later line that starts as a JSON or logfmt record and awaits its last piece, without which it cannot be parsed.
    split_line: Option<Box<SplitLine<'a>>>,
    /// The end of a line that is known to be a member, and with it the stream's lines before it.
    known_end: usize,
    /// Its last lines are members only if a later one is.
    pub is_tentative: bool,
}

#[derive(Clone)]
struct SplitLine<'a> {
    /// The last piece of the line before it.
    previous: Envelope<'a>,
    first: Envelope<'a>,
    /// Its decoded pieces so far.
    text: Vec<u8>,
}

/// The events of one frame.
pub struct Streams<'a> {
    bytes: &'a [u8],
    /// The offset at which the size limit ends the frame.
    limit: usize,
    /// No later bytes can be part of the frame.
    is_end: bool,
    open_events: [Option<OpenEvent<'a>>; 2],
    event_count: usize,
    /// The stream whose lines are members only if the other stream's line goes on after them.
    interleaved_stream: Option<usize>,
    /// A line's membership depends on bytes after the input.
    pub needs_more_bytes: bool,
}

impl<'a> Streams<'a> {
    /// Starts the frame of `head`, which is a line of `bytes`.
    #[inline]
    pub fn new(head: Piece<'a>, bytes: &'a [u8], is_end: bool) -> Streams<'a> {
        let limit = head.line.start + MAX_FRAME_BYTES;
        let mut open_events = [None, None];
        open_events[head.envelope.get_stream_index()] = Some(OpenEvent::new(head));
        Streams {
            bytes,
            limit,
            is_end: is_end || bytes.len() > limit,
            open_events,
            event_count: 1,
            interleaved_stream: None,
            needs_more_bytes: false,
        }
    }

    /// Adds `line` to `pieces`, unless it is unrelated to the frame.
    #[inline]
    pub fn add_line(
        &mut self,
        line: Line<'a>,
        envelope: Envelope<'a>,
        pieces: &mut Vec<Piece<'a>>,
        classifier: &mut Classifier,
    ) -> Membership {
        let index = envelope.get_stream_index();
        let mut piece = Piece {
            line,
            envelope,
            event_index: self.event_count,
        };
        if let Some(open) = &mut self.open_events[index] {
            piece.event_index = open.first.event_index;
            let was_tentative = open.is_tentative;
            let mut membership = open.add_piece(&envelope, classifier);
            if line.start < open.known_end {
                membership = Membership::Member;
            } else if membership == Membership::Tentative
                && self.is_unfinished(1 - index, &line, classifier)
            {
                membership = self
                    .find_later_member(index, line.get_next_start(), classifier)
                    .into();
            }
            if membership != Membership::Unrelated {
                if let Some(open) = &mut self.open_events[index] {
                    open.is_tentative = membership == Membership::Tentative;
                }
                self.interleaved_stream.take_if(|other| *other != index);
                pieces.push(piece);
                return (self.interleaved_stream).map_or(membership, |_| Membership::Tentative);
            }
            if was_tentative {
                return Membership::Unrelated;
            }
        }
        if !self.is_unfinished(1 - index, &line, classifier) {
            return Membership::Unrelated;
        }
        piece.event_index = self.event_count;
        self.event_count += 1;
        self.open_events[index] = Some(OpenEvent::new(piece));
        pieces.push(piece);
        if self.event_count <= MAX_INTERLEAVED_EVENTS {
            return Membership::Member;
        }
        self.interleaved_stream = Some(index);
        Membership::Tentative
    }

    /// Whether the event of the stream `index` goes on after `line`, which is of the other stream: its last line is
    /// split, or it is a failure with a later line of its stack trace.
    #[inline]
    fn is_unfinished(
        &mut self,
        index: usize,
        line: &Line<'a>,
        classifier: &mut Classifier,
    ) -> bool {
        let Some(open) = &mut self.open_events[index] else {
            return false;
        };
        open.last.is_partial && !open.is_tentative
            || line.start < open.known_end
            || !open.last.is_partial
                && open.is_failure(classifier)
                && self.find_later_member(index, line.start, classifier)
    }

    /// Whether a line from `start` on is a member of the event of the stream `index`, after tentative ones and those of
    /// the other stream.
    #[inline(never)]
    fn find_later_member(
        &mut self,
        index: usize,
        mut start: usize,
        classifier: &mut Classifier,
    ) -> bool {
        let Some(open) = &mut self.open_events[index] else {
            return false;
        };
        let (mut trial, mut gap_line_count) = (open.clone(), 0);
        while let Some(line) = Line::find(self.bytes, start, self.is_end) {
            start = line.get_next_start();
            let next = Envelope::parse(trim_line(line.bytes));
            let Some(next) = next.filter(|_| line.ending != Ending::Cut && start <= self.limit)
            else {
                return false;
            };
            if next.get_stream_index() != index {
                gap_line_count += 1;
                // A runtime copies each stream a buffer at a time. Only a stack trace is worth a long search.
                let is_in_trace = trial
                    .multiline
                    .as_ref()
                    .is_some_and(MultilineState::has_trace);
                let max_duration = match gap_line_count <= MAX_GAP_LINES || is_in_trace {
                    true => MAX_WRITE_DURATION,
                    false => MAX_BURST_DURATION,
                };
                if gap_line_count > MAX_FAILURE_GAP_LINES
                    || (gap_line_count <= MAX_GAP_LINES + 1 || gap_line_count % MAX_GAP_LINES == 0)
                        && !is_written_together(&trial.last, &next, max_duration)
                {
                    return false;
                }
                continue;
            }
            match trial.add_piece(&next, classifier) {
                Membership::Tentative => trial.is_tentative = true,
                Membership::Unrelated => return false,
                Membership::Member => {
                    open.known_end = start;
                    return true;
                }
            }
        }
        self.needs_more_bytes |= !self.is_end;
        false
    }
}

impl<'a> OpenEvent<'a> {
    #[inline]
    pub fn new(first: Piece<'a>) -> OpenEvent<'a> {
        OpenEvent {
            first,
            last: first.envelope,
            multiline: None,
            joined_head: Vec::new(),
            split_line: None,
            known_end: 0,
            is_tentative: false,
        }
    }

    /// See [`Classifier::is_failure_output`].
    pub fn is_failure(&self, classifier: &mut Classifier) -> bool {
        classifier.is_failure_output(
            self.multiline.as_ref(),
            &self.first.envelope,
            &self.joined_head,
        )
    }

    /// Makes `next` the last piece, unless it is unrelated.
    #[inline]
    pub fn add_piece(&mut self, next: &Envelope<'a>, classifier: &mut Classifier) -> Membership {
        let head = self.first.envelope.content;
        let membership = if self.last.is_partial {
            // Docker gives all pieces of a line one time, and other runtimes write them at once. Otherwise the rest of the
            // line may have been lost.
            let is_same_write = next.time == self.last.time
                || next.format == EnvelopeFormat::Cri
                    && is_written_together(&self.last, next, MAX_BURST_DURATION);
            match is_same_write || !classifier.restarts_output(head, next.content) {
                true if self.split_line.is_some() => {
                    return self.extend_split_line(next, classifier);
                }
                true if self.is_tentative => Membership::Tentative,
                is_member => is_member.into(),
            }
        } else if self.multiline.is_none()
            && is_obvious_boundary(
                &classifier.format.context.layout,
                head.text,
                next.content.text,
            )
        {
            Membership::Unrelated
        } else if next.is_partial && is_structured(next.content.text) {
            self.split_line = Some(Box::new(SplitLine {
                previous: self.last,
                first: *next,
                text: Vec::new(),
            }));
            return self.extend_split_line(next, classifier);
        } else {
            classifier.continues_output(
                &mut self.multiline,
                [&self.first.envelope, &self.last, next],
                &self.joined_head,
            )
        };
        if membership != Membership::Unrelated {
            if self.last.is_partial && self.multiline.is_none() {
                if self.joined_head.is_empty() {
                    classifier.append_output(&mut self.joined_head, head);
                }
                classifier.append_output(&mut self.joined_head, next.content);
            }
            self.last = *next;
        }
        membership
    }

    /// Adds `next` to [`Self::split_line`], and classifies that line after its last piece.
    #[cold]
    fn extend_split_line(
        &mut self,
        next: &Envelope<'a>,
        classifier: &mut Classifier,
    ) -> Membership {
        self.last = *next;
        if let Some(line) = &mut self.split_line {
            classifier.append_output(&mut line.text, next.content);
        }
        let Some(line) = self.split_line.take_if(|_| !next.is_partial) else {
            return Membership::Tentative;
        };
        let mut whole = line.first;
        whole.content = Scalar {
            text: &line.text,
            has_escape: false,
        };
        classifier.continues_output(
            &mut self.multiline,
            [&self.first.envelope, &line.previous, &whole],
            &self.joined_head,
        )
    }
}
