//! The mark of an event whose bytes have several readings.
//!
//! The parser gives the event its most likely reading, and keeps each other one as an [`Alternative`]. A query
//! whose answer depends on the reading reports a gap or a `possible` match.

use crate::fields::record::Record;
use crate::{Event, Level, Micros};

/// Another value of one aspect of an event. The other aspects stay as they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading<'a> {
    /// Replaces all trace IDs and the request ID. Both are spelled as [`Event::trace_id`] is.
    Ids {
        trace_id: Option<&'a [u8]>,
        request_id: Option<&'a [u8]>,
    },
    Time(Micros),
    Level(Option<Level>),
    Service(Option<&'a [u8]>),
    /// The event's lines are no event, but continue an earlier one.
    Continuation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Alternative<'a> {
    pub reading: Reading<'a>,
    /// The key of a source that decides the reading, such as `fields.trace_id`, if there is one.
    pub setting: Option<&'static str>,
}

impl Event<'_> {
    #[inline]
    pub fn is_undecided(&self) -> bool {
        !self.alternatives.is_empty()
    }
}

impl<'a> Record<'a> {
    /// Call it once for each other reading. A marked record gets no skeleton. If the same text with other digits would
    /// be marked and this one is not, set [`Record::depends_on_digits`].
    #[cold]
    pub fn mark_undecided(&mut self, reading: Reading<'a>, setting: Option<&'static str>) {
        self.depends_on_digits = true;
        self.alternatives.push(Alternative { reading, setting });
    }
}
