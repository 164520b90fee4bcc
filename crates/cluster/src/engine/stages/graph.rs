//! `insitu graph`: adds up the calls in the outlines of all matches, or of a sample of them.

use super::estimates::{link_for_sample, select_sample};
use super::growing_ranges::join_longest_range;
use super::joins::{JoinPage, count_candidates};
use super::links::Links;
use super::sample_links::link_sample;
use super::selections::{Selections, count_tuples, prepare_join};
use super::span_matches::join_with_spans;
use super::traces::finish_count;
use crate::engine::pass::Pass;
use insitu_join::choose_source_steps;
use insitu_model::graph::MAX_EXACT_TRACES;
use insitu_model::record::Record;
use insitu_model::sample::TraceSample;
use insitu_query::pattern::Pattern;

/// A sample has between half of this and this many traces, so an edge in a tenth of them is within 7%.
const MAX_SAMPLED_TRACES: u64 = 16_000;
/// The index stores [`TraceSample::STORED`], which is used if it has this many.
const MIN_STORED_TRACES: u64 = 4_000;

pub(super) async fn build_graph(pass: &mut Pass<'_>) {
    let Some(pattern) = pass.session.leaf.statement.get_pattern() else {
        return;
    };
    let counted = count_tuples(pass, pattern).await;
    pass.manifest.require_all_nodes();
    let step_counts = counted.count_steps(pattern);
    let Some((selections, page)) = join_longest_range(pass, pattern, &counted, false).await else {
        return;
    };
    let sample = selections.key.sample;
    let page = finish_count(pass, pattern, selections, page).page;
    if page.unknown_parent_count > 0 {
        pass.summary.count.exact = false;
        pass.summary.notices.push(format!(
            "no logged parent ID (`fields.parent_span_id`) names the caller of {} of the spans; each counts as an inferred call of the span \
             that contains it in time, if there is one, so an edge may be missing or too low",
            page.unknown_parent_count
        ));
    }
    if let Some(sample) = sample {
        let summary = &mut pass.summary;
        summary.step_counts = step_counts;
        summary.count.exact = false;
        summary.count.estimate = sample.estimate_count(summary.count.total);
        summary.notices.push(format!(
            "the edges are estimated from one in {} traces, so a rare one may be missing; up to {MAX_EXACT_TRACES} traces are exact",
            1u64 << sample.bits
        ));
    }
    let limit = usize::try_from(pass.get_remaining_count()).unwrap_or(usize::MAX);
    let edges = page
        .edges
        .into_edges(sample.is_some())
        .into_iter()
        .take(limit);
    let records = Vec::from_iter(edges.map(|edge| Record::Edge(edge.into())));
    pass.emit(records).await;
}

/// Whether the exact graph of a `share` of `trace_count` traces costs much less than that of all, which may be sampled.
pub(super) fn is_cheaper_than_graph(trace_count: f64, share: f64) -> bool {
    trace_count <= MAX_EXACT_TRACES as f64 || trace_count * share <= MIN_STORED_TRACES as f64
}

/// The matches of a sample. `None` if the graph should be exact, or the tuples cannot be sampled.
pub(super) async fn join_sample(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
) -> Option<(Selections, JoinPage)> {
    let overrides = &pass.request.options.plan;
    let source_count = choose_source_steps(&pattern.root, &counted.count_steps(pattern)).1;
    if source_count <= MAX_EXACT_TRACES && overrides.sample_bits.is_none() {
        return None;
    }
    let probe = counted.measure_volume(pass, pattern).plan_sample(overrides);
    let (links, linked_bits) = find_sample_links(pass, pattern, counted, probe.0).await?;
    let mut selections = select_sample(pass, pattern, (counted, links), probe, false).await;
    let mut trace_count = u64::MAX;
    if overrides.sample_bits.is_none() {
        let count = count_candidates(pass, &mut selections).await?;
        trace_count = match may_be_exact(count, probe.0) {
            true => count_all_candidates(pass, pattern, counted).await?,
            false => count << probe.0.bits,
        };
        let sample = choose_sample(trace_count)?;
        if sample != probe.0 {
            let plan = (sample, counted.count_tuples() >> sample.bits);
            let links = match sample.bits >= linked_bits {
                true => selections.links,
                false => find_sample_links(pass, pattern, counted, sample).await?.0,
            };
            selections = select_sample(pass, pattern, (counted, links), plan, false).await;
        }
    }
    let page = join_with_spans(pass, &mut selections).await.ok()?;
    // The tests of spans may leave few of many candidates.
    let max_count = pass
        .session
        .resources
        .config
        .limits
        .borrow()
        .max_span_traces;
    let match_count = page.result.match_counts.iter().sum::<u64>() << selections.key.sample?.bits;
    let is_exact_feasible = pass.session.leaf.statement.outlines.tests_spans
        && match_count <= MAX_EXACT_TRACES
        && trace_count <= max_count
        && !pass.context.is_due();
    (!is_exact_feasible).then_some((selections, page))
}

/// The links for `sample`, and the bits of the largest sample that they serve.
async fn find_sample_links(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    sample: TraceSample,
) -> Option<(Links, u8)> {
    match link_sample(pass, counted, sample).await {
        Some(links) => Some((links, sample.bits)),
        None => Some((link_for_sample(pass, pattern, counted, false).await?, 0)),
    }
}

/// Whether `sample` can have `count` of at most [`MAX_EXACT_TRACES`] traces, within five standard deviations.
fn may_be_exact(count: u64, sample: TraceSample) -> bool {
    count.saturating_sub(5 * count.isqrt() + 5) << sample.bits <= MAX_EXACT_TRACES
}

async fn count_all_candidates(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
) -> Option<u64> {
    let max_count = pass
        .session
        .resources
        .config
        .limits
        .borrow()
        .max_join_tuples;
    let mut selections = prepare_join(pass, pattern, counted.clone()).await;
    match selections.count_tuples() <= max_count && selections.links.excess_factor.is_none() {
        true => count_candidates(pass, &mut selections).await,
        false => None,
    }
}

/// `None` if the graph of `trace_count` traces is exact.
fn choose_sample(trace_count: u64) -> Option<TraceSample> {
    let factor = trace_count.div_ceil(MAX_SAMPLED_TRACES).next_power_of_two();
    let mut bits = (factor.ilog2() as u8).min(TraceSample::MAX_BITS);
    if trace_count >> TraceSample::STORED.bits >= MIN_STORED_TRACES {
        bits = bits.max(TraceSample::STORED.bits);
    }
    (trace_count > MAX_EXACT_TRACES).then_some(TraceSample { bits })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_follows_the_trace_count() {
        let counts = [100_000, 100_001, 900_000, 1_100_000, 110_000_000];
        let bits = counts.map(|count| choose_sample(count).map(|sample| sample.bits));
        assert_eq!(bits, [None, Some(3), Some(6), Some(8), Some(13)]);
    }
}
