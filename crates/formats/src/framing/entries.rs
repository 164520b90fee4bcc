//! Assigns the entries of the journal or of syslog to events. Each line of a service's output is an entry, and those of other
//! services lie between them. The lines of one process are joined as those of a container are.

use crate::context::FileLayout;
use crate::framing::continuation::{Classifier, Membership, MultilineState};
use crate::framing::envelope::Envelope;
use crate::framing::frame::Frame;
use crate::framing::interleaved::{MAX_FAILURE_GAP_LINES, MAX_GAP_LINES, Run};
use crate::framing::line::{Ending, Line};
use crate::framing::streams::{OpenEvent, Piece};
use crate::limits::MAX_FRAME_BYTES;
use crate::time::timestamp::MICROS_PER_SECOND;
use bumpalo::Bump;
use std::collections::VecDeque;

/// An entry of another process that is this much later than an event's last line ends the event.
const MAX_GAP_DURATION: u64 = MICROS_PER_SECOND as u64;

/// One line in an envelope that names its writer.
pub trait Entry<'a>: Copy {
    /// The most entries from the first of an event to the first one that confirms it.
    const MAX_UNCONFIRMED_ENTRIES: usize = usize::MAX;

    /// The most bytes from one line of an event to the next.
    const MAX_GAP_BYTES: usize = usize::MAX;

    fn parse(line: &Line<'a>, file: &FileLayout) -> Option<Self>;

    /// False if the entry is known to be a whole record.
    fn is_output(&self) -> bool {
        true
    }

    fn has_same_writer(&self, other: &Self) -> bool;

    /// The time between the two entries, in microseconds.
    fn measure_distance(&self, other: &Self) -> u64;

    fn create_envelope<'b>(&self, arena: &'b Bump) -> Envelope<'b>
    where
        'a: 'b;

    /// Whether the entry, whose `output` has led to `state`, shows that the lines so far are one event. `is_confirmed`
    /// tells that an earlier entry has. Otherwise it is a member only if a later one is.
    fn confirms_event(
        &self,
        _output: &[u8],
        _state: &MultilineState,
        _is_confirmed: bool,
        _file: &FileLayout,
    ) -> bool {
        true
    }

    /// Whether the entry says that it is a later part of the record `head`.
    fn is_part_of(&self, _head: &Self, _file: &FileLayout) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
struct KnownEntry<'a, E> {
    line: Line<'a>,
    entry: E,
    /// Within the current frame, if the entry is known to be in it.
    event_index: Option<usize>,
}

/// The entries from the start of the current frame that have been looked at.
pub struct Entries<'a, E>(VecDeque<KnownEntry<'a, E>>);

/// The input of a [`crate::framing::frame::Framer`], and whether more can follow.
type Input<'a> = (&'a [u8], bool);

impl<'a, E: Entry<'a>> KnownEntry<'a, E> {
    fn parse(line: Line<'a>, file: &FileLayout) -> Option<Self> {
        Some(KnownEntry {
            line,
            entry: E::parse(&line, file)?,
            event_index: None,
        })
    }
}

impl<'a, E: Entry<'a>> Entries<'a, E> {
    pub fn new() -> Self {
        Entries(VecDeque::new())
    }

    /// Makes `head` the first entry, and returns whether it is one.
    pub fn start_frame(&mut self, head: Line<'a>, file: &FileLayout) -> bool {
        while (self.0.pop_front_if(|first| first.line.start < head.start)).is_some() {}
        if (self.0.front()).is_none_or(|first| first.line.start != head.start) {
            self.0.clear();
            self.0.extend(KnownEntry::parse(head, file));
        }
        !self.0.is_empty()
    }

    /// The frame that [`Self::start_frame`] has started, or `None` if that takes more bytes. Sets `runs` if it has several events.
    #[inline(never)]
    pub fn find_frame(
        &mut self,
        input: Input<'a>,
        runs: &mut Vec<Run>,
        classifier: &mut Classifier,
    ) -> Option<Frame> {
        let head = self.0[0].line;
        let (mut index, mut last_index, mut event_count) = (0, 0, 0);
        while index <= last_index {
            if self.0[index].event_index.is_none() {
                self.0[index].event_index = Some(event_count);
                last_index = last_index.max(self.assign_members(index, input, classifier)?);
                event_count += 1;
            }
            index += 1;
        }
        let last = self.0[last_index].line;
        let mut has_color = false;
        for KnownEntry {
            line, event_index, ..
        } in self.0.drain(..=last_index)
        {
            has_color |= line.has_color;
            runs.extend(
                (event_index.filter(|_| event_count > 1)).map(|event_index| Run {
                    range: line.start..line.get_next_start(),
                    event_index,
                }),
            );
        }
        runs.dedup_by(|later, earlier| {
            let is_same_event = later.event_index == earlier.event_index;
            earlier.range.end = if is_same_event {
                later.range.end
            } else {
                earlier.range.end
            };
            is_same_event
        });
        Some(Frame {
            range: head.start..last.get_next_start(),
            text_end: last.get_end(),
            has_color,
        })
    }

    /// The line after the last frame, if it is an entry that has been looked at.
    pub fn get_next_line(&self) -> Option<Line<'a>> {
        self.0.front().map(|entry| entry.line)
    }

    /// The entry at `index`, which is at most the number of known entries. The inner result is `None` if the frame cannot reach it,
    /// and the outer one if that takes more bytes.
    fn find_entry(
        &mut self,
        index: usize,
        (bytes, is_end): Input<'a>,
        file: &FileLayout,
    ) -> Option<Option<KnownEntry<'a, E>>> {
        let limit = self.0[0].line.start + MAX_FRAME_BYTES;
        if index == self.0.len() {
            let previous = self.0[index - 1].line;
            if previous.ending != Ending::Newline {
                return Some(None);
            }
            let Some(line) = Line::find(bytes, previous.get_next_start(), is_end) else {
                return (is_end || bytes.len() > limit).then_some(None);
            };
            self.0
                .extend(KnownEntry::parse(line, file).filter(|_| line.ending != Ending::Cut));
        }
        Some((self.0.get(index).copied()).filter(|entry| entry.line.get_next_start() <= limit))
    }

    /// Adds the later lines of the event that starts at `head_index` to it, and returns the index of its last entry.
    fn assign_members(
        &mut self,
        head_index: usize,
        input: Input<'a>,
        classifier: &mut Classifier,
    ) -> Option<usize> {
        let head = self.0[head_index];
        let mut last_index = head_index;
        if !head.entry.is_output() {
            return Some(last_index);
        }
        let arena = Bump::new();
        let create_event = || {
            OpenEvent::new(Piece {
                line: head.line,
                envelope: head.entry.create_envelope(&arena),
                event_index: 0,
            })
        };
        let (mut open, mut tentative_indexes) = (None, Vec::new());
        let (mut index, mut previous_index) = (head_index + 1, head_index);
        while (last_index > head_index || index - head_index <= E::MAX_UNCONFIRMED_ENTRIES)
            && let Some(KnownEntry {
                entry, event_index, ..
            }) = self.find_entry(index, input, &classifier.format.context.layout)?
        {
            if entry.has_same_writer(&head.entry) {
                let open = open.get_or_insert_with(create_event);
                let envelope = entry.create_envelope(&arena);
                // The parts of a frame's first record may have lines without a header, so the framer collects those.
                let is_part = entry.is_part_of(&head.entry, &classifier.format.context.layout);
                let membership = match is_part {
                    true => (head_index > 0).into(),
                    false => open.add_piece(&envelope, classifier),
                };
                if membership == Membership::Unrelated || event_index.is_some() {
                    break;
                }
                tentative_indexes.push(index);
                (open.is_tentative, previous_index) = (membership == Membership::Tentative, index);
                let confirms_event = |state| {
                    let (output, file) = (envelope.content.text, &classifier.format.context.layout);
                    entry.confirms_event(output, state, last_index > head_index, file)
                };
                if !open.is_tentative
                    && (is_part || open.multiline.as_ref().is_none_or(confirms_event))
                {
                    last_index = index;
                    for member_index in tentative_indexes.drain(..) {
                        self.0[member_index].event_index = head.event_index;
                    }
                }
            } else {
                let gap_length = index - previous_index;
                let mut is_unfinished = || {
                    let open = open.get_or_insert_with(create_event);
                    open.last.is_partial || open.is_failure(classifier)
                };
                if entry.measure_distance(&self.0[previous_index].entry) > MAX_GAP_DURATION
                    || self.0[index].line.get_end() - self.0[previous_index].line.get_end()
                        > E::MAX_GAP_BYTES
                    || gap_length > MAX_FAILURE_GAP_LINES
                    || gap_length == MAX_GAP_LINES + 1 && !is_unfinished()
                {
                    break;
                }
            }
            index += 1;
        }
        Some(last_index)
    }
}
