//! A node's index in an inventory.

use insitu_protocol::NodeIndex;
use insitu_trust::Inventory;

pub(crate) fn find_node(inventory: &Inventory, name: &str) -> Option<NodeIndex> {
    inventory.find_index(name).map(|index| index as NodeIndex)
}
