//! Starts the calls of a pattern's later rounds while its earlier rounds still wait for their last nodes.
//!
//! The winners are predicted from the tuples so far, and from only the newest ones of the nodes that will get the
//! semi-join's filter. Nothing here changes the manifest or the result: a round uses an early call only if its own request
//! is the same, so a wrong prediction costs only time. The pattern has no absence, so a predicted winner does match.
//! See journal/design/prefetch.md.

use super::incremental_fetch::{list_linked_nodes, record_fetched_set};
use super::joins::join_newest_tuples;
use super::members::Members;
use super::selections::{Selections, build_filter, build_semi_join, plan_filter};
use super::timelines::{FIRST_PAGE_TRACES, build_fetch, is_cheaper_to_order};
use crate::engine::cut::CutRule;
use crate::engine::health::Health;
use crate::engine::pass::Pass;
use crate::engine::planner::MAX_COORDINATOR_TUPLES;
use crate::engine::prefetch::PrefetchState;
use crate::fanout::Merger;
use crate::leaf::{Operator, Reply, ReplyMerger, SelectionKey};
use crate::operators::find_links::{FindLinks, decode_link_frames};
use crate::operators::select_tuples::SelectTuples;
use futures::future::{OptionFuture, join};
use insitu_join::links::{LinkGraph, MemberSearch};
use insitu_model::request::PlanOverrides;
use insitu_protocol::{NodeIndex, Task, decode};
use insitu_query::Micros;

/// The prefetch starts once at most one node in this many still counts, since each of those needs calls of its own.
const NODES_PER_STRAGGLER: usize = 32;

impl Pass<'_> {
    /// Whether the first pass of this query may prefetch. Without relays, the slowest nodes are those with the tuples.
    pub fn may_prefetch(&self) -> bool {
        let (statement, options) = (&self.session.leaf.statement, &self.request.options);
        let topology = self.session.get_topology();
        self.may_defer_checks()
            && (options.limit).is_some_and(|limit| limit <= FIRST_PAGE_TRACES as u64)
            && !options.is_reversed
            && options.plan == PlanOverrides::default()
            && !statement.is_refutable()
            && statement.facts.is_empty()
            && !statement.outlines.covers_all_matches()
            && self.session.query.sharing.owners.is_empty()
            && topology.get_region_count() == 1
            && topology.has_relays(self.session.own_node, None)
    }

    /// Call it before the first round, whose operator is `operator`.
    pub(super) fn enable_prefetch(&mut self, operator: &SelectTuples) {
        let is_first_pass = self.rule == CutRule::Prompt
            && self.calls.late_nodes.is_empty()
            && self.context.fetched_sets.lock().is_empty();
        if is_first_pass && !operator.allowances.is_empty() && self.may_prefetch() {
            self.prefetch.state = PrefetchState::Counting {
                task: self.encode_task(operator),
                nodes: operator.allowances.iter().map(|entry| entry.0).collect(),
            };
        }
    }

    /// Starts the calls whose requests have become predictable. Call it after each update.
    pub async fn advance_prefetch(&mut self) {
        match &self.prefetch.state {
            PrefetchState::Counting { task, nodes } => {
                let is_counting = |node: &NodeIndex| self.is_reply_expected(*node);
                if nodes.iter().any(is_counting) {
                    return;
                }
                let node_count = self.session.get_nodes().len();
                let straggler_count = (0..node_count as NodeIndex).filter(is_counting).count();
                if !(1..=node_count / NODES_PER_STRAGGLER).contains(&straggler_count) {
                    return;
                }
                let key = SelectionKey::new(self.request.window.since);
                let reply = self.merge_kept_replies::<SelectTuples>(task);
                let selections = Selections::new(key, reply.unwrap_or_default(), &self.manifest);
                Box::pin(self.start_prefetch(&selections)).await;
            }
            PrefetchState::Linking { task, block_count } => {
                if self.calls.list_kept_blocks(task).count() != *block_count {
                    self.prefetch_linked_lines(task.clone());
                }
            }
            PrefetchState::Off | PrefetchState::Fetching { .. } => {}
        }
    }

    /// Call it after the first round, whose result is `counted`.
    pub(super) async fn extend_prefetch(&mut self, counted: &Selections) {
        match self.prefetch.state {
            // Otherwise the join needs no further round.
            PrefetchState::Counting { .. } if counted.has_remote_tuples() => {
                self.start_prefetch(counted).await
            }
            PrefetchState::Counting { .. } => self.prefetch.state = PrefetchState::Off,
            PrefetchState::Off => {}
            PrefetchState::Linking { .. } | PrefetchState::Fetching { .. } => {
                let stragglers = std::mem::take(&mut self.prefetch.stragglers);
                self.start_predicted_calls(stragglers);
            }
        }
    }

    /// Whether `node` owes a reply that a first pass will probably wait for.
    fn is_reply_expected(&self, node: NodeIndex) -> bool {
        self.calls.nodes.is_pending(node) && self.calls.nodes.get_health(node) != Health::Slow
    }

    /// `task` is an encoded `O`.
    fn merge_kept_replies<O: Operator>(&self, task: &Task) -> Option<Reply<O::Output>> {
        let operator: O = decode(&task.parameters).ok()?;
        let mut merger = ReplyMerger::new(operator, self.session.inventory.clone());
        for block in self.calls.list_kept_blocks(task) {
            merger.add_reply(&block.output, block.frames.clone()).ok()?;
        }
        Some(merger.reply)
    }

    async fn start_prefetch(&mut self, selections: &Selections) {
        self.prefetch.state = PrefetchState::Off;
        let Some(pattern) = self.session.leaf.statement.get_pattern() else {
            return;
        };
        let needs_links = (selections.by_node.values()).any(|tuples| tuples.keyless_ranks != 0);
        if needs_links || selections.sum_weights() > MAX_COORDINATOR_TUPLES {
            return;
        }
        let plan = plan_filter(self, pattern, selections).filter(|plan| plan.sources.is_empty());
        let build = |plan| build_filter(self, plan, selections.batches.clone());
        let filter = OptionFuture::from(plan.as_ref().map(build));
        let (filter, fingerprints) = join(filter, self.predict_winners(selections)).await;
        if let Some((plan, filter)) = plan.zip(filter.flatten()) {
            let operator = build_semi_join(self, selections, filter.clone());
            self.start_early(&operator, plan.targets.iter().map(|&it| (it, ())).collect());
            let batches = selections.batches.iter().map(|batch| batch.bytes.clone());
            self.prefetch.filter = Some((plan, batches.collect(), filter));
        }
        if let Some(fingerprints) = fingerprints {
            record_fetched_set(self, &fingerprints);
            self.prefetch.fingerprints = fingerprints;
            self.prefetch.state = match self.build_link_operator() {
                Some(operator) => PrefetchState::Linking {
                    task: self.encode_task(&operator),
                    block_count: 0,
                },
                None => PrefetchState::Fetching {
                    members: Vec::new(),
                },
            };
            let nodes = self.manifest.list_live_nodes();
            let stragglers = nodes.iter().filter(|&&it| !self.manifest.is_counted(it));
            self.prefetch.stragglers = stragglers.copied().collect();
            self.start_predicted_calls(nodes);
        }
    }

    /// The fingerprints of the first page. `None` unless the tuples so far probably have all its events.
    async fn predict_winners(&mut self, selections: &Selections) -> Option<Vec<u64>> {
        let limit = self.request.options.limit?;
        let mut since = Micros::MIN;
        for tuples in selections.by_node.values().filter(|it| !it.is_inline) {
            since = since.max(tuples.newest.as_ref()?.since);
        }
        let winners = join_newest_tuples(self, selections, limit).await?;
        let (newest_time, oldest_time) = (winners.first()?.match_time, winners.last()?.match_time);
        // The first events of the oldest winner precede its match time.
        let margin = newest_time.saturating_sub(oldest_time) / 4;
        let is_whole_page = since == Micros::MIN
            || (winners.len() as u64 >= limit && oldest_time.saturating_sub(margin) >= since);
        (is_whole_page && !is_cheaper_to_order(winners.len(), limit as usize))
            .then(|| winners.iter().map(|winner| winner.fingerprint).collect())
    }

    /// Starts the link round and the fetch on those of `nodes` that have counted. They are in increasing order.
    fn start_predicted_calls(&mut self, mut nodes: Vec<NodeIndex>) {
        if let Some(operator) = self.build_link_operator() {
            let presences = self.manifest.list_id_presences().into_iter();
            let targets = presences.filter(|&(node, presence)| {
                operator.request.is_for_node(presence) && nodes.binary_search(&node).is_ok()
            });
            self.start_early(&operator, targets.map(|(node, _)| (node, ())).collect());
        }
        if let PrefetchState::Linking { .. } = self.prefetch.state {
            let linked_nodes = list_linked_nodes(self);
            nodes.retain(|node| !linked_nodes.contains(node));
        }
        self.start_predicted_fetch(&nodes);
    }

    /// On those of `nodes` that have counted. They are in increasing order.
    fn start_predicted_fetch(&mut self, nodes: &[NodeIndex]) {
        let mut members = Members::default();
        if let PrefetchState::Fetching { members: known } = &self.prefetch.state {
            members.members.clone_from(known);
        }
        let fingerprints = &self.prefetch.fingerprints;
        let is_target = |node| self.manifest.is_counted(node) && nodes.binary_search(&node).is_ok();
        let arguments = members.list_arguments_of(self, fingerprints, is_target);
        let operator = build_fetch(self, fingerprints, self.request.window.since);
        self.start_early(&operator, arguments);
    }

    /// Starts the fetch on the remaining nodes once no further reply to `task`, the link round's, is expected. Each
    /// further node that logs a pair extends its link's times, which are part of those nodes' arguments.
    fn prefetch_linked_lines(&mut self, task: Task) {
        if (self.calls.list_outstanding_nodes(&task)).any(|node| self.is_reply_expected(node)) {
            let block_count = self.calls.list_kept_blocks(&task).count();
            self.prefetch.state = PrefetchState::Linking { task, block_count };
            return;
        }
        let reply = (self.merge_kept_replies::<FindLinks<true>>(&task))
            .and_then(|reply| decode_link_frames(reply.output, &reply.frames, |_| true).ok())
            .unwrap_or_default();
        let graph = LinkGraph::default();
        let mut search = self.start_member_search(&graph);
        search.take_request();
        search.add_reply(reply);
        if search.take_request().is_some() {
            self.prefetch.state = PrefetchState::Off;
            return;
        }
        let (members, _) = search.finish();
        self.prefetch.state = PrefetchState::Fetching { members };
        self.start_predicted_fetch(&Vec::from_iter(list_linked_nodes(self)));
    }

    fn start_member_search<'s>(&'s self, graph: &'s LinkGraph) -> MemberSearch<'s> {
        let fields = &self.session.leaf.statement.fields.ids;
        let presence = self.manifest.get_id_presence();
        MemberSearch::new(fields, &self.prefetch.fingerprints, presence, graph)
    }

    /// That of the first link round of the predicted winners, if they need one.
    fn build_link_operator(&self) -> Option<FindLinks<true>> {
        Some(FindLinks {
            request: (self.start_member_search(&LinkGraph::default())).take_request()?,
            window: self.session.leaf.get_timeline_window(),
            link_set: None,
            has_fallback: false,
            max_bytes: None,
            packed_parents: None,
        })
    }
}
