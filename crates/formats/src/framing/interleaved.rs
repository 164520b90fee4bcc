//! Assigns lines to events after a stack trace whose every line has a header. Such lines are separate writes, so those
//! of other threads and processes may lie between them.

use crate::framing::continuation::{Classifier, Membership, MultilineState, is_obvious_boundary};
use crate::framing::line::Line;
use std::ops::Range;

/// The most lines of other events between two lines of a stack trace.
pub const MAX_GAP_LINES: usize = 16;
/// The same for a failure or a cut line in an envelope that names each line's writer. journald takes up to 48 KiB from one
/// service at a time, and a container's runtime a similar buffer from one stream.
pub const MAX_FAILURE_GAP_LINES: usize = 1024;

/// Adjacent lines of one event, with the last one's newline.
pub struct Run {
    pub range: Range<usize>,
    /// Events are numbered by their first lines.
    pub event_index: usize,
}

/// An event that a later line may continue.
struct OpenEvent<'a> {
    index: usize,
    head: Line<'a>,
    state: Option<MultilineState>,
    last_line_number: usize,
}

pub struct Interleaving<'a> {
    /// In the order of their last lines.
    open_events: Vec<OpenEvent<'a>>,
    pub runs: Vec<Run>,
    event_count: usize,
    line_count: usize,
    /// The number of events and lines up to the last member of the frame.
    member_counts: (usize, usize),
}

impl<'a> Interleaving<'a> {
    /// Starts after the event at `range`, whose first line is `head`.
    pub fn new(
        head: Line<'a>,
        state: Option<MultilineState>,
        range: Range<usize>,
    ) -> Interleaving<'a> {
        Interleaving {
            open_events: vec![OpenEvent {
                index: 0,
                head,
                state,
                last_line_number: 0,
            }],
            runs: vec![Run {
                range,
                event_index: 0,
            }],
            event_count: 1,
            line_count: 0,
            member_counts: (1, 0),
        }
    }

    /// A line is a member of the frame if its event starts in the frame.
    pub fn add_line(&mut self, line: &Line<'a>, classifier: &mut Classifier) -> Membership {
        if self.line_count - self.member_counts.1 > MAX_GAP_LINES {
            return Membership::Unrelated;
        }
        let mut event = match self.find_event(line, classifier) {
            Some(position) => self.open_events.remove(position),
            None => {
                // A thread's next event ends its previous one.
                self.open_events.retain(|open| {
                    !open
                        .state
                        .as_ref()
                        .is_some_and(|state| classifier.repeats_header(state, line))
                });
                self.event_count += 1;
                OpenEvent {
                    index: self.event_count - 1,
                    head: *line,
                    state: None,
                    last_line_number: 0,
                }
            }
        };
        self.line_count += 1;
        event.last_line_number = self.line_count;
        let event_index = event.index;
        self.open_events
            .retain(|open| self.line_count - open.last_line_number <= MAX_GAP_LINES);
        self.open_events.push(event);
        let range = line.start..line.get_next_start();
        match self.runs.last_mut() {
            Some(run) if run.event_index == event_index => run.range.end = range.end,
            _ => self.runs.push(Run { range, event_index }),
        }
        if event_index >= self.member_counts.0 {
            return Membership::Tentative;
        }
        self.member_counts = (self.event_count, self.line_count);
        Membership::Member
    }

    /// The position among the open events of the one that `line` continues.
    fn find_event(&mut self, line: &Line<'a>, classifier: &mut Classifier) -> Option<usize> {
        let (last, earlier) = self.open_events.split_last_mut()?;
        // The first line is the one that ended the first event.
        if self.line_count > 0
            && (last.state.is_some()
                || !is_obvious_boundary(
                    &classifier.format.context.layout,
                    last.head.bytes,
                    line.bytes,
                ))
            && classifier.continues_lines(&mut last.state, &last.head, line, false)
                == Membership::Member
        {
            return Some(earlier.len());
        }
        earlier
            .iter_mut()
            .rposition(|open| classifier.continues_after_gap(&mut open.state, &open.head, line))
    }
}
