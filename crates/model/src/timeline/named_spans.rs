//! Finds the lines whose timeline depends on whether their `traceparent` was received or sent.
//!
//! A received header names the parent of its line's span, and a sent one a child.

use super::SpanKey;
use super::event::{SPAN_ID_DIGITS, hash_span_id};
use super::recovery::Timeline;
use crate::record::{Line, trim_span_id};
use foldhash::HashMap;
use memchr::memmem::Finder;
use std::cell::LazyCell;
use std::sync::LazyLock;

const VERSION: &[u8] = b"00-";
static VERSION_FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(VERSION));

/// The `traceparent` values of `line` that have its own trace ID, each up to the hyphen before its flags.
pub fn list_traceparents(line: &Line) -> impl Iterator<Item = &[u8]> {
    let (text, trace_id) = (line.content.get_text(), line.content.get_trace_id());
    trace_id.into_iter().flat_map(move |trace_id| {
        VERSION_FINDER.find_iter(text).filter_map(move |start| {
            let length = VERSION.len() + trace_id.len() + SPAN_ID_DIGITS + 2;
            let value = text.get(start..start + length)?;
            let rest = value[VERSION.len()..].strip_prefix(trace_id.as_bytes())?;
            (rest.starts_with(b"-") && rest.ends_with(b"-")).then_some(value)
        })
    })
}

/// The spans that the `traceparent` values of `line` name.
pub fn list_named_spans(line: &Line) -> impl Iterator<Item = SpanKey> {
    list_traceparents(line).map(|traceparent| {
        let id = &traceparent[traceparent.len() - SPAN_ID_DIGITS - 1..][..SPAN_ID_DIGITS];
        hash_span_id(trim_span_id(id))
    })
}

/// The lines of spans without a logged parent that name a span of another node, which the other reading would reorder.
pub(super) fn list_undecided_lines(timeline: Timeline<'_>) -> Vec<usize> {
    let Timeline {
        lines,
        order,
        tree,
        schedule,
        texts,
        ..
    } = timeline;
    // By span ID: the position in `order` of its first event, and that event's span.
    let first_events = LazyCell::new(|| {
        let events = order.iter().enumerate().rev();
        HashMap::from_iter(events.filter_map(|(position, &index)| {
            let span_id = lines[index].span?;
            Some((span_id, (position, tree.line_spans[index])))
        }))
    });
    let is_undecided = |index: usize, named_span: SpanKey| {
        let span_id = lines[index].span?;
        let (named_position, named_index) = *first_events.get(&named_span)?;
        let own_index = tree.line_spans[index];
        let [own, named] = [own_index, named_index].map(|span| &tree.spans[span]);
        let parent_id = (named.parent_id_line).and_then(|line| lines[line].parent);
        if named.node == own.node || parent_id == Some(span_id) {
            return None;
        }
        if named_position > first_events[&span_id].0 {
            return Some(true);
        }
        // The earlier span may be a child on a slow clock, unless it has another parent or is too long or too early.
        let [(own_start, own_end), (start, end)] =
            [own_index, named_index].map(|span| schedule.extents[span]);
        let slack = own.resolution.max(named.resolution).as_micros() - 1;
        let is_longer = own.has_duration && end - start > own_end - own_start + slack;
        let max_lead = schedule.get_tolerance(own.node, named.node) + slack;
        Some(parent_id.is_none() && !is_longer && own_start - start <= max_lead && max_lead > 0)
    };
    let has_undecided_header = |index: &usize| {
        let span = &tree.spans[tree.line_spans[*index]];
        span.has_id
            && span.parent_id_line.is_none()
            && (texts.list_named_spans(lines[*index].index).into_iter())
                .any(|it| is_undecided(*index, it) == Some(true))
    };
    (0..lines.len()).filter(has_undecided_header).collect()
}
