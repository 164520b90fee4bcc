//! Stitches one trace's lines from many streams into a timeline.
//!
//! Clocks differ between nodes, so logged times are only a start. `spans` groups the lines by span, `clocks`
//! corrects each node's times, `nesting` finds the parents that the logs do not name, `merge` orders the lines, and
//! `first_error` finds where a failure began, among the errors that `recovery` leaves.

mod ambiguous_duration;
mod clocks;
mod evidence;
mod first_error;
mod logged_duration;
mod merge;
mod named_spans;
mod nesting;
mod proxies;
mod recovery;
mod spans;
mod undecided;

pub use ambiguous_duration::find_duration_readings;
pub use clocks::NodeClock;
pub use evidence::RecoveryEvidence;
pub use logged_duration::{LoggedDuration, find_logged_duration};
pub use named_spans::list_traceparents;
pub use proxies::is_proxy;
pub use recovery::shows_progress;
pub use undecided::UndecidedLines;

use crate::record::{Line, Placement, Span};
use crate::store::get_log_id;
use clocks::Schedule;
use first_error::list_first_error_lines;
use insitu_query::{Level, Micros};
use recovery::Timeline;
use spans::SpanTree;

/// Merges `lines`, given in any order, so that each stream keeps file order and a parent span's first
/// event precedes its children's unless file order forbids it. Sets each line's [`Placement`], and also returns the
/// spans in pre-order. `get_clock` takes a node's name and the time of one of its lines.
pub fn stitch_timeline(
    lines: Vec<Line>,
    get_clock: &dyn Fn(&str, Micros) -> NodeClock,
) -> (Vec<Line>, Vec<Span>) {
    stitch_outline(lines, get_clock, &RecoveryEvidence::read)
}

/// [`stitch_timeline`] for lines without their text, from which `get_evidence` has been read before.
pub fn stitch_outline(
    mut lines: Vec<Line>,
    get_clock: &dyn Fn(&str, Micros) -> NodeClock,
    get_evidence: &dyn Fn(&Line) -> RecoveryEvidence,
) -> (Vec<Line>, Vec<Span>) {
    lines.sort_unstable_by(|left, right| get_file_position(left).cmp(&get_file_position(right)));
    let order = merge::interleave_overlapping_streams(&lines);
    permute_lines(&mut lines, order);
    let mut tree = SpanTree::build(&lines);
    let mut schedule = Schedule::new(&lines, &tree, get_clock);
    if nesting::infer_parents(&mut tree, &schedule) {
        schedule.fit_children(&lines, &tree);
    }
    // A span that was shifted to its parent's start follows that parent.
    let depths = tree.list_depths();
    let line_times = schedule.times.iter().zip(&tree.line_spans);
    let ranks = Vec::from_iter(line_times.map(|(time, span)| (*time, depths[*span])));
    let order = merge::merge_streams(&lines, &ranks, &tree.logged);
    let (spans, span_indexes) = tree.list_spans(&lines, &order, &schedule);
    let timeline = Timeline {
        lines: &lines,
        order: &order,
        tree: &tree,
        schedule: &schedule,
        get_evidence,
    };
    let first_errors = list_first_error_lines(timeline, get_clock);
    let undecided_lines = named_spans::list_undecided_lines(timeline);
    let line_spans = tree.line_spans;
    let start = schedule.get_start();
    for (index, line) in lines.iter_mut().enumerate() {
        line.placement = Placement {
            span: span_indexes[line_spans[index]],
            offset: schedule.times[index] - start,
            is_first_error: first_errors.last() == Some(&index),
            may_be_first_error: first_errors.len() > 1 && first_errors.contains(&index),
            has_undecided_parent: undecided_lines.binary_search(&index).is_ok(),
        };
    }
    permute_lines(&mut lines, order);
    (lines, spans)
}

/// Places the events of a result that was saved without offsets, at their logged times.
pub fn place_as_logged(lines: &mut [Line], spans: &mut [Span]) {
    let start = lines.iter().map(|line| line.key.time).min().unwrap_or(0);
    let mut span_indexes = foldhash::HashMap::default();
    for (span, index) in spans.iter_mut().zip(0..) {
        span.offset = span.start - start;
        span.duration = Some(span.end - span.start).filter(|duration| *duration > 0);
        let key = (span.span_id.as_deref()).ok_or((span.node.as_str(), span.service.as_str()));
        span_indexes.insert(key, index);
    }
    let errors = lines.iter().filter(|line| is_error(line));
    let first_error = errors.map(|line| &line.key).min().cloned();
    let placements = Vec::from_iter(lines.iter().map(|line| {
        let source = (line.key.node.as_str(), line.content.get_service());
        let span = span_indexes.get(&line.content.get_span_id().ok_or(source));
        Placement {
            span: span.copied().unwrap_or(0),
            offset: line.key.time - start,
            is_first_error: first_error.as_ref() == Some(&line.key),
            ..Placement::default()
        }
    }));
    for (line, placement) in lines.iter_mut().zip(placements) {
        line.placement = placement;
    }
}

fn is_error(line: &Line) -> bool {
    line.level >= Some(Level::Error)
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
    (
        &line.key.node,
        get_log_id(line.stream),
        line.stream,
        line.position,
        line.key.id,
    )
}
