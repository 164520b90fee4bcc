//! A round on owners, each of which pulls one hash partition from the senders.

use super::cut::CutRule;
use super::health::Health;
use super::owner_placement::OwnerPlacement;
use super::pass::Pass;
use crate::fanout::Updates;
use crate::leaf::{Operator, OwnerOutput, Senders};
use crate::operators::evaluate_spans::EvaluatedPage;
use crate::operators::link_partition::LinkPartition;
use crate::operators::probe::Probe;
use crate::round_timing::RoundTimer;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use insitu_join::JoinResult;
use insitu_model::coverage::GapReason;
use insitu_protocol::timeouts::{MAX_POLL_PERIOD, PROBE_PERIOD, ROUND_TIMEOUT};
use insitu_protocol::{BUNDLE_LEVEL, FeatureLevel, NodeIndex, Usage, Value, decode};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// After this many rounds whose owners did not reach a sender that the coordinator does reach, it owns all partitions.
/// If it then fails twice to pull from a sender, that one is lost.
const MAX_UNREACHED_ROUNDS: u32 = 2;

/// Nodes that fail together cause their restarts within this. See [`Pass::tolerate_repeated_losses`].
const MAX_RESTART_SPREAD: Duration = Duration::from_millis(500);
/// From this level on, an owner knows [`Senders::may_skip_lost_nodes`].
const SKIPPED_SENDER_LEVEL: FeatureLevel = 4;

/// The manifest has changed during a round on owners, so its results do not all stand for the same ranges, or an owner
/// has not reached all senders, or one has refused to link IDs.
pub(super) struct ManifestChanged;

/// What an owner returns.
pub(super) trait OwnerResult: Value + Default {
    /// Takes from `other` what merges, since each owner's may be megabytes.
    fn absorb_result(&mut self, _other: &mut Self) {}
}

impl OwnerResult for () {}

/// The pages behind one that has exceeded its limit are evaluated again, so they stay apart.
impl OwnerResult for EvaluatedPage {}

impl OwnerResult for JoinResult {
    fn absorb_result(&mut self, other: &mut JoinResult) {
        let merged = JoinResult {
            aggregate: std::mem::take(&mut other.aggregate),
            ungrouped: std::mem::take(&mut other.ungrouped),
            ..JoinResult::default()
        };
        self.merge(merged, usize::MAX);
    }
}

impl Pass<'_> {
    /// `arguments` are those of the operator that the owners pull with.
    pub fn build_senders(
        &self,
        arguments: impl IntoIterator<Item = (NodeIndex, impl Value + PartialEq)>,
    ) -> Senders {
        Senders {
            targets: self.build_targets(arguments),
            ineligible_nodes: self.calls.tree.list_ineligible_nodes(),
            may_skip_slow_nodes: self.rule != CutRule::Complete,
            may_skip_lost_nodes: false,
        }
    }

    /// Call it when a join starts again because it has lost a node.
    pub fn record_restart(&mut self) {
        let now = Instant::now();
        self.restart_times.get_or_insert((now, now)).1 = now;
    }

    /// Lets a join keep its finished work when it loses a node, if nodes fail more often than it can finish. That work must
    /// already take no absence for certain. Returns [`Senders::may_skip_lost_nodes`].
    pub fn tolerate_repeated_losses(&mut self) -> bool {
        let is_tolerant = (self.restart_times)
            .is_some_and(|(first, last)| last - first > MAX_RESTART_SPREAD)
            && self.manifest.has_tuple_gaps()
            && self.manifest.get_feature_level() >= SKIPPED_SENDER_LEVEL;
        if is_tolerant {
            self.manifest.keep_lost_nodes();
        }
        is_tolerant
    }

    /// Runs each of `operators`, which pull from `senders`, on an owner. The results are in any order, and the first has what
    /// [`OwnerResult::absorb_result`] merges.
    pub async fn gather_from_owners<T, O>(
        &mut self,
        operators: Vec<O>,
        senders: &Senders,
        placement: &OwnerPlacement,
    ) -> Result<Vec<Result<T, GapReason>>, ManifestChanged>
    where
        T: OwnerResult,
        O: Operator<Argument = (), Output = OwnerOutput<T>>,
    {
        let timer = RoundTimer::start(self.session, O::ROUND);
        let started = timer.started;
        let had_gaps = self.manifest.has_tuple_gaps();
        self.calls.has_unkept_replies = true;
        let number = self.calls.take_call_number();
        let call_owner = |(index, operator): (usize, &O)| {
            let candidates = self.list_owner_candidates(placement, index);
            receive_output::<T>(self.calls.call_owner(
                number,
                self.encode_task(operator),
                candidates,
            ))
        };
        let mut replies = FuturesUnordered::from_iter(operators.iter().enumerate().map(call_owner));
        let context = self.context;
        let mut end = pin!(context.wait_until_overdue());
        let mut results: Vec<Result<OwnerOutput<T>, GapReason>> = Vec::new();
        let mut last_probe = started;
        let mut is_unchanged = true;
        let mut unreached = Vec::new();
        while is_unchanged && unreached.is_empty() && !replies.is_empty() {
            // Only the owners see the senders, so the coordinator finds a silent one by its probes.
            if last_probe.elapsed() >= PROBE_PERIOD.max(started.elapsed() / 2) {
                self.probe_idle_nodes();
                last_probe = Instant::now();
            }
            tokio::select! {
                biased;
                Some((mut output, usage)) = replies.next() => {
                    self.calls.usage.add_usage(O::ROUND, usage);
                    if let (true, Ok(output)) = (senders.may_skip_lost_nodes, &mut output) {
                        for (node, reason) in output.lost.drain(..) {
                            self.remove_skipped_sender(node, reason);
                        }
                    }
                    if let (LinkPartition::TAG, Ok(output), Some(refusals)) = (O::TAG, &mut output, &mut self.calls.link_refusals) {
                        let losses = output.lost.extract_if(.., |loss| loss.1 == GapReason::Budget);
                        refusals.extend(losses.map(|loss| loss.0));
                        is_unchanged = refusals.is_empty();
                    }
                    let mut output = output.map(|output| self.accept_owner_output::<T, O>(output, &mut unreached));
                    let first = results.iter_mut().flatten().find_map(|first| first.result.as_mut());
                    if let (Some(first), Ok(OwnerOutput { result: Some(result), .. })) = (first, &mut output) {
                        first.absorb_result(result);
                    }
                    results.push(output);
                    let sizes = results.iter().flatten().map(|output| O::OUTPUT_SIZE.measure_output(output));
                    // The others have no reply to merge with, and no ranking.
                    let (max_bytes, total_bytes) = (sizes.clone().max().unwrap_or(0), sizes.sum::<usize>());
                    if max_bytes > 0 && !self.reserve_aggregate(max_bytes, total_bytes - max_bytes) {
                        return Err(ManifestChanged);
                    }
                }
                () = &mut end => {
                    results.push(Err(GapReason::Deadline));
                    break;
                }
                _ = self.calls.receive_update() => {}
                () = sleep(MAX_POLL_PERIOD / 4) => {}
            }
            context.report_progress(
                O::ROUND,
                senders.targets.len(),
                senders.targets.iter().map(|target| target.node),
            );
            for target in (senders.targets.iter()).filter(|_| !senders.may_skip_lost_nodes) {
                if !self.is_sender_awaited(target.node, context.started.elapsed())
                    || !self.manifest.is_live(target.node)
                {
                    self.remove_node(target.node);
                    is_unchanged = false;
                }
            }
        }
        drop(replies);
        self.calls
            .usage
            .add_elapsed(O::ROUND, timer.finish(self.session));
        if !unreached.is_empty() {
            self.check_unreached_senders(unreached).await;
            is_unchanged = false;
        }
        let has_lost_sender = (senders.targets.iter()).any(|it| !self.manifest.is_live(it.node));
        if !is_unchanged && has_lost_sender {
            self.record_restart();
        }
        match is_unchanged && self.manifest.has_tuple_gaps() == had_gaps {
            true => Ok(Vec::from_iter(
                results
                    .into_iter()
                    .map(|output| output?.result.ok_or(GapReason::Failed)),
            )),
            false => Err(ManifestChanged),
        }
    }

    /// `reason` is that of an owner, which cannot tell a paused node from a broken link.
    fn remove_skipped_sender(&mut self, node: NodeIndex, reason: GapReason) {
        let nodes = &self.calls.nodes;
        let is_silent = nodes.get_loss(node).is_none() && nodes.get_health(node) >= Health::Silent;
        let reason = match reason {
            GapReason::Unreachable if is_silent => GapReason::Stalled,
            _ => reason,
        };
        self.calls.tree.add_ineligible_node(node);
        self.manifest.remove_node(node, reason);
    }

    /// An owner's broken link says nothing about `nodes`, so they leave the pass only if they miss a probe too.
    async fn check_unreached_senders(&mut self, nodes: Vec<NodeIndex>) {
        // A node that has moved answers probes on the link to its old agent, and no pull on a new link.
        if self.calls.unreached_round_count > MAX_UNREACHED_ROUNDS {
            for node in nodes {
                let reason = match self.session.resources.peers.is_stalled(node) {
                    true => GapReason::Stalled,
                    false => GapReason::Unreachable,
                };
                self.calls.add_loss(node, reason);
                self.remove_node(node);
            }
            return;
        }
        self.gather(Probe, nodes.iter().map(|&node| (node, ())))
            .await;
        if nodes.iter().all(|&node| self.manifest.is_live(node)) {
            self.calls.unreached_round_count += 1;
        }
    }

    /// Returns `output` with only its result.
    fn accept_owner_output<T: Default, O: Operator>(
        &mut self,
        output: OwnerOutput<T>,
        unreached: &mut Vec<NodeIndex>,
    ) -> OwnerOutput<T> {
        self.calls.usage.add_usage(O::ROUND, output.usage);
        for (node, reason) in output.lost {
            if reason == GapReason::Unreachable {
                unreached.push(node);
            } else if reason == GapReason::Pending {
                self.calls.tree.add_ineligible_node(node);
                self.remove_node(node);
            } else if self.manifest.is_live(node) {
                self.calls.add_loss(node, reason);
            }
        }
        for (node, report) in output.reports {
            self.manifest.add_later_report(node, report, O::ROUND);
        }
        if output.has_constant {
            self.report_or_defer_constant();
        }
        OwnerOutput {
            result: output.result,
            ..OwnerOutput::default()
        }
    }

    /// Starting again costs the whole shuffle, so even an early revision gives a silent sender a round's time.
    /// One that has not been sick gets as long as the query had run before it fell silent.
    fn is_sender_awaited(&self, node: NodeIndex, query_age: Duration) -> bool {
        let wait = self.calls.nodes.get_wait(node, false);
        let timeout = match wait.was_sick {
            true => ROUND_TIMEOUT,
            false => ROUND_TIMEOUT.max(query_age / 2),
        };
        match wait.health {
            Health::Silent => self.rule == CutRule::Complete || wait.duration < timeout,
            health => health < Health::Silent,
        }
    }

    /// `partition_bytes` is `None` unless relays can pull the partitions in bundles.
    pub fn place_owners(&self, owner_count: u32, partition_bytes: Option<u64>) -> OwnerPlacement {
        self.place_owners_on(
            self.manifest.list_live_nodes(),
            owner_count,
            partition_bytes,
        )
    }

    /// Like [`Self::place_owners`], but on other nodes than `senders` if those are enough, also for substitutes.
    pub fn place_idle_owners(
        &self,
        owner_count: u32,
        partition_bytes: Option<u64>,
        senders: &Senders,
    ) -> OwnerPlacement {
        let busy_nodes = BTreeSet::from_iter(senders.targets.iter().map(|target| target.node));
        let mut nodes = self.manifest.list_live_nodes();
        if nodes.len() >= busy_nodes.len() + (owner_count + owner_count.div_ceil(4)) as usize {
            nodes.retain(|node| !busy_nodes.contains(node));
        }
        self.place_owners_on(nodes, owner_count, partition_bytes)
    }

    fn place_owners_on(
        &self,
        nodes: Vec<NodeIndex>,
        owner_count: u32,
        partition_bytes: Option<u64>,
    ) -> OwnerPlacement {
        let seed = self.session.query.id as u32;
        let topology = self.session.get_topology();
        let is_direct = self.request.options.plan.direct_shuffle;
        let has_bundles = self.manifest.get_feature_level() >= BUNDLE_LEVEL
            && topology.get_region_count() == 1
            && topology.has_relays(self.session.own_node, is_direct)
            && topology.has_relays(self.session.own_node, None)
            && self.calls.unreached_round_count < MAX_UNREACHED_ROUNDS;
        match partition_bytes.filter(|_| has_bundles) {
            Some(bytes) => OwnerPlacement::new_bundled(nodes, &topology, owner_count, bytes, seed),
            None => OwnerPlacement::new_spread(nodes, owner_count, seed),
        }
    }

    fn list_owner_candidates(&self, placement: &OwnerPlacement, index: usize) -> Vec<NodeIndex> {
        if self.calls.unreached_round_count >= MAX_UNREACHED_ROUNDS {
            return Vec::new();
        }
        let candidates = placement.list_candidates(index);
        candidates
            .take_while(|&node| node != self.session.own_node)
            .collect()
    }
}

async fn receive_output<T: Value>(
    mut updates: Updates,
) -> (Result<OwnerOutput<T>, GapReason>, Usage) {
    let mut usage = Usage::default();
    while let Some(update) = updates.next().await {
        usage.add(update.usage);
        if let Some(block) = update.block {
            return (decode(&block.output).map_err(GapReason::from), usage);
        }
        if let Some(&(_, reason)) = update.lost.first() {
            return (Err(reason), usage);
        }
    }
    (Err(GapReason::Failed), usage)
}
