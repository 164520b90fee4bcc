//! Fetches only the lines that no earlier pass has fetched, and asks each node as soon as its request is known.
//!
//! A late node usually changes few of the winners. The other nodes are then asked only for the new ones. Most nodes have
//! no event that a link leads to, so their fetch runs beside the link rounds.

use super::members::{Members, find_members};
use super::timelines::PAGE_BYTES;
use crate::engine::pass::Pass;
use crate::engine::prefetch::Prefetch;
use crate::leaf::{MemberList, Reply, ReplyMerger};
use crate::operators::fetch_traces::{FetchTraces, FetchedLines};
use insitu_join::links::LinkGraph;
use insitu_memory::Purpose;
use insitu_protocol::{Block, CallMode, NodeIndex, decode};
use std::collections::{BTreeMap, BTreeSet};

/// An earlier fetch is used again only if one of this many of its traces is still a winner, since the client decodes
/// all its lines.
const MAX_TRACES_PER_REUSED_TRACE: usize = 4;
/// A branch whose lines exceed its share of the page is asked again for up to this many shares.
const MAX_SHARES_PER_BRANCH: u64 = 8;

/// The lines of some traces on all nodes of the manifest, and maybe lines of former winners.
pub(super) struct IncrementalFetch<'f> {
    fingerprints: &'f [u64],
    /// See [`crate::engine::pass::Context::fetched_sets`].
    earlier_sets: Vec<Vec<u64>>,
    build_operator: &'f (dyn Fn(&[u64]) -> FetchTraces + Sync),
    merger: ReplyMerger<FetchTraces>,
    /// The nodes whose requests are not known yet.
    unplanned_nodes: BTreeSet<NodeIndex>,
    requests: Vec<FetchRequest>,
}

/// One call.
struct FetchRequest {
    fingerprints: Vec<u64>,
    arguments: Vec<(NodeIndex, MemberList)>,
}

impl<'f> IncrementalFetch<'f> {
    pub fn new(
        pass: &mut Pass<'_>,
        fingerprints: &'f [u64],
        build_operator: &'f (dyn Fn(&[u64]) -> FetchTraces + Sync),
    ) -> Self {
        let mut earlier_sets = pass.context.fetched_sets.lock().clone();
        // The calls of a right prediction are those of this fetch.
        match pass.prefetch.fingerprints == fingerprints {
            true => earlier_sets.retain(|earlier| earlier != fingerprints),
            false => pass.prefetch = Prefetch::default(),
        }
        let operator = FetchTraces {
            max_bytes: PAGE_BYTES,
            ..build_operator(fingerprints)
        };
        IncrementalFetch {
            fingerprints,
            earlier_sets,
            build_operator,
            merger: ReplyMerger::new(operator, pass.session.inventory.clone()),
            unplanned_nodes: pass.manifest.list_live_nodes().into_iter().collect(),
            requests: Vec::new(),
        }
    }

    /// Runs the link rounds, and meanwhile the fetch on the nodes that they cannot concern. `graph` has the links that
    /// are already known.
    pub async fn find_members(&mut self, pass: &mut Pass<'_>, graph: &LinkGraph) -> Members {
        if pass.manifest.get_id_presence().get_linked_ranks() != 0 {
            let linked_nodes = &list_linked_nodes(pass) & &self.unplanned_nodes;
            let other_nodes = &self.unplanned_nodes - &linked_nodes;
            self.unplanned_nodes = linked_nodes;
            self.plan_requests(pass, &Members::default(), other_nodes);
            self.start_requests(pass);
        }
        find_members(pass, self.fingerprints, graph).await
    }

    pub async fn collect_lines(
        mut self,
        pass: &mut Pass<'_>,
        members: &Members,
    ) -> Reply<FetchedLines> {
        if !pass.has_first_round {
            return pass.scan((self.build_operator)(self.fingerprints)).await;
        }
        pass.prefetch = Prefetch::default();
        let nodes = std::mem::take(&mut self.unplanned_nodes);
        self.plan_requests(pass, members, nodes);
        if self.requests.len() > 1 {
            self.start_requests(pass);
        }
        for request in std::mem::take(&mut self.requests) {
            let operator = (self.build_operator)(&request.fingerprints);
            let (reply, branches) =
                (pass.gather_fitting(operator, request.arguments.clone(), is_oversized)).await;
            self.merger.add_decoded(reply);
            if !branches.is_empty() {
                let reply = self.fetch_large_branches(pass, &request, branches).await;
                self.merger.add_decoded(reply);
            }
        }
        pass.calls.end_early_calls();
        self.merger.reply
    }

    /// Repeats `request` with a higher limit on the nodes of `branches`, so that the lines of the others are kept.
    /// The reply is oversized if the page or the memory has no room for that.
    async fn fetch_large_branches(
        &self,
        pass: &mut Pass<'_>,
        request: &FetchRequest,
        branches: Vec<Vec<NodeIndex>>,
    ) -> Reply<FetchedLines> {
        let operator = (self.build_operator)(&request.fingerprints);
        let fetched = &self.merger.reply.output;
        let branch_count = branches.len() as u64;
        let max_branch_bytes = (MAX_SHARES_PER_BRANCH * operator.max_branch_bytes)
            .min(PAGE_BYTES / branch_count.next_power_of_two());
        let has_room = !fetched.is_oversized
            && max_branch_bytes > operator.max_branch_bytes
            && fetched.byte_count + branch_count * operator.max_branch_bytes < PAGE_BYTES;
        let max_bytes = branch_count * max_branch_bytes;
        let budget = pass.session.resources.get_budget(Purpose::Retained);
        let Some(_reservation) = has_room.then(|| budget.try_reserve(max_bytes)).flatten() else {
            return Reply::from(FetchedLines {
                byte_count: operator.max_branch_bytes,
                is_oversized: true,
                ..FetchedLines::default()
            });
        };
        let nodes = BTreeSet::from_iter(branches.into_iter().flatten());
        let arguments = (request.arguments.iter()).filter(|(node, _)| nodes.contains(node));
        let operator = FetchTraces {
            max_bytes,
            max_branch_bytes,
            ..operator
        };
        pass.gather(operator, Vec::from_iter(arguments.cloned()))
            .await
    }

    fn start_requests(&self, pass: &mut Pass<'_>) {
        for request in &self.requests {
            let operator = (self.build_operator)(&request.fingerprints);
            pass.start_early(&operator, request.arguments.clone());
        }
    }

    /// Merges the kept replies of `nodes`, and adds the requests for their other lines.
    fn plan_requests(
        &mut self,
        pass: &mut Pass<'_>,
        members: &Members,
        nodes: BTreeSet<NodeIndex>,
    ) {
        // The nodes by the fingerprints that they have yet to answer for.
        let mut groups = BTreeMap::from([(self.fingerprints.to_vec(), nodes)]);
        for earlier in &self.earlier_sets {
            let earlier_set = BTreeSet::from_iter(earlier);
            let count_shared = |others: &[u64]| {
                others
                    .iter()
                    .filter(|other| earlier_set.contains(other))
                    .count()
            };
            let shared_count = count_shared(self.fingerprints);
            if shared_count * MAX_TRACES_PER_REUSED_TRACE < earlier.len() {
                continue;
            }
            // A node that has already answered for one of these traces would repeat its lines.
            let lacking_all = groups
                .iter()
                .filter(|(missing, _)| count_shared(missing) == shared_count);
            let nodes = BTreeSet::<NodeIndex>::from_iter(
                lacking_all.flat_map(|(_, nodes)| nodes.iter().copied()),
            );
            let mut arguments = members.list_arguments_of(pass, earlier, |it| nodes.contains(&it));
            let operator = (self.build_operator)(earlier);
            let (reply, answered) =
                pass.gather_kept(operator.clone(), arguments.clone(), is_oversized);
            self.merger.add_decoded(reply);
            let mut answered = BTreeSet::from_iter(answered);
            // A node that still works on the earlier fetch would otherwise read those lines twice.
            if earlier != self.fingerprints {
                // A node can have both a kept reply and an outstanding call.
                arguments.retain(|(node, _)| !answered.contains(node));
                let arguments = retain_outstanding(pass, &operator, arguments);
                answered.extend(arguments.iter().map(|(node, _)| node));
                self.requests
                    .extend((!arguments.is_empty()).then(|| FetchRequest {
                        fingerprints: earlier.clone(),
                        arguments,
                    }));
            }
            for (mut missing, nodes) in std::mem::take(&mut groups) {
                groups
                    .entry(missing.clone())
                    .or_default()
                    .extend(&nodes - &answered);
                missing.retain(|fingerprint| !earlier_set.contains(fingerprint));
                groups
                    .entry(missing)
                    .or_default()
                    .extend(&nodes & &answered);
            }
            groups.retain(|missing, nodes| !missing.is_empty() && !nodes.is_empty());
        }
        for (fingerprints, nodes) in groups {
            let arguments =
                members.list_arguments_of(pass, &fingerprints, |it| nodes.contains(&it));
            record_fetched_set(pass, &fingerprints);
            self.requests.push(FetchRequest {
                fingerprints,
                arguments,
            });
        }
    }
}

/// Lets a later fetch use the replies to one of `fingerprints`, also those that have not arrived yet.
pub(super) fn record_fetched_set(pass: &Pass<'_>, fingerprints: &[u64]) {
    let mut fetched_sets = pass.context.fetched_sets.lock();
    if pass.calls.keeps_blocks && !fetched_sets.iter().any(|known| known == fingerprints) {
        fetched_sets.push(fingerprints.to_vec());
    }
}

/// Those of `arguments` whose nodes already owe a reply to them and `operator`.
fn retain_outstanding(
    pass: &Pass<'_>,
    operator: &FetchTraces,
    mut arguments: Vec<(NodeIndex, MemberList)>,
) -> Vec<(NodeIndex, MemberList)> {
    let task = pass.encode_task(operator);
    let is_owed = |target| (pass.calls.find_outstanding(CallMode::Later, &task, target)).is_some();
    arguments.retain(|(node, _)| pass.calls.nodes.is_pending(*node));
    let targets = pass.build_targets(arguments.clone());
    let nodes = BTreeSet::from_iter(targets.iter().filter(|it| is_owed(*it)).map(|it| it.node));
    arguments.retain(|(node, _)| nodes.contains(node));
    arguments
}

/// The live nodes that may have events which a link leads to.
pub(super) fn list_linked_nodes(pass: &Pass<'_>) -> BTreeSet<NodeIndex> {
    let linked_ranks = pass.manifest.get_id_presence().get_linked_ranks();
    let presences = pass.manifest.list_id_presences().into_iter();
    let linked = presences.filter(|(_, presence)| presence.primary_ranks & linked_ranks != 0);
    linked.map(|(node, _)| node).collect()
}

fn is_oversized(block: &Block) -> bool {
    decode(&block.output).is_ok_and(|output: FetchedLines| output.is_oversized)
}
