//! Links only the request IDs that decide which tuples are in a sample. No node lists its IDs, so it needs neither owners nor
//! a turn for the link memory.

use super::links::{Links, compute_link_set, gather_added_links, gather_links};
use super::selections::Selections;
use crate::engine::pass::Pass;
use crate::leaf::{IdPartition, MAX_COORDINATOR_IDS};
use crate::operators::add_links::AddLinks;
use bytes::Bytes;
use insitu_join::links::{LinkGraph, LinkRequest, encode_links};
use insitu_model::request::SemiJoin;
use insitu_model::sample::TraceSample;
use insitu_protocol::FeatureLevel;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_query::ids::IdField;
use std::collections::BTreeMap;

/// From this level on, a node knows [`LinkRequest::SampledParents`].
const SAMPLED_LINKS_LEVEL: FeatureLevel = 4;
/// The encoded links from all nodes, with their copies.
const MAX_SAMPLE_LINK_BYTES: u64 = 24 << 20;

/// Gives the nodes of `counted` the links of `sample`, which also serve any smaller sample. `None` if all IDs must be linked.
pub(super) async fn link_sample(
    pass: &mut Pass<'_>,
    counted: &Selections,
    sample: TraceSample,
) -> Option<Links> {
    let (leaf, overrides) = (&pass.session.leaf, &pass.request.options.plan);
    let rank = leaf.statement.fields.ids.find_rank(&IdField::Request)?;
    let linked = (counted.by_node.values()).filter(|tuples| tuples.keyless_ranks >> rank & 1 == 1);
    // A larger sample has more links than the coordinator should forward, since it is drawn from all pairs of the margin.
    let is_cheaper = sample >= TraceSample::STORED
        && linked.clone().map(|it| it.tuple_count).sum::<u64>() > MAX_COORDINATOR_IDS;
    // With a second linked field, the parent of a pair need not be a trace.
    if pass.manifest.get_id_presence().get_linked_ranks() != 1 << rank
        || pass.manifest.get_feature_level() < SAMPLED_LINKS_LEVEL
        || overrides.semi_join == Some(SemiJoin::Off)
        || !(is_cheaper || overrides.sample_bits.is_some())
    {
        return None;
    }
    pass.held_links = None;
    let request = LinkRequest::SampledParents { rank, sample };
    let (window, max_bytes) = (leaf.get_searched_window(), Some(MAX_SAMPLE_LINK_BYTES));
    let (reply, sources) = (gather_links::<false>(pass, request, window, max_bytes).await).ok()?;
    // Only the lists of IDs show whether a tuple has that constant.
    if !reply.constants.is_empty() {
        return None;
    }
    let encode_distinct = move || {
        let mut graph = LinkGraph::default();
        graph.add_links(reply.links);
        Bytes::from(encode_links(graph.list_links().collect(), &[]))
    };
    let runtime = &*pass.session.resources.runtime;
    let encoded = (run_blocking(runtime, JobKind::Compute, encode_distinct).await).ok()?;
    let arguments = BTreeMap::from_iter(linked.map(|tuples| (tuples.node, encoded.clone())));
    let nodes = Vec::from_iter(arguments.keys().copied());
    let link_set = compute_link_set(counted.key, &arguments);
    let operator = AddLinks {
        key: counted.key,
        link_set,
        partition: IdPartition::ALL,
        select: None,
        has_listed_ids: false,
    };
    pass.calls.link_refusals = Some(Vec::new());
    gather_added_links(pass, operator, arguments).await?;
    pass.held_links = Some((link_set, nodes.clone()));
    Some(Links {
        set: Some(link_set),
        nodes,
        sources,
        ..Links::default()
    })
}
