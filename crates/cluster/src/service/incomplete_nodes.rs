//! Tells the coordinator the services of the nodes that a relay has no complete reply from.

use crate::fanout::Updates;
use crate::session::Session;
use futures::StreamExt;
use insitu_model::coverage::{Gap, GapReason};
use insitu_protocol::{NodeIndex, Update};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Adds to a relay's `updates` the services of each of `targets` that does not answer with the others and without a gap.
pub(super) fn describe_incomplete_nodes(
    session: Arc<Session>,
    updates: Updates,
    mut targets: BTreeSet<NodeIndex>,
) -> Updates {
    let describe = move |mut update: Update| {
        let mut described = std::mem::take(&mut targets);
        if let Some(block) = &update.block {
            let is_failure = |gap: &Gap| gap.reason != GapReason::BeforeOldestLog;
            let with_gaps = block
                .reports
                .iter()
                .filter(|(_, report)| report.store.gaps.iter().any(is_failure));
            described.retain(|node| !block.nodes.contains(node));
            described.extend(with_gaps.map(|report| report.0));
        }
        let services = &session.resources.services;
        let describe_node = |node| (node, services.list_services(node));
        // A gateway also passes on what its relays know.
        update
            .services
            .extend(described.into_iter().map(describe_node));
        update.services.retain(|(_, services)| !services.is_empty());
        update
    };
    updates.map(describe).boxed()
}
