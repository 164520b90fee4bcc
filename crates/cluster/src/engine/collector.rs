//! The wait of one round: which replies it lacks, and when it must next look at them.

use super::cut::{CutRule, RoundWait};
use super::health::Health;
use super::node_map::NodeMap;
use super::pass::Pass;
use super::rounds::RoundRequest;
use crate::leaf::{Operator, Reply, ReplyMerger};
use crate::round_timing::RoundTimer;
use insitu_model::coverage::Round;
use insitu_protocol::timeouts::{MAX_POLL_PERIOD, PROBE_PERIOD, ROUND_TIMEOUT};
use insitu_protocol::{Block, CallMode, NodeIndex, Target};
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A node that misses a round before the fetch leaves the count, so a later pass cuts at most one in this many there.
const NODES_PER_CUT_NODE: usize = 10;
/// An aggregate gives its memory to others once all its awaited nodes have been silent for this long. A busy host is often
/// silent for less.
const MIN_YIELD_SILENCE: Duration = Duration::from_secs(2);
/// A long stall timeout gets this many probes, in place of one each [`PROBE_PERIOD`].
const PROBES_PER_STALL_TIMEOUT: u32 = 8;
/// A later pass rarely calls the idle nodes again, and it can wait for a minute. So a query has this many probes in all of them.
const MAX_LATER_PROBES: u32 = 2;
/// Each needs a silence of the stall timeout divided by this. A busy host is often silent for less.
const LATER_PROBE_SILENCE_DIVISOR: u32 = 5;

/// The median latency of fewer nodes says nothing about the slowest.
const MIN_STRAGGLER_NODE_COUNT: usize = 16;
/// What each competing query adds to a round's timeout, while the fleet is congested.
const QUEUE_DELAY_PER_QUERY: Duration = Duration::from_millis(100);

struct Collector<'r> {
    request: &'r RoundRequest,
    started: Instant,
    target_count: usize,
    unanswered: NodeMap<Target>,
    /// The call that each node's reply is expected from.
    expected: NodeMap<u32>,
    /// The query is due, and the round waits only for scans that are repeated.
    is_late: bool,
    last_probe: Instant,
    /// At the round's start, and again after [`ROUND_TIMEOUT`].
    congestion_check_time: Option<Instant>,
    /// When the round last awaited a node that was not silent, or kept no other query from its memory.
    last_responsive: Instant,
    /// The node that the round has awaited last.
    last_node: Option<NodeIndex>,
}

impl Pass<'_> {
    /// Adds the replies of `targets` to `merger`, until the cut. Returns the nodes that gave none.
    pub(super) async fn collect_replies<O: Operator>(
        &mut self,
        request: &RoundRequest,
        targets: Vec<Target>,
        merger: &mut ReplyMerger<O>,
    ) -> Vec<NodeIndex> {
        if targets.is_empty() {
            return Vec::new();
        }
        let mut timer = RoundTimer::start(self.session, request.round);
        let started = timer.started;
        let mut collector = Collector {
            request,
            started,
            target_count: targets.len(),
            unanswered: targets.into_iter().map(|it| (it.node, it)).collect(),
            expected: NodeMap::default(),
            is_late: false,
            last_probe: started,
            congestion_check_time: Some(started),
            last_responsive: started,
            last_node: None,
        };
        let unanswered = &mut collector.unanswered;
        for block in (self.calls).take_answered(request.mode, &request.task, unanswered) {
            self.accept_block(request, block, merger);
        }
        if self.aggregate_memory.is_exhausted() {
            return Vec::new();
        }
        collector.request_missing_replies(self);
        let is_first = request.mode == CallMode::First;
        let context = self.context;
        let mut end = pin!(async {
            match is_first {
                true => context.wait_until_due().await,
                false => context.wait_until_overdue().await,
            }
        });
        let mut late_end = pin!(context.wait_for_repeated_scan_timeout());
        while let Some(deadline) = collector.advance(self) {
            if request.round == Round::Fetch && !is_first && self.should_restart() {
                self.restart().await;
            }
            tokio::select! {
                biased;
                () = &mut end, if !collector.is_late => {
                    if !is_first
                        || !self.aggregate_memory.has_waited()
                        || self.calls.recounted_nodes.is_some()
                    {
                        break;
                    }
                    // These nodes had finished in time, and the query has discarded their replies.
                    collector.expected.retain(|node| self.calls.nodes.has_answered(node));
                    collector.is_late = true;
                }
                () = &mut late_end, if collector.is_late => break,
                reply = self.calls.receive_update() => {
                    if let Some(block) = reply.and_then(|reply| collector.match_reply(self, reply)) {
                        timer.record_reply(&block.nodes);
                        self.accept_block(request, block, merger);
                    }
                }
                () = sleep_until(deadline) => {}
            }
            self.advance_prefetch().await;
        }
        if self.aggregate_memory.is_exhausted() {
            merger.reply = Reply::default();
        }
        let unanswered = Vec::from_iter(collector.unanswered.values().map(|it| it.node));
        let describe_node = |&node: &NodeIndex| (node, self.calls.nodes.get_health(node));
        timer.record_waits(
            request.task.tag,
            collector.last_node,
            unanswered.iter().map(describe_node),
        );
        let elapsed = timer.finish(self.session);
        self.calls.usage.add_elapsed(request.round, elapsed);
        if let Some(node) = collector.last_node {
            self.calls.usage.add_wait(request.round, elapsed, node);
        }
        unanswered
    }

    /// Calls those of `targets` that do not owe this reply yet, and that the round would wait for. Adds each one that
    /// owes it to `expected`, with the number of its call.
    pub(super) fn request_replies<'t>(
        &mut self,
        request: &RoundRequest,
        targets: impl Iterator<Item = &'t Target>,
        round_wait: RoundWait,
        expected: &mut NodeMap<u32>,
    ) {
        let mut new_targets = Vec::new();
        for target in targets {
            if let Some(number) = (self.calls).find_outstanding(request.mode, &request.task, target)
            {
                expected.insert(target.node, number);
            } else if !self.get_remaining_wait(target.node, round_wait).is_zero() {
                new_targets.push(target.clone());
            }
        }
        if !new_targets.is_empty() {
            new_targets.sort_by_key(|target| target.node);
            let nodes = Vec::from_iter(new_targets.iter().map(|target| target.node));
            let task = request.task.clone();
            let number = (self.calls).start_call(request.round, request.mode, task, new_targets);
            for node in nodes {
                expected.insert(node, number);
            }
        }
    }

    /// How much longer `round` waits for `node`, unless an update arrives.
    fn get_remaining_wait(&self, node: NodeIndex, round: RoundWait) -> Duration {
        let wait = self.calls.nodes.get_wait(node, round.is_first);
        let max_timeout = self.round_timeout.filter(|_| round.is_half_answered);
        let timeout = self.rule.get_timeout(wait, round);
        (timeout.min(max_timeout.unwrap_or(Duration::MAX))).saturating_sub(wait.duration)
    }
}

impl Collector<'_> {
    /// Does what is due now. Returns when to call it again if no update arrives, or `None` if the round has ended.
    fn advance(&mut self, pass: &mut Pass<'_>) -> Option<Instant> {
        if pass.aggregate_memory.is_exhausted() {
            return None;
        }
        let is_complete = pass.rule == CutRule::Complete;
        if !is_complete
            && pass.calls.queue_delay.is_zero()
            && let Some(time) = self
                .congestion_check_time
                .take_if(|time| *time <= Instant::now())
        {
            self.congestion_check_time = (time == self.started).then_some(time + ROUND_TIMEOUT);
            let query_count = (pass.session.sessions).measure_congestion(&pass.session.user);
            pass.calls.queue_delay = QUEUE_DELAY_PER_QUERY * query_count.unwrap_or(0) as u32;
        }
        if is_complete && !self.is_late && self.expected.len() < self.unanswered.len() {
            // A node that had stalled when the round started may have recovered.
            self.request_missing_replies(pass);
        }
        if pass.calls.late_nodes.is_empty()
            && self.request.mode == CallMode::First
            && self.target_count >= MIN_STRAGGLER_NODE_COUNT
            && self.is_half_answered()
        {
            (pass.calls.nodes.median_latency).get_or_insert(self.started.elapsed());
        }
        let round = self.get_round_wait(pass);
        // The round cannot end before its wait for this node does.
        let node = self.list_awaited(pass, round).next()?;
        self.last_node = Some(node);
        let awaited = self.list_awaited(pass, round);
        let mut deadline =
            (pass.context).report_progress(self.request.round, self.target_count, awaited);
        let now = Instant::now();
        deadline = deadline.min(
            now.checked_add(pass.get_remaining_wait(node, round))
                .unwrap_or(deadline),
        );
        if now < self.started + ROUND_TIMEOUT {
            deadline = deadline.min(self.started + ROUND_TIMEOUT);
        } else if round.is_half_answered {
            pass.release_page_share();
        }
        // A doubted node then becomes slow.
        let round_end = self.started + ROUND_TIMEOUT + round.straggler_delay;
        if now < round_end {
            deadline = deadline.min(round_end);
        }
        if is_complete {
            deadline = deadline.min(
                self.probe_beside_silent_node(pass, round)
                    .unwrap_or(deadline),
            );
            if self.must_yield_memory(pass, round) {
                pass.aggregate_memory.mark_exhausted();
                pass.reserve_aggregate(0, 0);
                return None;
            }
            if pass.aggregate_memory.is_reserved() {
                deadline = deadline.min(now + MAX_POLL_PERIOD);
            }
        }
        Some(deadline)
    }

    /// Returns the block of the call `number` if the round may merge it.
    fn match_reply(&mut self, pass: &mut Pass<'_>, (number, block): (u32, Block)) -> Option<Block> {
        if pass.calls.has_early_calls {
            pass.context.output.offer_lines(&block.frames);
        }
        let mut is_valid = true;
        let mut nodes = Vec::new();
        for &node in &block.nodes {
            match self.expected.get(node) == Some(&number) {
                true => nodes.push(node),
                false => is_valid = false,
            }
        }
        if !is_valid {
            // A relay has merged their replies to an earlier pass with one that is not valid in this pass.
            let round = self.get_round_wait(pass);
            let targets = nodes.iter().filter_map(|&node| self.unanswered.get(node));
            pass.request_replies(self.request, targets, round, &mut self.expected);
            return None;
        }
        for &node in &nodes {
            self.expected.remove(node);
            self.unanswered.remove(node);
        }
        Some(block)
    }

    fn request_missing_replies(&mut self, pass: &mut Pass<'_>) {
        let round = self.get_round_wait(pass);
        let targets = self.unanswered.values();
        let targets = Vec::from_iter(targets.filter(|it| self.expected.get(it.node).is_none()));
        pass.request_replies(self.request, targets.into_iter(), round, &mut self.expected);
    }

    fn is_half_answered(&self) -> bool {
        2 * self.unanswered.len() <= self.target_count
    }

    fn get_round_wait(&self, pass: &Pass<'_>) -> RoundWait {
        let nodes = &pass.calls.nodes;
        // The nodes that the last revision lacked, and all of whose data this pass or the next can show.
        let finished = pass.calls.late_nodes.iter().copied().filter(|&node| {
            !nodes.is_pending(node) && (pass.manifest.is_live(node) || nodes.has_progressed(node))
        });
        let is_cut_cheap = self.request.round == Round::Fetch
            || NODES_PER_CUT_NODE * self.unanswered.len() <= pass.session.get_nodes().len();
        RoundWait {
            is_first: self.request.mode == CallMode::First,
            queue_delay: pass.calls.queue_delay,
            straggler_delay: nodes.get_round_timeout() - ROUND_TIMEOUT,
            silent_timeout: nodes.get_silent_timeout(),
            is_later_pass: !pass.calls.late_nodes.is_empty(),
            is_repeatable: !pass.calls.has_unkept_replies,
            is_half_answered: self.is_half_answered(),
            is_small_fetch: self.request.round == Round::Fetch
                && !pass.context.fetched_sets.lock().is_empty()
                && NODES_PER_CUT_NODE * self.target_count <= pass.session.get_nodes().len(),
            is_delaying_late_node: is_cut_cheap && finished.clone().next().is_some(),
            is_delaying_undoubted_node: finished.clone().any(|node| nodes.is_undoubted(node)),
            is_delaying_healthy_node: (finished.clone())
                .any(|node| nodes.get_health(node) < Health::Slow),
        }
    }

    fn list_awaited(&self, pass: &Pass<'_>, round: RoundWait) -> impl Iterator<Item = NodeIndex> {
        let is_awaited = move |&(node, number): &(NodeIndex, &u32)| {
            (pass.calls.nodes.list_outstanding(node)).any(|other| other == *number)
                && !pass.get_remaining_wait(node, round).is_zero()
        };
        self.expected.iter().filter(is_awaited).map(|entry| entry.0)
    }

    /// Probes the idle nodes if that is due. Returns the time of the next probe, or `None` if no awaited node is silent.
    fn probe_beside_silent_node(
        &mut self,
        pass: &mut Pass<'_>,
        round: RoundWait,
    ) -> Option<Instant> {
        let period = PROBE_PERIOD.max(pass.session.stall_timeout / PROBES_PER_STALL_TIMEOUT);
        let is_later_pass = pass.calls.sent_revision.number > 0;
        if is_later_pass && pass.calls.later_probe_count >= MAX_LATER_PROBES {
            return None;
        }
        if self.last_probe.elapsed() >= period {
            // A long scan has hundreds of awaited nodes and of updates, and the test of a wait reads the clock.
            let nodes = &pass.calls.nodes;
            let is_silent = |&node: &NodeIndex| nodes.get_health(node) == Health::Silent;
            self.expected.iter().find(|entry| is_silent(&entry.0))?;
            let silent_nodes = self.list_awaited(pass, round).filter(is_silent);
            let silence = silent_nodes.map(|node| nodes.get_silence(node)).max()?;
            let min_silence = pass.session.stall_timeout / LATER_PROBE_SILENCE_DIVISOR;
            if is_later_pass && silence < min_silence {
                return Instant::now().checked_add(min_silence - silence);
            }
            pass.calls.later_probe_count += u32::from(is_later_pass);
            pass.probe_idle_nodes();
            self.last_probe = Instant::now();
        }
        self.last_probe.checked_add(period)
    }

    /// Whether a final pass gives up its aggregate, so that another query gets the memory.
    fn must_yield_memory(&mut self, pass: &Pass<'_>, round: RoundWait) -> bool {
        let memory = &pass.aggregate_memory;
        let is_silent = |node| pass.calls.nodes.get_health(node) == Health::Silent;
        if !memory.is_blocking() || !self.list_awaited(pass, round).all(is_silent) {
            self.last_responsive = Instant::now();
        }
        // A repeated pass awaits only scans that have finished before, and giving those up could go on for ever.
        self.started.elapsed() >= ROUND_TIMEOUT
            && pass.publication.is_none()
            && !pass.context.is_due()
            && memory.is_blocking()
            && ((round.is_first && !memory.has_waited())
                || self.last_responsive.elapsed() >= MIN_YIELD_SILENCE)
    }
}
