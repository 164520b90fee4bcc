//! Fetches only the lines that no earlier pass has fetched.
//!
//! A late node usually changes few of the winners. The other nodes are then asked only for the new ones.

use super::members::Members;
use crate::engine::pass::Pass;
use crate::operators::fetch_traces::{FetchTraces, FetchedLines};
use crate::operators::{Reply, ReplyMerger};
use crate::protocol::NodeIndex;
use std::collections::{BTreeMap, BTreeSet};

/// An earlier fetch is used again only if one of this many of its traces is still a winner, since the client gets all
/// its lines.
const MAX_TRACES_PER_REUSED_TRACE: usize = 4;

/// The lines of the traces with `fingerprints` on all nodes of the manifest, and maybe lines of former winners.
pub(super) async fn fetch_incrementally(
    pass: &mut Pass<'_>,
    members: &Members,
    fingerprints: &[u64],
    build_operator: impl Fn(&[u64]) -> FetchTraces,
) -> Reply<FetchedLines> {
    if !pass.has_first_round {
        return pass.scan(build_operator(fingerprints)).await;
    }
    let mut merger = ReplyMerger::new(build_operator(fingerprints), pass.session.inventory.clone());
    // The nodes by the fingerprints that they have yet to answer for.
    let mut groups = BTreeMap::from([(
        fingerprints.to_vec(),
        BTreeSet::from_iter(pass.manifest.list_live_nodes()),
    )]);
    let earlier_sets = pass.context.fetched_sets.lock().clone();
    for earlier in &earlier_sets {
        let earlier_set = BTreeSet::from_iter(earlier);
        let count_shared = |others: &[u64]| {
            others
                .iter()
                .filter(|other| earlier_set.contains(other))
                .count()
        };
        let shared_count = count_shared(fingerprints);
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
        let mut arguments = members.list_arguments(pass, earlier);
        arguments.retain(|(node, _)| nodes.contains(node));
        let (reply, answered) = pass.gather_kept(build_operator(earlier), arguments);
        merger.add_decoded(reply);
        let answered = BTreeSet::from_iter(answered);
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
    for (missing, nodes) in groups {
        let mut arguments = members.list_arguments(pass, &missing);
        arguments.retain(|(node, _)| nodes.contains(node));
        merger.add_decoded(pass.gather(build_operator(&missing), arguments).await);
        let mut fetched_sets = pass.context.fetched_sets.lock();
        if pass.calls.keeps_blocks && !fetched_sets.contains(&missing) {
            fetched_sets.push(missing);
        }
    }
    merger.reply
}
