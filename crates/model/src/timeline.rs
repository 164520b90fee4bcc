//! Stitches one trace's lines from many streams into a timeline.
//!
//! Clocks differ between nodes, so the lines are never sorted by time: streams are merged by their heads.

mod merge;
mod spans;

pub use spans::SpanKey;

use crate::record::{Line, Span};
use spans::SpanTree;

/// Merges `lines`, given in any order, so that each stream keeps file order and a parent span's first
/// event precedes its children's unless file order forbids it. Also returns the spans in pre-order.
pub fn stitch_timeline(mut lines: Vec<Line>) -> (Vec<Line>, Vec<Span>) {
    lines.sort_unstable_by(|left, right| get_file_position(left).cmp(&get_file_position(right)));
    let tree = SpanTree::build(&lines);
    let order = merge::merge_streams(&lines, &tree);
    let spans = tree.list_spans(&lines, &order);
    permute_lines(&mut lines, order);
    (lines, spans)
}

/// Moves the line at `order[i]` to index `i`, in place, since a large trace's lines take tens of megabytes.
fn permute_lines(lines: &mut [Line], mut order: Vec<usize>) {
    for start in 0..order.len() {
        let mut index = start;
        while order[index] != start {
            let source = std::mem::replace(&mut order[index], index);
            lines.swap(index, source);
            index = source;
        }
        order[index] = index;
    }
}

fn get_file_position(line: &Line) -> impl Ord + '_ {
    (&line.key.node, line.stream, line.position, line.key.id)
}
