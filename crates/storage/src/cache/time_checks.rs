//! What the checks of a file's times have found, as the scan cache keeps it.

use crate::snapshot::stream::ambiguous_times::AmbiguousTimes;
use insitu_formats::{Micros, YearStart};
use insitu_query::time::Window;

/// The result of sampling a file at one modification time.
#[derive(Clone, Copy)]
pub struct YearCheck {
    pub modified: Micros,
    pub year_start: Option<YearStart>,
    /// Contains both readings of the events whose year is undecided, and the offset before which those start.
    pub ambiguous_events: Option<(Window, u64)>,
}

/// The pass in which a file starts.
#[derive(Clone, Copy)]
pub enum Pass {
    First,
    Second,
    Undecided,
}

/// A last timestamp that is a zone's offset away from its time of writing.
#[derive(Clone)]
pub struct WrongZone {
    pub detail: String,
    /// Of all files of the stream. `None` if a copy of the file, or later output without a timestamp, explains it too.
    pub times: Option<AmbiguousTimes>,
    /// How much later the events are in the other zone.
    pub shift: Micros,
}
