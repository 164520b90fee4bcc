//! Groups the matches of `traces --by first_error.FIELD` whose errors alone do not show which one is first.

use super::members::{Members, find_members};
use crate::engine::pass::Pass;
use crate::leaf::TraceSet;
use crate::operators::read_outlines::{OutlineEvent, ReadOutlines};
use bytes::Bytes;
use foldhash::HashMap;
use insitu_join::links::LinkGraph;
use insitu_join::{Clocks, JoinResult};
use insitu_memory::Purpose;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::coverage::GapReason;
use insitu_model::record::Line;
use insitu_model::timeline::stitch_outline;
use insitu_protocol::runtime::{JobKind, run_blocking};
use std::cmp::Reverse;
use std::ops::Range;

const TRACES_PER_PAGE: usize = 2_000;
const EVENTS_PER_ROUND: u64 = 200_000;
/// On the coordinator.
const BYTES_PER_EVENT: u64 = 250;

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
    let max_event_count = EVENTS_PER_ROUND / pass.get_page_divisor() as u64;
    let mut is_first_round = true;
    'pages: for page in matches.chunks(page_length) {
        let traces = Vec::from_iter(page.iter().map(|(fingerprint, _)| *fingerprint));
        let members = find_members(pass, &traces, graph).await;
        let sizes = members.measure_traces(pass, &traces).await;
        let count_events = |trace| sizes.get(trace).map_or(0, |size| size.event_count);
        for (range, event_count) in split_page(traces.iter().map(count_events), max_event_count) {
            if !std::mem::take(&mut is_first_round) && !pass.may_start_page() {
                break 'pages;
            }
            let traces = traces[range.clone()].to_vec();
            match read_first_errors(pass, (traces, &members), event_count, clocks.clone()).await {
                Ok(values) => {
                    for ((_, time), first_error) in page[range].iter().zip(values) {
                        let FirstError {
                            value,
                            undecided_lines,
                        } = first_error;
                        undecided_lines
                            .iter()
                            .for_each(|line| pass.undecided_lines.add_line(line));
                        (result.aggregate).add(spec, *time, &[value.as_deref()], 1, None);
                    }
                }
                Err(reason) => return pass.truncate_for(reason),
            }
        }
    }
    let total = pass.summary.count.total;
    if let missing_count @ 1.. = total.saturating_sub(result.aggregate.get_total()) {
        pass.truncate(format!(
            "the first errors of {missing_count} matches were not read, so the rows lack them; narrow the window"
        ));
    }
}

/// Splits the indexes of `event_counts` into ranges, each with its sum. Only a single trace exceeds `max_event_count`.
fn split_page(
    event_counts: impl Iterator<Item = u64>,
    max_event_count: u64,
) -> Vec<(Range<usize>, u64)> {
    let mut parts: Vec<(Range<usize>, u64)> = Vec::new();
    for (index, event_count) in event_counts.enumerate() {
        match parts.last_mut() {
            Some((range, sum)) if *sum + event_count <= max_event_count => {
                range.end += 1;
                *sum += event_count;
            }
            _ => parts.push((index..index + 1, event_count)),
        }
    }
    parts
}

#[derive(Default)]
struct FirstError {
    /// The trace's group.
    value: Option<Bytes>,
    /// The lines with another reading that may give another group.
    undecided_lines: Vec<Line>,
}

/// The first error of each of `traces`, which have `event_count` events together.
async fn read_first_errors(
    pass: &mut Pass<'_>,
    (traces, members): (Vec<u64>, &Members),
    event_count: u64,
    clocks: Clocks,
) -> Result<Vec<FirstError>, GapReason> {
    let max_bytes = pass
        .session
        .resources
        .get_budget(Purpose::Join)
        .get_capacity();
    let byte_count = event_count.min(EVENTS_PER_ROUND) * BYTES_PER_EVENT;
    let _reservation = pass.reserve_memory(byte_count.min(max_bytes)).await?;
    let arguments = members.list_arguments(pass, &traces);
    let max_event_count = (event_count > EVENTS_PER_ROUND).then(|| {
        pass.truncate(format!(
            "a trace has over {EVENTS_PER_ROUND} events, so its first error is chosen from a part of them"
        ));
        EVENTS_PER_ROUND.div_ceil(arguments.len().max(1) as u64)
    });
    let operator = ReadOutlines {
        traces: TraceSet::new(traces.iter().copied(), pass.request.window.since),
        max_event_count,
    };
    let mut outlines = pass.gather(operator, arguments).await.output;
    if pass.manifest.has_fetch_gaps() {
        pass.truncate("a node or a log was lost after the count, so some first errors are chosen without its events");
    }
    let list_values = move || {
        let find_value = |trace| {
            (outlines.remove(&trace)).map_or_else(FirstError::default, |events| {
                find_first_error(events, &clocks)
            })
        };
        Vec::from_iter(traces.into_iter().map(find_value))
    };
    run_blocking(
        &*pass.session.resources.runtime,
        JobKind::Compute,
        list_values,
    )
    .await
}

fn find_first_error(events: Vec<OutlineEvent>, clocks: &Clocks) -> FirstError {
    let mut evidences = HashMap::default();
    let mut node_indexes = HashMap::default();
    let mut values = HashMap::default();
    let lines = Vec::from_iter(events.into_iter().map(
        |OutlineEvent {
             node,
             line,
             value,
             evidence,
         }| {
            evidences.extend(evidence.map(|evidence| (line.key.clone(), evidence)));
            node_indexes.insert(line.key.node.clone(), node);
            values.extend(value.map(|value| (line.key.clone(), value)));
            line
        },
    ));
    let get_clock = |node: &str, time| clocks.get_node_clock(node_indexes.get(node).copied(), time);
    let get_evidence = |line: &Line| evidences.get(&line.key).copied().unwrap_or_default();
    let (mut lines, _) = stitch_outline(lines, &get_clock, &get_evidence);
    let first_error = lines.iter().find(|line| line.placement.is_first_error);
    let value = first_error.and_then(|line| values.get(&line.key));
    lines.retain_mut(|line| {
        line.placement.may_be_first_error &= values.get(&line.key) != value;
        line.placement.may_be_first_error || line.placement.has_undecided_parent
    });
    lines.shrink_to_fit();
    FirstError {
        value: value.cloned(),
        undecided_lines: lines,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_is_split_by_event_count() {
        let parts = split_page([4, 6, 1, 25, 0, 3].into_iter(), 10);
        assert_eq!(parts, [(0..2, 10), (2..3, 1), (3..4, 25), (4..6, 3)]);
    }
}
