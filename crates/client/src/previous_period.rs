//! `stats --offset`: runs an aggregate on two windows, and joins their rows.

mod offset;

pub use offset::PeriodOffset;

use crate::runner::{Runner, Stop};
use foldhash::HashMap;
use insitu_model::aggregate::{AggregateSpec, DistinctCount, GroupBy, Measures, Row};
use insitu_model::coverage::{Coverage, GapReason};
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND, Window, format_duration, get_current_time};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A smaller difference between the client's clock and the coordinator's does not mark an earlier period.
const MIN_CLOCK_LAG: Micros = 5 * SECOND;

/// One group's rows, by bucket.
type Series = BTreeMap<Option<Micros>, Row>;

/// The rows of `request`, each with the figures of `offset` earlier, and a summary with the failures of both periods.
pub async fn compare_periods(
    runner: &Runner<'_>,
    request: &Request,
    offset: &PeriodOffset,
) -> Result<(Vec<Record>, Summary), Stop> {
    let spec = &request
        .operation
        .get_aggregate()
        .cloned()
        .unwrap_or_default();
    let start_time = get_current_time();
    let run_current = runner.run_to_end(request.clone());
    let (current, (previous_records, previous)) = if request.window.until == Micros::MAX {
        // The earlier window must be as long as the part of this one that the nodes have searched.
        let (records, summary) = run_current.await?;
        if summary.status == Status::Refused {
            return Ok((records, summary));
        }
        let end = summary.coverage.get_end().unwrap_or_else(get_current_time);
        let mut earlier = build_previous_request(request, end, offset);
        let elapsed = summary.stats.elapsed_ms as Micros * MILLISECOND;
        let timeout = &mut earlier.options.timeout;
        *timeout = (*timeout - elapsed).max(SECOND.min(*timeout));
        ((records, summary), runner.collect(earlier).await?)
    } else {
        let earlier = build_previous_request(request, request.window.until, offset);
        tokio::try_join!(run_current, runner.collect(earlier))?
    };
    let (records, mut summary) = current;
    if summary.status == Status::Refused {
        return Ok((records, summary));
    }
    let mut rows = join_rows(records, previous_records, spec, offset, &summary);
    mark_partial_periods(&mut rows, spec, offset, &summary.coverage, &previous);
    if request.window.until == Micros::MAX {
        mark_shortened_period(&mut rows, spec, &mut summary, start_time);
    }
    summary.returned = rows.len() as u64;
    let notices = (previous.notices.iter()).filter(|notice| !summary.notices.contains(notice));
    let distance = format_duration(offset.length);
    let notices = Vec::from_iter(notices.map(|notice| format!("{distance} earlier: {notice}")));
    summary.notices.extend(notices);
    summary.stats.elapsed_ms = match request.window.until {
        Micros::MAX => summary.stats.elapsed_ms + previous.stats.elapsed_ms,
        _ => summary.stats.elapsed_ms.max(previous.stats.elapsed_ms),
    };
    summary.stats.network_bytes += previous.stats.network_bytes;
    summary.stats.log_bytes_read += previous.stats.log_bytes_read;
    summary.stats.index_bytes_read += previous.stats.index_bytes_read;
    summary.merge_losses(previous);
    Ok((rows.into_iter().map(Record::Row).collect(), summary))
}

/// Marks the earlier periods that end too soon if the coordinator's clock is behind, since the current period has all
/// lines on disk. The client's clock, which read `start_time` before the query, may be the wrong one instead.
fn mark_shortened_period(
    rows: &mut [Row],
    spec: &AggregateSpec,
    summary: &mut Summary,
    start_time: Micros,
) {
    let covered = get_covered_window(&summary.coverage);
    let lag = start_time.saturating_sub(covered.until);
    let tolerance = MIN_CLOCK_LAG.max(covered.until.saturating_sub(covered.since) / 100);
    if summary.status >= Status::Truncated || covered.until == Micros::MIN || lag <= tolerance {
        return;
    }
    for row in rows {
        let bucket = row.time.and_then(|time| spec.get_bucket_window(time));
        if let Some(previous) = &mut row.previous {
            previous.is_partial |= bucket.is_none_or(|bucket| bucket.until > covered.until);
        }
    }
    summary.notices.push(format!(
        "the coordinator's clock is {} behind this machine's, so the earlier period may be that much too short; set --until",
        format_duration(lag / SECOND * SECOND)
    ));
}

/// `request` up to `end`, moved back by `offset`. It has all groups, since the first ones of the two periods may differ.
fn build_previous_request(request: &Request, end: Micros, offset: &PeriodOffset) -> Request {
    let mut previous = request.clone();
    let since = offset.subtract_from(request.window.since);
    previous.window = Window {
        since,
        until: offset.subtract_from(end).max(since + 1),
    };
    if let Operation::Stats { aggregate, .. } = &mut previous.operation {
        aggregate.top = None;
        offset.shift_buckets(aggregate, previous.window);
    }
    previous
}

fn list_rows(records: Vec<Record>) -> impl Iterator<Item = Row> {
    records.into_iter().filter_map(|record| match record {
        Record::Row(row) => Some(row),
        _ => None,
    })
}

/// Keeps the order of the `current` groups. Those that only the `previous` period has follow, the largest first.
fn join_rows(
    current: Vec<Record>,
    previous: Vec<Record>,
    spec: &AggregateSpec,
    offset: &PeriodOffset,
    summary: &Summary,
) -> Vec<Row> {
    let mut indexes: HashMap<Vec<Option<String>>, usize> = HashMap::default();
    let mut groups: Vec<Series> = Vec::new();
    let mut find_group = |groups: &mut Vec<Series>, group: &Vec<Option<String>>| {
        if let Some(index) = indexes.get(group) {
            return *index;
        }
        indexes.insert(group.clone(), groups.len());
        groups.push(Series::new());
        groups.len() - 1
    };
    for row in list_rows(current) {
        let index = find_group(&mut groups, &row.group);
        groups[index].insert(row.time, row);
    }
    let current_count = groups.len();
    let gaps = summary.coverage.get_uncovered_windows();
    let window = get_covered_window(&summary.coverage);
    for previous in list_rows(previous).filter(|row| row.count > 0) {
        let time = previous
            .time
            .and_then(|time| offset.find_later_bucket(spec, time));
        if time.is_none() && previous.time.is_some() {
            continue;
        }
        let index = find_group(&mut groups, &previous.group);
        let measures = previous.get_measures();
        let row = groups[index].entry(time).or_insert_with(|| {
            let bucket = time.and_then(|time| spec.get_bucket_window(time));
            let empty = create_empty_measures(spec);
            Row {
                time,
                group: previous.group,
                distinct: empty.distinct,
                share_count: empty.share_count,
                // A truncated result may have dropped the row.
                is_partial: summary.status == Status::Truncated
                    || (gaps.iter()).any(|gap| gap.overlaps(bucket.unwrap_or(Window::ALL))),
                covered: bucket.and_then(|bucket| Row::find_covered_part(bucket, window)),
                ..Row::default()
            }
        });
        row.previous = Some(Box::new(measures));
    }
    groups[current_count..].sort_by_cached_key(|series| {
        let previous_rows = series.values().flat_map(|row| &row.previous);
        Reverse(previous_rows.map(|row| row.count).sum::<u64>())
    });
    if let Some(top) = spec.top.filter(|_| spec.by != GroupBy::Nothing) {
        groups.truncate(top as usize);
    }
    groups.into_iter().flat_map(Series::into_values).collect()
}

fn get_covered_window(coverage: &Coverage) -> Window {
    Window {
        since: coverage.window.since,
        until: coverage.get_end().unwrap_or(Micros::MIN),
    }
}

fn create_empty_measures(spec: &AggregateSpec) -> Measures {
    Measures {
        distinct: spec.distinct.as_ref().map(|_| DistinctCount::ZERO),
        share_count: spec.share.as_ref().map(|_| 0),
        ..Measures::default()
    }
}

/// Gives each of `rows` an earlier period, which is partial unless `previous` covers all of it.
fn mark_partial_periods(
    rows: &mut [Row],
    spec: &AggregateSpec,
    offset: &PeriodOffset,
    coverage: &Coverage,
    previous: &Summary,
) {
    let mut gaps = previous.coverage.get_uncovered_windows();
    let node_gaps = previous.coverage.nodes.iter().flat_map(|node| &node.gaps);
    let log_starts = node_gaps.filter(|gap| gap.reason == GapReason::BeforeOldestLog);
    gaps.extend(log_starts.map(|gap| gap.window).reduce(Window::unite));
    let window = get_covered_window(coverage);
    for row in rows {
        let bucket = row.time.and_then(|time| spec.get_bucket_window(time));
        let range = bucket.unwrap_or(window).intersect(window);
        let earlier_range = Window {
            since: offset.subtract_from(range.since),
            until: offset.subtract_from(range.until),
        };
        let measures = (row.previous).get_or_insert_with(|| Box::new(create_empty_measures(spec)));
        measures.is_partial |= previous.status >= Status::Truncated
            || range.until <= range.since
            || row
                .time
                .is_some_and(|time| !offset.has_earlier_bucket(spec, time))
            || gaps.iter().any(|gap| gap.overlaps(earlier_range));
    }
}
