//! Finds the blocks of a segment that have a match of a filter, from the index where it decides.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Projection, Selection};
use crate::query::sinks::DiscardingSink;
use crate::snapshot::log_file::LogFile;
use insitu_index::SegmentUse;
use insitu_index::block::Block;
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::BTreeSet;

/// Matches are recorded by pieces of a log of this size, which bounds the memory.
const PIECE_BYTES: u64 = 16 << 10;

/// The generation and the index of each piece with a match, or with the middle of a block that has one.
pub(super) struct MatchingBlocks(BTreeSet<(u64, u64)>);

impl MatchingBlocks {
    pub fn find(
        snapshot: &NodeSnapshot,
        used: &SegmentUse,
        (filter, window): (&Filter, Window),
    ) -> MatchingBlocks {
        let offsets = Mutex::new(BTreeSet::new());
        let add_offset = |file: &LogFile, offset: u64| {
            offsets
                .lock()
                .insert((file.content.generation.id, offset / PIECE_BYTES));
        };
        let selection = Selection {
            visit: Some(&|file, located| add_offset(file, located.locator.offset)),
            take_rows: Some(&|block_rows, matches| {
                if !std::mem::take(matches).is_empty() {
                    let range = block_rows.block.get_range();
                    add_offset(block_rows.file, range.start.midpoint(range.end));
                }
            }),
            needs_locators: true,
            ..Selection::from_filter(filter, window, Projection::default())
        };
        snapshot.select_from_segments([used].into_iter(), Vec::new, &selection, &DiscardingSink);
        MatchingBlocks(offsets.into_inner())
    }

    /// It can also be true for a neighbour of a block with a match.
    pub fn may_contain(&self, file: &LogFile, block: &Block) -> bool {
        let (generation, range) = (file.content.generation.id, block.get_range());
        let [first, last] =
            [range.start, range.end].map(|offset| (generation, offset / PIECE_BYTES));
        self.0.range(first..=last).next().is_some()
    }
}
