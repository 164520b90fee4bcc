//! The ranges that a snapshot has parsed, with their times and kinds of IDs.

use insitu_index::events::TimeRange;
use std::ops::Range;

/// A range that had never been parsed, and what a scan of this snapshot found in it.
pub struct ScannedRange {
    pub generation: u64,
    pub offsets: Range<u64>,
    pub times: TimeRange,
}
