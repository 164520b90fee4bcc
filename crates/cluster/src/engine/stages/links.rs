//! The rounds that give the tuples without the key their traces, between the count and the semi-join.
//!
//! The nodes list those tuples' IDs, and get back the links that lead from them to traces. Each then rewrites its own
//! tuples, which keeps their file order. Few IDs go through the coordinator, and many through owners by hash. If a
//! required step is rare, only the links of its traces are found.

use super::link_memory::{
    LinkRetries, count_ids, get_wait_end, list_pair_nodes, recount_with_memory, replace_link_memory,
};
use super::selections::{Selections, build_operator};
use crate::engine::owners::ManifestChanged;
use crate::engine::pass::Pass;
use crate::engine::plan::{Decision, Shuffle};
use crate::engine::planner::{
    MAX_SOURCE_TUPLES, is_source_rare, plan_link_shuffle, plan_link_transfer,
    should_link_from_source,
};
use crate::leaf::{IdPartition, Operator, Reply, SelectionKey};
use crate::operators::add_links::AddLinks;
use crate::operators::find_links::{FindLinks, decode_link_frames};
use crate::operators::join_partition::borrow_batches;
use crate::operators::link_partition::{LinkPartition, ListedIds};
use crate::operators::list_keyless_ids::{KeylessIds, ListKeylessIds};
use crate::operators::read_tuples::ReadTuples;
use crate::operators::select_tuples::{NodeTuples, SelectTuples};
use bytes::Bytes;
use foldhash::HashSet;
use insitu_join::links::{
    ChildSearch, LinkGraph, LinkReply, LinkRequest, ParentSearch, encode_links, list_own_ids,
};
use insitu_join::read_fingerprints;
use insitu_model::coverage::GapReason;
use insitu_protocol::{NodeIndex, encode};
use insitu_query::ids::{Id, IdField, RankMask};
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use std::collections::BTreeMap;
use std::hash::BuildHasher;

/// For the search for constants. A node's reply then has room for 512 children of each parent.
const FIRST_ROUND_PARENTS: usize = 1 << 9;
/// Later rounds aim at this many links, which is half the limit of a node's reply.
const LINKS_PER_ROUND: usize = 1 << 17;
const MAX_ROUND_GROWTH_FACTOR: usize = 8;
/// A search from a source step is given up past this many links.
const MAX_SOURCE_LINKS: usize = 1 << 20;
/// Once the links have exceeded the limit of a round, the owners are planned for this many.
const FALLBACK_LINK_COUNT: u64 = 4_000_000;

/// What the links of a source step's traces are needed for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SourceSearch {
    Links,
    /// The search is given up at the first one.
    Constants,
}

/// What the link rounds of a pass have found.
#[derive(Clone, Default)]
pub(super) struct Links {
    /// See [`SelectionKey::link_set`].
    pub set: Option<u64>,
    /// The nodes that have that set, in increasing order.
    pub nodes: Vec<NodeIndex>,
    /// The nodes whose pairs it is made of.
    pub sources: Vec<NodeIndex>,
    /// Empty if owners have found the links.
    pub graph: LinkGraph,
    /// The links are only those of the traces that have a source step. No other trace can match.
    pub is_from_source: bool,
    /// The largest ratio of a node's IDs to its limit, if that is above 1. No tuple is linked then.
    pub excess_factor: Option<f64>,
}

impl Pass<'_> {
    /// Like [`Pass::report_constant`], unless [`link_tuples`] can still try a plan that needs fewer links.
    pub fn report_or_defer_constant(&mut self) {
        match &mut self.manifest.deferred_constant {
            Some(is_needed) => *is_needed = true,
            None => self.report_constant(),
        }
    }
}

/// Whether a pair may link one of the tuples of `selections`.
pub(super) fn has_linked_tuples(pass: &Pass<'_>, selections: &Selections) -> bool {
    let child_ranks = pass.manifest.get_id_presence().child_ranks;
    (selections.by_node.values()).any(|tuples| tuples.keyless_ranks & child_ranks != 0)
}

/// Replaces the selections that have tuples without the key. `sources` is from [`insitu_join::list_source_steps`].
pub(super) async fn link_tuples(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    sources: &[(StepMask, u64)],
) {
    let mut retries = LinkRetries::new(pass);
    loop {
        pass.calls.link_refusals = retries.can_retry(pass).then(Vec::new);
        let decision_count = pass.summary.decisions.len();
        let Err((node, lists)) = try_link_tuples(pass, selections, sources).await else {
            return;
        };
        pass.summary.decisions.truncate(decision_count);
        pass.manifest.deferred_constant = None;
        let sent_links = std::mem::take(&mut selections.links).graph;
        match sent_links.list_links().count() {
            0 => retries.prepare_retry(pass, node, &lists).await,
            count => {
                retries
                    .wait_for_sent_links(pass, node, &lists, count as u64)
                    .await
            }
        }
        selections.retain_counted(&pass.manifest);
    }
}

/// The lowest node that has refused links or a call of an owner in this attempt.
fn find_refusing_node(pass: &Pass<'_>) -> Option<NodeIndex> {
    pass.calls.link_refusals.iter().flatten().copied().min()
}

/// If a node refuses links or a call of an owner, it links no tuple, and returns that node and the lists of IDs.
async fn try_link_tuples(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    sources: &[(StepMask, u64)],
) -> Result<(), (NodeIndex, Vec<KeylessIds>)> {
    let (source_steps, source_count) = sources[0];
    pass.held_links = None;
    let presence = pass.manifest.get_id_presence();
    let child_ranks = presence.child_ranks;
    let fields = &pass.session.leaf.statement.fields.ids;
    // Unless some node has 128-bit IDs, those of 64 bits are keys.
    let short_rank = fields.find_rank(&IdField::ShortTrace);
    let key_ranks: RankMask = short_rank.map_or(0, |rank| 1 << rank & !child_ranks);
    if (selections.by_node.values()).any(|tuples| tuples.keyless_ranks & !key_ranks != 0) {
        pass.manifest.require_all_nodes();
    }
    let mut lists = count_ids(pass, selections, child_ranks).await;
    let sum_ids = |lists: &[KeylessIds]| lists.iter().map(|list| list.count).sum();
    let can_read_source = selections.can_read_steps(source_steps);
    let has_waited = !(can_read_source && is_source_rare(source_count, sum_ids(&lists)));
    if has_waited {
        lists = recount_with_memory(pass, selections, child_ranks, lists).await;
    }
    let id_count = sum_ids(&lists);
    let excess_factor = (lists.iter().filter(|list| list.count > list.max_count))
        .map(|list| list.count as f64 / list.max_count.max(1) as f64)
        .reduce(f64::max);
    if lists.is_empty() {
        return Ok(());
    }
    let nodes = Vec::from_iter(lists.iter().map(|list| list.node));
    let node_count = pass.manifest.list_live_nodes().len();
    let overrides = &pass.request.options.plan;
    let is_over_limit = excess_factor.is_some();
    let is_from_source = can_read_source
        && should_link_from_source(overrides, source_count, id_count, node_count, is_over_limit);
    if is_over_limit && !is_from_source {
        selections.links.excess_factor = excess_factor;
        return Ok(());
    }
    let unsearched_sources = Vec::from_iter(
        (sources[usize::from(is_from_source)..].iter())
            .filter(|&&(steps, count)| {
                count <= MAX_SOURCE_TUPLES && selections.can_read_steps(steps)
            })
            .map(|source| source.0),
    );
    let unlinked = (!unsearched_sources.is_empty()).then(|| selections.clone());
    pass.manifest.deferred_constant = unlinked.is_some().then_some(false);
    let mut result = if is_from_source {
        pass.summary.decisions.push(Decision::LinkFromSource {
            id_count,
            source_count,
        });
        // A node that has waited for memory gets no more, and would leave the query if the links exceeded it.
        let limited = (lists.iter()).filter(|list| has_waited && list.count > list.max_count);
        let max_link_count = limited.map(KeylessIds::get_max_link_count).min();
        link_from_source(pass, selections, &lists, source_steps, max_link_count).await
    } else {
        let shuffle = plan_link_shuffle(overrides, id_count, node_count, presence);
        pass.summary.decisions.push(Decision::Link {
            id_count,
            node_count: nodes.len(),
            shuffle,
        });
        match shuffle {
            None => link_on_coordinator(pass, selections, lists.clone()).await,
            Some(shuffle) => link_on_owners(pass, selections, &lists, shuffle).await,
        }
    };
    // The planner knows only the number of IDs, and each may have thousands of links.
    if result == Err(GapReason::Budget)
        && !is_over_limit
        && find_refusing_node(pass).is_none()
        && id_count < FALLBACK_LINK_COUNT
        && let Some(shuffle) =
            plan_link_shuffle(overrides, FALLBACK_LINK_COUNT, node_count, presence)
    {
        pass.summary.decisions.push(Decision::Link {
            id_count,
            node_count: nodes.len(),
            shuffle: Some(shuffle),
        });
        result = link_on_owners(pass, selections, &lists, shuffle).await;
    }
    if let Some(node) = find_refusing_node(pass) {
        return Err((node, lists));
    }
    if let (Some(true), Some(unlinked), Ok(())) =
        (pass.manifest.deferred_constant.take(), unlinked, result)
        && may_match_have_constant(pass, unlinked, &unsearched_sources).await
    {
        pass.report_constant();
    }
    if result == Err(GapReason::Budget) && is_over_limit {
        selections.links.excess_factor = excess_factor;
    } else if let Err(reason) = result {
        nodes
            .into_iter()
            .for_each(|node| pass.manifest.remove_node(node, reason));
    }
    selections.retain_counted(&pass.manifest);
    Ok(())
}

/// False if no trace of one of `sources` has a constant. Every match is among the traces of each of them.
async fn may_match_have_constant(
    pass: &mut Pass<'_>,
    mut unlinked: Selections,
    sources: &[StepMask],
) -> bool {
    for &steps in sources {
        unlinked.retain_counted(&pass.manifest);
        pass.manifest.deferred_constant = Some(false);
        let search = find_source_links(pass, &mut unlinked, steps, SourceSearch::Constants).await;
        if pass.manifest.deferred_constant.take() == Some(false) && search.is_ok() {
            return false;
        }
        if pass.context.is_due() {
            break;
        }
    }
    true
}

/// The times of the tuples to link. A 64-bit ID is linked to a 128-bit ID at any distance, so it needs the whole window.
fn get_link_window(pass: &Pass<'_>, lists: &[KeylessIds]) -> Window {
    let leaf = &pass.session.leaf;
    let short_rank = leaf.statement.fields.ids.find_rank(&IdField::ShortTrace);
    let linked_ranks = pass.manifest.get_id_presence().get_linked_ranks();
    if short_rank.is_some_and(|rank| linked_ranks >> rank & 1 == 1) {
        return leaf.get_timeline_window();
    }
    let extents = lists.iter().map(|list| list.extent);
    extents.reduce(Window::unite).unwrap_or(Window::ALL)
}

async fn link_on_coordinator(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    mut lists: Vec<KeylessIds>,
) -> Result<(), GapReason> {
    // Timelines use these links too, so they need those of all their events.
    let window = match pass.request.options.limit {
        Some(0) => get_link_window(pass, &lists),
        _ => pass.session.leaf.get_timeline_window(),
    };
    let key = selections.key;
    let unlisted = lists.extract_if(.., |list| list.encoded.is_none());
    let targets = Vec::from_iter(unlisted.map(|list| (list.node, key)));
    let operator = ListKeylessIds {
        partition: IdPartition::ALL,
        max_count: u64::MAX,
    };
    lists.extend(pass.gather(operator, targets).await.output);
    let listed_ids = ListedIds::decode(&lists)?;
    let graph = find_parents(pass, selections, listed_ids.list_ids(), window).await?;
    let runtime = &*pass.session.resources.runtime;
    let (arguments, graph) = listed_ids.encode_links(runtime, graph).await?;
    send_links(pass, selections, arguments, graph).await;
    Ok(())
}

/// Gives each node of `lists` all links of the traces that have one of `source_steps`. A tuple of another trace may then
/// keep its own ID or be dropped, which changes no match.
async fn link_from_source(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    lists: &[KeylessIds],
    source_steps: StepMask,
    max_link_count: Option<u64>,
) -> Result<(), GapReason> {
    let graph = find_source_links(pass, selections, source_steps, SourceSearch::Links).await?;
    let links = Vec::from_iter(graph.list_links());
    if max_link_count.is_some_and(|count| links.len() as u64 > count) {
        return Err(GapReason::Budget);
    }
    // A node that could not list its IDs holds no memory for their links.
    let unlisted = lists.iter().filter(|list| list.count > list.max_count);
    let id_counts = Vec::from_iter(unlisted.map(|list| (list.node, links.len() as u64)));
    if !id_counts.is_empty() {
        replace_link_memory(pass, id_counts, None, get_wait_end(pass)).await;
    }
    let encoded = Bytes::from(encode_links(links, &[]));
    let arguments = lists
        .iter()
        .map(|list| (list.node, encoded.clone()))
        .collect();
    selections.links.is_from_source = true;
    send_links(pass, selections, arguments, graph).await;
    Ok(())
}

/// All links of the traces that have one of `source_steps`.
async fn find_source_links(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    source_steps: StepMask,
    purpose: SourceSearch,
) -> Result<LinkGraph, GapReason> {
    let sources =
        (selections.by_node.values()).filter(|tuples| tuples.count_step_tuples(source_steps) > 0);
    let ranks = (sources.clone()).fold(0, |ranks, tuples| ranks | tuples.keyless_ranks);
    let remote = sources.filter(|tuples| !tuples.is_inline);
    let targets = Vec::from_iter(remote.map(|tuples| (tuples.node, tuples.key)));
    let operator = ReadTuples {
        steps: source_steps,
    };
    let mut batches = pass.gather(operator, targets).await.frames;
    batches.extend(selections.batches.iter().cloned());
    let fingerprints = read_fingerprints(&borrow_batches(&batches), source_steps);
    let fingerprints = fingerprints.map_err(|_| GapReason::Version)?;
    // A batch does not keep the rank of a tuple. An ID of a wrong rank at most adds links that are not needed.
    let fields = &pass.session.leaf.statement.fields.ids;
    let list_ids = |rank| {
        fingerprints
            .iter()
            .map(move |&fingerprint| Id { rank, fingerprint })
    };
    let ids = Vec::from_iter(
        (fields.list_ranks())
            .filter(|&rank| ranks >> rank & 1 == 1)
            .flat_map(list_ids),
    );
    // A fingerprint names the same trace in every root rank, and may have parents in each.
    let window = pass.session.leaf.get_timeline_window();
    let own_ids = list_own_ids(fields, &fingerprints).filter(|id| ranks >> id.rank & 1 == 0);
    let own_ids = remove_absent_short_ids(pass, own_ids.collect(), window).await?;
    let ids = [ids, own_ids].concat();
    let mut graph = find_parents(pass, selections, ids.clone(), window).await?;
    // That also holds for the traces that those IDs lead to.
    let parents = HashSet::from_iter(graph.list_links().map(|link| link.parent));
    let traces = Vec::from_iter(
        (parents.iter())
            .filter(|id| fields.is_root(id.rank))
            .map(|id| id.fingerprint),
    );
    let requested_ids = HashSet::from_iter(ids.iter().chain(&parents));
    let mut own_ids = Vec::from_iter(list_own_ids(fields, &traces));
    own_ids.retain(|id| !requested_ids.contains(id));
    own_ids.sort_unstable();
    let own_ids = remove_absent_short_ids(pass, own_ids, window).await?;
    graph.add_links(
        find_parents(pass, selections, own_ids, window)
            .await?
            .list_links(),
    );
    let seed = pass.session.inventory.fingerprint_seed;
    let mut search = ChildSearch::new(fields, seed, ids, graph, pass.manifest.get_id_presence());
    let mut link_count = 0;
    let first_parent_count = match purpose {
        SourceSearch::Links => LINKS_PER_ROUND,
        SourceSearch::Constants => FIRST_ROUND_PARENTS,
    };
    while let Some(request) = search.take_request() {
        let (mut next_request, mut parent_count) = (Some(request), first_parent_count);
        while let Some(mut request) = next_request {
            next_request = request.split_off_parents(parent_count);
            let (reply, sources) = find_links::<false>(pass, request, window, None).await?;
            selections.links.sources.extend(sources);
            link_count += reply.links.len();
            if next_request.is_some() {
                let has_constant = pass.manifest.deferred_constant == Some(true);
                if pass.context.is_due() {
                    return Err(GapReason::Deadline);
                }
                if has_constant && purpose == SourceSearch::Constants
                    || link_count > MAX_SOURCE_LINKS
                {
                    return Err(GapReason::Budget);
                }
                // The parents are ordered by hash, so each round is a sample of the rest.
                parent_count = (parent_count * LINKS_PER_ROUND / reply.links.len().max(1))
                    .clamp(1, parent_count * MAX_ROUND_GROWTH_FACTOR);
            }
            search.add_reply(reply);
        }
    }
    Ok(search.into_graph())
}

/// `ids` without the 64-bit IDs that no event in `window` has. The index decides that, whereas the parents of a
/// 64-bit ID are read from the logs of all nodes.
async fn remove_absent_short_ids(
    pass: &mut Pass<'_>,
    mut ids: Vec<Id>,
    window: Window,
) -> Result<Vec<Id>, GapReason> {
    let fields = &pass.session.leaf.statement.fields.ids;
    let short_rank = fields.find_rank(&IdField::ShortTrace);
    let parents = Vec::from_iter(ids.extract_if(.., |id| Some(id.rank) == short_rank));
    let linked_ranks = pass.manifest.get_id_presence().get_linked_ranks();
    if (parents.first()).is_some_and(|id| linked_ranks >> id.rank & 1 == 1) {
        let request = LinkRequest::Children {
            parents,
            child_ranks: 0,
        };
        let (reply, _) = gather_links::<false>(pass, request, window, None).await?;
        ids.extend(reply.found_parents.into_iter().map(|found| found.0));
    }
    Ok(ids)
}

/// The links on all paths from `ids`, for the events in `window`.
async fn find_parents(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    ids: Vec<Id>,
    window: Window,
) -> Result<LinkGraph, GapReason> {
    let mut search = ParentSearch::new(ids, pass.manifest.get_id_presence().child_ranks);
    while let Some(request) = search.take_request() {
        let (reply, sources) = find_links::<false>(pass, request, window, None).await?;
        selections.links.sources.extend(sources);
        search.add_reply(reply);
    }
    Ok(search.into_graph())
}

/// Replaces the selections of the nodes in `arguments`, which has their share of `graph`.
async fn send_links(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    arguments: BTreeMap<NodeIndex, Bytes>,
    graph: LinkGraph,
) {
    let key = selections.key;
    let link_set = compute_link_set(key, &arguments);
    selections.links.graph = graph;
    let select = assign_link_set(
        pass,
        selections,
        link_set,
        arguments.keys().copied().collect(),
    );
    let operator = AddLinks {
        key,
        link_set,
        partition: IdPartition::ALL,
        select: Some(select),
        has_listed_ids: !selections.links.is_from_source,
    };
    if let Some(reply) = gather_added_links(pass, operator, arguments).await {
        selections.replace_linked(reply);
    }
}

/// The [`SelectionKey::link_set`] of the links in `arguments`.
pub(super) fn compute_link_set(key: SelectionKey, arguments: &BTreeMap<NodeIndex, Bytes>) -> u64 {
    foldhash::quality::FixedState::default().hash_one((key, arguments))
}

/// `None` if a node has no memory for its links, and [`crate::engine::calls::Calls::link_refusals`] keeps it in the query.
pub(super) async fn gather_added_links(
    pass: &mut Pass<'_>,
    operator: AddLinks,
    arguments: BTreeMap<NodeIndex, Bytes>,
) -> Option<Reply<Vec<NodeTuples>>> {
    // A node keeps only its latest sets.
    pass.calls.last_link_round = None;
    let task = pass.encode_task(&operator);
    (pass.calls).expire_calls(|other| other.tag == AddLinks::TAG && *other != task);
    let (reply, _, unanswered) = pass.gather_available(operator, arguments, |_| false).await;
    for node in unanswered {
        if !(pass.calls.link_refusals.iter().flatten()).any(|&refusing| refusing == node) {
            pass.remove_node(node);
        }
    }
    find_refusing_node(pass).is_none().then_some(reply)
}

/// The reply to `request`, and the nodes that have sent links. Flags the result if it needs the links of a constant.
/// See [`FindLinks::max_bytes`].
pub(super) async fn find_links<const IS_FOR_FETCH: bool>(
    pass: &mut Pass<'_>,
    request: LinkRequest,
    window: Window,
    max_bytes: Option<u64>,
) -> Result<(LinkReply, Vec<NodeIndex>), GapReason> {
    let sent = match IS_FOR_FETCH {
        true => request.clone(),
        false => request.clone().compress(),
    };
    let (mut reply, sources) = gather_links::<IS_FOR_FETCH>(pass, sent, window, max_bytes).await?;
    // A false positive of the filter would lead to another trace, and to its constants.
    reply.links.retain(|link| request.has_child(link.child));
    let is_constant_needed = match request {
        _ if reply.constants.is_empty() => false,
        // Only an event whose primary ID is the constant would have been linked.
        LinkRequest::Children { .. } => {
            let request = LinkRequest::Children {
                parents: reply.constants.clone(),
                child_ranks: RankMask::MAX,
            };
            let (found, _) = gather_links::<IS_FOR_FETCH>(pass, request, window, max_bytes).await?;
            !found.found_parents.is_empty()
        }
        _ => reply.constants.iter().any(|&id| request.has_child(id)),
    };
    if is_constant_needed {
        pass.report_or_defer_constant();
    }
    Ok((reply, sources))
}

/// One round on the nodes that `request` is for. The links that the join has used hold even if their pairs' node is
/// lost, so then the round also asks the nodes that hold them.
pub(super) async fn gather_links<const IS_FOR_FETCH: bool>(
    pass: &mut Pass<'_>,
    request: LinkRequest,
    window: Window,
    max_bytes: Option<u64>,
) -> Result<(LinkReply, Vec<NodeIndex>), GapReason> {
    let needs_held_links = |pass: &Pass<'_>| {
        IS_FOR_FETCH && pass.held_links.is_some() && pass.manifest.has_fetch_gaps()
    };
    let reply = loop {
        let held_links = pass.held_links.as_ref().filter(|_| needs_held_links(pass));
        let is_holder = |node| held_links.is_some_and(|held| held.1.binary_search(&node).is_ok());
        let presences = pass.manifest.list_id_presences().into_iter();
        let nodes = presences.filter(|entry| request.is_for_node(entry.1) || is_holder(entry.0));
        let targets = Vec::from_iter(nodes.map(|entry| (entry.0, ())));
        let link_set = held_links.map(|held| held.0);
        let request = request.clone();
        let mut operator = FindLinks::<IS_FOR_FETCH> {
            request,
            window,
            link_set,
            has_fallback: !IS_FOR_FETCH || max_bytes.is_some(),
            max_bytes,
            packed_parents: None,
        };
        // Only the rounds for outlines have a limit of their own, and those show no timeline.
        if IS_FOR_FETCH && max_bytes.is_some() {
            operator.omit_names(pass.manifest.get_feature_level());
        }
        let reply = pass.gather(operator, targets).await;
        if link_set.is_some() || !needs_held_links(pass) {
            break reply;
        }
    };
    // See `FindLinks::has_fallback`.
    if reply.frames.iter().any(|frame| frame.bytes.is_empty()) {
        return Err(GapReason::Budget);
    }
    let sources = reply.frames.iter().map(|frame| frame.header.node).collect();
    Ok((
        decode_link_frames(reply.output, &reply.frames, |_| true)?,
        sources,
    ))
}

/// Records that `nodes` have `link_set`, and returns the operator that selects their linked tuples.
fn assign_link_set(
    pass: &Pass<'_>,
    selections: &mut Selections,
    link_set: u64,
    nodes: Vec<NodeIndex>,
) -> SelectTuples {
    selections.links.set = Some(link_set);
    selections.links.nodes = nodes;
    let node_count = selections.by_node.len().next_power_of_two();
    build_operator(pass, selections.key, &selections.links, None, node_count)
}

async fn link_on_owners(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    lists: &[KeylessIds],
    shuffle: Shuffle,
) -> Result<(), GapReason> {
    let (link_set, sources) = loop {
        if let Ok(result) = run_owners(pass, selections.key, lists, shuffle).await {
            break result?;
        }
        if find_refusing_node(pass).is_some() {
            return Err(GapReason::Budget);
        }
    };
    selections.links.sources = sources;
    let nodes = Vec::from_iter(lists.iter().map(|list| list.node));
    pass.held_links = Some((link_set, nodes.clone()));
    let select = assign_link_set(pass, selections, link_set, nodes.clone());
    let reply = pass
        .gather(select, nodes.into_iter().map(|node| (node, ())))
        .await;
    selections.replace_linked(reply);
    Ok(())
}

/// Returns the link set that the nodes of `lists` now have, and the nodes whose pairs it is made of.
async fn run_owners(
    pass: &mut Pass<'_>,
    key: SelectionKey,
    lists: &[KeylessIds],
    shuffle: Shuffle,
) -> Result<Result<(u64, Vec<NodeIndex>), GapReason>, ManifestChanged> {
    let presences = list_pair_nodes(pass);
    let sources = Vec::from_iter(presences.iter().map(|entry| entry.0));
    let targets = pass.build_targets(sources.iter().map(|&node| (node, ())));
    let count = shuffle.owner_count * shuffle.pass_count;
    let id_count = lists.iter().map(|list| list.count).sum::<u64>();
    let (overrides, level) = (
        &pass.request.options.plan,
        pass.manifest.get_feature_level(),
    );
    let transfer = plan_link_transfer(overrides, id_count, level, pass.calls.needs_link_filters);
    let mut template = LinkPartition {
        filter_count: shuffle.owner_count * u32::from(transfer.has_filters),
        prefix_bits: transfer.prefix_bits,
        partition: IdPartition::ALL,
        key,
        link_set: 0,
        window: get_link_window(pass, lists),
        expected_id_count: id_count / u64::from(count),
        id_senders: pass.build_senders(lists.iter().map(|list| (list.node, key))),
        link_senders: Vec::from_iter(
            targets
                .into_iter()
                .zip(presences.iter().map(|entry| entry.1)),
        ),
    };
    // The pass after an estimate needs the same links.
    let request = encode(&template);
    if let Some((known_request, link_set)) = pass.calls.last_link_round.take()
        && known_request == request
    {
        return Ok(Ok((link_set, sources)));
    }
    pass.calls.expire_calls(|task| task.tag == AddLinks::TAG);
    template.link_set = pass.calls.take_call_number().into();
    let all_nodes = lists
        .iter()
        .map(|list| list.node)
        .chain(sources.iter().copied());
    let all_senders = pass.build_senders(all_nodes.map(|node| (node, ())));
    for first_index in (0..count).step_by(shuffle.owner_count as usize) {
        let build_operator = |index| LinkPartition {
            partition: IdPartition { index, count },
            ..template.clone()
        };
        let operators = (first_index..first_index + shuffle.owner_count).map(build_operator);
        let placement = pass.place_idle_owners(shuffle.owner_count, None, &all_senders);
        let results = pass
            .gather_from_owners(operators.collect(), &all_senders, &placement)
            .await?;
        if let Some(reason) = results.into_iter().find_map(Result::err) {
            return Ok(Err(reason));
        }
    }
    // Only the owners' replies say that an ID is a constant, or that a file of pairs is unreadable.
    pass.calls.last_link_round = (!pass.manifest.has_unlinked_tuples()
        && !pass.manifest.has_join_gaps()
        && pass.manifest.deferred_constant != Some(true))
    .then_some((request, template.link_set));
    Ok(Ok((template.link_set, sources)))
}
