//! The advice for a client whose coordinators have another protocol version.

use insitu_transport::PROTOCOL_VERSION;
use std::collections::BTreeSet;

const MAX_LISTED_NODES: usize = 5;

/// A further line for an error message, or nothing if `nodes` is empty.
pub(super) fn describe_other_versions(nodes: &BTreeSet<String>) -> String {
    if nodes.is_empty() {
        return String::new();
    }
    let mut names = Vec::from_iter(nodes.iter().take(MAX_LISTED_NODES).cloned()).join(", ");
    if nodes.len() > MAX_LISTED_NODES {
        names += &format!(" and {} more", nodes.len() - MAX_LISTED_NODES);
    }
    format!(
        "\nThe agents on {names} lack this client's protocol version {PROTOCOL_VERSION}, as those of release 0.2.0 and \
         earlier do. Upgrade them, or query with the client of their release, which `insitu --version` on those hosts shows."
    )
}
