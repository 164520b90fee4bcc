//! The count round of a pattern query, and the semi-join that reduces what the nodes have selected.

use super::earlier_tuples::remove_unanswered_nodes;
use super::links::{Links, link_tuples};
use crate::engine::broad::{BROAD_SPAN_TUPLE_COUNT, NodeVolume, Volume};
use crate::engine::manifest::Manifest;
use crate::engine::pass::Pass;
use crate::engine::plan::{Decision, SemiJoinPlan};
use crate::engine::planner::{
    MAX_COORDINATOR_TUPLES, is_worth_recording, plan_inline_tuples, plan_newest_divisor,
    plan_region_tuples, plan_semi_join, weigh_nodes,
};
use crate::leaf::{Reply, SelectionKey, SemiJoinFilter};
use crate::operators::join_partition::borrow_batches;
use crate::operators::read_tuples::ReadTuples;
use crate::operators::select_tuples::{NodeTuples, SelectTuples};
use insitu_join::{
    IdFilter, choose_source_steps, could_match, list_source_steps, read_fingerprints,
};
use insitu_model::request::SemiJoin;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::{Frame, NodeIndex};
use insitu_query::Micros;
use insitu_query::pattern::{Pattern, StepMask};
use insitu_query::time::Window;
use std::collections::BTreeMap;

/// A Bloom filter from this many bytes of tuples is built on the network thread, in about the time of two thread
/// switches.
const MAX_QUICK_BUILD_BYTES: usize = 400 << 10;
const MAX_SOURCE_GROUP_BYTES: u64 = 32 << 20;

/// What the nodes have selected for the join.
#[derive(Clone)]
pub(super) struct Selections {
    /// Without links and a filter.
    pub key: SelectionKey,
    pub links: Links,
    pub by_node: BTreeMap<NodeIndex, NodeTuples>,
    /// The tuples of the nodes that are marked inline.
    pub batches: Vec<Frame>,
    /// Each node's step counts before the semi-join.
    step_counts: Vec<(NodeIndex, Vec<u64>)>,
}

impl Selections {
    pub fn new(
        key: SelectionKey,
        reply: Reply<Vec<NodeTuples>>,
        manifest: &Manifest,
    ) -> Selections {
        let mut selections = Selections {
            key,
            links: Links::default(),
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

    /// Replaces what the nodes that have links had selected without them.
    pub fn replace_linked(&mut self, reply: Reply<Vec<NodeTuples>>) {
        let is_unchanged = |node: &NodeIndex| self.links.nodes.binary_search(node).is_err();
        self.by_node.retain(|node, _| is_unchanged(node));
        self.batches
            .retain(|batch| is_unchanged(&batch.header.node));
        if !self.links.is_from_source {
            self.step_counts.retain(|(node, _)| is_unchanged(node));
            let counts = reply
                .output
                .iter()
                .map(|tuples| (tuples.node, tuples.step_counts.clone()));
            self.step_counts.extend(counts);
        }
        self.add_reply(reply);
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

    /// The nodes that have selected an event with undecided IDs.
    pub fn list_undecided_nodes(&self, pattern: &Pattern) -> Vec<NodeIndex> {
        let steps = pattern.get_undecided_mask();
        let undecided =
            (self.by_node.values()).filter(|tuples| tuples.count_step_tuples(steps) > 0);
        undecided.map(|tuples| tuples.node).collect()
    }

    /// See [`Pass::copy_free_nodes`] and [`Pass::logs_with_copies`].
    pub fn list_copy_evidence(&self) -> (Vec<NodeIndex>, Vec<(NodeIndex, u32)>) {
        let copy_free = self.by_node.values().filter(|tuples| tuples.is_copy_free);
        let logs = (self.by_node.values())
            .flat_map(|tuples| (tuples.logs_with_copies.iter()).map(|&log| (tuples.node, log)));
        (
            copy_free.map(|tuples| tuples.node).collect(),
            logs.collect(),
        )
    }

    pub fn has_remote_tuples(&self) -> bool {
        self.by_node.values().any(|tuples| !tuples.is_inline)
    }

    pub fn count_tuples(&self) -> u64 {
        self.by_node.values().map(|tuples| tuples.tuple_count).sum()
    }

    /// See [`NodeTuples::get_weight`].
    pub fn sum_weights(&self) -> u64 {
        self.by_node.values().map(NodeTuples::get_weight).sum()
    }

    /// Whether the coordinator has the memory to read the tuples of `steps` with their group values.
    pub fn can_read_steps(&self, steps: StepMask) -> bool {
        let estimate_bytes = |tuples: &NodeTuples| {
            tuples.group_bytes / tuples.tuple_count.max(1) * tuples.count_step_tuples(steps)
        };
        self.by_node.values().map(estimate_bytes).sum::<u64>() <= MAX_SOURCE_GROUP_BYTES
    }

    /// For the tuples of the first round.
    pub fn measure_volume(&self, pass: &Pass<'_>, pattern: &Pattern) -> Volume {
        let measure_node = |tuples: &NodeTuples| NodeVolume {
            tuple_count: tuples.tuple_count,
            extent: tuples.extent,
            frontier: pass.manifest.get_frontier(tuples.node),
        };
        let nodes = Vec::from_iter(self.by_node.values().map(measure_node));
        let window = pass.request.window.intersect(Window {
            since: pass.manifest.get_oldest_log_time(),
            until: pass.session.start.parameters.started,
        });
        let source_count = choose_source_steps(&pattern.root, &self.count_steps(pattern)).1;
        let mut overrides = pass.request.options.plan.clone();
        let reads_spans = pass.session.leaf.statement.outlines.covers_all_matches();
        if reads_spans {
            (overrides.broad_tuple_count).get_or_insert(BROAD_SPAN_TUPLE_COUNT);
        }
        let mut volume = Volume::new(&overrides, window, &nodes, source_count);
        volume.reads_spans = reads_spans;
        volume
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

/// The first round.
pub(super) async fn count_tuples(pass: &mut Pass<'_>, pattern: &Pattern) -> Selections {
    let node_count = pass.session.get_nodes().len();
    let key = SelectionKey::new(pass.request.window.since);
    let mut operator = build_operator(pass, key, &Links::default(), None, node_count);
    let session = pass.session;
    let history = &session.resources.tuple_history;
    if operator.max_inline_tuples > 0 {
        let plan_shares = || history.divide_budget(MAX_COORDINATOR_TUPLES);
        let shares = session.leaf.inline_shares.get_or_init(plan_shares);
        operator.allowances.clone_from(&shares.allowances);
        if pass.may_prefetch() {
            let limit = pass.request.options.limit.unwrap_or(u64::MAX);
            operator.newest_divisor = plan_newest_divisor(shares.match_count, limit);
            (operator.filtered_nodes)
                .extend((shares.filtered_nodes.iter()).filter(|_| operator.newest_divisor > 0));
        }
    }
    operator.may_defer_check = pass.may_defer_checks();
    pass.enable_prefetch(&operator);
    let reply = pass.scan(operator).await;
    let selections = Selections::new(key, reply, &pass.manifest);
    pass.extend_prefetch(&selections).await;
    if is_worth_recording(selections.by_node.values().map(NodeTuples::get_weight)) {
        let source = choose_source_steps(&pattern.root, &selections.count_steps(pattern));
        let weights = weigh_nodes(&Vec::from_iter(selections.by_node.values()), source);
        let manifest = &pass.manifest;
        history.record_weights(weights, |node| {
            manifest.is_counted(node) && manifest.get_frontier(node).is_none()
        });
    }
    selections
}

/// The tuples of the window from `since` on, after the first round.
pub(super) async fn select_again(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    since: Micros,
) -> Selections {
    let selections = select_from_all(pass, SelectionKey::new(since)).await;
    prepare_join(pass, pattern, selections).await
}

async fn select_from_all(pass: &mut Pass<'_>, key: SelectionKey) -> Selections {
    let nodes = pass.manifest.list_live_nodes();
    select_from_nodes(pass, key, nodes.into_iter()).await
}

/// The tuples of `key` in the ranges of the manifest, if only `nodes` have any.
pub(super) async fn select_from_nodes(
    pass: &mut Pass<'_>,
    key: SelectionKey,
    nodes: impl Iterator<Item = NodeIndex>,
) -> Selections {
    let node_count = pass.session.get_nodes().len();
    let operator = build_operator(pass, key, &Links::default(), None, node_count);
    let reply = pass.gather(operator, nodes.map(|node| (node, ()))).await;
    Selections::new(key, reply, &pass.manifest)
}

/// Adds the events that groups may need, links the tuples without the key, and reduces them by a semi-join.
pub(super) async fn prepare_join(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    mut selections: Selections,
) -> Selections {
    let nodes = selections.by_node.values();
    let ungrouped_steps = nodes.fold(0, |steps, tuples| steps | tuples.ungrouped_steps);
    if could_match(&pattern.root, ungrouped_steps) {
        let key = SelectionKey {
            has_other_values: true,
            ..selections.key
        };
        selections = select_from_all(pass, key).await;
    }
    (pass.copy_free_nodes, pass.logs_with_copies) = selections.list_copy_evidence();
    if selections.key.has_other_values || pass.session.leaf.statement.needs_all_events() {
        pass.manifest.require_all_nodes();
    }
    pass.summary.decisions = vec![Decision::Count {
        tuple_count: selections.count_tuples(),
        node_count: selections.by_node.len(),
    }];
    let sources = list_source_steps(&pattern.root, &selections.count_steps(pattern));
    if sources[0].1 > 0 {
        link_tuples(pass, &mut selections, &sources).await;
    }
    if selections.links.excess_factor.is_none() {
        reduce_by_semi_join(pass, pattern, &mut selections).await;
    }
    selections
}

/// `node_count` nodes share the limit on inline tuples.
pub(super) fn build_operator(
    pass: &Pass<'_>,
    key: SelectionKey,
    links: &Links,
    filter: Option<SemiJoinFilter>,
    node_count: usize,
) -> SelectTuples {
    let key = SelectionKey {
        link_set: links.set,
        ..key
    };
    let topology = pass.session.get_topology();
    let relay_count = topology.get_fan_in().min(node_count.max(1) as u32);
    let (max_inline_tuples, max_relayed_tuples) =
        plan_inline_tuples(&pass.request.options.plan, node_count, relay_count);
    SelectTuples::new(
        key,
        links.nodes.clone(),
        filter,
        max_inline_tuples,
        max_relayed_tuples,
        plan_region_tuples(max_inline_tuples, topology.get_region_count()),
    )
}

pub(super) async fn reduce_by_semi_join(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    selections: &mut Selections,
) {
    if choose_source_steps(&pattern.root, &selections.count_steps(pattern)).1 == 0 {
        pass.summary.decisions.push(Decision::NoJoin);
        selections.by_node.clear();
        return selections.batches.clear();
    }
    let Some(plan) = plan_filter(pass, pattern, selections) else {
        return;
    };
    let batches = read_source_tuples(pass, &plan, selections).await;
    let Some(filter) = build_filter(pass, &plan, batches).await else {
        return;
    };
    let filter_bytes = filter.encoded_ids.len();
    let operator = build_semi_join(pass, selections, filter);
    selections
        .by_node
        .retain(|node, _| plan.targets.binary_search(node).is_err());
    let arguments = plan.targets.iter().map(|&node| (node, ()));
    let (reply, _, unanswered) = pass.gather_available(operator, arguments, |_| false).await;
    selections.add_reply(reply);
    let key = SelectionKey {
        link_set: selections.links.set,
        ..selections.key
    };
    selections.add_reply(remove_unanswered_nodes(pass, key, unanswered));
    selections.retain_counted(&pass.manifest);
    pass.summary.decisions.push(Decision::SemiJoin {
        kind: plan.kind,
        filter_bytes,
        node_count: plan.targets.len(),
        remaining_count: selections.count_tuples(),
    });
}

/// `None` if a semi-join would save nothing, or if a required step has no tuples.
pub(super) fn plan_filter(
    pass: &Pass<'_>,
    pattern: &Pattern,
    selections: &Selections,
) -> Option<SemiJoinPlan> {
    let (source_steps, source_count) =
        choose_source_steps(&pattern.root, &selections.count_steps(pattern));
    if source_count == 0 || !selections.can_read_steps(source_steps) {
        return None;
    }
    let nodes = Vec::from_iter(selections.by_node.values());
    plan_semi_join(
        &pass.request.options.plan,
        &nodes,
        source_steps,
        source_count,
    )
}

pub(super) fn build_semi_join(
    pass: &Pass<'_>,
    selections: &Selections,
    filter: SemiJoinFilter,
) -> SelectTuples {
    // The limit does not depend on the exact number of nodes, so that a late node leaves the request as it is.
    let shares = pass.session.leaf.inline_shares.get();
    let expected_count = shares.map_or(0, |shares| shares.allowances.len());
    let node_count = match selections.by_node.len() {
        count if 2 * count > expected_count => count.max(expected_count),
        count => count,
    };
    let (key, links) = (selections.key, &selections.links);
    build_operator(
        pass,
        key,
        links,
        Some(filter),
        node_count.next_power_of_two(),
    )
}

/// Returns batches with all source tuples, and reads those that are not inline. A node that has no other tuples becomes inline.
async fn read_source_tuples(
    pass: &mut Pass<'_>,
    plan: &SemiJoinPlan,
    selections: &mut Selections,
) -> Vec<Frame> {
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
    batches
}

/// `batches` have all source tuples.
pub(super) fn build_filter<'a>(
    pass: &Pass<'a>,
    plan: &SemiJoinPlan,
    batches: Vec<Frame>,
) -> impl Future<Output = Option<SemiJoinFilter>> + use<'a> {
    let early = (pass.prefetch.filter.as_ref()).filter(|(early_plan, early_batches, _)| {
        early_plan == plan && batches.iter().map(|batch| &batch.bytes).eq(early_batches)
    });
    let early_filter = early.map(|(_, _, filter)| filter.clone());
    let (runtime, source_steps) = (&*pass.session.resources.runtime, plan.source_steps);
    let encode_ids = match plan.kind {
        SemiJoin::Bloom => IdFilter::encode_bloom,
        _ if plan.is_coarse => IdFilter::encode_coarse_set,
        SemiJoin::SortedSet | SemiJoin::Off => IdFilter::encode_sorted_set,
    };
    let byte_count: usize = batches.iter().map(|batch| batch.bytes.len()).sum();
    let is_quick = plan.kind == SemiJoin::Bloom && byte_count <= MAX_QUICK_BUILD_BYTES;
    let build = move || {
        read_fingerprints(&borrow_batches(&batches), source_steps).map(|ids| encode_ids(&ids))
    };
    async move {
        let encoded_ids = match early_filter {
            Some(filter) => return Some(filter),
            None if is_quick => build(),
            None => run_blocking(runtime, JobKind::Compute, build).await.ok()?,
        };
        Some(SemiJoinFilter {
            source_steps,
            encoded_ids: encoded_ids.ok()?.into(),
        })
    }
}
