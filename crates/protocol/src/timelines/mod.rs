//! The way of a trace's lines from the nodes to its record.
//!
//! A node encodes lines into text frames (`lines`). Relays and the coordinator forward those without decoding them,
//! and the coordinator adds a [`TimelinePage`]. The client decodes them, and marks and stitches each trace.

mod columns;
mod lines;
mod matcher;
mod runs;
mod tokens;

pub(crate) use columns::merge_columns;
pub use lines::{
    LineFormat, LineWriter, TraceSize, get_trace_event, is_unpaired, measure_line, visit_lines,
};
pub use matcher::Matcher;

use crate::{ResumeCursor, tag_struct};
use insitu_join::{Match, TraceEvent, Winner};
use insitu_query::time::Window;
use std::collections::BTreeMap;

/// What the client needs besides the lines, to build the records of some traces.
pub struct TimelinePage {
    /// In the result's order. The frames may also hold lines of other traces, which are ignored.
    pub winners: Vec<Winner>,
    /// By fingerprint, for a trace whose own ID is on none of its lines.
    pub names: BTreeMap<u64, String>,
    /// That of the join, with the clocks of all nodes.
    pub matcher: Matcher,
    /// See [`insitu_model::record::Trace::is_whole`].
    pub is_whole: bool,
    /// Not empty if only deleted logs keep `is_whole` false. A timeline that overlaps none of these times is then whole.
    pub deleted_times: Vec<Window>,
    /// Set if the lines are only a sample of one trace's.
    pub sample: Option<SampledMatch>,
    /// Only the traces after it are returned.
    pub cursor: Option<ResumeCursor>,
    /// Only this many are returned, since `winners` includes the ties of the last one.
    pub max_count: u64,
    /// The numbers of the groups of frames that hold the lines.
    pub line_groups: Vec<u32>,
    /// The groups that a later page may refer to.
    pub kept_groups: Vec<u32>,
    /// Only some nodes' snapshots reach these times, so a timeline with a line in them is not whole.
    pub late_window: Option<Window>,
}
tag_struct!(TimelinePage {
    1: winners,
    2: names,
    3: matcher,
    4: is_whole,
    5: sample,
    6: cursor,
    7: max_count,
    8: line_groups,
    9: kept_groups,
    10: late_window,
    30: deleted_times,
});

/// For a trace that is too large to fetch whole: one match among all its events.
#[derive(Clone, Default)]
pub struct SampledMatch {
    /// The events that `found` has the indexes of.
    pub events: Vec<TraceEvent>,
    pub found: Option<Match>,
}
tag_struct!(SampledMatch {
    1: events,
    2: found
});
