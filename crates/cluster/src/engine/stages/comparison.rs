//! `insitu compare`: reads the fields of a sample of the matches and of the baseline, and ranks their differences.

use super::lines::accept_line_counts;
use super::members::{find_members, resolve_ids};
use super::traces::join_pattern;
use crate::engine::pass::Pass;
use crate::leaf::TraceSet;
use crate::operators::compare_events::{
    CountSide, CountedSide, SampleEvents, Side, build_service_spec,
};
use crate::operators::compare_traces::{ReadTraceFeatures, SampleIds, TraceFeatures, TraceSide};
use insitu_join::links::LinkGraph;
use insitu_model::causes::differences::rank_differences;
use insitu_model::causes::features::Features;
use insitu_model::record::Record;
use insitu_model::request::Operation;
use insitu_model::sample::TraceSample;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_query::Micros;
use insitu_query::ids::Id;
use std::collections::BTreeSet;

/// The IDs of matches are dropped from the baseline, so this many times more are drawn while too few are left.
const OVERSAMPLING_STEP: usize = 8;
const MAX_DRAWN_IDS: usize = 100_000;

pub(super) async fn compare_events(pass: &mut Pass<'_>, sample_size: u32) {
    let counted = pass
        .scan(CountSide {
            side: Side::Matches,
        })
        .await
        .output;
    if pass.aggregate_memory.is_exhausted() {
        return;
    }
    accept_line_counts(pass, &counted.counts);
    pass.summary.first_seen = counted.services.get_first_time();
    if pass.summary.count.total == 0 || pass.get_remaining_count() == 0 {
        return;
    }
    let rows = (counted.services.clone())
        .into_rows(&build_service_spec(), &pass.manifest.build_coverage());
    let mut services = Vec::from_iter(rows.into_iter().filter_map(|mut row| row.group.pop()?));
    services.sort_unstable();
    let side = Side::Baseline { services };
    let counted_baseline = pass
        .gather_from_all(CountSide { side: side.clone() })
        .await
        .output;
    loop {
        let nodes = pass.manifest.list_live_nodes();
        let mut matches = sample_events(pass, Side::Matches, &counted, sample_size).await;
        keep_matches(pass, &mut matches);
        let baseline = sample_events(pass, side.clone(), &counted_baseline, sample_size).await;
        // A node that only one sample has would itself be a difference.
        if nodes == pass.manifest.list_live_nodes() {
            return emit_differences(pass, matches, baseline).await;
        }
    }
}

/// Accounts for `matches` while the baseline is read. A large sample first loses the values that cannot be a row.
fn keep_matches(pass: &mut Pass<'_>, matches: &mut Features) {
    if pass.aggregate_memory.is_reserved() {
        matches.pool_unique_values(matches.count_items());
    }
    pass.aggregate_memory.kept_bytes = matches.measure_size();
}

async fn sample_events(
    pass: &mut Pass<'_>,
    side: Side,
    counted: &CountedSide,
    sample_size: u32,
) -> Features {
    let fraction = f64::from(sample_size) / counted.services.get_total().max(1) as f64;
    // The conversion saturates, so a side within `sample_size` is read whole.
    let max_hash = (fraction * u64::MAX as f64) as u64;
    let nodes = counted.counts.0.keys().map(|&node| (node, ()));
    (pass.gather(SampleEvents { side, max_hash }, nodes).await).output
}

pub(super) async fn compare_traces(pass: &mut Pass<'_>, sample_size: u32) {
    let Some(joined) = join_pattern(pass).await else {
        return;
    };
    let sample_size = sample_size as usize;
    let winners = &joined.page.result.winners;
    if winners.is_empty() || pass.get_remaining_count() == 0 {
        return;
    }
    // The baseline can only leave out the matches that are known.
    let since = joined.page.min_rank.unwrap_or(Micros::MIN);
    if joined.page.min_rank.is_some() {
        let count = winners.len();
        (pass.summary.notices).push(format!(
            "the samples are from the time of the newest {count} matches"
        ));
    }
    let matching = BTreeSet::from_iter(winners.iter().map(|winner| winner.fingerprint));
    let sampled = Vec::from_iter(matching.iter().copied().take(sample_size));
    loop {
        let nodes = pass.manifest.list_live_nodes();
        let mut matches = read_features(
            pass,
            &sampled,
            &joined.selections.links.graph,
            TraceSide::Matches,
        )
        .await;
        keep_matches(pass, &mut matches.features);
        let operator = SampleIds {
            baseline: Side::Baseline {
                services: matches.services.into_iter().collect(),
            },
            since,
            limit: (2 * sample_size) as u32,
        };
        let (others, graph) = draw_baseline(pass, operator, &matching, sample_size).await;
        let side = TraceSide::Baseline {
            candidates: matches.features.list_candidates(),
        };
        let baseline = read_features(pass, &others, &graph, side).await;
        // A node that only one sample has would itself be a difference.
        if nodes == pass.manifest.list_live_nodes() {
            return emit_differences(pass, matches.features, baseline.features).await;
        }
    }
}

/// Up to `sample_size` traces of the baseline that are not `matching`, and the links that lead to them.
async fn draw_baseline(
    pass: &mut Pass<'_>,
    mut operator: SampleIds,
    matching: &BTreeSet<u64>,
    sample_size: usize,
) -> (Vec<u64>, LinkGraph) {
    loop {
        let ids = pass.gather_from_all(operator.clone()).await.output;
        let limit = operator.limit as usize;
        let is_last = ids.len() < limit || limit >= MAX_DRAWN_IDS;
        let ids = (ids.into_iter()).map(|((sort_key, rank), time)| {
            let fingerprint = TraceSample::get_fingerprint(sort_key);
            (Id { rank, fingerprint }, time)
        });
        let (mut traces, graph) = resolve_ids(pass, ids.collect()).await;
        let mut known = BTreeSet::new();
        traces.retain(|trace| !matching.contains(trace) && known.insert(*trace));
        if is_last || traces.len() >= sample_size {
            traces.truncate(sample_size);
            return (traces, graph);
        }
        operator.limit = (limit * OVERSAMPLING_STEP).min(MAX_DRAWN_IDS) as u32;
    }
}

async fn read_features(
    pass: &mut Pass<'_>,
    traces: &[u64],
    graph: &LinkGraph,
    side: TraceSide,
) -> TraceFeatures {
    let members = find_members(pass, traces, graph).await;
    let arguments = members.list_arguments(pass, traces);
    let traces = TraceSet::new(traces.iter().copied(), pass.request.window.since);
    (pass
        .gather(ReadTraceFeatures { traces, side }, arguments)
        .await)
        .output
}

async fn emit_differences(pass: &mut Pass<'_>, matches: Features, baseline: Features) {
    if pass.aggregate_memory.is_exhausted() {
        return;
    }
    if matches.is_capped || baseline.is_capped {
        pass.truncate("the sample has too many values, so the fields with the most are left out; lower --sample");
    }
    let has_baseline = !baseline.fields.is_empty();
    let leaf = pass.session.leaf.clone();
    let rank = move || {
        let query = match &leaf.request.operation {
            Operation::Search { filter: text, .. } | Operation::Traces { pattern: text, .. } => {
                text
            }
            _ => "",
        };
        rank_differences(matches, baseline, (query, &leaf.statement.list_filters()))
    };
    let rows = match run_blocking(&*pass.session.resources.runtime, JobKind::Compute, rank).await {
        Ok(rows) => rows,
        Err(reason) => return pass.truncate_for(reason),
    };
    if rows.is_empty() {
        pass.summary.notices.push(match has_baseline {
            true => {
                "no field value is significantly more frequent in the matches than in the baseline"
                    .to_owned()
            }
            false => "the baseline is empty; choose another with --baseline".to_owned(),
        });
    }
    let limit = usize::try_from(pass.get_remaining_count()).unwrap_or(usize::MAX);
    let records = rows.into_iter().take(limit).map(Record::Difference);
    pass.emit(Vec::from_iter(records)).await;
}
