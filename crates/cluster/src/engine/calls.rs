//! The calls of one query: which nodes still owe a reply, and the replies that a later pass can use again.
//!
//! A call stays open when its round stops waiting, so a late node rejoins by answering it.

use super::checks::Checks;
use super::cut::LateNodes;
use super::health::NodeTable;
use super::manifest::ReportArrivals;
use super::node_map::NodeMap;
use super::output::{ResultWriter, is_reference};
use super::plan::Plan;
use super::publication::SentRevision;
use super::usage::QueryUsage;
use crate::fanout::{Tree, Updates};
use crate::leaf::Operator;
use crate::liveness::Contact;
use crate::operators::add_links::AddLinks;
use crate::operators::fetch_traces::FetchTraces;
use crate::operators::probe::Probe;
use crate::operators::select_tuples::SelectTuples;
use crate::resources::aggregate_memory::FREE_AGGREGATE_BYTES;
use crate::session::Session;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll};
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::links::IdPresence;
use insitu_protocol::{
    Block, Call, CallMode, End, Frame, FrameKind, Liveness, NodeIndex, Target, Task, Update,
    Urgency, encode,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The memory for kept replies is nearly full if less than its capacity divided by this is free.
const MIN_FREE_MEMORY_DIVISOR: u64 = 8;
/// If more nodes have paused in one query, the cause is not their hosts, and its end does not name them.
const MAX_PAUSED_NODES: usize = 32;

pub(super) struct Calls {
    session: Arc<Session>,
    contact: Arc<Contact>,
    pub tree: Arc<Tree>,
    /// By number.
    calls: BTreeMap<u32, OpenCall>,
    call_count: u32,
    /// The pending nodes of the last pass.
    pub late_nodes: Vec<NodeIndex>,
    /// Those that it has left out as stalled. The query does not wait for them, but adds them if they answer.
    stalled_nodes: Vec<NodeIndex>,
    pub sent_revision: SentRevision,
    /// The last pass has got a reply that the next one must request again.
    pub has_unkept_replies: bool,
    /// A reply to the first round has arrived since that round, and may change the result.
    pub has_new_matches: bool,
    /// Of all replies to the first round. A further kind of ID changes the link round, which then goes to most nodes.
    id_presence: IdPresence,
    /// See [`super::pass::Pass::should_restart`].
    pub restart_count: u32,
    /// The probes of idle nodes since the first pass.
    pub later_probe_count: u32,
    /// The last revision has a full page of traces, so the unfinished range of a slow node would add little. Its links
    /// and lines would have to be read again for the whole range, by the node that can least afford it.
    pub skips_slow_previews: bool,
    /// See [`super::cut::RoundWait::queue_delay`]. It stays for the later rounds, whose queues this node does not see.
    pub queue_delay: Duration,
    /// That of the current pass.
    pub urgency: Option<Urgency>,
    /// The end of the last urgent pass, unless the nodes have been told since that the query only waits.
    pub urgent_pass_end: Option<Instant>,
    updates: SelectAll<BoxStream<'static, (u32, Update)>>,
    /// Those of fetches, which are sent and read after the others. A further round waits for a link round beside them.
    bulk_updates: SelectAll<BoxStream<'static, (u32, Update)>>,
    pub nodes: NodeTable,
    pub checks: Checks,
    pub report_arrivals: ReportArrivals,
    /// By node, the number of its large replies to the first round that were not kept.
    discarded_reply_counts: BTreeMap<NodeIndex, u32>,
    /// Whether a later pass may follow.
    pub keeps_blocks: bool,
    /// See [`Calls::yield_replies`].
    may_yield_replies: bool,
    /// Some call has started before the round that takes its blocks.
    pub has_early_calls: bool,
    /// The rounds on owners that failed only for their links.
    pub unreached_round_count: u32,
    /// The encoded request of the last round that has linked IDs on owners, and the link set that it has made.
    pub last_link_round: Option<(Bytes, u64)>,
    /// The nodes that have refused links, or a call of an owner of IDs, for lack of memory. If it is `None`, such a node is lost.
    pub link_refusals: Option<Vec<NodeIndex>>,
    /// A node has had no memory for the links of all its pairs.
    pub needs_link_filters: bool,
    /// Set while templates are counted again, since a rough count has shown that all may fit an exact result. It has the
    /// nodes that finished the rough count, which the query returns if their exact one misses the deadline.
    pub recounted_nodes: Option<Vec<NodeIndex>>,
    /// The size of the blocks that the current pass has received, and that are not kept.
    pub unreserved_bytes: u64,
    pub usage: QueryUsage,
}

struct OpenCall {
    call: Call,
    round: Round,
    outstanding_count: usize,
    blocks: Vec<(Block, Reservation)>,
    /// The current pass has made or reused it.
    is_used: bool,
    /// See [`Calls::expire_calls`].
    is_expired: bool,
}

impl OpenCall {
    fn is_preview(&self) -> bool {
        matches!(self.call.mode, CallMode::Preview | CallMode::LastPreview)
    }

    fn is_reusable(&self) -> bool {
        !self.is_preview() && self.call.task.tag != Probe::TAG
    }

    fn has_target(&self, target: &Target) -> bool {
        let targets = &self.call.targets;
        targets
            .binary_search_by_key(&target.node, |other| other.node)
            .is_ok_and(|index| targets[index] == *target)
    }
}

impl Calls {
    pub fn new(session: &Arc<Session>, contact: &Arc<Contact>, plan: &Plan) -> Calls {
        let is_flat = session.get_request().options.plan.flat_fan_out;
        Calls {
            session: session.clone(),
            contact: contact.clone(),
            tree: Tree::new_root(session.clone(), is_flat),
            calls: BTreeMap::new(),
            call_count: 0,
            late_nodes: Vec::new(),
            stalled_nodes: Vec::new(),
            sent_revision: SentRevision::default(),
            has_unkept_replies: false,
            has_new_matches: false,
            id_presence: IdPresence::default(),
            restart_count: 0,
            later_probe_count: 0,
            queue_delay: Duration::ZERO,
            skips_slow_previews: false,
            urgency: plan.has_revisions.then_some(Urgency::Urgent),
            urgent_pass_end: None,
            updates: SelectAll::new(),
            bulk_updates: SelectAll::new(),
            nodes: NodeTable::new(session.get_nodes().len(), plan.has_long_window),
            checks: Checks::default(),
            report_arrivals: ReportArrivals::new(),
            discarded_reply_counts: BTreeMap::new(),
            keeps_blocks: plan.has_revisions,
            may_yield_replies: false,
            has_early_calls: false,
            unreached_round_count: 0,
            last_link_round: None,
            link_refusals: None,
            needs_link_filters: false,
            recounted_nodes: None,
            unreserved_bytes: 0,
            usage: QueryUsage::new(session.own_node),
        }
    }

    pub fn take_call_number(&mut self) -> u32 {
        self.call_count += 1;
        self.call_count - 1
    }

    /// Returns the call's number. `targets` are in increasing order.
    pub fn start_call(
        &mut self,
        round: Round,
        mode: CallMode,
        task: Task,
        targets: Vec<Target>,
    ) -> u32 {
        let number = self.take_call_number();
        let sent = Instant::now();
        for target in &targets {
            let due = sent + self.tree.estimate_region_round_trip(target.node);
            (self.nodes).add_call(target.node, number, mode == CallMode::First, due);
        }
        let call = Call {
            number,
            mode,
            task,
            targets,
            is_regional: false,
            delivery_key: None,
            delegation: None,
            urgency: self.urgency,
        };
        let updates = self.tree.call(call.clone(), &self.contact);
        let streams = match call.task.tag == FetchTraces::TAG {
            true => &mut self.bulk_updates,
            false => &mut self.updates,
        };
        streams.push(updates.map(move |update| (number, update)).boxed());
        let open_call = OpenCall {
            outstanding_count: call.targets.len(),
            call,
            round,
            blocks: Vec::new(),
            is_used: true,
            is_expired: false,
        };
        self.calls.insert(number, open_call);
        number
    }

    /// Has one of `candidates`, or else this node, run `task`. All owners of one pass over the tuples share `number`.
    pub fn call_owner(&self, number: u32, task: Task, candidates: Vec<NodeIndex>) -> Updates {
        let call = Call {
            number,
            mode: CallMode::Later,
            task,
            targets: vec![Target::new(self.session.own_node)],
            is_regional: false,
            delivery_key: None,
            delegation: None,
            urgency: self.urgency,
        };
        self.tree.call_owner(candidates, call, &self.contact)
    }

    /// The kept replies to the same request, each for nodes of `targets` only. Removes those nodes from `targets`.
    ///
    /// A reply is valid only for its task, and for each node's range and argument.
    pub fn take_answered(
        &mut self,
        mode: CallMode,
        task: &Task,
        targets: &mut NodeMap<Target>,
    ) -> Vec<Block> {
        let mut blocks = Vec::new();
        for open in self.calls.values_mut() {
            if open.call.mode != mode || open.call.task != *task {
                continue;
            }
            open.is_used = true;
            for (block, _) in &open.blocks {
                let is_valid = |&node| {
                    targets
                        .get(node)
                        .is_some_and(|target| open.has_target(target))
                };
                if block.nodes.iter().all(is_valid) {
                    block.nodes.iter().for_each(|&node| targets.remove(node));
                    blocks.push(block.clone());
                }
            }
        }
        blocks
    }

    /// The kept replies to `task`, for any ranges and arguments.
    pub fn list_kept_blocks(&self, task: &Task) -> impl Iterator<Item = &Block> {
        let calls = self.calls.values().filter(|open| open.call.task == *task);
        calls.flat_map(|open| open.blocks.iter().map(|(block, _)| block))
    }

    /// The kept replies of `target` to the later rounds whose task passes `is_selected`, newest first. The next pass has
    /// them too.
    pub fn retain_earlier_blocks(
        &mut self,
        target: &Target,
        is_selected: impl Fn(&Task) -> bool,
    ) -> Vec<Block> {
        let mut blocks = Vec::new();
        for open in self.calls.values_mut().rev() {
            if open.call.mode == CallMode::Later
                && is_selected(&open.call.task)
                && open.has_target(target)
            {
                let mut kept = open.blocks.iter().map(|(block, _)| block);
                let block = kept.find(|block| block.nodes.contains(&target.node));
                open.is_used |= block.is_some();
                blocks.extend(block.cloned());
            }
        }
        blocks
    }

    /// The nodes that owe a reply to `task`.
    pub fn list_outstanding_nodes(&self, task: &Task) -> impl Iterator<Item = NodeIndex> {
        let calls = self.calls.values().filter(|open| open.call.task == *task);
        calls.flat_map(|open| {
            let nodes = open.call.targets.iter().map(|target| target.node);
            nodes.filter(|&node| {
                self.nodes
                    .list_outstanding(node)
                    .any(|it| it == open.call.number)
            })
        })
    }

    /// The number of the call in which `target` already owes a reply to the same request.
    pub fn find_outstanding(&self, mode: CallMode, task: &Task, target: &Target) -> Option<u32> {
        let mut numbers = self.nodes.list_outstanding(target.node);
        numbers.find(|number| {
            let open = &self.calls[number];
            open.is_reusable()
                && !open.is_expired
                && open.call.mode == mode
                && open.call.task == *task
                && open.has_target(target)
        })
    }

    /// Makes later rounds repeat the calls whose task passes `is_expired`, since a node may have dropped their effect.
    pub fn expire_calls(&mut self, is_expired: impl Fn(&Task) -> bool) {
        for open in (self.calls.values_mut()).filter(|open| is_expired(&open.call.task)) {
            open.is_expired = true;
            open.blocks.clear();
        }
    }

    /// Drops the replies that were kept only for the rounds of early calls.
    pub fn end_early_calls(&mut self) {
        if std::mem::take(&mut self.has_early_calls) && !self.keeps_blocks {
            self.calls.values_mut().for_each(|open| open.blocks.clear());
            self.calls.retain(|_, open| open.outstanding_count > 0);
        }
    }

    /// Drops the replies that the pass did not use.
    pub fn finish_pass(&mut self, pending_nodes: Vec<NodeIndex>, stalled_nodes: Vec<NodeIndex>) {
        self.stalled_nodes = stalled_nodes;
        self.nodes.add_pass(pending_nodes.clone());
        if self.urgency == Some(Urgency::Urgent) {
            self.urgent_pass_end = Some(Instant::now());
        }
        self.late_nodes = pending_nodes;
        for open in self.calls.values_mut() {
            if !std::mem::take(&mut open.is_used) {
                open.blocks.clear();
            }
        }
        self.calls
            .retain(|_, open| open.outstanding_count > 0 || !open.blocks.is_empty());
    }

    /// Frees the kept lines that the client of `output` has. Call it between passes.
    pub fn release_sent_lines(&mut self, output: &ResultWriter) {
        let fetches = (self.calls.values_mut()).filter(|it| it.call.task.tag == FetchTraces::TAG);
        let mut blocks = Vec::from_iter(fetches.flat_map(|open| &mut open.blocks));
        output.replace_sent_lines(blocks.iter_mut().map(|(block, _)| &mut block.frames));
        for (block, reservation) in blocks {
            reservation.try_resize(block.get_size_bytes() as u64);
        }
    }

    /// From now on, keeps tuples and lines only while that leaves room for those of new queries, whose next pass would
    /// otherwise ask every node again. Other replies are small, and go only if the memory is nearly full. Call it between passes.
    pub fn yield_replies(&mut self) {
        self.may_yield_replies = true;
        let budget = self.session.resources.get_budget(Purpose::Retained);
        if !budget.has_spare_capacity(0) {
            self.drop_blocks(is_yielded_first);
            if (budget.try_reserve(budget.get_capacity() / MIN_FREE_MEMORY_DIVISOR)).is_none() {
                self.drop_blocks(|block| !has_large_output(block));
            }
        }
    }

    fn drop_blocks(&mut self, is_dropped: impl Fn(&Block) -> bool) {
        for open in self.calls.values_mut() {
            let dropped = open.blocks.extract_if(.., |(block, _)| is_dropped(block));
            self.has_unkept_replies |= dropped.count() > 0;
        }
    }

    /// Applies the next update of any call, and returns its block with the call's number. Safe to cancel.
    pub async fn receive_update(&mut self) -> Option<(u32, Block)> {
        let (number, update) = tokio::select! {
            biased;
            Some(entry) = self.updates.next() => entry,
            Some(entry) = self.bulk_updates.next() => entry,
            else => return std::future::pending().await,
        };
        let open = self.calls.get_mut(&number)?;
        for &(node, liveness) in &update.liveness {
            self.nodes.set_liveness(node, number, liveness);
            if liveness == Liveness::Stalled {
                self.tree.add_ineligible_node(node);
            }
        }
        if update.is_overloaded {
            self.session.sessions.throttle_user(&self.session.user);
        }
        for &node in &update.slow {
            self.nodes.mark_slow(node, number);
            self.tree.add_ineligible_node(node);
        }
        for &node in &update.advanced {
            self.nodes.mark_advanced(node, number);
        }
        for node in update.list_finished_nodes() {
            (self.nodes).finish_call(node, number, open.is_preview(), open.is_reusable())?;
            open.outstanding_count -= 1;
        }
        // A node that has nothing to show in a preview is still working.
        for &(node, reason) in update.lost.iter().filter(|_| !open.is_preview()) {
            if let (AddLinks::TAG, GapReason::Budget, Some(refusals)) =
                (open.call.task.tag, reason, &mut self.link_refusals)
            {
                refusals.push(node);
                continue;
            }
            self.nodes.add_loss(node, reason);
            self.tree.add_ineligible_node(node);
        }
        for (node, services) in update.services {
            self.session.resources.services.set_services(node, services);
        }
        if let (Some(block), FetchTraces::TAG) = (&update.block, open.call.task.tag) {
            self.checks.confirm_nodes(&block.nodes);
        }
        if let (Some(block), CallMode::First) = (&update.block, open.call.mode) {
            let presences = block.reports.iter().map(|(_, report)| report.ids);
            let presence = presences.fold(self.id_presence, IdPresence::unite);
            self.has_new_matches |= std::mem::replace(&mut self.id_presence, presence) != presence
                || open.call.task.tag != SelectTuples::TAG
                || block.output != encode(&<SelectTuples as Operator>::Output::default());
        }
        self.usage.add_usage(open.round, update.usage);
        let budget = self.session.resources.get_budget(Purpose::Retained);
        let byte_count = update.block.as_ref().map_or(0, Block::get_size_bytes) as u64;
        self.unreserved_bytes += byte_count;
        if let Some(block) = update
            .block
            .as_ref()
            .filter(|_| (self.keeps_blocks || self.has_early_calls) && open.is_reusable())
            && !open.is_expired
        {
            let reservation = match self.may_yield_replies && is_yielded_first(block) {
                true => budget.try_reserve_spare(byte_count),
                false => budget.try_reserve(byte_count),
            };
            self.has_unkept_replies |= reservation.is_none();
            if let Some(reservation) = reservation {
                self.unreserved_bytes -= byte_count;
                open.blocks.push((block.clone(), reservation));
            } else if open.call.mode == CallMode::First && has_large_output(block) {
                for &node in &block.nodes {
                    *self.discarded_reply_counts.entry(node).or_default() += 1;
                }
            }
        }
        if open.outstanding_count == 0 && open.blocks.is_empty() {
            self.calls.remove(&number);
        }
        Some((number, update.block?))
    }

    /// Whether each pass may make some node scan again. Passes that do not wait would then never cover all nodes at once.
    pub fn has_repeated_scans(&self) -> bool {
        self.discarded_reply_counts.values().any(|&count| count > 1)
    }

    /// Records what an owner has found out about `node`. No call stays open to show the end of a stall or of an outage, so
    /// the next pass asks such a node again.
    pub fn add_loss(&mut self, node: NodeIndex, reason: GapReason) {
        match reason {
            GapReason::Stalled | GapReason::Unreachable => {
                self.nodes.add_temporary_loss(node, reason);
            }
            _ => self.nodes.add_loss(node, reason),
        }
        self.tree.add_ineligible_node(node);
    }

    pub fn summarize_late_nodes(&self) -> LateNodes {
        let (nodes, mut late_nodes) = (&self.nodes, LateNodes::default());
        // The next pass in any case adds a node that has stalled for long.
        let is_back = |&&node: &&NodeIndex| !nodes.is_stalled(node) && !nodes.has_recovered(node);
        for &node in (self.late_nodes.iter()).chain(self.stalled_nodes.iter().filter(is_back)) {
            let is_shown = !(self.skips_slow_previews && nodes.is_slow_scan(node));
            let has_progressed = nodes.has_progressed(node) && is_shown;
            late_nodes.add_node(
                nodes.get_health(node),
                nodes.is_pending(node),
                has_progressed,
            );
        }
        late_nodes.has_new_matches = self.has_new_matches;
        late_nodes.is_urgent = nodes.get_urgency() == Urgency::Urgent;
        late_nodes
    }

    fn build_end(&self) -> End {
        let (mut end, mut paused_nodes) = (End::default(), Vec::new());
        let stalled_nodes = self.session.resources.peers.list_announced_nodes();
        for node in 0..self.session.get_nodes().len() as NodeIndex {
            if self.nodes.is_stalled(node) {
                end.stalled.push(node);
            } else if self.nodes.get_loss(node).is_none() && self.nodes.has_answered(node) {
                if stalled_nodes.contains(&node) {
                    end.recovered.push(node);
                } else if self.nodes.has_paused(node) && !self.tree.has_detour(node) {
                    paused_nodes.push(node);
                }
            }
        }
        if paused_nodes.len() <= MAX_PAUSED_NODES {
            end.recovered.append(&mut paused_nodes);
        }
        end
    }
}

fn is_yielded_first(block: &Block) -> bool {
    let has_no_lines =
        |frame: &Frame| is_reference(frame) || frame.header.kind == FrameKind::Delivered;
    !block.frames.iter().all(has_no_lines) && !has_large_output(block)
}

/// A node must repeat its scan for such a reply.
fn has_large_output(block: &Block) -> bool {
    block.output.len() as u64 > FREE_AGGREGATE_BYTES / 2
}

/// Ends the query before the links are dropped, so that they pass the end on.
impl Drop for Calls {
    fn drop(&mut self) {
        self.session.finish(self.build_end());
    }
}
