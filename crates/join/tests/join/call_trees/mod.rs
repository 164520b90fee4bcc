//! Timelines of generated requests against their truth: what is certain is true, and what is true is possible.

mod access_lines;
mod generator;

use crate::{create_context, create_event};
use generator::{Request, SpanIds, TrueSpan, get_true_span};
use insitu_join::{Clocks, TraceEvent, Verdict, find_match_with_spans, measure_duration};
use insitu_model::facts::encode_stated_duration;
use insitu_model::record::Line;
use insitu_model::timeline::{list_trace_spans, stitch_timeline};
use insitu_query::Micros;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::MILLISECOND;

const REQUEST_COUNT: u64 = 20_000;

#[test]
fn true_first_error_is_a_candidate() {
    check_first_errors(false);
    check_first_errors(true);
}

fn check_first_errors(allows_failed_retries: bool) {
    let mut decided_count = 0;
    for seed in 0..REQUEST_COUNT {
        let mut request = Request::generate(seed);
        for span in &mut request.spans {
            span.has_failed_retry &= allows_failed_retries;
        }
        let clocks = request.get_clocks();
        let get_clock = |node: &str, time| clocks.get_node_clock(node.parse().ok(), time);
        let (lines, _) = stitch_timeline(request.list_lines(), &get_clock);
        let is_candidate =
            |line: &&Line| line.placement.is_first_error || line.placement.may_be_first_error;
        let candidates = lines.iter().filter(is_candidate);
        let mut candidates = Vec::from_iter(candidates.map(get_true_span));
        // Both errors of a failed retry may be marked.
        candidates.dedup();
        let spans = &request.spans;
        let failed = Vec::from_iter((0..spans.len()).filter(|span| spans[*span].fails));
        let get_error_time = |span: usize| spans[span].find_error_time().unwrap();
        let origin = *failed.iter().min_by_key(|it| get_error_time(**it)).unwrap();
        let is_tied =
            |span: &usize| spans[*span].fails && get_error_time(*span) == get_error_time(origin);
        assert!(
            candidates.iter().any(is_tied),
            "seed {seed}: {candidates:?} lack {origin} in {request:?}"
        );
        let min_distance = if request.is_measured {
            MILLISECOND
        } else {
            2 * crate::SKEW
        };
        let is_separated = |span: &usize| {
            request.list_ancestors(origin).any(|it| it == *span)
                || get_error_time(*span) > get_error_time(origin) + min_distance
        };
        let max_rounding = request
            .resolutions
            .iter()
            .map(|it| it.as_micros())
            .max()
            .unwrap();
        let latest_time = get_error_time(origin) + min_distance + 2 * max_rounding;
        // Only after a retry's progress can the request have gone on to a later error.
        let has_progress =
            (spans.iter()).any(|it| it.recovers || it.has_failed_retry && it.logs_start);
        // Without parent IDs, a successful call beside the failed one can pass for a caller that has recovered.
        let has_known_callers =
            request.ids == SpanIds::WithParents || spans.iter().all(|it| it.fails);
        for &span in candidates
            .iter()
            .filter(|_| !has_progress && has_known_callers)
        {
            assert!(
                get_error_time(span) <= latest_time,
                "seed {seed}: {span} is certainly later than {origin} in {request:?}"
            );
        }
        if request.ids == SpanIds::WithParents
            && request.is_precise()
            && failed.iter().all(is_separated)
            && !spans.iter().any(|span| span.recovers)
            && (!has_progress || failed.len() == request.list_ancestors(origin).count())
        {
            assert_eq!(candidates, [origin], "seed {seed}: {request:?}");
        }
        decided_count += u64::from(candidates.len() == 1);
    }
    assert!(decided_count > REQUEST_COUNT / 2, "{decided_count}");
}

/// Step `i` of `pattern` matches the lines of the span `step_spans[i]`.
fn find_verdict(
    lines: &[Line],
    clocks: &Clocks,
    pattern: &str,
    step_spans: &[usize],
) -> Option<Verdict> {
    let events = Vec::from_iter(lines.iter().map(|line| {
        let is_step = |step: &usize| step_spans[*step] == get_true_span(line);
        TraceEvent {
            stream: line.stream,
            resolution: line.resolution,
            ..create_event(
                line.key.node.parse().unwrap(),
                line.position,
                line.key.time,
                (0..step_spans.len())
                    .filter(is_step)
                    .map(|step| 1 << step)
                    .sum(),
            )
        }
    }));
    let stated = lines
        .iter()
        .map(|line| encode_stated_duration(line.duration.map(|it| it.length)));
    let duration = measure_duration(
        &mut Vec::from_iter(events.iter().copied().zip(stated)),
        clocks,
    );
    let spans = list_trace_spans(lines, &|node, time| {
        clocks.get_node_clock(node.parse().ok(), time)
    });
    let pattern = parse_pattern(pattern).unwrap();
    find_match_with_spans(
        create_context(&pattern, clocks),
        &events,
        duration,
        Some(spans),
    )
    .map(|it| it.verdict)
}

/// Returns whether `verdict` is a certain match or none.
#[track_caller]
fn check_verdict(verdict: Option<Verdict>, is_true: bool, context: &dyn Fn() -> String) -> bool {
    let is_decided = verdict != Some(Verdict::Possible);
    assert!(
        !is_decided || verdict.is_some() == is_true,
        "{verdict:?} for {}",
        context()
    );
    is_decided
}

/// Tests bounds on both sides of the true `duration`, and returns whether all are decided.
#[track_caller]
fn check_duration(
    request: &Request,
    lines: &[Line],
    (span, prefix): (usize, &str),
    duration: Micros,
) -> bool {
    let clocks = request.get_clocks();
    let mut is_decided = true;
    for bound in [
        duration * 3 / 4 - 3 * MILLISECOND,
        duration * 5 / 4 + 3 * MILLISECOND,
    ] {
        for (operator, is_true) in [(">", duration > bound), ("<", duration < bound)] {
            let pattern = format!(
                "{{a}} {prefix}duration{operator}{}ms",
                (bound / MILLISECOND).max(1)
            );
            if bound >= MILLISECOND {
                let verdict = find_verdict(lines, &clocks, &pattern, &[span]);
                is_decided &= check_verdict(verdict, is_true, &|| {
                    format!("{pattern} of {span} in {request:?}")
                });
            }
        }
    }
    is_decided
}

/// The assumption of docs/promises.md: no clock error or rounding hides a callee's lead or queued work.
#[test]
fn true_durations_are_within_their_bounds() {
    for seed in 0..REQUEST_COUNT / 4 {
        let request = Request::generate(seed);
        let spans = &request.spans;
        let has_true_clocks = request.is_measured || request.offsets.iter().all(|it| *it == 0);
        let is_exact = request.is_precise() && request.offsets.iter().all(|it| *it == 0);
        let (root, lines) = (&spans[0], request.list_lines());
        if root.logs_start || root.states_duration || request.is_precise() && has_true_clocks {
            let duration = root.end - spans.iter().map(TrueSpan::get_logged_start).min().unwrap();
            let is_decided = check_duration(&request, &lines, (0, "and "), duration);
            assert!(is_decided || !(is_exact && root.logs_start), "{request:?}");
        }
        for (index, span) in spans.iter().enumerate() {
            let has_start = span.logs_start || span.states_duration;
            let has_true_start =
                request.ids == SpanIds::WithParents && request.is_precise() && has_true_clocks;
            if has_start || span.logs_after_reply && has_true_start {
                let subtree =
                    (0..spans.len()).filter(|it| request.list_ancestors(*it).any(|it| it == index));
                let starts = subtree.map(|it| spans[it].get_logged_start());
                let is_decided = check_duration(
                    &request,
                    &lines,
                    (index, "span_"),
                    span.end - starts.min().unwrap(),
                );
                assert!(
                    is_decided || !(is_exact && has_start && has_true_start),
                    "{index} in {request:?}"
                );
            }
        }
    }
}

#[test]
fn certain_calls_are_true_and_true_calls_are_possible() {
    let seeds = 0..REQUEST_COUNT / 20;
    let crash_cases = seeds.clone().skip(1).step_by(8).map(|seed| (seed, true));
    for (seed, has_crashes) in seeds.map(|seed| (seed, false)).chain(crash_cases) {
        let mut request = Request::generate(seed);
        let lines = match seed % 4 {
            0 => request.merge_leaves(),
            _ if has_crashes => request.crash_leaves(),
            _ => request.list_lines(),
        };
        let clocks = request.get_clocks();
        let mut spans = Vec::from_iter(lines.iter().map(get_true_span));
        spans.sort_unstable();
        spans.dedup();
        for (&caller, &callee) in spans
            .iter()
            .flat_map(|it| std::iter::repeat(it).zip(&spans))
        {
            let is_parent = request.spans[callee].parent == Some(caller);
            let is_ancestor = request
                .list_ancestors(callee)
                .skip(1)
                .any(|it| it == caller);
            for (pattern, is_true) in [("{a} > {b}", is_parent), ("{a} >> {b}", is_ancestor)] {
                if caller != callee {
                    let verdict = find_verdict(&lines, &clocks, pattern, &[caller, callee]);
                    let context = || format!("{pattern} of {caller}, {callee} in {request:?}");
                    let is_decided = check_verdict(verdict, is_true, &context);
                    assert!(
                        is_decided || request.ids != SpanIds::WithParents,
                        "{}",
                        context()
                    );
                }
            }
        }
    }
}
