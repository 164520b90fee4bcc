//! Finds the errors that a request recovered from before it failed for another reason.

use super::clocks::{EventTime, Schedule};
use super::evidence::is_route;
use super::spans::SpanTree;
use super::{EventTexts, GetClock, OutlineEvent};
use crate::record::Line;
use foldhash::{HashMap, HashSet};
use insitu_query::time::MILLISECOND;
use insitu_query::{Level, Micros};
use regex::bytes::Regex;
use std::borrow::Cow;
use std::cell::LazyCell;
use std::ops::Range;
use std::sync::LazyLock;

/// A word for a failure, or a status of 400 or higher. The group `empty` is a value that denies it, as in `err=null`.
static FAILURE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r#"(?ix-u)
        \b(?: fail(?:ed|ing|ures?)? | err(?:ors?)? | exception | roll(?:ed|ing)?\x20?back | abort(?:ed|ing)?
            | cancell?(?:ed|ing) | timed\x20out | deadline\x20?exceeded | denied | declined | refused | rejected | unavailable
        )\b (?<empty> "?[:=]\x20?(?: (?:null|nil|none|false|0)\b | <nil> | "" | \[\] ) )?
        | (?: status | code | completed | responded | returned | HTTP/[0-9.]+ ) \W{1,4} (?: [45][0-9]{2} | internal | unknown )\b"#,
    )
    .expect("the regex is valid")
});

/// Whether `line` shows that its service worked normally. Access logs report a failed request below the level `warn`.
pub fn shows_progress(line: &Line) -> bool {
    let mut failures = FAILURE.captures_iter(line.content.get_fields().text);
    line.level < Some(Level::Warn) && failures.all(|failure| failure.name("empty").is_some())
}

/// A stitched trace. `order` is its timeline, as indexes into `lines`.
#[derive(Clone, Copy)]
pub(super) struct Timeline<'a> {
    pub lines: &'a [OutlineEvent],
    pub order: &'a [usize],
    pub tree: &'a SpanTree,
    pub schedule: &'a Schedule,
    pub texts: &'a dyn EventTexts,
    pub get_clock: GetClock<'a>,
}

impl Timeline<'_> {
    /// The start and the end of what the line at `index` reports.
    pub fn bound_range(&self, index: usize) -> (EventTime, EventTime) {
        let line = &self.lines[index];
        EventTime::bound_range(line, (self.get_clock)(line.node, line.time))
    }
}

pub(super) struct Recovery {
    /// The lines of the errors that the request has left behind.
    pub recovered: Vec<usize>,
    /// Those of `recovered` that may report the failure of a caller, and that only an estimate puts before the recovery.
    pub undecided: Vec<usize>,
    pub proof: Proof,
}

impl Recovery {
    fn new(recovered: Vec<usize>, proof: Proof) -> Recovery {
        Recovery {
            recovered,
            undecided: Vec::new(),
            proof,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proof {
    Proven,
    /// A failure and its cleanup would give the same events.
    Unproven,
    /// The failed call has a retry or a fallback, but the timeline does not show that the request went on after it.
    OutOfOrder,
}

/// What the request has left behind if it recovered from the error at line `origin`, which is one of the ascending `errors`.
/// Those are the errors of its service, and those of its callers before the recovery.
pub(super) fn find_recovery(
    timeline: Timeline<'_>,
    origin: usize,
    errors: &[usize],
) -> Option<Recovery> {
    let lines = timeline.lines;
    let position = timeline.order.iter().position(|index| *index == origin)?;
    let order = &*advance_retried_successes(timeline, position);
    let timeline = Timeline { order, ..timeline };
    let path = CallPath::new(timeline.tree, timeline.tree.line_spans[origin]);
    let (tree, texts) = (timeline.tree, timeline.texts);
    let list_later_lines = |error: usize| {
        let span = tree.line_spans[error];
        let later = error + 1..tree.node_lines[tree.spans[span].node].end;
        later
            .filter(move |it| tree.line_spans[*it] == span)
            .map(|it| &lines[it])
    };
    let is_own = |error: usize| lines[error].service == lines[origin].service;
    let is_left_behind = |error: usize| {
        let evidence = texts.read_evidence(lines[error].index);
        is_own(error)
            || evidence.is_retry
            || evidence.is_fallback
            || list_later_lines(error).any(|it| texts.shows_progress(it.index))
    };
    // A span that only the timing puts above the origin may have retried a call of its own, and failed again.
    let may_have_failed = |error: usize| {
        let get_ancestor = |span: &usize| tree.spans[*span].get_proven_ancestor();
        let mut callers = std::iter::successors(Some(tree.line_spans[origin]), get_ancestor);
        let reports_success = |it: &OutlineEvent| {
            texts.shows_progress(it.index) && texts.read_evidence(it.index).is_success
        };
        !is_own(error)
            && !texts.read_evidence(lines[error].index).is_fallback
            && !callers.any(|it| it == tree.line_spans[error])
            && list_later_lines(error).any(|it| it.is_error)
            && !list_later_lines(error).any(reports_success)
    };
    if let Some(mut recovery) = find_continuation(timeline, &path, position, errors) {
        let recovered = recovery.recovered.iter();
        (recovery.undecided)
            .extend(recovered.filter(|it| !is_left_behind(**it) || may_have_failed(**it)));
        return Some(recovery);
    }
    let mut recovery = find_unordered_recovery(timeline, &path, position, errors)?;
    recovery.recovered.retain(|error| is_left_behind(*error));
    (recovery.undecided).extend(recovery.recovered.iter().filter(|it| may_have_failed(**it)));
    (recovery.recovered.len() < errors.len()).then_some(recovery)
}

/// The recovery from the error at `position` of the timeline, wherever the other `errors` are.
fn find_unordered_recovery(
    timeline: Timeline<'_>,
    path: &CallPath,
    position: usize,
    errors: &[usize],
) -> Option<Recovery> {
    let Timeline { lines, order, .. } = timeline;
    let is_own = |index: &usize| lines[*index].service == lines[order[position]].service;
    let is_error = |index: &usize| errors.binary_search(index).is_ok();
    let end = (order.iter()).rposition(|index| is_own(index) || is_error(index))? + 1;
    let proof_position = find_recovery_proof(timeline, path, position..end, None)?;
    let is_on_path = |index: &usize| path.contains(timeline.tree.line_spans[*index]);
    let recovered = order[position..=proof_position].iter().copied();
    let recovered =
        Vec::from_iter(recovered.filter(|it| is_error(it) && (is_own(it) || is_on_path(it))));
    let read_evidence = |index: &usize| timeline.texts.read_evidence(lines[*index].index);
    let proof_line = &order[proof_position];
    let is_proven = is_own(proof_line)
        && read_evidence(proof_line).is_success
        && timeline.texts.shows_progress(lines[*proof_line].index)
        && recovered.iter().any(|error| read_evidence(error).is_retry)
        && !ends_in_failure(timeline, proof_position..end);
    let proof = if is_proven {
        Proof::Proven
    } else {
        Proof::OutOfOrder
    };
    Some(Recovery::new(recovered, proof))
}

/// The recovery from the error at `origin_position` of the timeline, if the request went on to a later one of `errors`.
///
/// It did if the service made progress, in that span or in a retry, and then another service did.
/// It also did if a caller made progress without an error of its own, and then a new call failed.
/// Before a later error of the same service, that must have reported a success.
fn find_continuation(
    timeline: Timeline<'_>,
    path: &CallPath,
    origin_position: usize,
    errors: &[usize],
) -> Option<Recovery> {
    let Timeline {
        lines,
        order,
        tree,
        schedule,
        texts,
        ..
    } = timeline;
    let (origin, start) = (order[origin_position], origin_position + 1);
    let service = lines[origin].service;
    let is_error = |index: &usize| errors.binary_search(index).is_ok();
    let following = order.get(start..=order.iter().rposition(is_error)?)?;
    let origin_span = tree.line_spans[origin];
    let is_proven = |failure_position: usize| {
        let failure_span = Some(tree.line_spans[order[failure_position]]);
        find_recovery_proof(
            timeline,
            path,
            origin_position..failure_position,
            failure_span,
        )
        .is_some_and(|position| !ends_in_failure(timeline, position..failure_position))
    };

    // Progress off the path matters only beside that of the service.
    let is_own_event = |index: &usize| lines[*index].service == service && !lines[*index].is_error;
    let has_own_event = following.iter().any(is_own_event);

    let mut recovered = vec![origin];
    let mut attempt = Attempt::default();
    // The position on the path of the innermost caller that has logged an error.
    let mut failed_caller: Option<usize> = None;
    for (position, &index) in (start..).zip(following) {
        let line = &lines[index];
        let span = tree.line_spans[index];
        let time = schedule.times[index];
        let path_position = path.positions[span];
        let is_on_path = path.contains(span);
        let is_own = line.service == service;
        if !line.is_error {
            let is_relevant = is_on_path || has_own_event;
            let is_fallback =
                || (is_own || is_on_path) && texts.read_evidence(line.index).is_fallback;
            if !(is_relevant && (texts.shows_progress(line.index) || is_fallback())) {
                continue;
            }
            if is_own {
                // A caller's next event can have the timestamp of its callee's last, and then precedes it.
                attempt.has_later_progress |= span == origin_span
                    && (attempt.other_progress_time)
                        .is_some_and(|other| time - other <= MILLISECOND);
                attempt.has_succeeded = true;
                attempt.running_span = Some(span).filter(|_| !is_fallback());
                attempt.has_reported_success |=
                    texts.shows_progress(line.index) && texts.read_evidence(line.index).is_success;
            } else {
                attempt.has_later_progress |= attempt.has_succeeded;
                attempt.other_progress_time = Some(time);
            }
            if is_on_path {
                attempt.resumption_times.entry(span).or_insert(time);
            }
        } else if is_own {
            if attempt.has_reported_success && is_error(&index) && is_proven(position) {
                let proof = failed_caller.map_or(Proof::Proven, |_| Proof::Unproven);
                recovered.retain(|error| lines[*error].service == service);
                return Some(Recovery::new(recovered, proof));
            }
            recovered.push(index);
            attempt = Attempt::default();
        } else if is_error(&index) {
            let caller = path_position.filter(|_| !is_on_path);
            let caller = caller.map(|position| path.spans[position]);
            let is_new_call = (caller.and_then(|caller| attempt.resumption_times.get(&caller)))
                .is_some_and(|time| *time <= path.get_call_start(span, schedule));
            let is_logged_call = caller.is_some() && !tree.spans[span].is_inferred();
            let has_recovered =
                attempt.has_succeeded && (attempt.has_later_progress || is_logged_call);
            let is_within_failed_caller = failed_caller
                .is_none_or(|failed| path_position.is_some_and(|position| position <= failed));
            if has_recovered && is_within_failed_caller || is_new_call && failed_caller.is_none() {
                // The retry may still be running, and fail after this error.
                let running_span = attempt
                    .running_span
                    .filter(|_| !attempt.has_reported_success);
                let fails_later = running_span.is_some_and(|span| {
                    (order[position..].iter())
                        .any(|it| lines[*it].is_error && tree.line_spans[*it] == span)
                });
                let proof = match !fails_later && is_proven(position) {
                    true => Proof::Proven,
                    false => Proof::Unproven,
                };
                return Some(Recovery::new(recovered, proof));
            }
            if is_on_path {
                if attempt.has_succeeded {
                    return None;
                }
                failed_caller = failed_caller.into_iter().chain(path_position).min();
                recovered.push(index);
            }
        }
    }
    None
}

/// The timeline, in which the success of an announced retry by the service of the error at `origin_position` precedes
/// the other services' events of its timestamp. The timeline itself puts a caller's events first.
fn advance_retried_successes(timeline: Timeline<'_>, origin_position: usize) -> Cow<'_, [usize]> {
    let Timeline {
        lines,
        schedule,
        texts,
        ..
    } = timeline;
    let mut order = Cow::Borrowed(timeline.order);
    let service = lines[order[origin_position]].service;
    let is_own = |index: usize| lines[index].service == service;
    let mut is_retried = false;
    for position in (origin_position..order.len()).filter(|it| is_own(timeline.order[*it])) {
        let index = order[position];
        let line = &lines[index];
        if line.is_error {
            is_retried = texts.read_evidence(line.index).is_retry;
        } else if is_retried
            && texts.read_evidence(line.index).is_success
            && texts.shows_progress(line.index)
        {
            let is_tied = |other: &&usize| {
                !is_own(**other) && schedule.times[**other] == schedule.times[index]
            };
            let tied_count = order[..position].iter().rev().take_while(is_tied).count();
            order.to_mut()[position - tied_count..=position].rotate_right(1);
        }
    }
    order
}

/// The position of the event that rules out a cleanup, among those at `range` of the timeline, which start with an error.
/// The error that follows them is in `failure_span`.
///
/// That is a fallback of the failed call, or progress of its service in a retry, which is announced or repeats the failed
/// operation, or a success of a failed span that `failure_span` is outside of. Evidence of another call is none.
fn find_recovery_proof(
    timeline: Timeline<'_>,
    path: &CallPath,
    range: Range<usize>,
    failure_span: Option<usize>,
) -> Option<usize> {
    let Timeline {
        lines,
        order,
        tree,
        texts,
        ..
    } = timeline;
    let service = lines[order[range.start]].service;
    let is_own = |index: usize| lines[index].service == service;
    let read_evidence = |index: usize| texts.read_evidence(lines[index].index);
    let is_own_error =
        |position: &usize| is_own(order[*position]) && lines[order[*position]].is_error;
    let last_error = range.clone().rfind(is_own_error).unwrap_or(range.start);
    let error_spans = range.clone().filter(is_own_error);
    let mut failed_spans = HashSet::from_iter(error_spans.map(|it| tree.line_spans[order[it]]));
    let own_events = order.iter().copied().filter(|index| is_own(*index));
    let own_spans = own_events.map(|index| tree.line_spans[index]);
    failed_spans.extend(own_spans.filter(|span| path.contains(*span)));
    let is_in_failed_span = |index: &usize| failed_spans.contains(&tree.line_spans[*index]);
    let failure_caller = failure_span.and_then(|span| path.positions[span]);
    let is_failure_outside =
        failure_caller.is_none_or(|it| !failed_spans.contains(&path.spans[it]));

    // The events before the error are read only if some later one needs them.
    let failed_operations = LazyCell::new(|| {
        let failed_events = order[..=last_error]
            .iter()
            .copied()
            .filter(is_in_failed_span);
        HashSet::from_iter(failed_events.filter_map(|index| read_evidence(index).operation))
    });
    let has_failed_route = LazyCell::new(|| failed_operations.iter().any(|it| is_route(*it)));
    // By span of the service: whether it repeats the failed operation, once a line has shown that or another route.
    let mut repetitions = HashMap::default();
    // The failed span or a caller has announced a retry.
    let mut is_retried = false;
    // Since the error, a caller may have begun another call, and another service's call has failed.
    let (mut has_caller_continued, mut has_other_failure) = (false, false);
    let (mut other_events, mut has_other_call) = (Vec::new(), false);
    for (position, &index) in (last_error..).zip(&order[last_error..range.end]) {
        let (line, span) = (&lines[index], tree.line_spans[index]);
        if !is_own(index) && !path.contains(span) {
            other_events.push(line.index);
            continue;
        }
        let (evidence, is_progress) = (read_evidence(index), texts.shows_progress(line.index));
        if !is_own(index) {
            // A call that times out logs no failure. One that has logged since the error may be the subject of a fallback.
            let mut is_about_other_call = false;
            if evidence.is_retry || evidence.is_fallback {
                has_other_call |= !other_events.is_empty();
                has_other_failure |= other_events.drain(..).any(|it| !texts.shows_progress(it));
                is_about_other_call = has_other_failure
                    || (evidence.operation).is_some_and(|it| {
                        is_route(it) && *has_failed_route && !failed_operations.contains(&it)
                    });
            }
            if evidence.is_fallback
                && !(has_caller_continued || has_other_call || is_about_other_call)
            {
                return Some(position);
            }
            is_retried |= evidence.is_retry && !is_about_other_call;
            has_caller_continued |= is_progress;
            continue;
        }
        // Without a span ID, a later call is in the same span. In one with an ID, each line may name the operation.
        let has_id = tree.spans[span].has_id;
        let is_failed_call = position == last_error || is_in_failed_span(&index) && has_id;
        let mut is_repeated = false;
        if !is_failed_call {
            is_repeated = (evidence.operation).is_some_and(|it| failed_operations.contains(&it));
            if is_repeated || evidence.operation.is_some_and(is_route) && *has_failed_route {
                let is_repetition = repetitions.entry(span).or_insert(is_repeated);
                *is_repetition = is_repeated || *is_repetition && has_id;
            }
            if repetitions.get(&span) == Some(&false) {
                continue;
            }
        }
        if is_failed_call || repetitions.contains_key(&span) {
            if evidence.is_fallback {
                return Some(position);
            }
            is_retried |= evidence.is_retry;
        }
        let has_succeeded = is_failed_call && evidence.is_success && is_failure_outside;
        if is_progress && (is_retried || is_repeated || has_succeeded) {
            return Some(position);
        }
    }
    None
}

/// Whether the span that logs the evidence at the start of `range` ends that part of the timeline with a failure below the
/// level `error`, as with a response of 503. Its retry or fallback has then failed too.
fn ends_in_failure(timeline: Timeline<'_>, range: Range<usize>) -> bool {
    let get_span = |index: usize| timeline.tree.line_spans[index];
    let span = get_span(timeline.order[range.start]);
    let mut later_events = timeline.order[range].iter().skip(1);
    (later_events.rfind(|index| get_span(**index) == span)).is_some_and(|&index| {
        let line = &timeline.lines[index];
        !line.is_error
            && !timeline.texts.shows_progress(line.index)
            && !timeline.texts.read_evidence(line.index).is_fallback
    })
}

/// What has happened since the latest error of the origin's service.
#[derive(Default)]
struct Attempt {
    /// That service has made progress.
    has_succeeded: bool,
    /// That progress includes [`super::RecoveryEvidence::is_success`].
    has_reported_success: bool,
    /// The span of its latest progress, unless that is a fallback.
    running_span: Option<usize>,
    /// Another service has made progress after that.
    has_later_progress: bool,
    /// Of the latest progress of another service.
    other_progress_time: Option<Micros>,
    /// By span of the path: the time of its first progress.
    resumption_times: HashMap<usize, Micros>,
}

/// A span and its ancestors.
struct CallPath {
    /// The innermost first.
    spans: Vec<usize>,
    /// By span of the tree: the index into `spans` of itself, or of its nearest ancestor there.
    positions: Vec<Option<usize>>,
    /// By span of the tree: itself or its ancestor whose parent is on the path.
    calls: Vec<usize>,
}

impl CallPath {
    fn new(tree: &SpanTree, innermost: usize) -> CallPath {
        let get_parent = |span: &usize| tree.spans[*span].parent;
        let spans = Vec::from_iter(std::iter::successors(Some(innermost), get_parent));
        let mut positions = vec![None; tree.spans.len()];
        for (position, span) in spans.iter().enumerate() {
            positions[*span] = Some(position);
        }
        let mut calls = Vec::from_iter(0..tree.spans.len());
        for span in tree.list_top_down() {
            if let (None, Some(parent)) = (positions[span], get_parent(&span)) {
                positions[span] = positions[parent];
                if positions[parent].is_none_or(|position| spans[position] != parent) {
                    calls[span] = calls[parent];
                }
            }
        }
        CallPath {
            spans,
            positions,
            calls,
        }
    }

    fn contains(&self, span: usize) -> bool {
        self.positions[span].is_some_and(|position| self.spans[position] == span)
    }

    /// When the call began that leads from the path to `span`.
    fn get_call_start(&self, span: usize, schedule: &Schedule) -> Micros {
        schedule.extents[self.calls[span]].0
    }
}
