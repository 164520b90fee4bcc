//! Groups the matches of `traces --by first_error.FIELD` whose errors alone do not show which one is first.

use super::members::find_members;
use crate::engine::pass::Pass;
use crate::leaf::TraceSet;
use crate::operators::read_outlines::{OutlineEvent, ReadOutlines};
use crate::runtime::{JobKind, run_blocking};
use bytes::Bytes;
use foldhash::HashMap;
use insitu_join::links::LinkGraph;
use insitu_join::{Clocks, JoinResult};
use insitu_model::aggregate::AggregateSpec;
use insitu_model::timeline::stitch_timeline;
use std::cmp::Reverse;

const TRACES_PER_PAGE: usize = 2_000;

/// Moves the ungrouped matches of `result` to its aggregate, the newest first.
pub(super) async fn group_by_timelines(
    pass: &mut Pass<'_>,
    result: &mut JoinResult,
    spec: &AggregateSpec,
    (clocks, graph): (&Clocks, &LinkGraph),
) {
    let mut matches = std::mem::take(&mut result.ungrouped);
    if matches.is_empty() {
        return;
    }
    matches.sort_unstable_by_key(|&(fingerprint, time)| Reverse((time, fingerprint)));
    let page_length = TRACES_PER_PAGE.div_ceil(pass.get_page_divisor());
    for (index, page) in matches.chunks(page_length).enumerate() {
        if index > 0 && !pass.may_start_page() {
            break;
        }
        let traces = Vec::from_iter(page.iter().map(|(fingerprint, _)| *fingerprint));
        let members = find_members(pass, &traces, graph).await;
        let arguments = members.list_arguments(pass, &traces);
        let operator = ReadOutlines {
            traces: TraceSet::new(traces.iter().copied(), pass.request.window.since),
        };
        let mut outlines = pass.gather(operator, arguments).await.output;
        let clocks = clocks.clone();
        let list_values = move || {
            let find_value = |trace| find_first_error_value(outlines.remove(&trace)?, &clocks);
            Vec::from_iter(traces.into_iter().map(find_value))
        };
        match run_blocking(&*pass.session.agent.runtime, JobKind::Compute, list_values).await {
            Ok(values) => {
                for ((_, time), value) in page.iter().zip(values) {
                    (result.aggregate).add(spec, *time, &[value.as_deref()], 1, None);
                }
            }
            Err(reason) => return pass.truncate_for(reason),
        }
    }
    let total = pass.summary.count.total;
    if let missing_count @ 1.. = total.saturating_sub(result.aggregate.get_total()) {
        pass.truncate(format!(
            "the first errors of {missing_count} matches were not read, so the rows lack them; narrow the window"
        ));
    }
}

fn find_first_error_value(events: Vec<OutlineEvent>, clocks: &Clocks) -> Option<Bytes> {
    let mut node_indexes = HashMap::default();
    let mut values = HashMap::default();
    let lines = Vec::from_iter(
        events
            .into_iter()
            .map(|OutlineEvent { node, line, value }| {
                node_indexes.insert(line.key.node.clone(), node);
                values.extend(value.map(|value| (line.key.clone(), value)));
                line
            }),
    );
    let get_clock = |node: &str, time| clocks.get_node_clock(node_indexes.get(node).copied(), time);
    let (lines, _) = stitch_timeline(lines, &get_clock);
    let first_error = lines.iter().find(|line| line.placement.is_first_error)?;
    values.remove(&first_error.key)
}
