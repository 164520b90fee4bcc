//! Assigns the entries of the journal to events. Each line of a service's output is an entry, and those of other services lie
//! between them. The lines of one process are joined as those of a container are.

use crate::framing::continuation::{Classifier, Membership};
use crate::framing::envelope::Envelope;
use crate::framing::frame::Frame;
use crate::framing::interleaved::{MAX_GAP_LINES, Run};
use crate::framing::line::{Ending, Line};
use crate::framing::streams::{OpenEvent, Piece};
use crate::limits::MAX_FRAME_BYTES;
use crate::scan::parse_decimal;
use crate::structured::journal_json::{
    Member, find_entry_time, get_message, get_value, is_partial,
};
use crate::time::timestamp::MICROS_PER_SECOND;
use bumpalo::Bump;
use std::collections::VecDeque;

/// The most entries of others between two lines of a failure, or two pieces of a line. journald takes up to 48 KiB from one
/// service at a time. Any other event allows [`MAX_GAP_LINES`].
const MAX_FAILURE_GAP_ENTRIES: usize = 1024;
/// An entry of another process that is this much later than an event's last line ends the event.
const MAX_GAP_DURATION: u64 = MICROS_PER_SECOND as u64;

#[derive(Clone, Copy)]
struct Entry<'a> {
    line: Line<'a>,
    time_text: &'a [u8],
    time: u64,
    /// Empty unless the entry is a line of output.
    stream_id: &'a [u8],
    /// Within the current frame, if the entry is known to be in it.
    event_index: Option<usize>,
}

/// The entries from the start of the current frame that have been looked at.
#[derive(Default)]
pub struct Entries<'a>(VecDeque<Entry<'a>>);

/// The input of a [`crate::framing::frame::Framer`], and whether more can follow.
type Input<'a> = (&'a [u8], bool);

impl<'a> Entry<'a> {
    fn parse(line: Line<'a>) -> Option<Entry<'a>> {
        let time_text = find_entry_time(line.bytes)?;
        Some(Entry {
            line,
            time_text,
            time: parse_decimal(time_text).unwrap_or(0),
            stream_id: get_value(line.bytes, Member::StreamId),
            event_index: None,
        })
    }

    /// The workers of a service share its stream.
    fn has_same_writer(&self, other: &Entry<'a>) -> bool {
        let get_process = |entry: &Entry<'a>| get_value(entry.line.bytes, Member::ProcessId);
        self.stream_id == other.stream_id && get_process(self) == get_process(other)
    }

    fn create_envelope<'b>(&self, arena: &'b Bump) -> Envelope<'b>
    where
        'a: 'b,
    {
        let bytes = self.line.bytes;
        Envelope::from_journal_entry(get_message(bytes, arena), is_partial(bytes), self.time_text)
    }
}

impl<'a> Entries<'a> {
    /// The frame that starts with the entry `head`, or `None` if that takes more bytes. Sets `runs` if it has several events.
    #[inline(never)]
    pub fn find_frame(
        &mut self,
        head: Line<'a>,
        input: Input<'a>,
        runs: &mut Vec<Run>,
        classifier: &mut Classifier,
    ) -> Option<Frame> {
        if self
            .0
            .front()
            .is_none_or(|first| first.line.start != head.start)
        {
            self.0.clear();
            self.0.push_back(Entry::parse(head)?);
        }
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
        for Entry {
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
    ) -> Option<Option<Entry<'a>>> {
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
                .extend(Entry::parse(line).filter(|_| line.ending != Ending::Cut));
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
        if head.stream_id.is_empty() {
            return Some(last_index);
        }
        let arena = Bump::new();
        let create_event = || {
            OpenEvent::new(Piece {
                line: head.line,
                envelope: head.create_envelope(&arena),
                event_index: 0,
            })
        };
        let (mut open, mut tentative_indexes) = (None, Vec::new());
        let (mut index, mut previous_index) = (head_index + 1, head_index);
        while let Some(entry) = self.find_entry(index, input)? {
            if entry.has_same_writer(&head) {
                let open = open.get_or_insert_with(create_event);
                let membership = open.add_piece(&entry.create_envelope(&arena), classifier);
                if membership == Membership::Unrelated || entry.event_index.is_some() {
                    break;
                }
                tentative_indexes.push(index);
                (open.is_tentative, previous_index) = (membership == Membership::Tentative, index);
                if !open.is_tentative {
                    last_index = index;
                    for member_index in tentative_indexes.drain(..) {
                        self.0[member_index].event_index = head.event_index;
                    }
                }
            } else {
                let gap_length = index - previous_index;
                let mut is_unfinished = || {
                    let open = open.get_or_insert_with(create_event);
                    open.last.is_partial
                        || classifier
                            .is_failure_output(open.multiline.as_ref(), &open.first.envelope)
                };
                if entry.time.abs_diff(self.0[previous_index].time) > MAX_GAP_DURATION
                    || gap_length > MAX_FAILURE_GAP_ENTRIES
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
