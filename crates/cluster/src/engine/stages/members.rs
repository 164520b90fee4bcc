//! The rounds before a fetch that find which IDs lead to its traces, and those that find the traces of an ID.

use super::links::find_links;
use crate::engine::pass::Pass;
use crate::leaf::{MemberList, TraceSet};
use crate::operators::measure_traces::MeasureTraces;
use foldhash::{HashMap, HashSet};
use insitu_join::links::{LinkGraph, LinkReply, LinkRequest, Member, MemberSearch, ParentSearch};
use insitu_model::coverage::GapReason;
use insitu_model::links::IdPresence;
use insitu_protocol::NodeIndex;
use insitu_protocol::timelines::TraceSize;
use insitu_query::Micros;
use insitu_query::ids::{Id, IdField};
use insitu_query::time::Window;
use std::collections::BTreeMap;

/// What a fetch needs besides the fingerprints of its traces. It is empty unless some ID is linked.
#[derive(Default)]
pub(super) struct Members {
    pub members: Vec<Member>,
    /// For a trace whose own ID is on no line of its timeline.
    pub names: BTreeMap<u64, String>,
}

impl Members {
    /// By fingerprint, for those of `traces` that have lines.
    pub async fn measure_traces(
        &self,
        pass: &mut Pass<'_>,
        traces: &[u64],
    ) -> BTreeMap<u64, TraceSize> {
        let set = TraceSet::new(traces.iter().copied(), pass.request.window.since);
        let arguments = self.list_arguments(pass, traces);
        pass.gather(MeasureTraces(set), arguments).await.output
    }

    /// For each node of the manifest, the members of `traces` that it may have events of.
    pub fn list_arguments(&self, pass: &Pass<'_>, traces: &[u64]) -> Vec<(NodeIndex, MemberList)> {
        self.list_arguments_of(pass, traces, |_| true)
    }

    /// The same for only the nodes that pass `is_target`.
    pub fn list_arguments_of(
        &self,
        pass: &Pass<'_>,
        traces: &[u64],
        is_target: impl Fn(NodeIndex) -> bool,
    ) -> Vec<(NodeIndex, MemberList)> {
        let traces = HashSet::from_iter(traces);
        let members = Vec::from_iter((self.members.iter()).filter(|it| traces.contains(&it.trace)));
        let member_ranks = (members.iter()).fold(0, |ranks, member| ranks | 1 << member.id.rank);
        let mut lists_by_ranks = BTreeMap::new();
        let select_members = |(node, presence): (NodeIndex, IdPresence)| {
            let list = (lists_by_ranks.entry(presence.primary_ranks & member_ranks))
                .or_insert_with_key(|ranks| {
                    let own = (members.iter()).filter(|member| ranks >> member.id.rank & 1 == 1);
                    MemberList::new(own.map(|&member| member.clone()).collect())
                });
            (node, list.clone())
        };
        let presences = pass.manifest.list_id_presences().into_iter();
        let targets = presences.filter(|&(node, _)| is_target(node));
        targets.map(select_members).collect()
    }

    /// The members of each of `pages`, which have no trace in common.
    pub fn split_by_page(self, pages: &[&[u64]]) -> Vec<Members> {
        let indexed = pages.iter().enumerate();
        let indexes = HashMap::from_iter(
            indexed.flat_map(|(index, traces)| traces.iter().map(move |&trace| (trace, index))),
        );
        let mut parts = Vec::from_iter(pages.iter().map(|_| Members::default()));
        for member in self.members {
            if let Some(&index) = indexes.get(&member.trace) {
                parts[index].members.push(member);
            }
        }
        parts
    }

    /// The length of the longest prefix of `traces` with at most `max_count` members, which is at least 1.
    pub fn count_fitting_traces(&self, traces: &[u64], max_count: usize) -> usize {
        if self.members.len() <= max_count {
            return traces.len();
        }
        let mut counts = HashMap::<u64, usize>::default();
        (self.members.iter()).for_each(|member| *counts.entry(member.trace).or_default() += 1);
        let mut total = 0;
        let fitting = traces.iter().take_while(|trace| {
            total += counts.get(trace).unwrap_or(&0);
            total <= max_count
        });
        fitting.count().max(1)
    }
}

/// `graph` has the links that are already known.
pub(super) async fn find_members(
    pass: &mut Pass<'_>,
    traces: &[u64],
    graph: &LinkGraph,
) -> Members {
    (find_members_within(pass, traces, graph, None).await).unwrap_or_default()
}

/// Like [`find_members`]. `None` if the links of a round exceed `max_bytes`, which then costs no node.
pub(super) async fn find_members_within(
    pass: &mut Pass<'_>,
    traces: &[u64],
    graph: &LinkGraph,
    max_bytes: Option<u64>,
) -> Option<Members> {
    let presence = pass.manifest.get_id_presence();
    if presence.get_linked_ranks() == 0 && graph.is_empty() {
        return Some(Members::default());
    }
    let fields = &pass.session.leaf.statement.fields.ids;
    let mut search = MemberSearch::new(fields, traces, presence, graph);
    while let Some(request) = search.take_request() {
        search.add_reply(run_round_within(pass, request, max_bytes).await?);
    }
    let (members, names) = search.finish();
    Some(Members {
        members,
        names: names.into_iter().collect(),
    })
}

/// The fingerprints of the traces that `text` leads to as the value of any ID field, and the links on the way.
/// `has_own_lines` says that some event has it as its primary ID.
pub(super) async fn find_traces_of_id(
    pass: &mut Pass<'_>,
    text: &str,
    has_own_lines: bool,
) -> (Vec<u64>, LinkGraph) {
    let session = pass.session;
    let fields = &session.leaf.statement.fields.ids;
    let presence = pass.manifest.get_id_presence();
    let parse_id =
        |rank| fields.parse_id(session.inventory.fingerprint_seed, rank, text.as_bytes());
    let mut ids = Vec::from_iter(fields.list_ranks().filter_map(parse_id));
    let is_short = |id: &&Id| fields.get_field(id.rank) == Some(&IdField::ShortTrace);
    let short_id = ids.iter().find(is_short).copied();
    let mut search = ParentSearch::new(ids.clone(), presence.child_ranks);
    // The 128-bit IDs that end in a value are read from the log, so a known request ID is not taken for one.
    if let Some(id) =
        short_id.filter(|id| has_own_lines && presence.primary_ranks >> id.rank & 1 == 0)
    {
        search.remove_id(id);
    }
    while let Some(request) = search.take_request() {
        let reply = run_round(pass, request).await;
        if let Some(id) = short_id
            .filter(|id| !reply.links.is_empty() && presence.primary_ranks >> id.rank & 1 == 0)
        {
            search.remove_id(id);
        }
        search.add_reply(reply);
    }
    let graph = search.into_graph();
    // The links of a lookup hold at all times.
    graph.resolve_ids(fields, 0, &mut ids);
    let is_own = |id: &Id| parse_id(id.rank) == Some(*id);
    let (found, unknown): (Vec<Id>, Vec<Id>) = ids.into_iter().partition(|id| {
        has_own_lines || !is_own(id) || graph.list_links().any(|link| link.parent == *id)
    });
    let list_traces = |ids: Vec<Id>| Vec::from_iter(ids.into_iter().map(|id| id.fingerprint));
    let mut traces = list_traces(found);
    // A trace's own lines may all be outside the window, while a linked line is in it.
    if traces.is_empty() && !unknown.is_empty() && pass.request.window != Window::ALL {
        traces = retain_linked_traces(pass, list_traces(unknown), &graph).await;
    }
    (traces, graph)
}

/// Those of `traces` that have a linked line in the window.
async fn retain_linked_traces(
    pass: &mut Pass<'_>,
    traces: Vec<u64>,
    graph: &LinkGraph,
) -> Vec<u64> {
    let members = find_members(pass, &traces, graph).await;
    match members.members.is_empty() {
        true => Vec::new(),
        false => Vec::from_iter(members.measure_traces(pass, &traces).await.into_keys()),
    }
}

/// The fingerprints of the traces of `ids` in their order, and the links on the way. Each ID has the time of an event.
pub(super) async fn resolve_ids(
    pass: &mut Pass<'_>,
    ids: Vec<(Id, Micros)>,
) -> (Vec<u64>, LinkGraph) {
    let child_ranks = pass.manifest.get_id_presence().child_ranks;
    let mut search = ParentSearch::new(ids.iter().map(|(id, _)| *id).collect(), child_ranks);
    while let Some(request) = search.take_request() {
        search.add_reply(run_round(pass, request).await);
    }
    let graph = search.into_graph();
    let mut traces = Vec::new();
    for (id, time) in ids {
        let mut roots = vec![id];
        graph.resolve_ids(&pass.session.leaf.statement.fields.ids, time, &mut roots);
        traces.extend(roots.iter().map(|root| root.fingerprint));
    }
    (traces, graph)
}

/// If the links are too many, the timelines lack their lines, and the result is truncated.
async fn run_round(pass: &mut Pass<'_>, request: LinkRequest) -> LinkReply {
    (run_round_within(pass, request, None).await).unwrap_or_default()
}

/// Like [`run_round`], but `None` if the links exceed `max_bytes`.
async fn run_round_within(
    pass: &mut Pass<'_>,
    request: LinkRequest,
    max_bytes: Option<u64>,
) -> Option<LinkReply> {
    let window = pass.session.leaf.get_timeline_window();
    match find_links::<true>(pass, request, window, max_bytes).await {
        Ok((reply, _)) => Some(reply),
        Err(GapReason::Budget) if max_bytes.is_some() => None,
        Err(reason) => {
            pass.manifest.mark_unlinked_events();
            pass.truncate_for(reason);
            Some(LinkReply::default())
        }
    }
}
