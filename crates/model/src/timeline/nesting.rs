//! Infers the parent of a span whose logs name none, or one without events, such as OpenTelemetry's client span.

use super::OutlineEvent;
use super::clocks::Schedule;
use super::spans::{ParentProof, SpanTree, TreeSpan};
use insitu_query::Micros;
use std::cmp::Reverse;

/// Gives parents to the roots of `tree`. Returns whether one of them lies outside its new parent, so that the clocks
/// must be fitted again.
pub(super) fn infer_parents(
    lines: &[OutlineEvent],
    tree: &mut SpanTree,
    schedule: &Schedule,
) -> bool {
    if tree
        .spans
        .iter()
        .filter(|span| span.parent.is_none())
        .count()
        < 2
    {
        return false;
    }
    let mut spans = tree.list_top_down();
    // The extent of each span together with its descendants.
    let mut hulls = schedule.extents.clone();
    for span in spans.iter().rev() {
        if let Some(parent) = tree.spans[*span].parent {
            let (start, end) = hulls[*span];
            hulls[parent] = (hulls[parent].0.min(start), hulls[parent].1.max(end));
        }
    }
    extend_first_proxy(tree, &mut hulls);
    // The sort is stable, so every parent stays before its children, and nesting under an earlier span makes no cycle.
    let is_root = |span: &TreeSpan| lines[span.first_line].is_root && span.parent_id_line.is_none();
    let is_outer = |span: &TreeSpan| span.parent.is_none() && (span.is_proxy || is_root(span));
    spans.sort_by_key(|span| {
        let (start, end) = hulls[*span];
        (start, Reverse(end), !is_outer(&tree.spans[*span]))
    });
    nest_in_containing_spans(tree, &spans, &hulls, is_root);
    // Without any logged parent, nothing tells a skewed callee from a later sibling.
    let has_parent_ids = tree.spans.iter().any(|span| span.parent_id_line.is_some());
    let has_root = tree.spans.iter().any(is_root);
    let may_be_root = |span: &TreeSpan| match has_root {
        true => is_root(span),
        false => has_parent_ids && span.has_id && span.parent_id_line.is_none(),
    };
    nest_in_request_span(tree, schedule, &hulls, may_be_root)
        | nest_in_request_span(tree, schedule, &hulls, |span| span.is_proxy)
}

/// Extends the hull of a proxy that begins the trace to the ends of the traced roots that begin during its request. Its
/// upstream outlasts it after a timeout, and by a millisecond if it truncates its start and its duration.
fn extend_first_proxy(tree: &SpanTree, hulls: &mut [(Micros, Micros)]) {
    let roots = (0..tree.spans.len()).filter(|span| tree.spans[*span].parent.is_none());
    let proxies = roots.clone().filter(|span| tree.spans[*span].is_proxy);
    let Some(proxy) = proxies.min_by_key(|span| (hulls[*span].0, Reverse(hulls[*span].1))) else {
        return;
    };
    let (start, end) = hulls[proxy];
    if roots.clone().all(|span| hulls[span].0 >= start) {
        let upstreams = roots.filter(|span| tree.spans[*span].has_id && hulls[*span].0 < end);
        hulls[proxy].1 = upstreams.map(|span| hulls[span].1).fold(end, Micros::max);
    }
}

/// Nests each root under the latest of `sorted_spans` that contains it. A span for which `is_trace_root` is true
/// is below no span with an ID.
fn nest_in_containing_spans(
    tree: &mut SpanTree,
    sorted_spans: &[usize],
    hulls: &[(Micros, Micros)],
    is_trace_root: impl Fn(&TreeSpan) -> bool,
) {
    let mut open_spans: Vec<(usize, Micros)> = Vec::new();
    for index in sorted_spans.iter().copied() {
        let (start, end) = hulls[index];
        while open_spans.pop_if(|(_, open_end)| *open_end < end).is_some() {}
        let parent = (open_spans.last().map(|(parent, _)| *parent))
            .filter(|parent| !(tree.spans[*parent].has_id && is_trace_root(&tree.spans[index])));
        let span = &mut tree.spans[index];
        if span.parent.is_none() {
            span.parent = parent;
            span.proof = ParentProof::Inferred;
        }
        if start < end {
            let slack = if span.is_coarse() {
                0
            } else {
                span.resolution.as_micros() - 1
            };
            open_spans.push((index, end + slack));
        }
    }
}

/// Nests the roots that only a clock error keeps outside the request's own span, which is the longest one for which
/// `is_candidate` is true.
fn nest_in_request_span(
    tree: &mut SpanTree,
    schedule: &Schedule,
    hulls: &[(Micros, Micros)],
    is_candidate: impl Fn(&TreeSpan) -> bool,
) -> bool {
    let get_length = |span: usize| hulls[span].1 - hulls[span].0;
    let candidates = (0..tree.spans.len()).filter(|index| is_candidate(&tree.spans[*index]));
    let request = candidates.max_by_key(|span| get_length(*span));
    let Some(request) = request.filter(|span| get_length(*span) > 0) else {
        return false;
    };
    let root = std::iter::successors(Some(request), |span| tree.spans[*span].parent).last();
    let request_node = tree.spans[request].node;
    // A span without an ID may be queued work, unless the trace has already shown that clocks differ.
    let has_skew = schedule.has_shifts();
    let mut is_changed = false;
    for (index, span) in tree.spans.iter_mut().enumerate() {
        let distance = (hulls[request].0 - hulls[index].0).max(hulls[index].1 - hulls[request].1);
        if span.parent.is_none()
            && Some(index) != root
            && (span.has_id || span.is_request_handler || has_skew)
            && get_length(index) <= get_length(request)
            && distance <= schedule.get_tolerance(span.node, request_node)
        {
            span.parent = Some(request);
            span.proof = ParentProof::Inferred;
            is_changed = true;
        }
    }
    is_changed
}
