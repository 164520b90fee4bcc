//! Finds the errors that a request recovered from before it failed for another reason.

use super::clocks::Schedule;
use super::spans::SpanTree;
use super::{EventTexts, OutlineEvent};
use crate::record::Line;
use foldhash::{HashMap, HashSet};
use insitu_query::time::MILLISECOND;
use insitu_query::{Level, Micros};
use regex::bytes::Regex;
use std::borrow::Cow;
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
}

pub(super) struct Recovery {
    /// The lines of the errors that the request has left behind.
    pub errors: Vec<usize>,
    /// Otherwise a failure and its cleanup would give the same events.
    pub is_proven: bool,
}

/// The lines of the errors that belong to the error at line `origin`, if the request recovered from it and has a later
/// one of the ascending `errors`. They are those of its service, and those of its callers before the recovery.
///
/// A request has recovered if the service made progress, in that span or in a retry, and then another service did.
/// It also has if a caller made progress without an error of its own, and then a new call failed.
pub(super) fn find_recovered_errors(
    timeline: Timeline<'_>,
    origin: usize,
    errors: &[usize],
) -> Option<Recovery> {
    let Timeline {
        lines,
        order,
        tree,
        schedule,
        texts,
    } = timeline;
    let service = lines[origin].service;
    let is_other_error =
        |index: &usize| errors.binary_search(index).is_ok() && lines[*index].service != service;
    let start = order.iter().position(|index| *index == origin)? + 1;
    if !order[start..].iter().any(is_other_error) {
        return None;
    }
    let order = &*advance_retried_successes(timeline, start - 1);
    let timeline = Timeline { order, ..timeline };
    let following = order.get(start..=order.iter().rposition(is_other_error)?)?;
    let origin_span = tree.line_spans[origin];
    let path = CallPath::new(tree, origin_span);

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
        let is_on_path = path_position.is_some_and(|position| path.spans[position] == span);
        let is_own = line.service == service;
        if !line.is_error {
            let is_relevant = is_on_path || has_own_event;
            if !(is_relevant && texts.shows_progress(line.index)) {
                continue;
            }
            if is_own {
                // A caller's next event can have the timestamp of its callee's last, and then precedes it.
                attempt.has_later_progress |= span == origin_span
                    && (attempt.other_progress_time)
                        .is_some_and(|other| time - other <= MILLISECOND);
                attempt.has_succeeded = true;
            } else {
                attempt.has_later_progress |= attempt.has_succeeded;
                attempt.other_progress_time = Some(time);
            }
            if is_on_path {
                attempt.resumption_times.entry(span).or_insert(time);
            }
        } else if is_own {
            recovered.push(index);
            attempt = Attempt::default();
        } else if errors.binary_search(&index).is_ok() {
            let caller = path_position.filter(|_| !is_on_path);
            let caller = caller.map(|position| path.spans[position]);
            let is_new_call = (caller.and_then(|caller| attempt.resumption_times.get(&caller)))
                .is_some_and(|time| *time <= path.get_call_start(span, schedule));
            let is_logged_call = caller.is_some() && !tree.spans[span].is_inferred;
            let has_recovered =
                attempt.has_succeeded && (attempt.has_later_progress || is_logged_call);
            let is_within_failed_caller = failed_caller
                .is_none_or(|failed| path_position.is_some_and(|position| position <= failed));
            if has_recovered && is_within_failed_caller || is_new_call && failed_caller.is_none() {
                let is_proven = is_recovery_proven(timeline, &path, start - 1..position);
                return Some(Recovery {
                    errors: recovered,
                    is_proven,
                });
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

/// Whether the events at the positions `range` of the timeline, from an error up to the next failure, rule out a cleanup.
///
/// They do if the error's service or a caller reports a fallback, or if that service makes progress in a retry, which is
/// announced or repeats the failed operation. They also do if a failed span reports a success, and the failure is outside it.
fn is_recovery_proven(timeline: Timeline<'_>, path: &CallPath, range: Range<usize>) -> bool {
    let Timeline {
        lines,
        order,
        tree,
        texts,
        ..
    } = timeline;
    let service = lines[order[range.start]].service;
    let is_own = |index: usize| lines[index].service == service;
    let is_on_path = |span: usize| path.positions[span].is_some_and(|it| path.spans[it] == span);
    let is_own_error =
        |position: &usize| is_own(order[*position]) && lines[order[*position]].is_error;
    let last_error = range.clone().rfind(is_own_error).unwrap_or(range.start);
    let error_spans = range.clone().filter(is_own_error);
    let mut failed_spans = HashSet::from_iter(error_spans.map(|it| tree.line_spans[order[it]]));
    let own_events = order.iter().copied().filter(|index| is_own(*index));
    let own_spans = own_events.map(|index| tree.line_spans[index]);
    failed_spans.extend(own_spans.filter(|span| is_on_path(*span)));
    let is_in_failed_span = |index: &usize| failed_spans.contains(&tree.line_spans[*index]);
    let failed_events = order[..=last_error]
        .iter()
        .copied()
        .filter(is_in_failed_span);
    let failed_operations = HashSet::from_iter(
        failed_events.filter_map(|index| texts.read_evidence(lines[index].index).operation),
    );
    let failure_caller = path.positions[tree.line_spans[order[range.end]]];
    let is_failure_outside =
        failure_caller.is_none_or(|it| !failed_spans.contains(&path.spans[it]));

    let mut is_retried = false;
    for &index in &order[last_error..range.end] {
        let (line, span) = (&lines[index], tree.line_spans[index]);
        let evidence = texts.read_evidence(line.index);
        is_retried |= evidence.is_retry;
        if evidence.is_fallback && (is_own(index) || is_on_path(span)) {
            return true;
        }
        let is_repeated = (evidence.operation).is_some_and(|it| failed_operations.contains(&it));
        // Without a span ID, a later call is in the same span. In one with an ID, each line may name the operation.
        let has_succeeded = match is_in_failed_span(&index) && tree.spans[span].has_id {
            true => evidence.is_success && is_failure_outside,
            false => is_repeated,
        };
        if is_own(index) && texts.shows_progress(line.index) && (is_retried || has_succeeded) {
            return true;
        }
    }
    false
}

/// What has happened since the latest error of the origin's service.
#[derive(Default)]
struct Attempt {
    /// That service has made progress.
    has_succeeded: bool,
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

    /// When the call began that leads from the path to `span`.
    fn get_call_start(&self, span: usize, schedule: &Schedule) -> Micros {
        schedule.extents[self.calls[span]].0
    }
}
