//! Further rounds for an aggregate that has evicted groups, whose rows are few although its groups are many.

use crate::engine::pass::Pass;
use crate::operators::aggregate::AggregateLines;
use insitu_model::aggregate::{
    Aggregate, AggregateSpec, Contenders, MAX_AGGREGATE_BYTES, SortOrder,
};
use insitu_protocol::runtime::to_duration;
use std::time::Duration;
use tokio::time::Instant;

/// The groups that are counted again besides the `top` first. Each lowers the bound on all others.
const EXTRA_CANDIDATES: u32 = 5_000;
/// Every node is sent their values.
const MAX_CONTENDERS: usize = 1_000;
/// The limit on the scans for parts of the groups, which covers about 60 million groups without percentiles.
const MAX_PARTS: f64 = 1_024.0;
/// The fraction of the groups in the first part, from which the size of the next ones follows.
const FIRST_FRACTION: f64 = 1.0 / 64.0;
const PART_BYTES: f64 = 0.8 * MAX_AGGREGATE_BYTES as f64;
/// The parts are given up if they would end after this fraction of the timeout.
const TIMEOUT_FRACTION: f64 = 0.8;
/// The limit on the groups that are kept from all parts.
const MAX_RESULT_BYTES: usize = 8 * MAX_AGGREGATE_BYTES;

/// The exact rows of `capped`, or rows with exact counts in a truncated result, whose reason bounds the other groups. `None` if neither
/// is affordable.
pub(super) async fn find_top_groups(
    pass: &mut Pass<'_>,
    capped: &Aggregate,
    contenders: Option<Contenders>,
    spec: &AggregateSpec,
) -> Option<Aggregate> {
    if let Some(contenders) = contenders.filter(|groups| groups.hash_ranges.len() <= MAX_CONTENDERS)
    {
        let operator = AggregateLines {
            hash_ranges: contenders.hash_ranges,
            selected_values: contenders.values,
            omits_small_groups: false,
        };
        if let Some(aggregate) = aggregate_exactly(pass, operator).await {
            return Some(aggregate);
        }
    }
    let mut bounded = None;
    if let (Some(top), SortOrder::Count) = (spec.top, spec.sort) {
        bounded = recount_candidates(pass, capped, spec, top).await;
    }
    if let Some((aggregate, bound)) = &bounded
        && let counts = aggregate.list_top_counts(spec)
        && counts.last().is_none_or(|(_, count)| count > bound)
        && Some(counts.len() as u32) == spec.top
    {
        return bounded.map(|(aggregate, _)| aggregate);
    }
    if capped.has_omissions()
        && let Some(aggregate) = aggregate_ranges(pass, Vec::new()).await
    {
        return Some(aggregate);
    }
    if let Some(aggregate) = aggregate_in_parts(pass, spec).await {
        return Some(aggregate);
    }
    let (aggregate, bound) = bounded?;
    pass.truncate(format!(
        "too many groups to rank them all: the counts are exact, and a group that is left out has at most {bound} events or fewer than the last row"
    ));
    Some(aggregate)
}

async fn aggregate_ranges(pass: &mut Pass<'_>, hash_ranges: Vec<(u64, u64)>) -> Option<Aggregate> {
    let operator = AggregateLines {
        hash_ranges,
        ..AggregateLines::default()
    };
    aggregate_exactly(pass, operator).await
}

/// `None` if the query is due, if the selected groups do not fit, or if they lack events that the first scan has counted.
async fn aggregate_exactly(pass: &mut Pass<'_>, operator: AggregateLines) -> Option<Aggregate> {
    if pass.context.is_due() || pass.manifest.has_fetch_gaps() {
        return None;
    }
    let groups = pass.gather_from_all(operator).await.output;
    Some(groups.aggregate)
        .filter(|aggregate| !aggregate.is_capped() && !pass.manifest.has_fetch_gaps())
}

/// The exact counts of the first groups of `capped`, and an upper bound of any other group's count.
async fn recount_candidates(
    pass: &mut Pass<'_>,
    capped: &Aggregate,
    spec: &AggregateSpec,
    top: u32,
) -> Option<(Aggregate, u64)> {
    // With buckets, the error holds for each cell and not for a group.
    if spec.step.is_some() {
        return None;
    }
    // A group with percentiles or distinct values takes much more memory.
    let is_small = spec.value.is_none() && spec.distinct.is_none();
    let extra_count = if is_small { EXTRA_CANDIDATES } else { top };
    let candidates = capped.list_top_counts(&AggregateSpec {
        top: Some(top.saturating_add(extra_count)),
        ..spec.clone()
    });
    let bound = candidates.last()?.1 + capped.get_count_error();
    let mut ranges = Vec::from_iter(candidates.iter().map(|&(hash, _)| (hash, hash)));
    ranges.sort_unstable();
    Some((aggregate_ranges(pass, ranges).await?, bound))
}

/// Scans once for each range of the groups' hashes, and keeps the first groups of each.
async fn aggregate_in_parts(pass: &mut Pass<'_>, spec: &AggregateSpec) -> Option<Aggregate> {
    let mut result = Aggregate::default();
    let mut fraction = FIRST_FRACTION;
    let mut first_hash = 0u64;
    // Each scan reads the whole window, so a slower one has only waited, and says nothing about the next.
    let mut scan_duration = Duration::MAX;
    for _ in 0..2 * MAX_PARTS as usize {
        let last_hash = first_hash.saturating_add((fraction * u64::MAX as f64) as u64);
        let started = Instant::now();
        match aggregate_ranges(pass, vec![(first_hash, last_hash)]).await {
            Some(part) => {
                fraction *= (PART_BYTES / part.get_size_bytes().max(1) as f64).min(8.0);
                result.add_part(part, spec);
                if last_hash == u64::MAX {
                    return Some(result);
                }
                first_hash = last_hash + 1;
            }
            None => fraction /= 2.0,
        }
        let remaining_parts = (1.0 - first_hash as f64 / u64::MAX as f64) / fraction;
        scan_duration = scan_duration.min(started.elapsed());
        let expected_duration =
            pass.context.started.elapsed() + scan_duration.mul_f64(remaining_parts);
        let is_too_slow =
            expected_duration > to_duration(pass.request.options.timeout).mul_f64(TIMEOUT_FRACTION);
        let has_scanned = !pass.context.is_due() && !pass.manifest.has_fetch_gaps();
        // The size of the parts is not known before the first has been scaled, or has had to shrink.
        if has_scanned && is_too_slow && (first_hash > u64::MAX / 32 || fraction < FIRST_FRACTION) {
            pass.summary.notices.push(format!(
                "exact rows need a --timeout of about {:.0}s; without it, the rows that should come first may be missing",
                (expected_duration.as_secs_f64() / TIMEOUT_FRACTION).ceil()
            ));
            break;
        }
        if !has_scanned
            || fraction < 1.0 / MAX_PARTS
            || result.get_size_bytes() > MAX_RESULT_BYTES
            || !pass.reserve_aggregate(result.get_size_bytes(), 0)
        {
            break;
        }
    }
    None
}
