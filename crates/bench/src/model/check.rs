//! Compares an observed answer with the model's.

use super::evaluate::{Evaluator, Match, Matches};
use super::{Claim, Model, ModelQuery};
use crate::observation::{LineDigest, Observation, TraceDigest, digest_line};
use anyhow::{Context, Result, bail, ensure};
use insitu_generator::{Event, Micros, Node, ProxyRole, Renderer, Request, Variant};
use insitu_testkit::answer::Status;
use std::collections::HashMap;

impl Model {
    /// Returns the first way in which `observation` differs from what the nodes in its coverage hold.
    ///
    /// Where a [`Claim`] leaves open which events took part, the count and the timelines are checked against both
    /// bounds, and each result must be a match, but need not be one of the newest.
    pub fn check(&self, query: &ModelQuery, observation: &Observation) -> Result<()> {
        let node_count = self.fleet.nodes.len();
        ensure!(
            observation.node_count == node_count,
            "coverage has {} of {node_count} nodes",
            observation.node_count
        );
        let uncovered_nodes = &observation.uncovered_nodes;
        let is_cut = observation.status == Status::Truncated
            && !observation.has_all_results(query.query.limit);
        ensure!(
            (observation.status == Status::Complete) == uncovered_nodes.is_empty() || is_cut,
            "the status is {:?} with {} uncovered nodes",
            observation.status,
            uncovered_nodes.len()
        );
        let claims_by_name: HashMap<&String, Claim> = uncovered_nodes
            .iter()
            .map(|node| (&node.name, node.claim))
            .collect();
        let get_claim = |node: &Node| *claims_by_name.get(&node.name).unwrap_or(&Claim::COMPLETE);
        let claims: Vec<Claim> = self.fleet.nodes.iter().map(get_claim).collect();
        let mut query = query.clone();
        if let Some(since) = observation.budget_since {
            query.query.window.start = since;
        }
        self.check_claims(&query, observation, &claims, None)
    }

    /// Checks the complete answer of one agent that serves the logs of `nodes` under the first one's name.
    pub fn check_merged(
        &self,
        query: &ModelQuery,
        observation: &Observation,
        nodes: &[usize],
    ) -> Result<()> {
        ensure!(
            observation.status != Status::Truncated,
            "the status is Truncated: {:?}",
            observation.reason
        );
        let get_claim = |node| match nodes.contains(&node) {
            true => Claim::COMPLETE,
            false => Claim::MISSING,
        };
        let claims: Vec<Claim> = (0..self.fleet.nodes.len()).map(get_claim).collect();
        self.check_claims(query, observation, &claims, Some(nodes[0]))
    }

    fn check_claims(
        &self,
        query: &ModelQuery,
        observation: &Observation,
        claims: &[Claim],
        serving_node: Option<usize>,
    ) -> Result<()> {
        let collect_bounds =
            |get_bound: fn(&Claim) -> Micros| Vec::from_iter(claims.iter().map(get_bound));
        let allowed_since = collect_bounds(|claim| claim.allowed_since);
        let counted_since = collect_bounds(|claim| claim.counted_since);
        let fetched_since = collect_bounds(|claim| claim.fetched_since);
        let create_evaluator = |searched_since| Evaluator {
            model: self,
            query,
            searched_since,
        };
        let checker = Checker {
            lower: create_evaluator(&counted_since),
            upper: create_evaluator(&allowed_since),
            fetched: create_evaluator(&fetched_since),
            is_count_exact: counted_since == allowed_since,
            is_exact: fetched_since == allowed_since,
            serving_node,
        };
        checker.check(observation)
    }
}

struct Checker<'a> {
    /// Sees the events that the count must reflect.
    lower: Evaluator<'a>,
    /// Sees the events that the answer may reflect.
    upper: Evaluator<'a>,
    /// Sees the events that the timelines must have.
    fetched: Evaluator<'a>,
    /// `lower` and `upper` see the same events.
    is_count_exact: bool,
    /// All three see the same events.
    is_exact: bool,
    /// Set if one agent serves every stream.
    serving_node: Option<usize>,
}

impl Checker<'_> {
    fn check(&self, observation: &Observation) -> Result<()> {
        /// With partial nodes, results are looked up among this many times the limit of the newest matches.
        const PARTIAL_SEARCH_FACTOR: usize = 1_000;
        let limit = self.upper.query.query.limit.unwrap_or(usize::MAX);
        let matches = self.upper.find_matches(if self.is_exact {
            limit
        } else {
            limit.saturating_mul(PARTIAL_SEARCH_FACTOR)
        })?;
        let min_count = if self.is_count_exact {
            matches.count
        } else {
            self.lower.find_matches(0)?.count
        };
        ensure!(
            (min_count..=matches.count).contains(&observation.count),
            "the count is {}, expected {min_count} to {}",
            observation.count,
            matches.count
        );
        let result_count = observation.lines.len() + observation.traces.len();
        let expected_count = limit.min(observation.count as usize);
        // A query that is interrupted between two pages has fewer results, which must still be the newest.
        let is_cut_off = observation.status == Status::Truncated && result_count < expected_count;
        ensure!(
            result_count == expected_count || is_cut_off || !self.is_exact,
            "{result_count} results, expected {expected_count}"
        );

        let model = self.upper.model;
        let mut renderer = Renderer::new(&model.fleet);
        self.identify_results(&matches, &observation.lines, |found| {
            Some(self.digest_event(&mut renderer, &found.event?))
        })?;
        let trace_ids = self.list_trace_ids(&observation.traces, &matches)?;
        let identified =
            self.identify_results(&matches, &trace_ids, |found| Some(self.format_id(found)))?;
        for (trace, found) in observation.traces.iter().zip(identified) {
            ensure!(
                !trace.is_truncated || observation.status == Status::Truncated,
                "trace {} is truncated, but the status is {:?}",
                trace.trace_id,
                observation.status
            );
            self.check_timeline(trace, &found)
                .with_context(|| format!("trace {}", trace.trace_id))?;
        }
        Ok(())
    }

    fn format_id(&self, found: &Match) -> String {
        match found.is_unlinked {
            true => self.upper.model.format_request_id(&found.request),
            false => self.upper.model.format_trace_id(&found.request),
        }
    }

    /// The ID of each of `traces`. An `unknown-` one gets that of another match which it can be.
    fn list_trace_ids(&self, traces: &[TraceDigest], matches: &Matches) -> Result<Vec<String>> {
        let mut ids = Vec::from_iter(traces.iter().map(|trace| trace.trace_id.clone()));
        for (index, trace) in traces.iter().enumerate() {
            if trace.trace_id.starts_with("unknown-") {
                let found = matches.newest.iter().find(|found| {
                    found.time == trace.match_time
                        && !ids.contains(&self.format_id(found))
                        && self.has_lost_its_id(trace, found)
                });
                let found = found.with_context(|| {
                    format!("result {index} has no ID, and no match of its time has lost the events with its ID")
                })?;
                ids[index] = self.format_id(found);
            }
        }
        Ok(ids)
    }

    /// Whether `trace` can be the timeline of `found` after the fetch round lost each node that logs its ID.
    fn has_lost_its_id(&self, trace: &TraceDigest, found: &Match) -> bool {
        let mut renderer = Renderer::new(&self.upper.model.fleet);
        let has_id = |event: &&Event| {
            let role = self
                .upper
                .get_proxy_role(&found.request, event.line as usize);
            found.is_unlinked || role != ProxyRole::Proxy
        };
        let events = self.upper.list_timeline(&found.request, found.is_unlinked);
        let is_lost = |event: &Event| {
            !self.fetched.is_visible(event, &(Micros::MIN..Micros::MAX))
                && !trace
                    .lines
                    .contains(&self.digest_event(&mut renderer, event))
        };
        events.iter().filter(has_id).all(is_lost) && self.check_timeline(trace, found).is_ok()
    }

    fn digest_event(&self, renderer: &mut Renderer, event: &Event) -> LineDigest {
        let fleet = &self.upper.model.fleet;
        let mut text = Vec::new();
        renderer.append_event(event, &mut text);
        text.pop();
        digest_line(
            &fleet.nodes[self.serving_node.unwrap_or(fleet.get_stream(event).node)].name,
            &text,
        )
    }

    /// Checks that `keys` name distinct matches, newest first, and returns those.
    fn identify_results<Key: Eq + std::hash::Hash + std::fmt::Debug>(
        &self,
        matches: &Matches,
        keys: &[Key],
        mut get_key: impl FnMut(&Match) -> Option<Key>,
    ) -> Result<Vec<Match>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let mut unused: HashMap<Key, &Match> = matches
            .newest
            .iter()
            .filter_map(|found| Some((get_key(found)?, found)))
            .collect();
        let identify = |(index, key): (usize, &Key)| {
            let found = unused.remove(key).with_context(|| {
                format!("result {index} ({key:?}) is repeated or not among the newest matches")
            })?;
            let expected_time = matches.newest[index].time;
            ensure!(
                found.time == expected_time || !self.is_exact,
                "result {index} has the time {}, expected {expected_time}",
                found.time
            );
            Ok(*found)
        };
        keys.iter().enumerate().map(identify).collect()
    }

    fn check_timeline(&self, trace: &TraceDigest, found: &Match) -> Result<()> {
        let request = &found.request;
        let fleet = &self.upper.model.fleet;
        let mut renderer = Renderer::new(fleet);
        let mut unused: HashMap<LineDigest, Event> = self
            .upper
            .list_timeline(request, found.is_unlinked)
            .into_iter()
            .map(|event| (self.digest_event(&mut renderer, &event), event))
            .collect();
        let mut events = Vec::new();
        let mut previous_events: HashMap<u32, Event> = HashMap::new();
        for (index, digest) in trace.lines.iter().enumerate() {
            let event = unused
                .remove(digest)
                .with_context(|| format!("event {index} is repeated or not in the logs"))?;
            ensure!(
                previous_events.insert(event.stream, event) < Some(event),
                "event {index} is not in file order"
            );
            events.push(event);
        }
        let max_event_count = self.upper.query.query.get_max_timeline_events();
        // Generated lines are too short for the limit on a timeline's bytes.
        ensure!(
            !trace.is_truncated
                || (events.len() >= max_event_count
                    && events.len() + unused.len() > max_event_count),
            "the timeline is truncated at {} of {} events, but the limit is {max_event_count}",
            events.len(),
            events.len() + unused.len()
        );
        let written_until = self.fetched.query.written_until;
        let needs_proxy_lines = found.is_unlinked || self.fetched.is_linked(request, written_until);
        let is_required = |event: &&Event| {
            self.fetched.is_visible(event, &(Micros::MIN..Micros::MAX))
                && event.clock_time < written_until
                && (needs_proxy_lines
                    || self.fetched.get_proxy_role(request, event.line as usize)
                        != ProxyRole::Proxy)
        };
        if let Some(absent) = unused.values().find(is_required)
            && !trace.is_truncated
        {
            let mut text = Vec::new();
            renderer.append_event(absent, &mut text);
            let node = &fleet.nodes[fleet.get_stream(absent).node].name;
            bail!(
                "the timeline lacks this event of {node}: {}",
                String::from_utf8_lossy(&text).trim_end()
            );
        }
        // Otherwise a parent's first event may follow its child's in one file.
        if events.len() == fleet.get_flow(request).lines.len()
            && !fleet.config.has_variant(Variant::OneLinePerSpan)
        {
            self.check_span_order(&events, request)?;
        }
        Ok(())
    }

    fn check_span_order(&self, events: &[Event], request: &Request) -> Result<()> {
        let fleet = &self.upper.model.fleet;
        let flow = fleet.get_flow(request);
        let mut has_started = vec![false; flow.spans.len()];
        // A proxy logs no span ID, so nothing names its lines as a parent's.
        for line in &flow.lines {
            has_started[line.span] |= line.proxy_role == ProxyRole::Proxy;
        }
        for (index, event) in events.iter().enumerate() {
            let span = flow.lines[event.line as usize].span;
            has_started[span] = true;
            let parent = flow.spans[span]
                .parent
                .filter(|_| fleet.get_stream(event).format.has_parent_span_ids());
            ensure!(
                parent.is_none_or(|parent| has_started[parent]),
                "event {index} precedes the first event of its parent span"
            );
        }
        Ok(())
    }
}
