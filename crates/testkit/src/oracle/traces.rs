//! Checks the matches, counts and rows of a pattern query.

use super::bounds::Evaluator;
use super::claims::Inclusion;
use super::matches::{KnownTrace, Outcomes, create_evaluator, group_traces};
use super::placeholders::Placeholders;
use super::rows::RowBounds;
use super::timelines::Timeline;
use super::{Case, require, violation};
use crate::Grouping;
use crate::answer::Certainty::{self, Certain};
use crate::answer::Trace;
use crate::linking::get_low_half;
use crate::reference::pattern::{DURATION_BIT, SPAN_BIT};
use anyhow::{Context, Result};
use rayon::prelude::*;

/// The fewest and the most traces that a right answer counts.
#[derive(Default)]
struct CountBounds {
    total: [u64; 2],
    certain: [u64; 2],
}

impl Case<'_> {
    pub(super) fn check_pattern(&self, pattern: &str) -> Result<()> {
        let evaluator = &create_evaluator(self.source, pattern, &self.query, &self.claims)?;
        let mut timelines = self.resolve_timelines()?;
        let keys = timelines.list_keys();
        let unnamed_timelines = timelines.take_unnamed();
        let mut placeholders = Placeholders::new(&self.answer.traces)?;
        let mut counts = CountBounds::default();
        let mut rows = RowBounds::default();
        let has_rows = self.query.grouping != Grouping::default();
        self.source.visit_traces(&self.query, &keys, &mut |batch| {
            let traces = group_traces(&batch, &self.query, &self.claims);
            let find_outcomes =
                |trace: &KnownTrace<'_>| trace.find_outcomes(evaluator, &self.query);
            let all_outcomes: Vec<_> = traces.par_iter().map(find_outcomes).collect();
            for (trace, outcomes) in traces.iter().zip(&all_outcomes) {
                let timeline = timelines.take_named(trace);
                if let Some(timeline) = &timeline {
                    self.check_match(evaluator, trace, outcomes, timeline)
                        .with_context(|| format!("trace {}", trace.key))?;
                } else {
                    let is_due = self.is_trace_due(trace, outcomes);
                    let timelines = unnamed_timelines
                        .iter()
                        .filter(|timeline| timeline.is_unnamed_part(trace));
                    let checks = timelines.map(|timeline| {
                        (
                            timeline.record,
                            self.check_match(evaluator, trace, outcomes, timeline),
                        )
                    });
                    placeholders.add_candidate(evaluator, trace, outcomes, is_due, checks);
                }
                counts.add_trace(outcomes);
                if has_rows {
                    let positive_steps = evaluator.pattern.get_positive_steps();
                    let first_error = timeline.and_then(|timeline| timeline.find_first_error());
                    let groups =
                        trace.list_groups(&self.query, positive_steps, &self.timing, first_error);
                    rows.add_trace(&self.query.grouping, &groups, outcomes);
                }
            }
            Ok(())
        })?;
        timelines.check_all_taken()?;
        placeholders.check_identities()?;
        self.check_trace_order()?;
        placeholders.check_due_traces()?;
        self.check_trace_counts(&counts)?;
        if has_rows {
            self.check_rows(&rows)?;
        }
        Ok(())
    }

    fn check_match(
        &self,
        evaluator: &Evaluator,
        trace: &KnownTrace<'_>,
        outcomes: &Outcomes,
        timeline: &Timeline<'_>,
    ) -> Result<()> {
        let record = timeline.record;
        let time = record.match_time;
        let bounds = outcomes.get_bounds(time).ok_or_else(|| {
            violation!(
                Authenticity,
                "no match at {time}, expected {outcomes:?} of {trace:?}"
            )
        })?;
        require!(
            (bounds.min..=bounds.max).contains(&Some(record.certainty)),
            Certainty,
            "the match is {:?} ({:?}), expected {bounds:?} of {trace:?}",
            record.certainty,
            record.reason
        );
        if record.certainty == Certain && self.claims.has_gaps {
            let events = trace.list_step_events(|member| member.inclusions.complete);
            require!(
                evaluator.evaluate(&events, time).max == Some(Certain),
                Certainty,
                "a certain match does not hold on the complete logs: {trace:?}"
            );
        }
        self.check_timeline(trace, timeline)?;
        check_marked_events(evaluator, trace, timeline, bounds.min)
    }

    /// Whether every right answer returns `trace`.
    fn is_trace_due(&self, trace: &KnownTrace<'_>, outcomes: &Outcomes) -> bool {
        let (Some(_), Some(&(min_time, _)), Some(&(max_time, _))) = (
            outcomes.min_certainty,
            outcomes.matches.first(),
            outcomes.matches.last(),
        ) else {
            return false;
        };
        let summary = &self.answer.summary;
        let traces = &self.answer.traces;
        // A second coordinator resumes after the last result with new snapshots. It skips a trace only if an event
        // that is not required has moved its match time across that result's, and the answer must say so.
        let is_failover = |reason: &String| reason.contains("the order of the matches changed");
        let is_passed = |record: &Trace| (min_time..=max_time).contains(&record.match_time);
        if summary.reason.as_ref().is_some_and(is_failover)
            && min_time < max_time
            && traces.iter().any(is_passed)
        {
            return false;
        }
        // Ties are ordered by IDs that are read in the fetch round.
        let low_half = get_low_half(trace.key);
        let is_id_known = !trace.members.iter().any(|member| {
            member.inclusions.is_lost_after_count
                || (low_half != trace.key && member.event.has_key(low_half))
        });
        let precedes_last = |last: &Trace| match last.match_time == min_time {
            true => {
                is_id_known
                    && !last.has_unknown_id()
                    && *trace.key > last.trace_id
                    && Some(trace.key) > self.query.linking.normalize_key(&last.trace_id).as_ref()
            }
            false => min_time > last.match_time,
        };
        !self.is_cut_off() || traces.last().is_some_and(precedes_last)
    }

    fn check_trace_order(&self) -> Result<()> {
        for pair in self.answer.traces.windows(2) {
            let [newer, older] =
                [&pair[0], &pair[1]].map(|trace| (trace.match_time, &trace.trace_id));
            require!(newer > older, Order, "{newer:?} precedes {older:?}");
        }
        Ok(())
    }

    fn check_trace_counts(&self, bounds: &CountBounds) -> Result<()> {
        let summary = &self.answer.summary;
        let count = summary.count;
        self.check_total(bounds.total[0], bounds.total[1])?;
        let [min_count, max_count] = bounds.certain;
        require!(
            count.certain + count.possible == count.total
                && (min_count..=max_count).contains(&count.certain),
            Certainty,
            "{count:?}, expected {min_count}..={max_count} certain matches"
        );
        // A match stays in the result when its nodes are lost after the count.
        if count.exact && !summary.is_cut() {
            self.check_result_count()?;
        }
        Ok(())
    }
}

impl CountBounds {
    fn add_trace(&mut self, outcomes: &Outcomes) {
        let verdicts = [outcomes.min_certainty, outcomes.get_max_certainty()];
        for (index, verdict) in verdicts.into_iter().enumerate() {
            self.total[index] += u64::from(verdict.is_some());
            self.certain[index] += u64::from(verdict == Some(Certain));
        }
    }
}

/// The events with `matched` must prove `min_certainty` without the trace's other events.
fn check_marked_events(
    evaluator: &Evaluator,
    trace: &KnownTrace<'_>,
    timeline: &Timeline<'_>,
    min_certainty: Option<Certainty>,
) -> Result<()> {
    let positive_steps = evaluator.pattern.get_positive_steps();
    let marked = timeline.list_marked_positions();
    let mut events = Vec::new();
    for member in &trace.members {
        let mut event = member.event.occurrence;
        let is_marked = marked.contains(&member.event.get_position());
        require!(
            !is_marked || event.steps & !(DURATION_BIT | SPAN_BIT) != 0,
            Authenticity,
            "a matched event matches no step: {member:?}"
        );
        let inclusions = member.inclusions;
        if event.steps != 0
            && (inclusions.is_lost_after_count || inclusions.fetch < inclusions.count)
        {
            return Ok(());
        }
        event.steps &= if is_marked { u32::MAX } else { !positive_steps };
        if event.steps != 0 && member.inclusions.count != Inclusion::Forbidden {
            events.push((event, member.inclusions.count));
        }
    }
    let proven = evaluator.evaluate(&events, timeline.record.match_time).max;
    require!(
        proven >= min_certainty.max(Some(Certainty::Possible)),
        Certainty,
        "the matched events alone give {proven:?}: {events:?}"
    );
    Ok(())
}
