//! Stitches one trace's lines from many streams into a timeline.

use crate::record::{Line, Span};

/// Merges `lines`, given in any order, so that each stream keeps file order and a parent span's first
/// event precedes its children's unless file order forbids it. Also returns the spans in pre-order.
pub fn stitch_timeline(_lines: Vec<Line>) -> (Vec<Line>, Vec<Span>) {
    todo!()
}
