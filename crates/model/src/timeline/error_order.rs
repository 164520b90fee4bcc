//! Finds the errors that no other one is proven to precede.
//!
//! File order and the bounds of two times are proof. So is a proven call, whose callee's error precedes its caller's.
//! Nesting by time and the shifts of a timeline are none.

use super::OutlineEvent;
use super::clocks::EventTime;
use super::recovery::Timeline;
use super::spans::TreeSpan;
use foldhash::{HashMap, HashSet};
use insitu_query::time::MILLISECOND;
use insitu_query::{Micros, Resolution};

/// All `usize` arguments and results are indexes into [`Timeline::lines`].
pub(super) struct ErrorOrder<'a> {
    timeline: Timeline<'a>,
    /// By line: when it was written. For one that is dated at the start of what it reports, the end of that.
    times: HashMap<usize, EventTime>,
    /// By span: a span that is proven to be its ancestor, or that has its ID.
    ancestors: Vec<Option<usize>>,
    /// All spans, each before its entry in `ancestors`.
    bottom_up: Vec<usize>,
}

impl<'a> ErrorOrder<'a> {
    pub fn new(timeline: Timeline<'a>, errors: &[usize]) -> ErrorOrder<'a> {
        let spans = &timeline.tree.spans;
        let get_end = |index: &usize| (*index, timeline.bound_range(*index).1);
        let mut ancestors = Vec::from_iter(spans.iter().map(TreeSpan::get_proven_ancestor));
        let mut bottom_up = timeline.tree.list_top_down();
        bottom_up.reverse();
        if let Some((root, callees)) = find_root_calls(timeline) {
            (callees.into_iter()).for_each(|callee| ancestors[callee] = Some(root));
            bottom_up.sort_by_key(|span| *span == root);
        }
        ErrorOrder {
            timeline,
            times: errors.iter().map(get_end).collect(),
            ancestors,
            bottom_up,
        }
    }

    /// Those of the ascending `errors` at which the failure may have begun. There is one, unless `errors` is empty.
    pub fn list_candidates(&self, errors: &[usize]) -> Vec<usize> {
        let mut queues = HashSet::default();
        let mut heads = errors.to_vec();
        heads.retain(|error| queues.insert(get_queue(&self.timeline.lines[*error])));
        if heads.len() < 2 {
            return heads;
        }
        let earliest = self.list_earliest(&heads);
        let callee_errors = self.list_callee_errors(errors);
        let find_cause = |error: &usize| {
            let callee_error = callee_errors[self.timeline.tree.line_spans[*error]];
            callee_error.filter(|cause| self.is_caused_by(*error, *cause))
        };
        let mut candidates = earliest.clone();
        candidates
            .retain(|it| find_cause(it).is_none() && !self.reports_proxied_error(*it, errors));
        // Timestamps that contradict the calls, or each other, leave none.
        if candidates.is_empty() {
            candidates.extend(earliest.iter().filter_map(find_cause));
            candidates.extend(if earliest.is_empty() { heads } else { earliest });
        }
        // A logger with two handlers writes one record to two files.
        let mut records = HashSet::default();
        candidates.retain(|error| {
            let line = &self.timeline.lines[*error];
            let operation = self.timeline.texts.read_evidence(line.index).operation;
            records.insert((line.node, line.service, line.span, line.time, operation))
        });
        candidates
    }

    /// Those of `heads` that the clocks put after no other. Each is the first error of its queue.
    fn list_earliest(&self, heads: &[usize]) -> Vec<usize> {
        let lines = self.timeline.lines;
        let get_logged_end = |head: &&usize| self.times[*head].logged.1;
        let get_measured_end = |head: &usize| Some((self.times[head].measured?.1, *head));
        let first_logged = heads.iter().min_by_key(get_logged_end).copied();
        let first_measured = heads.iter().filter_map(get_measured_end).min();
        let mut earliest = Vec::new();
        for node_heads in heads.chunk_by(|left, right| lines[*left].node == lines[*right].node) {
            let first_local = node_heads.iter().min_by_key(get_logged_end).copied();
            let firsts = [first_logged, first_measured.map(|it| it.1), first_local];
            earliest.extend(node_heads.iter().filter(|head| {
                !(firsts.iter().flatten()).any(|first| self.is_before(*first, **head))
            }));
        }
        earliest
    }

    /// By span: the one of `errors` in its proven descendants that may be the earliest.
    fn list_callee_errors(&self, errors: &[usize]) -> Vec<Option<usize>> {
        let choose_earlier = |left: Option<usize>, right: Option<usize>| {
            let get_start = |error: &usize| {
                let time = self.times[error];
                time.measured.unwrap_or(time.logged).0
            };
            left.into_iter().chain(right).min_by_key(get_start)
        };
        let tree = self.timeline.tree;
        let get_id_group = |span: usize| tree.logged.line_spans[tree.spans[span].first_line];
        let mut subtree_errors = vec![None; self.ancestors.len()];
        for error in errors {
            let own_error = &mut subtree_errors[tree.line_spans[*error]];
            *own_error = choose_earlier(*own_error, Some(*error));
        }
        let mut callee_errors = vec![None; self.ancestors.len()];
        for &span in &self.bottom_up {
            if let Some(ancestor) = self.ancestors[span] {
                let may_be_caller =
                    tree.spans[span].is_inferred() && get_id_group(span) == get_id_group(ancestor);
                let error = if may_be_caller {
                    callee_errors[span]
                } else {
                    subtree_errors[span]
                };
                callee_errors[ancestor] = choose_earlier(callee_errors[ancestor], error);
                subtree_errors[ancestor] =
                    choose_earlier(subtree_errors[ancestor], subtree_errors[span]);
            }
        }
        callee_errors
    }

    fn is_before(&self, error: usize, other: usize) -> bool {
        let [line, other_line] = [error, other].map(|index| &self.timeline.lines[index]);
        match get_queue(line) == get_queue(other_line) {
            true => line.position < other_line.position,
            false => self.times[&error].is_certainly_before(&self.times[&other]),
        }
    }

    /// `cause` is in a descendant of the span of `error`. A call that fits between `error` and a later event of that
    /// span may be its cleanup.
    fn is_caused_by(&self, error: usize, cause: usize) -> bool {
        let Timeline { tree, schedule, .. } = self.timeline;
        let [caller, callee] = [error, cause].map(|it| schedule.extents[tree.line_spans[it]]);
        let may_be_cleanup = schedule.times[error] < callee.0
            && callee.1 < caller.1
            && !self.is_before(cause, error);
        !self.is_before(error, cause) && !may_be_cleanup
    }

    /// Whether `error` is a proxy's, for a request that encloses another of `errors`.
    fn reports_proxied_error(&self, error: usize, errors: &[usize]) -> bool {
        let Timeline { lines, tree, .. } = self.timeline;
        let is_enclosed = |length: Option<Micros>, other: usize| {
            let (start, end) = tree.spans[tree.line_spans[other]].extent;
            // Durations are often rounded to milliseconds.
            let is_shorter = match lines[other].is_from_proxy {
                true => (length.zip(lines[other].duration))
                    .is_some_and(|(length, other)| other.length + MILLISECOND < length),
                false => length.is_none_or(|length| end - start <= length + MILLISECOND),
            };
            is_shorter && !self.is_before(error, other)
        };
        let length = lines[error].duration.map(|duration| duration.length);
        lines[error].is_from_proxy && errors.iter().any(|other| is_enclosed(length, *other))
    }
}

/// File order holds among the lines with equal results.
fn get_queue(line: &OutlineEvent) -> (u32, u32, u16) {
    let socket = match line.resolution {
        Resolution::Queued(queue) => queue.get_socket(),
        _ => 0,
    };
    (line.node, line.stream, socket)
}

/// The trace's root span, and the spans without a logged parent that are proven to be below it.
///
/// The root is the one span whose ID is the trace's. Otherwise it is the one span with the trace's context that names no
/// parent. Otherwise it is the span during which all others certainly began.
fn find_root_calls(timeline: Timeline<'_>) -> Option<(usize, Vec<usize>)> {
    let Timeline { lines, tree, .. } = timeline;
    let spans = &tree.spans;
    let get_line = |span: usize| &lines[spans[span].first_line];
    let is_top = |span: &usize| spans[*span].get_proven_ancestor().is_none();
    let tops = Vec::from_iter((0..spans.len()).filter(is_top));
    let names_parent = |span: usize| spans[span].parent_id_line.is_some();
    let find_only = |test: &dyn Fn(usize) -> bool| {
        let mut found = tops.iter().copied().filter(|span| test(*span));
        found.next().filter(|_| found.next().is_none())
    };
    let list_callees = |root: usize, test: &dyn Fn(usize) -> bool| {
        let callees = tops.iter().copied().filter(|it| *it != root && test(*it));
        (root, Vec::from_iter(callees))
    };
    if let Some(root) = find_only(&|span| get_line(span).is_root && !names_parent(span)) {
        let is_traced = |span: usize| spans[span].has_id || names_parent(span);
        return Some(list_callees(root, &is_traced));
    }
    let is_parentless = |span: usize| !names_parent(span) && !get_line(span).is_linked;
    if let Some(root) = find_only(&is_parentless).filter(|root| spans[*root].has_id) {
        let is_nested = |span: usize| names_parent(span) && spans[span].parent.is_some();
        return Some(list_callees(root, &is_nested));
    }
    let is_proxy = |span: usize| get_line(span).is_from_proxy;
    let is_outermost = |span: usize| !is_proxy(span) && spans[span].parent.is_none_or(is_proxy);
    let root = find_only(&is_outermost)?;
    let get_start = |span: usize| timeline.bound_range(spans[span].first_line).0;
    let last_line = tree.line_spans.iter().rposition(|span| *span == root)?;
    let (root_start, root_end) = (get_start(root), timeline.bound_range(last_line).1);
    let mut others = (0..spans.len()).filter(|span| *span != root && !is_proxy(*span));
    let is_within = |start: EventTime| {
        root_start.is_certainly_before(&start) && start.is_certainly_before(&root_end)
    };
    (others.all(|span| is_within(get_start(span))))
        .then(|| list_callees(root, &|span| !is_proxy(span)))
}
