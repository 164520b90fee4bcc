//! The rows of one block, for a selection that takes matches from the index itself.

use crate::snapshot::log_file::LogFile;
use insitu_index::block::{Block, Rows};
use insitu_index::dictionary::Dictionary;
use insitu_query::pattern::StepMask;

/// A row, and the steps that it matches.
#[derive(Clone, Copy, Default)]
pub struct RowMatch {
    pub row: u32,
    pub steps: StepMask,
}

pub struct BlockRows<'a> {
    pub file: &'a LogFile,
    pub segment_id: u64,
    pub dictionary: &'a Dictionary,
    pub block: &'a Block,
    pub rows: &'a Rows,
}
