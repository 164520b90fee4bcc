//! What a node leaves out of a window without an end, if the query reaches it late.

use insitu_query::time::Window;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The events that a node wrote after the other nodes had taken their snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateLines {
    /// From the query's start on the node's clock, plus the bound on clock skew, until the node's snapshot.
    pub window: Window,
    /// By generation, the length that it had before the start. Earlier events stay, whatever their time is, and so do all
    /// events of other generations.
    pub listed_lengths: BTreeMap<u64, u64>,
}
