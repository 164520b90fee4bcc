//! Checks the answer to a pattern query or a trace lookup.

use super::evidence::{Case, require};
use super::matcher::Matcher;
use super::record::RecordedTrace;
use super::schedule::Event;
use super::{Probe, Promise, Report, Violation};
use crate::answer::{Certainty, Status, Trace};
use crate::compare::timeline;
use crate::time::{Micros, SECOND};
use std::collections::{HashMap, HashSet};

/// The default of `--settle`, less the most that a coordinator's clock may be ahead.
const MIN_SETTLED_AGE: Micros = 29 * SECOND;

impl Case<'_> {
    pub fn check_lookup(&self, number: u64) -> Result<(), Violation> {
        let traces = &self.answer.traces;
        require!(
            traces.len() <= 1,
            Authenticity,
            "a lookup returned {} traces",
            traces.len()
        );
        if let Some(trace) = traces.first() {
            require!(
                trace.number == Ok(number),
                Authenticity,
                "a lookup returned trace {:?}",
                trace.number
            );
            return self.check_timeline(number, trace);
        }
        let has_events = self
            .evidence
            .schedule
            .get_trace(number)
            .iter()
            .any(|event| self.is_required(event));
        require!(
            !has_events || self.is_cut_off(),
            Completeness,
            "trace {number} was not found"
        );
        Ok(())
    }

    pub fn check_pattern(&self, report: &mut Report) -> Result<(), Violation> {
        let (schedule, traces, matcher) = (
            &self.evidence.schedule,
            &self.answer.traces,
            Matcher::new(self),
        );
        let returned = self.check_results(&matcher, report)?;
        for pair in traces.windows(2) {
            require!(
                pair[0].match_time >= pair[1].match_time,
                Order,
                "not newest first: {pair:?}"
            );
        }

        let oldest_time = traces.last().map_or(Micros::MAX, |trace| trace.match_time);
        let cutoff = if self.is_cut_off() {
            oldest_time
        } else {
            Micros::MIN
        };
        let (mut required_count, mut allowed_count) = (0, 0);
        for number in schedule.get_traces_near(&self.record.request.window) {
            let events = schedule.get_trace(number);
            let required_time = matcher.find_required_match(&events);
            let allowed_time = matcher.find_allowed_match(&events, |_| true);
            require!(
                required_time <= Some(cutoff)
                    || returned.contains(&number)
                    || self.may_have_passed_cursor(required_time, allowed_time),
                Completeness,
                "lacks trace {number}: {events:?}"
            );
            required_count += usize::from(required_time.is_some());
            allowed_count += usize::from(allowed_time.is_some());
        }
        let count = self.answer.summary.count;
        require!(
            count.certain + count.possible == count.total,
            Certainty,
            "inconsistent {count:?}"
        );
        self.check_count(required_count, allowed_count)
    }

    /// A second coordinator resumes after the last result with new snapshots. It skips a trace only if an event
    /// that is not required has moved its match time across that result's, and the answer must say so.
    fn may_have_passed_cursor(
        &self,
        required_time: Option<Micros>,
        allowed_time: Option<Micros>,
    ) -> bool {
        let summary = &self.answer.summary;
        let is_passed = |trace: &RecordedTrace| {
            (required_time..=allowed_time).contains(&Some(trace.match_time))
        };
        summary.status == Status::Truncated
            && summary
                .reason
                .as_ref()
                .is_some_and(|reason| reason.contains("the coordinator failed"))
            && required_time < allowed_time
            && self.answer.traces.iter().any(is_passed)
    }

    /// Checks each returned trace by itself, and returns their numbers.
    fn check_results(
        &self,
        matcher: &Matcher<'_>,
        report: &mut Report,
    ) -> Result<HashSet<u64>, Violation> {
        let traces = &self.answer.traces;
        // Any candidate can explain a possible placeholder, so those choose last.
        let mut ordered = Vec::from_iter(traces);
        ordered.sort_by_key(|trace| {
            (
                trace.is_placeholder(),
                trace.certainty == Certainty::Possible,
            )
        });
        let (mut returned, candidates) = (HashSet::new(), self.list_placeholder_candidates());
        for trace in ordered {
            let number = if trace.is_placeholder() {
                let unused = candidates[&trace.match_time]
                    .iter()
                    .copied()
                    .filter(|number| !returned.contains(number));
                self.identify_placeholder(matcher, trace, unused)
            } else {
                trace.number.as_ref().ok().copied()
            };
            let number = number.ok_or_else(|| Violation {
                promise: Promise::Authenticity,
                description: format!(
                    "neither a written trace nor a match on lost nodes: {trace:?}"
                ),
            })?;
            require!(
                returned.insert(number),
                Authenticity,
                "trace {number} is returned twice"
            );
            self.check_match(matcher, number, trace, report)?;
            self.check_timeline(number, trace)?;
        }
        let placeholders = Vec::from_iter(traces.iter().filter(|trace| trace.is_placeholder()));
        let ids = HashSet::<_>::from_iter(placeholders.iter().map(|trace| &trace.number));
        require!(
            ids.len() == placeholders.len(),
            Authenticity,
            "two placeholders have one ID"
        );
        report.placeholder_count += placeholders.len() as u64;
        Ok(returned)
    }

    /// The number of the trace that `placeholder` stands for, among the `candidates` with its match time. That trace
    /// must match with events that were lost after the count. It is then checked like any other result, which
    /// includes that no covered node has an event of it.
    fn identify_placeholder(
        &self,
        matcher: &Matcher<'_>,
        placeholder: &RecordedTrace,
        candidates: impl Iterator<Item = u64>,
    ) -> Option<u64> {
        let time = placeholder.match_time;
        let is_seen = |event: &Event| self.is_lost_after_count(event) && event.time <= time;
        let traces = candidates.map(|number| (number, self.evidence.schedule.get_trace(number)));
        let matches =
            traces.filter(|(_, events)| matcher.find_allowed_match(events, is_seen) == Some(time));
        let best = matches.max_by_key(|(number, events)| {
            let is_right = self
                .check_match(matcher, *number, placeholder, &mut Report::default())
                .is_ok()
                && self.check_timeline(*number, placeholder).is_ok();
            (is_right, matcher.find_required_match(events).is_some())
        });
        best.map(|(number, _)| number)
    }

    /// By the match time of each placeholder: the traces that have an event at that time.
    fn list_placeholder_candidates(&self) -> HashMap<Micros, Vec<u64>> {
        let schedule = &self.evidence.schedule;
        let placeholders = self
            .answer
            .traces
            .iter()
            .filter(|trace| trace.is_placeholder());
        let mut candidates = HashMap::<_, Vec<_>>::from_iter(
            placeholders.map(|trace| (trace.match_time, Vec::new())),
        );
        if !candidates.is_empty() {
            let traces = schedule.get_traces_near(&self.record.request.window);
            for event in traces.flat_map(|number| schedule.get_trace(number)) {
                candidates
                    .entry(event.time)
                    .and_modify(|numbers| numbers.push(event.get_trace_number()));
            }
        }
        candidates
    }

    fn check_match(
        &self,
        matcher: &Matcher<'_>,
        number: u64,
        trace: &RecordedTrace,
        report: &mut Report,
    ) -> Result<(), Violation> {
        let (events, time) = (self.evidence.schedule.get_trace(number), trace.match_time);
        require!(
            matcher.allows_match_time(&events, time),
            Authenticity,
            "not a match at {time}: {events:?}"
        );
        let (is_certain, true_certainty) = (
            trace.certainty == Certainty::Certain,
            matcher.evaluate_in_true_time(&events),
        );
        if is_certain {
            require!(
                true_certainty.is_some(),
                Certainty,
                "certain, but no match in true time: {events:?}"
            );
            let is_absence_known =
                !self.has_missing_node() && time + MIN_SETTLED_AGE <= self.record.period.end;
            require!(
                is_absence_known || !matcher.has_negated_step(),
                Certainty,
                "an absence is certain while a node is missing, or before it has settled: {events:?}"
            );
        }

        let request = &self.record.request;
        let is_measured = request.probe == Probe::FLAGSHIP && request.clock_skew.is_none();
        if is_measured
            && self.answer.summary.status == Status::Complete
            && true_certainty == Some(Certainty::Certain)
        {
            report.true_flagship_count += 1;
            report.certain_flagship_count += u64::from(is_certain);
        }
        Ok(())
    }

    fn check_timeline(&self, number: u64, recorded: &RecordedTrace) -> Result<(), Violation> {
        let schedule = &self.evidence.schedule;
        let events = self.resolve_lines(&recorded.events)?;
        for event in &events {
            require!(
                event.get_trace_number() == number,
                Authenticity,
                "trace {number} holds {event:?}"
            );
        }
        for event in schedule
            .get_trace(number)
            .iter()
            .filter(|event| self.is_required(event))
        {
            let is_returned = events
                .iter()
                .any(|returned| returned.number == event.number);
            require!(
                is_returned,
                Completeness,
                "a timeline lacks {}",
                self.describe_event(event)
            );
        }
        let lines = events
            .iter()
            .map(|event| schedule.render_line(event))
            .collect();
        let trace = Trace {
            spans: recorded.spans.clone(),
            events: lines,
            ..Trace::default()
        };
        let positions: Vec<_> = events
            .iter()
            .map(|event| (event.get_stream(), event.true_time as u64))
            .collect();
        timeline::check_order(&trace, &positions).map_err(|error| Violation {
            promise: Promise::Order,
            description: format!("trace {number}: {error}"),
        })
    }
}
