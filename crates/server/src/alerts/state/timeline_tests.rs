//! Generated timelines under a growing load: a node's failure starts no alert that all logs would not start.

use super::tests::parse_rule;
use super::*;
use crate::alerts::losses::Loss;
use crate::alerts::observation::Counts;
use crate::alerts::sample::MatchSample;
use crate::alerts::targets::Grouping;
use insitu_client::saved_queries::parse_rules;
use insitu_model::aggregate::GroupFilter;
use insitu_model::record::{Certainty, ContentFields, EventId, Line, LineIds, LineKey, Trace};
use insitu_protocol::statement::Statement;
use insitu_query::ids::Id;
use insitu_query::time::{HOUR, MINUTE};
use insitu_query::{Level, Resolution};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const NODE_COUNT: usize = 6;

/// Two nodes have each service. The errors match the step.
fn create_line(time: Micros, node: usize, is_error: bool) -> Line {
    let service = (node / 2).to_string();
    let fields = ContentFields {
        service: &service,
        ..ContentFields::default()
    };
    Line {
        key: LineKey {
            time,
            node: node.to_string().into(),
            id: EventId {
                generation: 1,
                offset: 0,
            },
        },
        stream: 0,
        position: 0,
        resolution: Resolution::Microsecond,
        level: Some(if is_error { Level::Error } else { Level::Info }),
        content: fields.into(),
        parts: Vec::new(),
        is_unterminated: false,
        is_last_in_file: false,
        columns: Default::default(),
        parse: Default::default(),
        steps: is_error.into(),
        is_matched: is_error,
        is_context: false,
        duration: None,
        ids: None,
        placement: Default::default(),
    }
}

/// The events of one kind of request. The last one may pair the IDs of those at even and odd times.
fn generate_events(random: &mut StdRng) -> Vec<Line> {
    let mut lines = Vec::from_iter((0..random.random_range(1..5)).map(|time| {
        create_line(
            time,
            random.random_range(0..NODE_COUNT),
            random.random_bool(0.7),
        )
    }));
    if random.random_bool(0.3) {
        let mut pair = create_line(9, random.random_range(0..NODE_COUNT), false);
        pair.ids = Some(Box::new(LineIds {
            trace: Some("trace".into()),
            others: vec![(
                Id {
                    rank: 9,
                    fingerprint: 0,
                },
                "request".into(),
            )],
            ..LineIds::default()
        }));
        lines.push(pair);
    }
    lines
}

/// The matches that `events` are without `lost_node`.
fn list_matches(events: &[Line], lost_node: Option<&str>) -> Vec<Trace> {
    let is_lost = |line: &Line| Some(&*line.key.node) == lost_node;
    let part_count = 1 + Micros::from(events.iter().any(|it| it.ids.is_some() && is_lost(it)));
    let build_part = |part: Micros| {
        let lines = (events.iter()).filter(|it| !is_lost(it) && it.key.time % part_count == part);
        let mut events = Vec::from_iter(lines.cloned());
        let first_error = events.iter_mut().find(|line| line.steps != 0)?;
        first_error.placement.is_first_error = true;
        Some(Trace {
            trace_id: String::new(),
            certainty: Certainty::Certain,
            reason: None,
            match_time: 0,
            is_truncated: false,
            is_whole: true,
            spans: Vec::new(),
            events,
            clocks: Default::default(),
        })
    };
    (0..part_count).filter_map(build_part).collect()
}

fn observe_matches(
    traces: &[Trace],
    statement: &Statement,
    grouping: &Grouping,
    lost_node: Option<&str>,
    now: Micros,
) -> Observation {
    let get_service = |trace: &Trace, field: &GroupFilter| {
        let mut errors = trace.events.iter().filter(|line| line.steps != 0);
        let line = match field.is_of_first_error {
            true => errors.next(),
            false => errors.next_back(),
        };
        line.unwrap().content.get_service().to_owned()
    };
    let (mut counts, mut sample) = (Counts::new(), MatchSample::default());
    for trace in traces {
        sample.add_trace(trace, statement, Some(grouping));
        if (grouping.filters.iter()).all(|it| it.accepts(Some(get_service(trace, it).as_bytes()))) {
            let group = grouping.by.iter().map(|by| Some(get_service(trace, by)));
            *counts.entry(group.collect()).or_default() += 1;
        }
    }
    let total = traces.len() as u64;
    Observation {
        since: now - 5 * MINUTE,
        until: now,
        min_counts: counts.clone(),
        max_counts: counts,
        ungrouped_total: total,
        max_split_count: total,
        may_lack_matches: lost_node.is_some(),
        is_inexact: lost_node.is_some(),
        searched_node_count: 1_000,
        losses: Vec::from_iter(lost_node)
            .iter()
            .map(|it| (it.to_string(), vec![Loss::Node]))
            .collect(),
        has_movable_groups: true,
        node_shares: Some(sample.estimate_shares(total, true)),
        ..Observation::default()
    }
}

#[test]
fn a_failure_during_an_incident_starts_no_other_alert() {
    let query = parse_rules("[[query]]\nname = 'q'\ntraces = '{level:error}'")
        .unwrap()
        .remove(0);
    let request = query
        .build_count_query(&jiff::ZonedDateTime::now())
        .unwrap()
        .request;
    let statement = Statement::parse(&request).unwrap();
    let mut later_alert_count = 0;
    for seed in 0..2_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let field = ["service", "first_error.service"][seed as usize % 2];
        let grouping = match seed % 4 < 2 {
            true => Grouping {
                by: GroupFilter::parse(field).ok(),
                filters: Vec::new(),
            },
            false => Grouping {
                by: None,
                filters: vec![GroupFilter::parse(&format!("{field}=0")).unwrap()],
            },
        };
        let rule = parse_rule(&format!("count > {}", random.random_range(1..12)));
        let kinds = Vec::from_iter((0..random.random_range(1..8)).map(|_| generate_events(random)));
        let node = random.random_range(0..NODE_COUNT).to_string();
        let (mut state, mut expected) = <(AlertState, AlertState)>::default();
        let has_pair = kinds
            .iter()
            .flatten()
            .any(|it| it.ids.is_some() && it.key.node == node);
        for step in 0..6 {
            let now = HOUR + step * MINUTE;
            // The bound of the parts of split traces does not grow.
            let load = 2 + if has_pair { 0 } else { step as usize };
            let lost_node = (step > 0).then_some(node.as_str());
            let previous_count = state.firing.len();
            for (state, lost_node) in [(&mut expected, None), (&mut state, lost_node)] {
                let traces =
                    Vec::from_iter(kinds.iter().flat_map(|it| list_matches(it, lost_node)));
                let traces = vec![traces; load].concat();
                let observation = observe_matches(&traces, &statement, &grouping, lost_node, now);
                state.apply_result(&rule, Ok(observation), now);
            }
            let is_expected = |group| expected.firing.contains_key(group);
            assert!(
                state.firing.keys().all(is_expected),
                "seed {seed}, step {step}"
            );
            assert!(
                state.firing.len() >= previous_count,
                "seed {seed}, step {step}"
            );
            later_alert_count += usize::from(step > 0 && state.firing.len() > previous_count);
        }
    }
    assert!(
        later_alert_count > 300,
        "only {later_alert_count} alerts started beside a failure"
    );
}
