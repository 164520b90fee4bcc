//! What a build keeps of one event.

use crate::dictionary::Attributes;
use insitu_formats::Micros;

/// The index of the field that stands for all fields without an index of their own.
pub const ANONYMOUS_FIELD: usize = 0;

pub struct Row {
    /// From the start of the row's block.
    pub start: u32,
    /// An index into the collector's `patterns`, or `NO_PATTERN`.
    pub pattern: u32,
    pub time: Micros,
    pub fingerprint: u64,
    pub attributes: Attributes,
    /// The end of the row's range of the collector's `value_ids`.
    pub values_end: u32,
}
