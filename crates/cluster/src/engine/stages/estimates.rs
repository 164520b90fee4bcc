//! Estimates a pattern's count in the whole window from a sample of the traces.

use super::joins::count_matches;
use super::links::{Links, has_linked_tuples, link_tuples};
use super::selections::{Selections, build_operator, reduce_by_semi_join};
use crate::engine::broad::Volume;
use crate::engine::cut::CutRule;
use crate::engine::manifest::Manifest;
use crate::engine::pass::Pass;
use crate::engine::planner::MAX_COORDINATOR_TUPLES;
use crate::leaf::SelectionKey;
use insitu_join::list_source_steps;
use insitu_model::record::Estimate;
use insitu_model::sample::TraceSample;
use insitu_protocol::runtime::run_until;
use insitu_protocol::timeouts::SAMPLE_TIMEOUT;
use insitu_query::pattern::Pattern;
use tokio::time::Instant;

/// Records the estimate for this pass and the later ones. `counted` has the tuples of the first round, and `manifest`
/// and `volume` are theirs. The manifest of `pass` stays as it is, so a node that gives no sample keeps its range.
pub(super) async fn estimate_count(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    (counted, mut manifest): (&Selections, Manifest),
    volume: &Volume,
) {
    let context = pass.context;
    let rule = match pass.rule {
        CutRule::Complete => CutRule::Complete,
        _ => CutRule::Responsive {
            query_age: 2 * SAMPLE_TIMEOUT,
        },
    };
    let is_scanning = manifest.has_unfinished_node();
    manifest.clear_frontiers();
    let mut sample_pass = Pass::new(context, pass.calls, rule);
    sample_pass.manifest = manifest;
    sample_pass.has_first_round = true;
    sample_pass.round_timeout = (rule != CutRule::Complete).then_some(SAMPLE_TIMEOUT);
    let count = count_sample(&mut sample_pass, pattern, counted, volume, is_scanning);
    let (started, end) = (Instant::now(), context.wait_until_overdue());
    let estimate = run_until(count, end).await.flatten();
    let mut early_revisions = context.early_revisions.lock();
    early_revisions.estimate = estimate;
    // The links were most of the whole join's work, and the join of a shorter range would replace them.
    if estimate.is_some() && sample_pass.calls.last_link_round.is_some() && !volume.reads_spans {
        early_revisions.whole_join_duration = Some(started.elapsed());
    }
    early_revisions.unsampled_node_count = sample_pass.manifest.list_losses().len();
}

/// `is_scanning` says that `counted` lacks some node's older tuples.
async fn count_sample(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    volume: &Volume,
    is_scanning: bool,
) -> Option<Estimate> {
    let links = link_for_sample(pass, pattern, counted, is_scanning).await?;
    let plan = volume.plan_sample(&pass.request.options.plan);
    let mut selections = select_sample(pass, pattern, (counted, links), plan, is_scanning).await;
    (plan.0).estimate_count(count_matches(pass, &mut selections).await?)
}

/// A tuple without the key is in a sample if its trace is, so all such tuples are linked first. `None` if they cannot be.
pub(super) async fn link_for_sample(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    counted: &Selections,
    is_scanning: bool,
) -> Option<Links> {
    match has_linked_tuples(pass, counted) {
        true if is_scanning => None,
        true => link_all_tuples(pass, pattern, counted.clone()).await,
        false => Some(Links::default()),
    }
}

/// The tuples of the traces of `sample`, of which `expected_count` are expected before the semi-join.
pub(super) async fn select_sample(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    (counted, links): (&Selections, Links),
    (sample, expected_count): (TraceSample, u64),
    is_scanning: bool,
) -> Selections {
    let key = SelectionKey {
        sample: Some(sample),
        ..counted.key
    };
    let mut operator = build_operator(pass, key, &links, None, counted.by_node.len());
    if expected_count > MAX_COORDINATOR_TUPLES {
        operator.max_inline_tuples = 0;
    }
    let mut nodes = pass.manifest.list_live_nodes();
    nodes.retain(|node| is_scanning || counted.by_node.contains_key(node));
    let arguments = nodes.into_iter().map(|node| (node, ()));
    let reply = pass.gather(operator, arguments).await;
    let mut selections = Selections::new(key, reply, &pass.manifest);
    selections.links = links;
    reduce_by_semi_join(pass, pattern, &mut selections).await;
    selections
}

/// `None` if a node has too many IDs to link.
async fn link_all_tuples(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    mut selections: Selections,
) -> Option<Links> {
    selections.retain_counted(&pass.manifest);
    let sources = list_source_steps(&pattern.root, &selections.count_steps(pattern));
    link_tuples(pass, &mut selections, &sources).await;
    Some(selections.links).filter(|links| links.excess_factor.is_none())
}

/// Adds the estimate to the summary of `pass`, if it says more than the count does.
pub(super) fn add_estimate(pass: &mut Pass<'_>) {
    let early_revisions = *pass.context.early_revisions.lock();
    let total = pass.summary.count.total;
    let estimate = early_revisions.estimate.filter(|estimate| {
        !pass.manifest.is_count_covered()
            && (total < estimate.low || !pass.manifest.is_whole_window_searched())
    });
    pass.summary.count.estimate = estimate;
    if let (Some(_), count @ 1..) = (estimate, early_revisions.unsampled_node_count) {
        let notice = format!("the estimate lacks the logs of {count} nodes that sent no sample");
        if !pass.summary.notices.contains(&notice) {
            pass.summary.notices.push(notice);
        }
    }
}
