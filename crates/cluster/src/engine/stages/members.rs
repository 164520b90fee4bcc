//! The rounds before a fetch that find which IDs lead to its traces, and those that find the traces of an ID.

use super::links::find_links;
use crate::engine::pass::Pass;
use crate::leaf::TraceSet;
use crate::operators::measure_traces::MeasureTraces;
use insitu_join::links::{LinkGraph, LinkReply, LinkRequest, Member, MemberSearch, ParentSearch};
use insitu_model::links::IdPresence;
use insitu_protocol::NodeIndex;
use insitu_protocol::timelines::TraceSize;
use insitu_query::Micros;
use insitu_query::ids::{Id, IdField};
use insitu_query::time::Window;
use std::collections::{BTreeMap, HashSet};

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
    pub fn list_arguments(&self, pass: &Pass<'_>, traces: &[u64]) -> Vec<(NodeIndex, Vec<Member>)> {
        self.list_arguments_of(pass, traces, |_| true)
    }

    /// The same for only the nodes that pass `is_target`.
    pub fn list_arguments_of(
        &self,
        pass: &Pass<'_>,
        traces: &[u64],
        is_target: impl Fn(NodeIndex) -> bool,
    ) -> Vec<(NodeIndex, Vec<Member>)> {
        let traces: HashSet<&u64> = traces.iter().collect();
        let members = Vec::from_iter(
            self.members
                .iter()
                .filter(|member| traces.contains(&member.trace)),
        );
        let member_ranks = (members.iter()).fold(0, |ranks, member| ranks | 1 << member.id.rank);
        let select_members = |(node, presence): (NodeIndex, IdPresence)| {
            let ranks = presence.primary_ranks & member_ranks;
            let candidates = if ranks == 0 { &[] } else { &members[..] };
            let own = (candidates.iter()).filter(|member| ranks >> member.id.rank & 1 == 1);
            (node, own.map(|&member| member.clone()).collect())
        };
        let presences = pass.manifest.list_id_presences().into_iter();
        let targets = presences.filter(|&(node, _)| is_target(node));
        targets.map(select_members).collect()
    }
}

/// `graph` has the links that are already known.
pub(super) async fn find_members(
    pass: &mut Pass<'_>,
    traces: &[u64],
    graph: &LinkGraph,
) -> Members {
    let presence = pass.manifest.get_id_presence();
    if presence.get_linked_ranks() == 0 && graph.is_empty() {
        return Members::default();
    }
    let fields = &pass.session.leaf.statement.fields.ids;
    let mut search = MemberSearch::new(fields, traces, presence, graph);
    while let Some(request) = search.take_request() {
        search.add_reply(run_round(pass, request).await);
    }
    let (members, names) = search.finish();
    Members {
        members,
        names: names.into_iter().collect(),
    }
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
    let window = pass.session.leaf.get_timeline_window();
    let result = find_links::<true>(pass, request, window).await;
    let (reply, _) = result.unwrap_or_else(|reason| {
        pass.manifest.mark_unlinked_events();
        pass.truncate_for(reason);
        Default::default()
    });
    reply
}
