//! Stitches one trace's lines from many streams into a timeline.
//!
//! Clocks differ between nodes, so logged times are only a start. All steps work on an `outline`, whose events have no text.
//! `spans` groups the lines by span, `clocks`
//! corrects each node's times, `nesting` finds the parents that the logs do not name, `merge` orders the lines, and
//! `first_error` finds where a failure began, among the errors that `recovery` leaves and that `error_order` puts after no other.

mod access_lines;
mod ambiguous_duration;
mod clocks;
mod error_order;
mod event;
mod evidence;
mod first_error;
mod logged_duration;
mod merge;
mod named_spans;
mod nesting;
mod outline;
mod proxies;
mod recovery;
mod span_durations;
mod spans;
mod undecided;
mod unnamed_lines;

pub use access_lines::{STATUS_NAMES, get_event_resolution, has_server_error_status};
pub use ambiguous_duration::find_duration_readings;
pub use clocks::NodeClock;
pub use event::{EventTexts, OutlineEvent, SpanKey, has_root_span_id, hash_service};
pub use evidence::RecoveryEvidence;
pub use logged_duration::{LoggedDuration, find_logged_duration};
pub use named_spans::{list_named_spans, list_traceparents};
pub use outline::{Findings, GetClock, Outline, OutlineSpan, TraceSpans};
pub use proxies::is_proxy;
pub use recovery::shows_progress;
pub use span_durations::SpanDuration;
pub use undecided::{Doubt, UndecidedLines};

use crate::record::{Line, Placement, Span};
use compact_str::CompactString;
use insitu_query::{Level, Micros};

/// Synchronized clocks differ by up to this much, so the events of an ordinary callee can lie this far outside its caller's.
pub const MAX_ORDINARY_OVERHANG: Micros = 10 * insitu_query::time::MILLISECOND;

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
    let (events, nodes) = list_outline_events(&lines);
    let get_clock = |node: u32, time| get_clock(&nodes[node as usize], time);
    let outline = Outline::new(events, &get_clock);
    let mut order = outline.order_events();
    let texts = LineTexts {
        lines: &lines,
        get_evidence,
    };
    let findings = outline.examine_order(&order, &texts, true);
    let Outline {
        events,
        tree,
        schedule,
        ..
    } = outline;
    let (spans, span_indexes) = tree.list_spans((&lines, &events), &order, &schedule);
    let start = schedule.get_start();
    for (index, event) in events.iter().enumerate() {
        let first_errors = &findings.first_errors;
        lines[event.index as usize].placement = Placement {
            span: span_indexes[tree.line_spans[index]],
            offset: schedule.times[index] - start,
            is_first_error: first_errors.last() == Some(&event.index),
            may_be_first_error: first_errors.len() > 1 && first_errors.contains(&event.index),
            has_undecided_parent: false,
        };
    }
    for index in findings.undecided_parents {
        lines[index as usize].placement.has_undecided_parent = true;
    }
    (order.iter_mut()).for_each(|index| *index = events[*index].index as usize);
    permute(&mut lines, order);
    (lines, spans)
}

/// The spans that [`stitch_timeline`] gives `lines`, with their indexes as those of the events.
pub fn list_trace_spans(
    lines: &[Line],
    get_clock: &dyn Fn(&str, Micros) -> NodeClock,
) -> TraceSpans {
    let (events, nodes) = list_outline_events(lines);
    Outline::new(events, &|node, time| get_clock(&nodes[node as usize], time)).list_spans()
}

/// Also returns the name of each [`OutlineEvent::node`].
fn list_outline_events(lines: &[Line]) -> (Vec<OutlineEvent>, Vec<CompactString>) {
    let list_runs = || lines.chunk_by(|left, right| left.key.node == right.key.node);
    let mut nodes = Vec::from_iter(list_runs().map(|run| run[0].key.node.clone()));
    nodes.sort_unstable();
    nodes.dedup();
    let mut events = Vec::with_capacity(lines.len());
    for run in list_runs() {
        let node = nodes.partition_point(|name| *name < run[0].key.node) as u32;
        let numbered = run.iter().zip(events.len() as u32..);
        events.extend(numbered.map(|(line, index)| OutlineEvent {
            index,
            node,
            ..OutlineEvent::from_line(line)
        }));
    }
    (events, nodes)
}

struct LineTexts<'a> {
    lines: &'a [Line],
    get_evidence: &'a dyn Fn(&Line) -> RecoveryEvidence,
}

impl EventTexts for LineTexts<'_> {
    fn shows_progress(&self, index: u32) -> bool {
        shows_progress(&self.lines[index as usize])
    }

    fn read_evidence(&self, index: u32) -> RecoveryEvidence {
        (self.get_evidence)(&self.lines[index as usize])
    }

    fn list_named_spans(&self, index: u32) -> Vec<SpanKey> {
        list_named_spans(&self.lines[index as usize]).collect()
    }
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

/// Moves the item at `order[i]` to index `i`, in place, since a large trace's lines take tens of megabytes.
fn permute<T>(items: &mut [T], mut order: Vec<usize>) {
    for start in 0..order.len() {
        let mut index = start;
        while order[index] != start {
            let source = std::mem::replace(&mut order[index], index);
            items.swap(index, source);
            index = source;
        }
        order[index] = index;
    }
}
