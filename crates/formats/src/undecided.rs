//! The mark of an event whose bytes have several readings.
//!
//! The parser gives the event its most likely reading, and keeps each other one as an [`Alternative`]. A query
//! whose answer depends on the reading reports a gap or a `possible` match.

use crate::fields::record::Record;
use crate::{Event, Level, Micros};
use serde::{Deserialize, Serialize};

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

/// A set of the aspects in which events can be undecided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aspects(pub u8);

impl Aspects {
    pub const IDS: u8 = 1;
    pub const TIME: u8 = 2;
    pub const LEVEL: u8 = 4;
    pub const SERVICE: u8 = 8;
    pub const BOUNDARY: u8 = 16;

    #[inline]
    pub fn has_any(self, aspects: u8) -> bool {
        self.0 & aspects != 0
    }
}

impl Reading<'_> {
    /// One of the constants of [`Aspects`].
    pub fn get_aspect(self) -> u8 {
        match self {
            Reading::Ids { .. } => Aspects::IDS,
            Reading::Time(_) => Aspects::TIME,
            Reading::Level(_) => Aspects::LEVEL,
            Reading::Service(_) => Aspects::SERVICE,
            Reading::Continuation => Aspects::BOUNDARY,
        }
    }
}

impl Alternative<'_> {
    /// Names the doubt, and the setting that removes it.
    pub fn describe(&self) -> String {
        let doubt = match self.reading {
            Reading::Ids { .. } => "an event has several candidates for its trace or request ID",
            Reading::Time(_) => "an event has several candidates for its time",
            Reading::Level(_) => "an event has several candidates for its level",
            Reading::Service(_) => "an event has several candidates for its service",
            Reading::Continuation => "a line may be an event or the rest of an earlier one",
        };
        match self.setting {
            Some(setting) => format!("{doubt}; set `{setting}` in its source"),
            None => doubt.into(),
        }
    }
}

impl<'a> Event<'a> {
    #[inline]
    pub fn is_undecided(&self) -> bool {
        !self.alternatives.is_empty()
    }

    #[inline]
    pub fn has_undecided_ids(&self) -> bool {
        (self.alternatives.iter())
            .any(|alternative| matches!(alternative.reading, Reading::Ids { .. }))
    }

    /// This event under `reading`. [`Reading::Continuation`] changes nothing.
    pub fn apply_reading(&self, reading: Reading<'a>) -> Event<'a> {
        let mut event = Event {
            frame: self.frame.clone(),
            ..*self
        };
        match reading {
            Reading::Ids {
                trace_id,
                request_id,
            } => {
                (event.trace_id, event.has_trace_id) =
                    (trace_id.or(request_id), trace_id.is_some());
                (event.request_id, event.more_trace_ids) = (request_id, &[]);
            }
            Reading::Time(time) => event.time = time,
            Reading::Level(level) => event.level = level,
            Reading::Service(service) => event.service = service,
            Reading::Continuation => {}
        }
        event
    }
}

impl<'a> Record<'a> {
    pub fn may_be_continuation(&self) -> bool {
        (self.alternatives.iter()).any(|other| other.reading == Reading::Continuation)
    }

    /// Call it once for each other reading. A marked record gets no skeleton. If the same text with other digits would
    /// be marked and this one is not, set [`Record::depends_on_digits`].
    #[cold]
    pub fn mark_undecided(&mut self, reading: Reading<'a>, setting: Option<&'static str>) {
        self.depends_on_digits = true;
        self.alternatives.push(Alternative { reading, setting });
    }
}
