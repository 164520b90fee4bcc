//! What an agent knows of an event from its source's settings and the rest of its file, and a parse of its text alone may not.

use compact_str::CompactString;
use insitu_formats::{Alternative, Event, Reading};
use insitu_query::Level;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ParseResult {
    /// False for a line from 0.4.0 or earlier, whose saved form also lacks its resolution.
    pub is_known: bool,
    /// The event has no trace ID, so that of the line's content is its request ID.
    pub has_lone_request_id: bool,
    /// `None` if it would be empty.
    pub details: Option<Box<ParseDetails>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ParseDetails {
    /// That of an event which also has a trace ID.
    pub request_id: Option<CompactString>,
    pub more_trace_ids: Vec<CompactString>,
    pub alternatives: Vec<OwnedAlternative>,
}

/// See [`Alternative`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnedAlternative {
    pub reading: OwnedReading,
    pub setting: Option<CompactString>,
}

/// A [`Reading`] that a parse of the event's frame alone finds. Each other one has given the saved result a gap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwnedReading {
    Ids {
        trace_id: Option<CompactString>,
        request_id: Option<CompactString>,
    },
    Level(Option<Level>),
    Service(Option<CompactString>),
}

/// An [`Alternative`] names its setting by a static string. There are only a few.
fn intern_setting(name: &str) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let mut names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
    let interned = (names.get(name).copied()).unwrap_or_else(|| name.to_owned().leak());
    names.insert(interned);
    interned
}

impl ParseResult {
    #[inline]
    pub fn from_event(event: &Event<'_>) -> ParseResult {
        let request_id = event.request_id.filter(|_| event.has_trace_id);
        let alternatives =
            Vec::from_iter(event.alternatives.iter().filter_map(OwnedAlternative::new));
        let has_details =
            request_id.is_some() || !event.more_trace_ids.is_empty() || !alternatives.is_empty();
        let create_details = || ParseDetails {
            request_id: request_id.map(CompactString::from_utf8_lossy),
            more_trace_ids: Vec::from_iter(
                (event.more_trace_ids.iter()).map(|id| CompactString::from_utf8_lossy(id)),
            ),
            alternatives,
        };
        ParseResult {
            is_known: true,
            has_lone_request_id: event.trace_id.is_some() && !event.has_trace_id,
            details: has_details.then(|| Box::new(create_details())),
        }
    }
}

impl OwnedAlternative {
    fn new(&Alternative { reading, setting }: &Alternative<'_>) -> Option<OwnedAlternative> {
        let copy_text = |text: Option<&[u8]>| text.map(CompactString::from_utf8_lossy);
        let reading = match reading {
            Reading::Ids {
                trace_id,
                request_id,
            } => OwnedReading::Ids {
                trace_id: copy_text(trace_id),
                request_id: copy_text(request_id),
            },
            Reading::Level(level) => OwnedReading::Level(level),
            Reading::Service(service) => OwnedReading::Service(copy_text(service)),
            Reading::Time(_) | Reading::Continuation => return None,
        };
        let setting = setting.map(Into::into);
        Some(OwnedAlternative { reading, setting })
    }
}

impl<'a> From<&'a OwnedAlternative> for Alternative<'a> {
    fn from(OwnedAlternative { reading, setting }: &'a OwnedAlternative) -> Alternative<'a> {
        let get_bytes = |text: &'a Option<CompactString>| text.as_deref().map(str::as_bytes);
        let reading = match reading {
            OwnedReading::Ids {
                trace_id,
                request_id,
            } => Reading::Ids {
                trace_id: get_bytes(trace_id),
                request_id: get_bytes(request_id),
            },
            OwnedReading::Level(level) => Reading::Level(*level),
            OwnedReading::Service(service) => Reading::Service(get_bytes(service)),
        };
        let setting = setting.as_deref().map(intern_setting);
        Alternative { reading, setting }
    }
}
