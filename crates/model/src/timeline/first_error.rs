//! Finds the errors at which a failure may have begun.

use super::error_order::ErrorOrder;
use super::recovery::{Proof, Recovery, Timeline, find_recovery};
use super::{EventTexts, RecoveryEvidence, SpanKey};
use foldhash::{HashMap, HashSet};
use std::cell::OnceCell;

/// Limit the work on a trace that recovers again and again: each search for a recovery reads all of its events.
const MAX_VISITED_EVENTS: usize = 1_000_000;
const MIN_SEARCH_COUNT: usize = 64;

/// The lines of the errors at which the failure may have begun. The last is the most likely one.
///
/// They are the errors without a proven recovery that no certainly unrecovered error precedes.
pub(super) fn list_first_error_lines(timeline: Timeline<'_>) -> Vec<usize> {
    let lines = timeline.lines;
    let mut errors = Vec::from_iter((0..lines.len()).filter(|index| lines[*index].is_error));
    if errors.len() < 2 {
        return errors;
    }
    let texts = &CachedTexts::new(timeline.texts, lines.len());
    let timeline = Timeline { texts, ..timeline };
    let order = ErrorOrder::new(timeline, &errors);
    let mut remaining_searches = MIN_SEARCH_COUNT.max(MAX_VISITED_EVENTS / lines.len());
    let (mut candidates, mut first_error) = (Vec::new(), None);
    let mut unrecovered = HashSet::default();
    loop {
        let mut origins = order.list_candidates(&errors);
        let Some(estimate) = estimate_first_error(timeline, &origins) else {
            break;
        };
        origins.sort_by_key(|origin| *origin != estimate);
        let mut found = None;
        for &origin in &origins {
            if remaining_searches > 0 && found.is_none() && !unrecovered.contains(&origin) {
                remaining_searches -= 1;
                found = find_recovery(timeline, origin, &errors).map(|it| (origin, it));
                unrecovered.extend(found.is_none().then_some(origin));
            }
        }
        let Some((
            origin,
            Recovery {
                mut recovered,
                undecided,
                proof,
            },
        )) = found
        else {
            let is_decided = origins.iter().all(|origin| unrecovered.contains(origin));
            candidates.extend(if is_decided { origins } else { errors.clone() });
            candidates.extend(find_failed_caller(timeline, estimate, &errors));
            first_error.get_or_insert(estimate);
            break;
        };
        candidates.extend((proof != Proof::Proven).then_some(origin));
        candidates.extend(undecided);
        if proof == Proof::OutOfOrder && origin == estimate {
            first_error.get_or_insert(origin);
        }
        recovered.sort_unstable();
        errors.retain(|index| recovered.binary_search(index).is_err());
    }
    let first_error = first_error.or(candidates.last().copied());
    candidates.sort_unstable();
    candidates.dedup();
    candidates.retain(|candidate| Some(*candidate) != first_error);
    candidates.extend(first_error);
    candidates
}

/// The clocks' error can put a callee's error at `origin` first although its caller had failed before it began that call.
fn find_failed_caller(timeline: Timeline<'_>, origin: usize, errors: &[usize]) -> Option<usize> {
    let tree = timeline.tree;
    let is_error = |index: &usize| errors.binary_search(index).is_ok();
    let earliest = timeline.order.iter().copied().find(is_error)?;
    let get_parent = |span: &usize| tree.spans[*span].parent;
    let mut callers = std::iter::successors(get_parent(&tree.line_spans[origin]), get_parent);
    (callers.any(|span| span == tree.line_spans[earliest])
        && find_recovery(timeline, earliest, errors).is_some_and(|it| it.proof == Proof::Unproven))
    .then_some(earliest)
}

/// The earliest of `candidates` in the timeline, unless it shows another in a callee of that one.
fn estimate_first_error(timeline: Timeline<'_>, candidates: &[usize]) -> Option<usize> {
    let Timeline {
        lines,
        tree,
        schedule,
        ..
    } = timeline;
    if candidates.len() < 2 {
        return candidates.first().copied();
    }
    // The end of its interval keeps a proxy's whole-second timestamp behind the precise ones of that second.
    let get_rank = |index: &usize| {
        let line = &lines[*index];
        let clock = schedule.get_fitted_clock(tree.spans[tree.line_spans[*index]].node);
        let end = line.get_range(line.time).1 + line.resolution.as_micros();
        (end.saturating_sub(clock.offset), *index)
    };
    let failed_spans = HashSet::from_iter(candidates.iter().map(|it| tree.line_spans[*it]));
    let mut failed_ancestors = vec![None; tree.spans.len()];
    for span in tree.list_top_down() {
        if let Some(parent) = tree.spans[span].parent {
            let failed_parent = failed_spans.contains(&parent).then_some(parent);
            failed_ancestors[span] = failed_parent.or(failed_ancestors[parent]);
        }
    }
    let mut ranked = candidates.to_vec();
    ranked.sort_by_cached_key(get_rank);
    let mut first_callees = HashMap::default();
    for &index in &ranked {
        let ancestor = failed_ancestors[tree.line_spans[index]];
        first_callees.entry(ancestor).or_insert(index);
    }
    let get_callee = |index: &usize| first_callees.get(&Some(tree.line_spans[*index])).copied();
    std::iter::successors(ranked.first().copied(), get_callee).last()
}

/// Reads each text once.
struct CachedTexts<'a> {
    texts: &'a dyn EventTexts,
    /// By [`super::OutlineEvent::index`].
    readings: Vec<(OnceCell<bool>, OnceCell<RecoveryEvidence>)>,
}

impl<'a> CachedTexts<'a> {
    fn new(texts: &'a dyn EventTexts, event_count: usize) -> CachedTexts<'a> {
        let readings = vec![Default::default(); event_count];
        CachedTexts { texts, readings }
    }
}

impl EventTexts for CachedTexts<'_> {
    fn shows_progress(&self, index: u32) -> bool {
        *(self.readings[index as usize].0).get_or_init(|| self.texts.shows_progress(index))
    }

    fn read_evidence(&self, index: u32) -> RecoveryEvidence {
        *(self.readings[index as usize].1).get_or_init(|| self.texts.read_evidence(index))
    }

    fn list_named_spans(&self, index: u32) -> Vec<SpanKey> {
        self.texts.list_named_spans(index)
    }
}
