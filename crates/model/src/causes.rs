//! The analyses that point to a cause: [`templates`] groups messages, and [`differences`] ranks the [`features`] that
//! set matches apart from a baseline.

pub mod differences;
pub mod features;
pub mod histogram;
pub mod masking;
pub mod merging;
pub mod templates;

use insitu_query::Micros;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// The default of [`Analysis::Compare::sample_size`] for a filter.
pub const DEFAULT_EVENT_SAMPLE: u32 = 5_000;
/// The default of [`Analysis::Compare::sample_size`] for a pattern.
pub const DEFAULT_TRACE_SAMPLE: u32 = 1_000;
pub const MAX_SAMPLE_SIZE: u32 = 20_000;

/// Replaces the lines of a search, or the timelines of a pattern query, by a summary of all matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Analysis {
    /// `insitu patterns`.
    Patterns {
        /// Lists only the templates whose first event in the window is at or after this.
        new_since: Option<Micros>,
        /// With `new_since`, also lists the templates whose own logs do not show that they were absent before it.
        includes_possible: bool,
    },
    /// `insitu compare`.
    Compare {
        /// A filter. `None` stands for the services of the matches.
        baseline: Option<String>,
        /// The number of events or traces to read of the matches, and of the baseline.
        sample_size: u32,
    },
    /// `insitu graph`.
    Graph,
}

/// Equals [`String::from_utf8_lossy`], and takes a fraction of its time for ASCII.
#[inline]
fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
}
