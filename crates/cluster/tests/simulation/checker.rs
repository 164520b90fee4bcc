//! Checks an answer with the testkit's oracle, on exactly the ranges that its coverage claims.
//!
//! The oracle gets the answer as the NDJSON that a user would see, and the logs as the fleet generated them.

use crate::fleet::{Answer, Fleet, SimulatedNode};
use crate::runtime::START_TIME;
use crate::store::{Event, Logs};
use insitu_model::ndjson::{format_line_id, write_record};
use insitu_model::record::Record;
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::HOUR;
use insitu_testkit::oracle::Timing;
use insitu_testkit::reference::{WrittenEvent, WrittenFile, WrittenNode};
use insitu_testkit::{self as testkit, Query, Reference};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

pub fn check_answer(fleet: &Fleet, request: &Request, answer: &Answer) {
    check_answer_on_nodes(&fleet.nodes, request, answer);
}

/// [`check_answer`] for an inventory that has only `nodes`.
pub fn check_answer_on_nodes(nodes: &[SimulatedNode], request: &Request, answer: &Answer) {
    let answer = convert_answer(nodes, request, answer);
    if let Err(error) = create_reference(nodes).check_claims(&convert_request(request), &answer) {
        panic!("{error:#}\n{:?}", answer.summary.count);
    }
}

fn create_reference(nodes: &[SimulatedNode]) -> Reference {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_key(|node| &node.logs.node);
    let written = nodes
        .iter()
        .map(|node| describe_logs(&node.logs, node.clock_offset));
    Reference::from_written(written.collect())
        .unwrap()
        .with_timing(Timing {
            period: START_TIME..START_TIME + HOUR,
            clock_offsets: nodes.iter().map(|node| node.clock_offset).collect(),
            clock_tolerance: 0,
        })
}

fn describe_logs(logs: &Logs, clock_offset: Micros) -> WrittenNode {
    let describe_event = |(index, event): (usize, &Event)| WrittenEvent {
        bytes: format!("{}\n", event.word).into(),
        offset: index as u64,
        time: event.time,
        resolution: 1,
        trace_ids: Vec::from_iter(event.format_trace_id()),
        request_id: event.format_request_id(),
        span_id: logs.get_span_ids(index)[0].map(Into::into),
        parent_span_id: logs.get_span_ids(index)[1].map(Into::into),
        line_id: format_line_id(&logs.node, logs.get_key(index).id).to_string(),
        is_concurrent: logs.writer_clock.get().is_some() && event.time - clock_offset > START_TIME,
        ..WrittenEvent::default()
    };
    WrittenNode {
        name: logs.node.clone(),
        labels: Default::default(),
        streams: vec![vec![WrittenFile {
            path: "/var/log/app.log".into(),
            service: logs.get_service().into(),
            events: logs.events.iter().enumerate().map(describe_event).collect(),
        }]],
    }
}

fn convert_request(request: &Request) -> Query {
    let operation = match request.operation.clone() {
        Operation::Search { filter, .. } => testkit::Operation::Search { filter },
        Operation::Stats { filter, .. } => testkit::Operation::Stats { filter },
        Operation::Traces { pattern, .. } => testkit::Operation::Traces { pattern },
        Operation::Trace { trace_id, .. } => testkit::Operation::Trace { trace_id },
        operation => panic!("the oracle cannot check {operation:?}"),
    };
    let options = &request.options;
    Query {
        lookback: options.lookback,
        margin: options.margin,
        limit: options.limit.map(|limit| limit as usize),
        clock_skew: options.clock_skew,
        settle: Some(options.settle),
        max_timeline_events: Some(options.max_timeline_events as usize),
        ..Query::new(operation, request.window.since..request.window.until)
    }
}

/// Makes a line with linked IDs refer to the first trace that has it, as `insitu_client` does.
fn mark_shared_lines(records: &mut [Record]) {
    let mut first_traces = BTreeMap::new();
    for record in records {
        let Record::Trace(trace) = record else {
            continue;
        };
        for line in &mut trace.events {
            let Some(ids) = line.ids.as_mut().filter(|ids| ids.may_be_shared) else {
                continue;
            };
            ids.shared_with = first_traces.get(&line.key).cloned();
            (first_traces.entry(line.key.clone())).or_insert_with(|| trace.trace_id.clone());
        }
    }
}

/// Also checks and removes the padding of each line.
fn convert_answer(nodes: &[SimulatedNode], request: &Request, answer: &Answer) -> testkit::Answer {
    let summary = Record::Summary(Box::new(answer.summary.clone()));
    let mut ndjson = Vec::new();
    let mut records = answer.records.clone();
    mark_shared_lines(&mut records);
    for record in records.into_iter().chain([summary]) {
        write_record(record, request, None, &mut ndjson).unwrap();
    }
    let mut answer = testkit::Answer::parse(str::from_utf8(&ndjson).unwrap(), 0).unwrap();
    answer.exit_code = answer.summary.status.get_exit_code();
    let events = answer.traces.iter_mut().flat_map(|trace| &mut trace.events);
    for line in answer.lines.iter_mut().chain(events) {
        let node = nodes.iter().find(|node| node.logs.node == line.node);
        let padding = " ".repeat(node.unwrap().logs.padding.load(Relaxed));
        line.text = Some(
            line.text
                .take()
                .unwrap()
                .strip_suffix(&padding)
                .unwrap()
                .into(),
        );
    }
    answer
}
