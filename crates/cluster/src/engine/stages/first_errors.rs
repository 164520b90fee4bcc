//! Groups the matches of `traces --by first_error.FIELD` whose errors alone do not show which one is first.

use super::growing_ranges::{JoinState, wait_for_late_join};
use super::joins::{build_matcher, join_selections};
use super::members::{Members, find_members};
use super::selections::select_again;
use super::span_pages::{SpanPages, report_undecided_times};
use super::traces::{Joined, finish_count};
use crate::engine::pass::Pass;
use crate::leaf::TraceSet;
use crate::operators::read_outlines::{OutlineEvent, ReadOutlines};
use bytes::Bytes;
use foldhash::HashMap;
use insitu_join::links::LinkGraph;
use insitu_join::{Clocks, JoinResult};
use insitu_memory::Purpose;
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_model::coverage::GapReason;
use insitu_model::record::Line;
use insitu_model::timeline::stitch_outline;
use insitu_protocol::CALLS_LEVEL;
use insitu_protocol::runtime::{JobKind, run_blocking, run_until};
use insitu_protocol::timeouts::LATE_JOIN_TIMEOUT;
use insitu_query::Micros;
use std::cmp::Reverse;
use std::ops::Range;
use tokio::time::Instant;

/// The value of a trace's first error.
type Group = Option<Box<[u8]>>;

/// The reads stop when the remaining time is this many times what a join of the finished range is expected to take.
const REPETITION_SAFETY_FACTOR: f64 = 2.0;
/// The following are for [`stitch_lines`].
const TRACES_PER_PAGE: usize = 2_000;
const EVENTS_PER_ROUND: u64 = 200_000;
/// On the coordinator.
const BYTES_PER_EVENT: u64 = 250;

/// A trace's fingerprint and match time.
type Match = (u64, Micros);

/// Moves the ungrouped matches of `joined` to its aggregate, the newest first. If the time does not suffice, it replaces
/// `joined` with the join of the range that is finished. Returns whether the aggregate has all counted matches.
pub(super) async fn group_by_timelines(
    pass: &mut Pass<'_>,
    joined: &mut Joined,
    spec: &AggregateSpec,
) -> bool {
    let matches = take_ungrouped(&mut joined.page.result);
    if matches.is_empty() {
        return true;
    }
    let mut aggregate = Aggregate::default();
    let (read_count, mut limit) = read_groups(pass, joined, &matches, spec, &mut aggregate).await;
    if let (Some(GapReason::Deadline), 1..) = (limit, read_count) {
        let (read, unread) = matches.split_at(read_count);
        if let Some(new_matches) = join_finished_range(pass, joined, read, unread[0].1 + 1).await {
            limit = read_groups(pass, joined, &new_matches, spec, &mut aggregate)
                .await
                .1;
        }
    }
    joined.page.result.aggregate.merge(aggregate);
    let total = pass.summary.count.total;
    let missing_count = total.saturating_sub(joined.page.result.aggregate.get_total());
    limit
        .into_iter()
        .for_each(|reason| pass.truncate_for(reason));
    if pass.manifest.has_fetch_gaps() {
        pass.truncate("a node or a log was lost after the count, so some first errors are chosen without its events");
    }
    if missing_count > 0 {
        let cause = format!(
            "the first errors of {missing_count} matches were not read, so the rows lack them; narrow the window"
        );
        match pass.summary.truncation {
            Some(_) => pass.summary.notices.push(cause),
            None => pass.truncate(cause),
        }
    }
    missing_count == 0
}

/// The newest first.
fn take_ungrouped(result: &mut JoinResult) -> Vec<Match> {
    let mut matches = std::mem::take(&mut result.ungrouped);
    matches.sort_unstable_by_key(|&(fingerprint, time)| Reverse((time, fingerprint)));
    matches
}

/// Adds a prefix of `matches` to `aggregate`, with all ties of its match times. Returns its length, and why it is not all.
async fn read_groups(
    pass: &mut Pass<'_>,
    joined: &Joined,
    matches: &[Match],
    spec: &AggregateSpec,
    aggregate: &mut Aggregate,
) -> (usize, Option<GapReason>) {
    let (graph, started) = (&joined.selections.links.graph, Instant::now());
    let mut pages = SpanPages::new(pass, matches.len(), pass.request.window.since, graph, 1);
    // `groups` are those of the matches from `added_count` on.
    let (mut added_count, mut groups) = (0, Vec::new());
    while let read_count = added_count + groups.len()
        && read_count < matches.len()
    {
        if read_count > 0 && (pass.request.options.limit.is_some() || pass.context.is_due()) {
            let share = read_count as f64 / matches.len() as f64;
            let needed_duration = started.elapsed().mul_f64(1.0 / share - 1.0);
            let repetition_duration = joined.duration.mul_f64(share * REPETITION_SAFETY_FACTOR);
            if pass.context.get_remaining_time() <= needed_duration.min(repetition_duration) {
                return (added_count, Some(GapReason::Deadline));
            }
        }
        let traces = matches[read_count..].iter().map(|entry| entry.0);
        let (state, loss_count) = (JoinState::capture(pass), pass.manifest.list_losses().len());
        let result = match pass.manifest.get_feature_level() >= CALLS_LEVEL {
            true => evaluate_outlines(pass, &mut pages, traces, graph).await,
            false => stitch_lines(pass, traces, graph).await,
        };
        // Without the nodes that the deadline has cut, the round would blame other services.
        let is_cut = pass.manifest.list_losses().len() > loss_count || result.is_err();
        if pass.context.is_due() && is_cut {
            state.restore(pass);
            return (added_count, Some(GapReason::Deadline));
        }
        match result {
            Ok(round) if round.is_empty() && pass.context.is_due() => {
                return (added_count, Some(GapReason::Deadline));
            }
            Ok(round) => groups.extend(round),
            Err(reason) => return (added_count, Some(reason)),
        }
        let end = matches
            .get(added_count + groups.len())
            .map_or(matches.len(), |next| {
                matches.partition_point(|entry| entry.1 > next.1)
            });
        for (group, (_, time)) in groups
            .drain(..end - added_count)
            .zip(&matches[added_count..])
        {
            aggregate.add(spec, *time, &[group.as_deref()], 1, None);
        }
        added_count = end;
    }
    (added_count, None)
}

/// Replaces `joined` with the join from `since` on, and returns its ungrouped matches that are not among `read`. Changes
/// nothing and returns `None` if that join loses a node, or lacks one of `read`.
async fn join_finished_range(
    pass: &mut Pass<'_>,
    joined: &mut Joined,
    read: &[Match],
    since: Micros,
) -> Option<Vec<Match>> {
    let (context, pattern) = (pass.context, pass.session.leaf.statement.get_pattern()?);
    let (state, loss_count) = (JoinState::capture(pass), pass.manifest.list_losses().len());
    pass.manifest.move_since(since);
    // The next join waits for memory of that purpose.
    joined.page._reservation = None;
    let join = Box::pin(async {
        let selections = select_again(pass, pattern, since).await;
        selections.links.excess_factor.is_none().then_some(())?;
        Some(join_selections(pass, pattern, selections).await)
    });
    let result = run_until(join, wait_for_late_join(context, LATE_JOIN_TIMEOUT)).await;
    if let Some((selections, mut page)) = result.flatten()
        && !page.has_failed_partition
        && pass.manifest.list_losses().len() == loss_count
        && !pass.manifest.has_lost_counted_node()
    {
        let mut matches = take_ungrouped(&mut page.result);
        let match_count = matches.len();
        let get_order = |&(fingerprint, time): &Match| Reverse((time, fingerprint));
        matches.retain(|entry| {
            read.binary_search_by_key(&get_order(entry), get_order)
                .is_err()
        });
        if match_count - matches.len() == read.len() {
            pass.truncate_for(GapReason::Deadline);
            *joined = finish_count(pass, pattern, selections, page);
            return Some(matches);
        }
    }
    state.restore(pass);
    None
}

/// The groups of a prefix of `traces`.
async fn evaluate_outlines(
    pass: &mut Pass<'_>,
    pages: &mut SpanPages<'_>,
    traces: impl ExactSizeIterator<Item = u64> + Clone,
    graph: &LinkGraph,
) -> Result<Vec<Group>, GapReason> {
    let results = pages.evaluate_round::<true>(pass, traces.clone()).await?;
    report_undecided_times(pass, results.undecided);
    let mut groups = Vec::new();
    for (fingerprint, trace) in traces.zip(results.traces) {
        groups.push(match trace.is_skipped {
            true => find_huge_first_error(pass, fingerprint, graph).await?,
            false => trace.group,
        });
    }
    Ok(groups)
}

/// The group of a trace whose outline is too large to evaluate whole.
pub(super) async fn find_huge_first_error(
    pass: &mut Pass<'_>,
    fingerprint: u64,
    graph: &LinkGraph,
) -> Result<Group, GapReason> {
    let groups = stitch_lines(pass, std::iter::once(fingerprint), graph).await?;
    Ok(groups.into_iter().next().flatten())
}

/// The groups of a prefix of `traces`, from lines without their text, which agents of 0.3.0 send too.
async fn stitch_lines(
    pass: &mut Pass<'_>,
    traces: impl Iterator<Item = u64>,
    graph: &LinkGraph,
) -> Result<Vec<Group>, GapReason> {
    let divisor = pass.get_page_divisor();
    let traces = Vec::from_iter(traces.take(TRACES_PER_PAGE.div_ceil(divisor)));
    let members = find_members(pass, &traces, graph).await;
    let sizes = members.measure_traces(pass, &traces).await;
    let count_events = |trace| sizes.get(trace).map_or(0, |size| size.event_count);
    let max_event_count = EVENTS_PER_ROUND / divisor as u64;
    let mut groups = Vec::new();
    for (range, event_count) in split_page(traces.iter().map(count_events), max_event_count) {
        if !groups.is_empty() && !pass.may_start_page() {
            break;
        }
        let clocks = build_matcher(pass, pass.request.window.since, None).clocks;
        let part = (traces[range].to_vec(), &members);
        for first_error in read_first_errors(pass, part, event_count, clocks).await? {
            (first_error.undecided_lines.iter())
                .for_each(|line| pass.undecided_lines.add_line(line));
            groups.push(first_error.value.map(|value| value[..].into()));
        }
    }
    Ok(groups)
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
