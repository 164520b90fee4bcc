//! Finds a query's matches by enumerating the requests of the flows that can match.

use super::{Model, ModelQuery, Step, Subject};
use anyhow::Result;
use insitu_generator::{Event, Micros, ProxyRole, Request};
use insitu_testkit::Operation;
use insitu_testkit::answer::Certainty;
use insitu_testkit::reference::pattern::{Assumptions, Occurrence, Pattern};
use insitu_testkit::reference::{DEFAULT_CLOCK_SKEW, parse_pattern};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::ops::Range;

/// A matching trace and its match time, or a matching line and its timestamp.
#[derive(Clone, Copy, Debug)]
pub struct Match {
    pub time: Micros,
    pub request: Request,
    /// Set for a line.
    pub event: Option<Event>,
    /// The trace has only the proxy's lines, since no visible line has both IDs of the request.
    pub is_unlinked: bool,
}

#[derive(Default)]
pub struct Matches {
    pub count: u64,
    /// Newest first: those within the limit, and those that tie with the last of them.
    pub newest: Vec<Match>,
}

impl Matches {
    fn merge(mut self, other: Matches, limit: usize) -> Matches {
        self.count += other.count;
        self.newest.extend(other.newest);
        if self.newest.len() > limit {
            self.newest.sort_by_key(|found| Reverse(found.time));
            let oldest_time = limit
                .checked_sub(1)
                .map_or(Micros::MAX, |last| self.newest[last].time);
            self.newest.retain(|found| found.time >= oldest_time);
        }
        self
    }
}

/// A line of a flow, and the index of a step that it may match.
type Candidate = (usize, usize);

/// Evaluates one query as if each node had only the events from its `searched_since` on.
#[derive(Clone, Copy)]
pub struct Evaluator<'a> {
    pub model: &'a Model,
    pub query: &'a ModelQuery,
    /// By node index, in logged time.
    pub searched_since: &'a [Micros],
}

impl Evaluator<'_> {
    /// Keeps the `limit` newest matches.
    pub fn find_matches(&self, limit: usize) -> Result<Matches> {
        let mut matches = match (&self.query.subject, &self.query.query.operation) {
            (Subject::Lines(step), _) => self.find_lines(step, limit),
            (Subject::Traces(steps), Operation::Traces { pattern }) => {
                self.find_traces(&parse_pattern(pattern)?, steps, limit)
            }
            (Subject::Traces(_), operation) => unreachable!("{operation:?} has no steps"),
            (Subject::Trace(request), _) => {
                let exists = !self.list_timeline(request, false).is_empty();
                let newest: Vec<Match> = exists
                    .then_some(Match {
                        time: 0,
                        request: *request,
                        event: None,
                        is_unlinked: false,
                    })
                    .into_iter()
                    .collect();
                Matches {
                    count: newest.len() as u64,
                    newest,
                }
            }
        };
        matches.newest.sort_by_key(|found| Reverse(found.time));
        Ok(matches)
    }

    /// The events of `request` that its timeline holds once they are written. See [`Match::is_unlinked`].
    pub fn list_timeline(&self, request: &Request, is_unlinked: bool) -> Vec<Event> {
        let window = self.query.query.get_outer_window();
        let has_proxy_lines = is_unlinked || self.is_linked(request, Micros::MAX);
        let is_in_trace = |event: &Event| match self.get_proxy_role(request, event.line as usize) {
            ProxyRole::Proxy => has_proxy_lines,
            ProxyRole::Backend | ProxyRole::None => !is_unlinked,
        };
        self.model
            .fleet
            .list_events(request)
            .filter(|event| is_in_trace(event) && self.is_visible(event, &window))
            .collect()
    }

    pub fn get_proxy_role(&self, request: &Request, line: usize) -> ProxyRole {
        self.model.fleet.get_flow(request).lines[line].proxy_role
    }

    /// Whether a visible line from before the clock time `until` has both IDs of `request`.
    pub fn is_linked(&self, request: &Request, until: Micros) -> bool {
        let fleet = &self.model.fleet;
        (0..fleet.get_flow(request).lines.len())
            .filter(|&line| self.get_proxy_role(request, line) == ProxyRole::Backend)
            .map(|line| fleet.get_event(request, line))
            .any(|event| {
                event.clock_time < until && self.is_visible(&event, &(Micros::MIN..Micros::MAX))
            })
    }

    pub fn is_visible(&self, event: &Event, window: &Range<Micros>) -> bool {
        let time = self.model.fleet.get_logged_time(event);
        self.model.history.contains(&event.clock_time)
            && window.contains(&time)
            && time >= self.searched_since[self.model.fleet.get_stream(event).node]
    }

    fn list_candidates(&self, steps: &[Step], flow: usize) -> Vec<Candidate> {
        let lines = 0..self.model.fleet.flows[flow].lines.len();
        let pairs = lines.flat_map(|line| (0..steps.len()).map(move |step| (line, step)));
        pairs
            .filter(|&(line, step)| steps[step].may_match_line(&self.model.fleet, flow, line))
            .collect()
    }

    fn find_event(
        &self,
        step: &Step,
        request: &Request,
        line: usize,
        window: &Range<Micros>,
    ) -> Option<Event> {
        let event = step
            .matches_request(request)
            .then(|| self.model.fleet.get_event(request, line))?;
        (self.is_visible(&event, window)
            && step.matches_service(self.model.fleet.get_stream(&event).service))
        .then_some(event)
    }

    /// Calls `visit` for each request of `flows` that can have an event in the query's window.
    fn scan_requests(
        &self,
        flows: Vec<(usize, Vec<Candidate>)>,
        limit: usize,
        visit: impl Fn(&Request, &[Candidate], &mut Vec<Match>) + Sync,
    ) -> Matches {
        let (window, history) = (&self.query.query.window, &self.model.history);
        // A logged time differs from the clock time by less than the skew.
        let searched_since = self
            .searched_since
            .iter()
            .copied()
            .min()
            .unwrap_or(Micros::MIN);
        let start =
            (searched_since.saturating_sub(DEFAULT_CLOCK_SKEW)).min(window.end.min(history.end));
        let window = window.start.max(history.start).max(start)..window.end.min(history.end);
        let scan_second = |flow: usize, candidates: &[Candidate], second: i64| {
            let mut newest = Vec::new();
            for request in self.model.fleet.list_requests(flow, second) {
                visit(&request, candidates, &mut newest);
            }
            Matches {
                count: newest.len() as u64,
                newest,
            }
        };
        let scan_flow = |(flow, candidates): (usize, Vec<Candidate>)| {
            let seconds = self.model.fleet.list_start_seconds(flow, window.clone());
            seconds
                .into_par_iter()
                .map(move |second| scan_second(flow, &candidates, second))
        };
        flows
            .into_par_iter()
            .flat_map(scan_flow)
            .reduce(Matches::default, |left, right| left.merge(right, limit))
    }

    fn find_lines(&self, step: &Step, limit: usize) -> Matches {
        let fleet = &self.model.fleet;
        let flows = (0..fleet.flows.len())
            .map(|flow| (flow, self.list_candidates(std::slice::from_ref(step), flow)));
        let flows = flows
            .filter(|(_, candidates)| !candidates.is_empty())
            .collect();
        self.scan_requests(flows, limit, |request, candidates, matches| {
            let events = candidates.iter().filter_map(|&(line, _)| {
                self.find_event(step, request, line, &self.query.query.window)
            });
            matches.extend(events.map(|event| Match {
                time: fleet.get_logged_time(&event),
                request: *request,
                event: Some(event),
                is_unlinked: false,
            }));
        })
    }

    fn find_traces(&self, pattern: &Pattern, steps: &[Step], limit: usize) -> Matches {
        let (fleet, query) = (&self.model.fleet, &self.query.query);
        let assumptions = Assumptions {
            spans: None,
            clock_skew: query.clock_skew.unwrap_or(DEFAULT_CLOCK_SKEW),
            absence: Certainty::Certain,
        };
        let flows = (0..fleet.flows.len())
            .filter(|&flow| fleet.flows[flow].has_trace_per_request())
            .map(|flow| (flow, self.list_candidates(steps, flow)))
            .filter(|(_, candidates)| {
                pattern
                    .root
                    .evaluate(&assume_best_case(pattern, candidates), assumptions)
                    .is_some()
            })
            .collect();
        let (step_window, outer_window) = (query.get_step_window(), query.get_outer_window());
        self.scan_requests(flows, limit, |request, candidates, matches| {
            let mut occurrences: Vec<Occurrence> = Vec::new();
            let mut proxy_occurrences: Vec<Occurrence> = Vec::new();
            for line_candidates in candidates.chunk_by(|left, right| left.0 == right.0) {
                let found = line_candidates.iter().filter_map(|&(line, step)| {
                    let window = if pattern.steps[step].is_negated {
                        &outer_window
                    } else {
                        &step_window
                    };
                    Some(self.create_occurrence(
                        &self.find_event(&steps[step], request, line, window)?,
                        step,
                    ))
                });
                let target = match self.get_proxy_role(request, line_candidates[0].0) {
                    ProxyRole::Proxy => &mut proxy_occurrences,
                    ProxyRole::Backend | ProxyRole::None => &mut occurrences,
                };
                target.extend(found.reduce(|left, right| Occurrence {
                    steps: left.steps | right.steps,
                    ..left
                }));
            }
            if !proxy_occurrences.is_empty() && self.is_linked(request, Micros::MAX) {
                occurrences.append(&mut proxy_occurrences);
            }
            for (occurrences, is_unlinked) in [(occurrences, false), (proxy_occurrences, true)] {
                if let Some(time) = pattern
                    .get_match_time(&occurrences)
                    .filter(|time| query.window.contains(time))
                    && pattern.root.evaluate(&occurrences, assumptions).is_some()
                {
                    matches.push(Match {
                        time,
                        request: *request,
                        event: None,
                        is_unlinked,
                    });
                }
            }
        })
    }

    fn create_occurrence(&self, event: &Event, step: usize) -> Occurrence {
        let stream = self.model.fleet.get_stream(event);
        Occurrence {
            node: stream.node as u32,
            stream: event.stream,
            position: event.clock_time as u64,
            time: self.model.fleet.get_logged_time(event),
            resolution: stream.format.get_resolution(),
            steps: 1 << step,
            ..Occurrence::default()
        }
    }
}

/// Simultaneous events of distinct streams pass every test of order and distance. A flow that fails with
/// them, and without its negated steps, has no match.
fn assume_best_case(pattern: &Pattern, candidates: &[Candidate]) -> Vec<Occurrence> {
    let create_occurrence = |(&(_, step), stream): (&Candidate, u32)| Occurrence {
        stream,
        resolution: 1,
        steps: (1 << step) & pattern.get_positive_steps(),
        ..Occurrence::default()
    };
    candidates.iter().zip(0..).map(create_occurrence).collect()
}
