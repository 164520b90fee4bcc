//! One round of a pass: gets an operator's reply from each of some nodes, or removes the node from the manifest.

use super::cut::{CutRule, RoundWait};
use super::health::Health;
use super::node_map::NodeMap;
use super::pass::Pass;
use crate::fanout::Merger;
use crate::leaf::{Operator, Reply, ReplyMerger, encode_task};
use crate::operators::probe::Probe;
use bytes::Bytes;
use insitu_model::coverage::{GapReason, Round};
use insitu_protocol::{
    Block, CallMode, FileReport, Loss, Losses, NodeIndex, Target, Task, ToClient, Value, encode,
};
use parking_lot::Mutex;

/// The distinct arguments of one call that each further one is compared with.
const MAX_SHARED_ARGUMENTS: usize = 8;

/// What a round asks, apart from its targets.
pub(super) struct RoundRequest {
    pub round: Round,
    pub mode: CallMode,
    pub task: Task,
    /// Tells the replies that are not merged, since their nodes are asked again.
    is_oversized: fn(&Block) -> bool,
    /// The nodes of each such reply.
    oversized_branches: Mutex<Vec<Vec<NodeIndex>>>,
    /// Those of the accepted replies to a first round.
    file_reports: Mutex<Vec<(NodeIndex, FileReport)>>,
}

impl Pass<'_> {
    /// The first round of a scan, on all nodes. A node that has not finished may contribute its newest range, which is
    /// then its range for the rest of the pass.
    /// Each node gets an empty argument.
    pub async fn scan<O: Operator>(&mut self, operator: O) -> Reply<O::Output> {
        self.yield_to_urgent_queries().await;
        self.has_first_round = true;
        let mut request = RoundRequest {
            round: match O::ROUND {
                Round::Fetch => Round::Fetch,
                Round::Count | Round::Join => Round::Count,
            },
            ..self.build_request(&operator, CallMode::First)
        };
        let mut merger = ReplyMerger::new(operator, self.session.inventory.clone());
        let targets = Vec::from_iter(self.manifest.list_live_nodes().into_iter().map(Target::new));
        let target_count = targets.len();
        let unanswered = self.collect_replies(&request, targets, &mut merger).await;
        if self.aggregate_memory.is_exhausted() {
            return Reply::default();
        }
        self.decline_in_minority(&unanswered).await;
        let is_last = self.rule == CutRule::Complete;
        // A few slow nodes would also delay the later rounds of an early revision.
        let has_previews = self.rule != CutRule::Prompt || unanswered.len() * 2 > target_count;
        let (previewed, mut unanswered): (Vec<_>, Vec<_>) =
            unanswered.into_iter().partition(|&node| {
                self.calls.nodes.clear_progress(node);
                // In a long window, the nodes with matches are unfinished although they are healthy.
                let has_preview = has_previews || self.context.plan.has_long_window;
                let nodes = &self.calls.nodes;
                let wait = nodes.get_wait(node, true);
                let is_working = nodes.is_pending(node) && wait.health < Health::Silent;
                let is_skipped =
                    !is_last && self.calls.skips_slow_previews && nodes.is_slow_scan(node);
                has_preview && !is_skipped && (wait.has_frontier || (is_last && is_working))
            });
        request.mode = if is_last {
            CallMode::LastPreview
        } else {
            CallMode::Preview
        };
        let targets = previewed.into_iter().map(Target::new).collect();
        unanswered.extend(self.collect_replies(&request, targets, &mut merger).await);
        if self.aggregate_memory.is_exhausted() {
            return Reply::default();
        }
        self.calls.has_new_matches = false;
        for node in unanswered {
            self.cut_nodes.push(node);
            self.manifest.remove_node(node, self.get_gap_reason(node));
        }
        self.check_shared_files(&request.file_reports.into_inner())
            .await;
        merger.reply
    }

    /// Sends the client to another coordinator if most nodes are among the `unanswered` ones of the first round, and have
    /// stalled, are unreachable or refuse it. This node is then probably on the smaller side of a partition, or has left its pool.
    async fn decline_in_minority(&mut self, unanswered: &[NodeIndex]) {
        let is_unreached = |&&node: &&NodeIndex| {
            matches!(
                self.get_gap_reason(node),
                GapReason::Stalled | GapReason::Unreachable | GapReason::Unauthorized
            )
        };
        let active_count = (self.session.get_nodes().iter()).filter(|node| node.retired.is_none());
        if self.context.may_decline
            && !unanswered.is_empty()
            && 2 * unanswered.iter().filter(is_unreached).count() > active_count.count()
            && !self.context.is_due()
        {
            // The client tries these first.
            let build_loss = |&node| Loss {
                node,
                reason: self.get_gap_reason(node),
                round: None,
            };
            let losses = Losses {
                nodes: unanswered
                    .iter()
                    .filter(is_unreached)
                    .map(build_loss)
                    .collect(),
                ..Losses::default()
            };
            self.context.send(ToClient::Lost(losses)).await;
            self.context.send(ToClient::Saturated).await;
            // The client closes its channel, which drops this future.
            self.context.wait_until_overdue().await;
        }
    }

    /// [`Pass::gather`] from all nodes of the manifest.
    pub async fn gather_from_all<O: Operator<Argument = ()>>(
        &mut self,
        operator: O,
    ) -> Reply<O::Output> {
        let nodes = self.manifest.list_live_nodes();
        self.gather(operator, nodes.into_iter().map(|node| (node, ())))
            .await
    }

    /// The merged replies of those nodes of `arguments` that are in the manifest, each on its range. A node that gives
    /// none leaves the manifest.
    pub async fn gather<O: Operator>(
        &mut self,
        operator: O,
        arguments: impl IntoIterator<Item = (NodeIndex, O::Argument)>,
    ) -> Reply<O::Output> {
        self.gather_fitting(operator, arguments, |_| false).await.0
    }

    /// Like [`Pass::gather`], without the replies that pass `is_oversized`. Also returns the nodes of each of those.
    pub async fn gather_fitting<O: Operator>(
        &mut self,
        operator: O,
        arguments: impl IntoIterator<Item = (NodeIndex, O::Argument)>,
        is_oversized: fn(&Block) -> bool,
    ) -> (Reply<O::Output>, Vec<Vec<NodeIndex>>) {
        let (reply, oversized_branches, unanswered) = self
            .gather_available(operator, arguments, is_oversized)
            .await;
        for node in unanswered {
            self.remove_node(node);
        }
        (reply, oversized_branches)
    }

    /// Like [`Pass::gather_fitting`], but also returns the nodes that gave no reply, which the caller must remove.
    pub async fn gather_available<O: Operator>(
        &mut self,
        operator: O,
        arguments: impl IntoIterator<Item = (NodeIndex, O::Argument)>,
        is_oversized: fn(&Block) -> bool,
    ) -> (Reply<O::Output>, Vec<Vec<NodeIndex>>, Vec<NodeIndex>) {
        self.yield_to_urgent_queries().await;
        let mode = match std::mem::replace(&mut self.has_first_round, true) {
            true => CallMode::Later,
            false => CallMode::First,
        };
        let request = RoundRequest {
            is_oversized,
            ..self.build_request(&operator, mode)
        };
        let mut merger = ReplyMerger::new(operator, self.session.inventory.clone());
        let targets = self.build_targets(arguments);
        let unanswered = self.collect_replies(&request, targets, &mut merger).await;
        (unanswered.iter()).for_each(|&node| self.calls.nodes.mark_unanswered(node));
        (
            merger.reply,
            request.oversized_branches.into_inner(),
            unanswered,
        )
    }

    /// Like [`Pass::gather_fitting`] for a later round, but only with the replies that an earlier pass has kept. Also returns
    /// the nodes that they stand for.
    pub fn gather_kept<O: Operator>(
        &mut self,
        operator: O,
        arguments: impl IntoIterator<Item = (NodeIndex, O::Argument)>,
        is_oversized: fn(&Block) -> bool,
    ) -> (Reply<O::Output>, Vec<NodeIndex>) {
        let request = self.build_request(&operator, CallMode::Later);
        let mut merger = ReplyMerger::new(operator, self.session.inventory.clone());
        let mut targets = self
            .build_targets(arguments)
            .into_iter()
            .map(|target| (target.node, target))
            .collect();
        let mut nodes = Vec::new();
        for block in self
            .calls
            .take_answered(request.mode, &request.task, &mut targets)
        {
            if !is_oversized(&block) {
                nodes.extend(&block.nodes);
                self.accept_block(&request, block, &mut merger);
            }
        }
        (merger.reply, nodes)
    }

    /// Sends the call of a later [`Pass::gather`] now, so that it runs beside other rounds. Its replies are kept until
    /// [`super::calls::Calls::end_early_calls`].
    pub fn start_early<O: Operator>(
        &mut self,
        operator: &O,
        arguments: Vec<(NodeIndex, O::Argument)>,
    ) {
        let request = self.build_request(operator, CallMode::Later);
        let targets = self.build_targets(arguments).into_iter();
        let mut targets = targets.map(|target| (target.node, target)).collect();
        self.calls
            .take_answered(request.mode, &request.task, &mut targets);
        self.calls.has_early_calls = true;
        let round_wait = RoundWait::default();
        self.request_replies(
            &request,
            targets.values(),
            round_wait,
            &mut NodeMap::default(),
        );
    }

    fn build_request<O: Operator>(&self, operator: &O, mode: CallMode) -> RoundRequest {
        RoundRequest {
            round: O::ROUND,
            mode,
            task: self.encode_task(operator),
            is_oversized: |_| false,
            oversized_branches: Mutex::default(),
            file_reports: Mutex::default(),
        }
    }

    pub(super) fn encode_task(&self, operator: &impl Operator) -> Task {
        encode_task(operator, self.manifest.get_feature_level())
    }

    /// Leaves out the nodes that are not in the manifest.
    pub fn build_targets<A: Value + PartialEq>(
        &self,
        arguments: impl IntoIterator<Item = (NodeIndex, A)>,
    ) -> Vec<Target> {
        let live = arguments
            .into_iter()
            .filter(|(node, _)| self.manifest.is_live(*node));
        // The nodes of one call usually have a few distinct arguments, which may have thousands of links.
        let mut encoded: Vec<(A, Bytes)> = Vec::new();
        let build_target = |(node, argument)| {
            let known = encoded.iter().find(|(known, _)| *known == argument);
            let bytes = known.map(|(_, bytes)| bytes.clone()).unwrap_or_else(|| {
                let bytes = encode(&argument);
                encoded.truncate(MAX_SHARED_ARGUMENTS - 1);
                encoded.push((argument, bytes.clone()));
                bytes
            });
            Target {
                frontier: self.manifest.get_frontier(node),
                argument: bytes,
                ..Target::new(node)
            }
        };
        live.map(build_target).collect()
    }

    /// Removes a node that has not answered from the rest of the pass, so that timeouts do not add up.
    pub fn remove_node(&mut self, node: NodeIndex) {
        self.calls.nodes.clear_progress(node);
        self.cut_nodes.push(node);
        self.manifest.remove_node(node, self.get_gap_reason(node));
    }

    fn get_gap_reason(&self, node: NodeIndex) -> GapReason {
        match self.calls.nodes.get_loss(node) {
            Some(reason) => reason,
            None if self.calls.nodes.is_stalled(node) => GapReason::Stalled,
            None => self.get_unfinished_reason(),
        }
    }

    /// The reason for a range that a node is still working on.
    fn get_unfinished_reason(&self) -> GapReason {
        match self.rule {
            CutRule::Complete if self.context.is_due() => GapReason::Deadline,
            // Before the deadline, such a pass stops waiting only for a node that has stalled, although it may answer again.
            CutRule::Complete => GapReason::Stalled,
            CutRule::Prompt | CutRule::Responsive { .. } => GapReason::Pending,
        }
    }

    pub(super) fn accept_block<O: Operator>(
        &mut self,
        request: &RoundRequest,
        block: Block,
        merger: &mut ReplyMerger<O>,
    ) {
        if self.aggregate_memory.is_exhausted() {
            return;
        }
        if (request.is_oversized)(&block) {
            return request.oversized_branches.lock().push(block.nodes);
        }
        self.context.output.offer_lines(&block.frames);
        if merger.add_reply(&block.output, block.frames).is_err() {
            for node in block.nodes {
                self.manifest.remove_node(node, GapReason::Version);
            }
            return;
        }
        if !self.reserve_aggregate(O::OUTPUT_SIZE.measure_output(&merger.reply.output), 0) {
            merger.reply = Reply::default();
            return;
        }
        for (node, mut report) in block.reports {
            if request.mode != CallMode::Later {
                if !report.is_checked && self.may_defer_checks() {
                    self.calls
                        .checks
                        .add_deferred(node, report.store.snapshot_time);
                }
                (self.manifest).record_arrival(node, &report, &mut self.calls.report_arrivals);
                (request.file_reports.lock()).push((node, std::mem::take(&mut report.files)));
            }
            match request.mode {
                CallMode::Later => self.manifest.add_later_report(node, report, request.round),
                _ => self
                    .manifest
                    .add_first_report(node, report, self.get_unfinished_reason()),
            }
        }
    }

    /// Nodes tend to stall together. This starts the stall timeout of those that have fallen silent since their last
    /// reply, so that the next round does not wait for a whole one again.
    pub(super) fn probe_idle_nodes(&mut self) {
        let is_idle = |&node: &NodeIndex| {
            let nodes = &self.calls.nodes;
            nodes.get_loss(node).is_none() && nodes.list_outstanding(node).next().is_none()
        };
        let nodes = self.manifest.list_live_nodes().into_iter().filter(is_idle);
        let targets = Vec::from_iter(nodes.map(Target::new));
        if !targets.is_empty() {
            let task = self.encode_task(&Probe);
            self.calls
                .start_call(Probe::ROUND, CallMode::Later, task, targets);
        }
    }
}
