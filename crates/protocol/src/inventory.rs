//! What clients and agents must derive from an inventory in the same way.

use crate::tag_struct;
use insitu_trust::{Inventory, Node};

/// Tells apart two inventories, also if two copies of the operator's directory gave them one serial number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InventoryVersion {
    pub serial: u64,
    /// [`Inventory::roster_hash`], or else [`Inventory::hash_nodes`].
    pub node_hash: [u8; 8],
}
tag_struct!(InventoryVersion {
    1: serial,
    2: node_hash
});

impl InventoryVersion {
    pub fn new(inventory: &Inventory) -> InventoryVersion {
        InventoryVersion {
            serial: inventory.serial,
            node_hash: (inventory.roster_hash).unwrap_or_else(|| inventory.hash_nodes()),
        }
    }
}

/// The `region` label of `node`. All nodes without one share a region.
pub fn get_region_label(node: &Node) -> Option<&str> {
    node.labels.get("region").map(String::as_str)
}
