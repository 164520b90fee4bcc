//! The count round of a pattern query, and the semi-join that reduces what the nodes have selected.

use crate::engine::budget::BudgetSearch;
use crate::engine::manifest::Manifest;
use crate::engine::pass::Pass;
use crate::engine::plan::{Decision, SemiJoinPlan};
use crate::engine::planner::{plan_inline_tuples, plan_semi_join};
use crate::leaf::SelectionKey;
use crate::operators::Reply;
use crate::operators::join_partition::borrow_batches;
use crate::operators::read_tuples::ReadTuples;
use crate::operators::select_tuples::{NodeTuples, SelectTuples, SemiJoinFilter};
use crate::protocol::{Frame, NodeIndex};
use crate::runtime::{JobKind, run_blocking};
use insitu_join::{IdFilter, choose_source_steps, read_fingerprints};
use insitu_model::request::SemiJoin;
use insitu_query::Micros;
use insitu_query::pattern::Pattern;
use std::collections::BTreeMap;

/// A Bloom filter from this many bytes of tuples is built on the network thread, in about the time of two thread
/// switches.
const MAX_QUICK_BUILD_BYTES: usize = 400 << 10;

/// What the nodes have selected for the join.
pub(super) struct Selections {
    /// The start of the window, which the tuple budget may have moved.
    pub since: Micros,
    pub by_node: BTreeMap<NodeIndex, NodeTuples>,
    /// The tuples of the nodes that are marked inline.
    pub batches: Vec<Frame>,
    /// Each node's step counts before the semi-join.
    step_counts: Vec<(NodeIndex, Vec<u64>)>,
}

impl Selections {
    fn new(since: Micros, reply: Reply<Vec<NodeTuples>>, manifest: &Manifest) -> Selections {
        let mut selections = Selections {
            since,
            by_node: BTreeMap::new(),
            batches: Vec::new(),
            step_counts: reply
                .output
                .iter()
                .map(|tuples| (tuples.node, tuples.step_counts.clone()))
                .collect(),
        };
        selections.add_reply(reply);
        selections.retain_counted(manifest);
        selections
    }

    fn add_reply(&mut self, reply: Reply<Vec<NodeTuples>>) {
        self.by_node
            .extend(reply.output.into_iter().map(|tuples| (tuples.node, tuples)));
        self.batches.extend(reply.frames);
    }

    /// Drops the tuples of the nodes that have left `manifest` before the count, or that cannot send them any more.
    pub fn retain_counted(&mut self, manifest: &Manifest) {
        self.by_node.retain(|&node, tuples| {
            manifest.is_live(node) || (tuples.is_inline && manifest.is_counted(node))
        });
        self.batches
            .retain(|batch| self.by_node.contains_key(&batch.header.node));
        self.step_counts
            .retain(|(node, _)| manifest.is_counted(*node));
    }

    /// The selection of each of `nodes`, as the argument of [`ReadTuples`].
    pub fn list_keys(&self, nodes: &[NodeIndex]) -> Vec<(NodeIndex, SelectionKey)> {
        nodes
            .iter()
            .map(|node| (*node, self.by_node[node].key))
            .collect()
    }

    pub fn count_tuples(&self) -> u64 {
        self.by_node.values().map(|tuples| tuples.tuple_count).sum()
    }

    pub fn count_steps(&self, pattern: &Pattern) -> Vec<u64> {
        let count_step = |step: usize| {
            self.step_counts
                .iter()
                .filter_map(|(_, counts)| counts.get(step))
                .sum()
        };
        (0..pattern.steps.len()).map(count_step).collect()
    }
}

/// Moves `since` until the fleet's tuples fit the budget.
pub(super) async fn select_within_budget(pass: &mut Pass<'_>, pattern: &Pattern) -> Selections {
    let window = pass.request.window;
    let max_count = pass.session.agent.config.limits.max_join_tuples;
    let node_count = pass.session.get_nodes().len();
    let reply = pass
        .scan(build_operator(pass, window.since, None, node_count))
        .await;
    let mut selections = Selections::new(window.since, reply, &pass.manifest);
    reduce_by_semi_join(pass, pattern, &mut selections).await;
    let until = window.until.min(pass.session.start.parameters.started);
    let mut length = until.saturating_sub(pass.manifest.get_oldest_log_time());
    let mut search = BudgetSearch::new(max_count);
    while length > 0
        && let Some(next_length) = search.choose_length(length, selections.count_tuples())
    {
        length = next_length;
        let since = until - length;
        pass.manifest.move_since(since);
        pass.truncate(format!(
            "the steps match over {max_count} events, so only the end of the window is searched"
        ));
        let reply = pass
            .gather_from_all(build_operator(pass, since, None, node_count))
            .await;
        selections = Selections::new(since, reply, &pass.manifest);
        reduce_by_semi_join(pass, pattern, &mut selections).await;
    }
    selections
}

fn build_operator(
    pass: &Pass<'_>,
    since: Micros,
    filter: Option<SemiJoinFilter>,
    node_count: usize,
) -> SelectTuples {
    let relay_count = pass.session.grid.get_fan_in().min(node_count.max(1) as u32);
    let (max_inline_tuples, max_relayed_tuples) =
        plan_inline_tuples(&pass.request.options.plan, node_count, relay_count);
    SelectTuples::new(since, filter, max_inline_tuples, max_relayed_tuples)
}

async fn reduce_by_semi_join(pass: &mut Pass<'_>, pattern: &Pattern, selections: &mut Selections) {
    pass.summary.decisions = vec![Decision::Count {
        tuple_count: selections.count_tuples(),
        node_count: selections.by_node.len(),
    }];
    let (source_steps, source_count) =
        choose_source_steps(&pattern.root, &selections.count_steps(pattern));
    if source_count == 0 {
        pass.summary.decisions.push(Decision::NoJoin);
        selections.by_node.clear();
        return selections.batches.clear();
    }
    let nodes = Vec::from_iter(selections.by_node.values());
    let Some(plan) = plan_semi_join(
        &pass.request.options.plan,
        &nodes,
        source_steps,
        source_count,
    ) else {
        return;
    };
    let Some(filter) = build_filter(pass, &plan, selections).await else {
        return;
    };
    let filter_bytes = filter.encoded_ids.len();
    // The limit does not depend on the exact number of nodes, so that a late node leaves the request as it is.
    let node_count = selections.by_node.len().next_power_of_two();
    let operator = build_operator(pass, selections.since, Some(filter), node_count);
    selections
        .by_node
        .retain(|node, _| plan.targets.binary_search(node).is_err());
    selections.add_reply(
        pass.gather(operator, plan.targets.iter().map(|&node| (node, ())))
            .await,
    );
    selections.retain_counted(&pass.manifest);
    pass.summary.decisions.push(Decision::SemiJoin {
        kind: plan.kind,
        filter_bytes,
        node_count: plan.targets.len(),
        remaining_count: selections.count_tuples(),
    });
}

/// Reads the source tuples that are not inline. A node that has no other tuples becomes inline.
async fn build_filter(
    pass: &mut Pass<'_>,
    plan: &SemiJoinPlan,
    selections: &mut Selections,
) -> Option<SemiJoinFilter> {
    let source_steps = plan.source_steps;
    let operator = ReadTuples {
        steps: source_steps,
    };
    let mut batches = pass
        .gather(operator, selections.list_keys(&plan.sources))
        .await
        .frames;
    let is_whole = |batch: &mut Frame| {
        selections
            .by_node
            .get_mut(&batch.header.node)
            .is_some_and(|tuples| {
                tuples.is_inline = tuples.count_step_tuples(!source_steps) == 0;
                tuples.is_inline
            })
    };
    selections.batches.extend(batches.extract_if(.., is_whole));
    batches.extend(selections.batches.iter().cloned());
    let encode_ids = match plan.kind {
        SemiJoin::Bloom => IdFilter::encode_bloom,
        SemiJoin::SortedSet | SemiJoin::Off => IdFilter::encode_sorted_set,
    };
    let byte_count: usize = batches.iter().map(|batch| batch.bytes.len()).sum();
    let build = move || {
        read_fingerprints(&borrow_batches(&batches), source_steps).map(|ids| encode_ids(&ids))
    };
    let encoded_ids = match plan.kind == SemiJoin::Bloom && byte_count <= MAX_QUICK_BUILD_BYTES {
        true => build(),
        false => run_blocking(&*pass.session.agent.runtime, JobKind::Compute, build)
            .await
            .ok()?,
    };
    Some(SemiJoinFilter {
        source_steps,
        encoded_ids: encoded_ids.ok()?.into(),
    })
}
