//! Finds the error at which a failure began.

use super::recovery::{Recovery, Timeline, find_recovered_errors};
use super::{GetClock, NodeClock};
use foldhash::HashMap;
use insitu_query::time::MILLISECOND;
use insitu_query::{Micros, Resolution};

/// An error with more failed spans between it and another is not taken for that one's callee without the timeline.
const MAX_EVIDENT_DEPTH: usize = 64;

/// Limits the work on a trace that recovers again and again.
const MAX_RECOVERY_COUNT: usize = 64;

/// The lines of the errors at which the failure may have begun. The last is the first error that the request shows no
/// recovery from. The others precede it, and what follows each of them may be a recovery or a cleanup.
pub(super) fn list_first_error_lines(
    timeline: Timeline<'_>,
    get_clock: GetClock<'_>,
) -> Vec<usize> {
    let lines = timeline.lines;
    let mut indexes = Vec::from_iter((0..lines.len()).filter(|index| lines[*index].is_error));
    let Some(mut origin) = find_origin(timeline, &indexes, get_clock) else {
        return Vec::new();
    };
    let mut origins = Vec::new();
    for _ in 0..MAX_RECOVERY_COUNT {
        let Some(Recovery {
            errors: mut recovered,
            is_proven,
        }) = find_recovered_errors(timeline, origin, &indexes)
        else {
            break;
        };
        origins.extend((!is_proven).then_some(origin));
        recovered.sort_unstable();
        indexes.retain(|index| recovered.binary_search(index).is_err());
        origin = find_origin(timeline, &indexes, get_clock).unwrap_or(origin);
    }
    // The clocks' error can put a callee's error first although its caller had failed before it began that call.
    let tree = timeline.tree;
    let is_error_left = |index: &usize| indexes.binary_search(index).is_ok();
    if let Some(earliest) = timeline.order.iter().copied().find(is_error_left) {
        let get_parent = |span: &usize| tree.spans[*span].parent;
        let mut callers = std::iter::successors(get_parent(&tree.line_spans[origin]), get_parent);
        if callers.any(|span| span == tree.line_spans[earliest])
            && find_recovered_errors(timeline, earliest, &indexes).is_some_and(|it| !it.is_proven)
        {
            origins.push(earliest);
        }
    }
    origins.push(origin);
    origins
}

/// The first of the errors at the lines `indexes`. If the logged spans and the measured clocks do not decide it, the
/// clocks are the fitted ones, and an error's parent is its nearest ancestor with an error.
fn find_origin(
    timeline: Timeline<'_>,
    indexes: &[usize],
    get_clock: GetClock<'_>,
) -> Option<usize> {
    let Timeline {
        lines,
        tree,
        schedule,
        ..
    } = timeline;
    let mut errors = Vec::from_iter(indexes.iter().map(|index| {
        let line = &lines[*index];
        ErrorEvent {
            time: line.get_range(line.time).1,
            resolution: line.resolution,
            clock: get_clock(line.node, line.time),
            node: tree.spans[tree.line_spans[*index]].node as u32,
            stream: line.stream,
            position: line.position,
            span: line.span.map(u64::from),
            parent: line.parent.map(u64::from),
            duration: line.duration.map(|duration| duration.length),
            is_from_proxy: line.is_from_proxy,
        }
    }));
    if errors.is_empty() {
        return None;
    }
    if let Some(error) = find_evident_first_error(&errors) {
        return Some(indexes[error]);
    }
    let mut has_error = vec![false; tree.spans.len()];
    for index in indexes {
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
    for (error, index) in errors.iter_mut().zip(indexes) {
        let span = tree.line_spans[*index];
        error.clock = schedule.get_fitted_clock(tree.spans[span].node);
        error.span = Some(span as u64);
        error.parent = failed_ancestors[span];
    }
    find_first_error(&errors).map(|error| indexes[error])
}

/// An event of one trace whose level is `error` or higher.
#[derive(Clone, Copy, Debug)]
struct ErrorEvent {
    /// By the node's clock. For an event that is dated at the start of what it reports, the end of that.
    time: Micros,
    resolution: Resolution,
    clock: NodeClock,
    node: u32,
    stream: u32,
    /// Increases in file order within the stream.
    position: u64,
    /// Any number that identifies the span within the trace.
    span: Option<u64>,
    /// The `span` of the caller.
    parent: Option<u64>,
    /// The duration that the event states.
    duration: Option<Micros>,
    /// By [`super::is_proxy`].
    is_from_proxy: bool,
}

impl ErrorEvent {
    fn get_earliest_time(&self) -> Micros {
        self.time.saturating_sub(self.clock.offset)
    }

    /// Ranking by this time keeps a proxy's whole-second timestamp behind the precise ones of that second.
    fn get_latest_time(&self) -> Micros {
        (self.get_earliest_time()).saturating_add(self.resolution.as_micros() - 1)
    }

    fn get_rank(&self) -> impl Ord + use<> {
        (
            self.get_latest_time(),
            self.node,
            self.stream,
            self.position,
        )
    }

    /// A proxy that took longer than `other` is not its callee. Durations are often rounded to milliseconds.
    fn is_enclosing_proxy(&self, other: &ErrorEvent) -> bool {
        let durations = self.duration.zip(other.duration);
        self.is_from_proxy && durations.is_some_and(|(own, other)| own > other + MILLISECOND)
    }

    fn is_certainly_before(&self, other: &ErrorEvent) -> bool {
        if (self.node, self.stream) == (other.node, other.stream) {
            return self.position < other.position;
        }
        let tolerance = self
            .clock
            .get_tolerance(other.clock, self.node == other.node);
        self.get_latest_time().saturating_add(tolerance) < other.get_earliest_time()
    }
}

/// The index of the first error, if `errors` decide it without the trace's other events: each other error is certainly
/// later, or is a calling span's or an enclosing proxy's and not certainly earlier.
/// `span` and `parent` are those that the errors log, and
/// `clock` is as measured. The result depends neither on the order of `errors` nor on the numbering of their nodes.
fn find_evident_first_error(errors: &[ErrorEvent]) -> Option<usize> {
    let mut parents: HashMap<u64, u64> = HashMap::default();
    for (span, parent) in (errors.iter()).filter_map(|error| error.span.zip(error.parent)) {
        let known_parent = parents.entry(span).or_insert(parent);
        *known_parent = parent.max(*known_parent);
    }
    let is_caller = |caller: &ErrorEvent, callee: &ErrorEvent| {
        let spans = std::iter::successors(callee.span, |span| parents.get(span).copied());
        (spans.skip(1).take(MAX_EVIDENT_DEPTH)).any(|span| Some(span) == caller.span)
    };
    let precedes = |index: usize, other_index: usize| {
        let [error, other] = [&errors[index], &errors[other_index]];
        error.is_certainly_before(other)
            || (!other.is_certainly_before(error)
                && (other.is_enclosing_proxy(error)
                    || (is_caller(other, error) && !is_caller(error, other))))
    };
    // Of two errors at most one precedes the other, so this finds the one that precedes all, if there is one.
    let first = (0..errors.len()).reduce(|first, index| match precedes(first, index) {
        true => first,
        false => index,
    })?;
    (0..errors.len())
        .all(|index| index == first || precedes(first, index))
        .then_some(first)
}

/// The index of the error that caused the others: the earliest by corrected time, unless one of its callees has an
/// error that the clocks do not prove to be later. The result does not depend on the order of `errors`.
fn find_first_error(errors: &[ErrorEvent]) -> Option<usize> {
    let mut callee_errors: HashMap<u64, Vec<usize>> = HashMap::default();
    for (index, error) in errors.iter().enumerate() {
        if let Some(parent) = error.parent {
            callee_errors.entry(parent).or_default().push(index);
        }
    }
    let mut first = find_earliest(errors, 0..errors.len())?;
    // Each span is visited once, so a cycle of parents ends.
    while let Some(callees) = (errors[first].span).and_then(|span| callee_errors.remove(&span)) {
        let causes = callees.iter().copied();
        let causes = causes.filter(|callee| !errors[first].is_certainly_before(&errors[*callee]));
        first = find_earliest(errors, causes).unwrap_or(first);
    }
    Some(first)
}

/// The first candidate in file order, in the stream of the candidate with the earliest corrected time.
fn find_earliest(
    errors: &[ErrorEvent],
    candidates: impl Iterator<Item = usize> + Clone,
) -> Option<usize> {
    let earliest = (candidates.clone()).min_by_key(|index| errors[*index].get_rank())?;
    let get_stream = |index: usize| (errors[index].node, errors[index].stream);
    candidates
        .filter(|index| get_stream(*index) == get_stream(earliest))
        .min_by_key(|index| errors[*index].position)
}
