//! Stitches one trace's lines from many streams into a timeline.
//!
//! Clocks differ between nodes, so logged times are only a start. `spans` groups the lines by span, `clocks`
//! corrects each node's times, `nesting` finds the parents that the logs do not name, `merge` orders the lines, and
//! `first_error` finds where a failure began.

mod ambiguous_duration;
mod clocks;
mod first_error;
mod logged_duration;
mod merge;
mod nesting;
mod proxies;
mod spans;

pub use ambiguous_duration::find_duration_readings;
pub use clocks::NodeClock;
pub use first_error::{ErrorEvent, find_evident_first_error};
pub use logged_duration::{LoggedDuration, find_logged_duration};
pub use proxies::is_proxy;

use crate::record::{Line, Placement, Span, trim_span_id};
use crate::store::get_log_id;
use clocks::Schedule;
use first_error::find_first_error;
use insitu_query::{Level, Micros};
use spans::SpanTree;
use xxhash_rust::xxh3::xxh3_64;

/// Merges `lines`, given in any order, so that each stream keeps file order and a parent span's first
/// event precedes its children's unless file order forbids it. Sets each line's [`Placement`], and also returns the
/// spans in pre-order. `get_clock` takes a node's name and the time of one of its lines.
pub fn stitch_timeline(
    mut lines: Vec<Line>,
    get_clock: &dyn Fn(&str, Micros) -> NodeClock,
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
    let first_error = find_first_error_line(&lines, &tree, &schedule, get_clock);
    let line_spans = tree.line_spans;
    let start = schedule.get_start();
    for (index, line) in lines.iter_mut().enumerate() {
        line.placement = Placement {
            span: span_indexes[line_spans[index]],
            offset: schedule.times[index] - start,
            is_first_error: first_error == Some(index),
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
        }
    }));
    for (line, placement) in lines.iter_mut().zip(placements) {
        line.placement = placement;
    }
}

fn is_error(line: &Line) -> bool {
    line.level >= Some(Level::Error)
}

/// `traces --by first_error` needs no timeline where the errors decide, so that rule comes first here too. Otherwise
/// the clocks are the fitted ones, and an error's parent is its nearest ancestor with an error.
fn find_first_error_line(
    lines: &[Line],
    tree: &SpanTree,
    schedule: &Schedule,
    get_clock: &dyn Fn(&str, Micros) -> NodeClock,
) -> Option<usize> {
    let indexes = Vec::from_iter((0..lines.len()).filter(|index| is_error(&lines[*index])));
    let mut errors = Vec::from_iter(indexes.iter().map(|index| {
        let line = &lines[*index];
        let hash_id = |id: &str| xxh3_64(trim_span_id(id.as_bytes()));
        ErrorEvent {
            time: line.get_range(line.key.time).1,
            resolution: line.resolution,
            clock: get_clock(&line.key.node, line.key.time),
            node: tree.spans[tree.line_spans[*index]].node as u32,
            stream: line.stream,
            position: line.position,
            span: line.content.get_span_id().map(hash_id),
            parent: line.content.get_parent_span_id().map(hash_id),
            duration: line.duration.map(|duration| duration.length),
            is_from_proxy: line.content.get_span_id().is_none()
                && (line.duration)
                    .is_some_and(|duration| is_proxy(duration, line.content.get_service())),
        }
    }));
    if errors.is_empty() {
        return None;
    }
    if let Some(error) = find_evident_first_error(&errors) {
        return Some(indexes[error]);
    }
    let mut has_error = vec![false; tree.spans.len()];
    for index in &indexes {
        has_error[tree.line_spans[*index]] = true;
    }
    let mut failed_ancestors = vec![None; tree.spans.len()];
    for span in tree.list_top_down() {
        if let Some(parent) = tree.spans[span].parent {
            failed_ancestors[span] = if has_error[parent] {
                Some(parent as u64)
            } else {
                failed_ancestors[parent]
            };
        }
    }
    for (error, index) in errors.iter_mut().zip(&indexes) {
        let span = tree.line_spans[*index];
        error.clock = schedule.get_fitted_clock(tree.spans[span].node);
        error.span = Some(span as u64);
        error.parent = failed_ancestors[span];
    }
    find_first_error(&errors).map(|error| indexes[error])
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
