//! One round of a pass: gets an operator's reply from each of some nodes, or removes the node from the manifest.

use super::cut::{CutRule, RoundWait};
use super::pass::Pass;
use crate::fanout::Merger;
use crate::leaf::{Operator, Reply, ReplyMerger, encode_task};
use crate::operators::probe::Probe;
use crate::round_timing::RoundTimer;
use insitu_model::coverage::{GapReason, Round};
use insitu_protocol::timeouts::{MIN_POLL_PERIOD, PROBE_PERIOD, ROUND_TIMEOUT};
use insitu_protocol::{
    Block, CallMode, FileReport, Liveness, NodeIndex, Target, Task, Value, encode,
};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A node that misses a round before the fetch leaves the count, so a later pass cuts at most one in this many there.
const NODES_PER_CUT_NODE: usize = 10;
/// An aggregate gives its memory to others once all its awaited nodes have been silent for this long. A busy host is often
/// silent for less.
const MIN_YIELD_SILENCE: Duration = Duration::from_secs(2);

/// What a round asks, apart from its targets.
struct RoundRequest {
    round: Round,
    mode: CallMode,
    task: Task,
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
        let is_last = self.rule == CutRule::Complete;
        // A few slow nodes would also delay the later rounds of an early revision.
        let has_previews = self.rule != CutRule::Prompt || unanswered.len() * 2 > target_count;
        let (previewed, mut unanswered): (Vec<_>, Vec<_>) =
            unanswered.into_iter().partition(|&node| {
                self.calls.clear_progress(node);
                // In a long window, the nodes with matches are unfinished although they are healthy.
                let has_preview = has_previews || self.context.plan.has_long_window;
                let wait = self.calls.get_wait(node, true).filter(|_| has_preview);
                wait.is_some_and(|wait| {
                    wait.has_frontier || (is_last && wait.liveness == Liveness::Responsive)
                })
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
        for node in unanswered {
            self.manifest.remove_node(node, self.get_gap_reason(node));
        }
        self.check_shared_files(&request.file_reports.into_inner())
            .await;
        merger.reply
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
        for node in self.collect_replies(&request, targets, &mut merger).await {
            self.remove_node(node);
        }
        (merger.reply, request.oversized_branches.into_inner())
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
        let round_wait = RoundWait {
            is_first: false,
            is_half_answered: false,
            is_delaying_fast_node: false,
            is_delaying_late_node: false,
        };
        self.request_replies(&request, targets.values(), round_wait, &mut BTreeMap::new());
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
    pub fn build_targets(
        &self,
        arguments: impl IntoIterator<Item = (NodeIndex, impl Value)>,
    ) -> Vec<Target> {
        let live = arguments
            .into_iter()
            .filter(|(node, _)| self.manifest.is_live(*node));
        let build_target = |(node, argument)| Target {
            frontier: self.manifest.get_frontier(node),
            argument: encode(&argument),
            ..Target::new(node)
        };
        live.map(build_target).collect()
    }

    /// Removes a node that has not answered from the rest of the pass, so that timeouts do not add up.
    pub fn remove_node(&mut self, node: NodeIndex) {
        self.calls.clear_progress(node);
        self.manifest.remove_node(node, self.get_gap_reason(node));
    }

    fn get_gap_reason(&self, node: NodeIndex) -> GapReason {
        let wait = self.calls.get_wait(node, true);
        match self.calls.get_loss(node) {
            Some(reason) => reason,
            None if wait.is_some_and(|wait| wait.liveness == Liveness::Stalled) => {
                GapReason::Stalled
            }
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

    /// Adds the replies of `targets` to `merger`, until the cut. Returns the nodes that gave none.
    async fn collect_replies<O: Operator>(
        &mut self,
        request: &RoundRequest,
        targets: Vec<Target>,
        merger: &mut ReplyMerger<O>,
    ) -> Vec<NodeIndex> {
        if targets.is_empty() {
            return Vec::new();
        }
        let timer = RoundTimer::start(self.session, request.round);
        let started = timer.started;
        let target_count = targets.len();
        let is_first = request.mode == CallMode::First;
        let mut unanswered =
            BTreeMap::from_iter(targets.into_iter().map(|target| (target.node, target)));
        for block in self
            .calls
            .take_answered(request.mode, &request.task, &mut unanswered)
        {
            self.accept_block(request, block, merger);
        }
        if self.aggregate_memory.is_exhausted() {
            return Vec::new();
        }
        // The call that each node's reply is expected from.
        let mut expected = BTreeMap::new();
        let get_round_wait = |pass: &Self, unanswered_count: usize| RoundWait {
            is_first,
            is_half_answered: 2 * unanswered_count <= target_count,
            is_delaying_fast_node: pass
                .list_finished_late_nodes()
                .any(|node| !pass.calls.is_slow(node)),
            is_delaying_late_node: pass.list_finished_late_nodes().next().is_some()
                && (request.round == Round::Fetch
                    || NODES_PER_CUT_NODE * unanswered_count <= pass.session.get_nodes().len()),
        };
        self.request_replies(
            request,
            unanswered.values(),
            get_round_wait(self, unanswered.len()),
            &mut expected,
        );
        let context = self.context;
        let mut end = pin!(async {
            match is_first {
                true => context.wait_until_due().await,
                false => context.wait_until_overdue().await,
            }
        });
        let mut late_end = pin!(context.wait_for_repeated_scan_timeout());
        let mut is_late = false;
        let mut last_probe = started;
        let mut last_responsive = started;
        let mut last_node = None;
        while !self.aggregate_memory.is_exhausted() {
            let round_wait = get_round_wait(self, unanswered.len());
            if self.rule == CutRule::Complete && !is_late && expected.len() < unanswered.len() {
                // A node that had stalled when the round started may have recovered.
                let skipped = unanswered
                    .values()
                    .filter(|it| !expected.contains_key(&it.node));
                let skipped = Vec::from_iter(skipped);
                self.request_replies(request, skipped.into_iter(), round_wait, &mut expected);
            }
            match self.list_awaited(&expected, round_wait).next() {
                None => break,
                node => last_node = node,
            }
            if round_wait.is_half_answered && started.elapsed() >= ROUND_TIMEOUT {
                self.release_page_share();
            }
            context.report_progress(
                request.round,
                target_count,
                self.list_awaited(&expected, round_wait),
            );
            if self.rule == CutRule::Complete
                && last_probe.elapsed() >= PROBE_PERIOD
                && self
                    .list_awaited(&expected, round_wait)
                    .any(|node| self.calls.is_silent(node))
            {
                self.probe_idle_nodes();
                last_probe = Instant::now();
            }
            if !self.aggregate_memory.is_blocking()
                || !(self.list_awaited(&expected, round_wait))
                    .all(|node| self.calls.is_silent(node))
            {
                last_responsive = Instant::now();
            }
            // A repeated pass awaits only scans that have finished before, and giving those up could go on for ever.
            if self.rule == CutRule::Complete
                && started.elapsed() >= ROUND_TIMEOUT
                && !context.is_due()
                && self.aggregate_memory.is_blocking()
                && ((is_first && !self.aggregate_memory.has_waited())
                    || last_responsive.elapsed() >= MIN_YIELD_SILENCE)
            {
                self.aggregate_memory.mark_exhausted();
                self.reserve_aggregate(0, 0);
                merger.reply = Reply::default();
                break;
            }
            let reply = tokio::select! {
                biased;
                () = &mut end, if !is_late => {
                    if !is_first || !self.aggregate_memory.has_waited() {
                        break;
                    }
                    // These nodes had finished in time, and the query has discarded their replies.
                    expected.retain(|&node, _| self.calls.has_answered(node));
                    is_late = true;
                    None
                }
                () = &mut late_end, if is_late => break,
                reply = self.calls.receive_update() => reply,
                () = sleep(MIN_POLL_PERIOD) => None,
            };
            let Some((number, block)) = reply else {
                continue;
            };
            if self.calls.has_early_calls {
                context.output.offer_lines(&block.frames);
            }
            let is_expected = |node: &&NodeIndex| expected.get(node) == Some(&number);
            let nodes = Vec::from_iter(block.nodes.iter().filter(is_expected));
            if nodes.len() == block.nodes.len() {
                for node in nodes {
                    expected.remove(node);
                    unanswered.remove(node);
                }
                self.accept_block(request, block, merger);
            } else {
                // A relay has merged their replies to an earlier pass with one that is not valid in this pass.
                let targets = nodes.into_iter().map(|node| &unanswered[node]);
                self.request_replies(request, targets, round_wait, &mut expected);
            }
        }
        self.calls
            .usage
            .add_elapsed(request.round, timer.finish(self.session));
        if let Some(node) = last_node {
            self.calls
                .usage
                .add_wait(request.round, started.elapsed(), node);
        }
        unanswered.into_keys().collect()
    }

    /// The nodes that the round still waits for. `expected` has the number of each one's call.
    fn list_awaited(
        &self,
        expected: &BTreeMap<NodeIndex, u32>,
        round: RoundWait,
    ) -> impl Iterator<Item = NodeIndex> {
        let outstanding = expected
            .iter()
            .filter(|&(&node, &number)| self.calls.is_outstanding(node, number));
        outstanding
            .map(|entry| *entry.0)
            .filter(move |&node| self.is_awaited(node, round))
    }

    /// The nodes that the last revision lacked, and all of whose data this pass or the next can show.
    fn list_finished_late_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.calls.late_nodes.iter().copied().filter(|&node| {
            !self.calls.is_pending(node)
                && (self.manifest.is_live(node) || self.calls.has_progressed(node))
        })
    }

    fn is_awaited(&self, node: NodeIndex, round: RoundWait) -> bool {
        let wait = self.calls.get_wait(node, round.is_first);
        let timeout = self.round_timeout.filter(|_| round.is_half_answered);
        self.calls.get_loss(node).is_none()
            && wait.is_none_or(|wait| {
                self.rule.is_awaited(wait, round)
                    && timeout.is_none_or(|timeout| wait.duration < timeout)
            })
    }

    /// Calls those of `targets` that do not owe this reply yet, and that the round would wait for.
    fn request_replies<'t>(
        &mut self,
        request: &RoundRequest,
        targets: impl Iterator<Item = &'t Target>,
        round_wait: RoundWait,
        expected: &mut BTreeMap<NodeIndex, u32>,
    ) {
        let mut new_targets = Vec::new();
        for target in targets {
            if let Some(number) = self
                .calls
                .find_outstanding(request.mode, &request.task, target)
            {
                expected.insert(target.node, number);
            } else if self.is_awaited(target.node, round_wait) {
                new_targets.push(target.clone());
            }
        }
        if !new_targets.is_empty() {
            new_targets.sort_by_key(|target| target.node);
            let nodes = Vec::from_iter(new_targets.iter().map(|target| target.node));
            let number = self.calls.start_call(
                request.round,
                request.mode,
                request.task.clone(),
                new_targets,
            );
            expected.extend(nodes.into_iter().map(|node| (node, number)));
        }
    }

    fn accept_block<O: Operator>(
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
        if !self.reserve_aggregate(O::measure_output(&merger.reply.output), 0) {
            merger.reply = Reply::default();
            return;
        }
        for (node, mut report) in block.reports {
            if request.mode != CallMode::Later {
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
            self.calls.get_loss(node).is_none() && self.calls.get_wait(node, true).is_none()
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
