//! Assigns lines to the calls of a service that logs only its callers' span IDs, and those only in some lines.

use super::spans::SpanTree;
use super::{MAX_ORDINARY_OVERHANG, OutlineEvent, SpanKey};
use foldhash::{HashMap, HashSet};
use insitu_query::Micros;

fn get_caller(line: &OutlineEvent) -> Option<SpanKey> {
    line.parent.filter(|_| line.span.is_none())
}

/// By line of one node, the caller of a line without a span ID. If it names none, that is the caller of its service's
/// previous or next line that does, whichever is nearer in time. Empty if no such line names a caller.
pub(super) fn guess_calls(lines: &[OutlineEvent]) -> Vec<Option<SpanKey>> {
    if !lines.iter().any(|line| get_caller(line).is_some()) {
        return Vec::new();
    }
    let mut nearest: Vec<Option<&OutlineEvent>> = vec![None; lines.len()];
    let mut scan = |indexes: &mut dyn Iterator<Item = usize>| {
        let mut named_lines = HashMap::default();
        for index in indexes.filter(|index| lines[*index].span.is_none()) {
            let line = &lines[index];
            if line.parent.is_some() {
                named_lines.insert(line.service, line);
            }
            let choices = nearest[index]
                .into_iter()
                .chain(named_lines.get(&line.service).copied());
            nearest[index] = choices.min_by_key(|other| other.time.abs_diff(line.time));
        }
    };
    scan(&mut (0..lines.len()));
    scan(&mut (0..lines.len()).rev());
    nearest.into_iter().map(|line| line?.parent).collect()
}

/// The services of one node's `lines` that name several callers, and have a line with neither a span nor a caller.
pub(super) fn list_services_with_guessed_lines(lines: &[OutlineEvent]) -> HashSet<u64> {
    let mut first_callers = HashMap::default();
    let mut has_other_caller = |line: &&OutlineEvent| {
        get_caller(line).is_some_and(|it| *first_callers.entry(line.service).or_insert(it) != it)
    };
    let services = HashSet::from_iter(
        lines
            .iter()
            .filter(&mut has_other_caller)
            .map(|it| it.service),
    );
    let unnamed = lines
        .iter()
        .filter(|line| line.span.or(line.parent).is_none());
    (unnamed
        .map(|line| line.service)
        .filter(|service| services.contains(service)))
    .collect()
}

/// The spans of services that name one caller, whose first or last lines may be those of a call that names none, as
/// after a crash. Such a line lies outside the events of the named caller, or among those of a span beside it.
pub(super) fn list_spans_with_stray_lines(lines: &[OutlineEvent], tree: &SpanTree) -> Vec<usize> {
    let is_candidate = |span: usize| !tree.spans[span].has_id && tree.spans[span].parent.is_some();
    let mut span_lines: HashMap<usize, Vec<&OutlineEvent>> = HashMap::default();
    for (line, span) in (lines.iter().zip(&tree.line_spans)).filter(|it| is_candidate(*it.1)) {
        span_lines.entry(*span).or_default().push(line);
    }
    let has_stray_line = |span: usize, lines: &[&OutlineEvent]| {
        let is_unnamed = |line: &&&OutlineEvent| line.parent.is_none();
        let outer_lines =
            (lines.iter().take_while(is_unnamed)).chain(lines.iter().rev().take_while(is_unnamed));
        let times = outer_lines.map(|line| (line.time, line.time + line.resolution.as_micros()));
        let (first, last) =
            times.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))?;
        let caller = tree.spans[span].parent?;
        let get_extent = |other: usize| -> (Micros, Micros) {
            let other = &tree.spans[other];
            (
                other.extent.0,
                other.extent.1 + other.resolution.as_micros(),
            )
        };
        let ((start, end), ancestors) = (
            get_extent(caller),
            HashSet::from_iter(std::iter::successors(Some(caller), |it| {
                tree.spans[*it].parent
            })),
        );
        let is_outside = (start - first).max(last - end) > MAX_ORDINARY_OVERHANG;
        let mut others = (0..tree.spans.len()).filter(|it| tree.spans[*it].has_id && *it != caller);
        Some(others.any(|other| {
            let (start, end) = get_extent(other);
            is_outside || !ancestors.contains(&other) && start < last && first < end
        }))
    };
    let spans = span_lines
        .iter()
        .filter(|(span, lines)| has_stray_line(**span, lines) == Some(true));
    spans.map(|(span, _)| *span).collect()
}
