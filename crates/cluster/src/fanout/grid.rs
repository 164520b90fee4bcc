//! Arranges the nodes of one region in a grid of about √N groups and √N layers.
//!
//! A node keeps connections to its own group and its own layer. A query reaches each other group through
//! that group's member in the caller's layer. Nodes are numbered in the inventory's order, so
//! adding a node moves no other unless the width grows.

use insitu_protocol::NodeIndex;

/// Up to this many nodes, each is connected to all others, and a caller needs no relay.
pub(super) const MAX_FLAT_NODE_COUNT: u32 = 64;
/// From this size of a group on, calling its members costs a coordinator far more than their permits do.
const MIN_RELAYED_OWN_GROUP_SIZE: u32 = 8;
const WIDTH_STEP: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Grid {
    node_count: u32,
    width: u32,
}

impl Grid {
    pub fn new(node_count: u32) -> Grid {
        let root = node_count.isqrt().max(1);
        let width = if node_count <= MAX_FLAT_NODE_COUNT {
            root
        } else {
            root.next_multiple_of(WIDTH_STEP)
        };
        Grid { node_count, width }
    }

    pub fn is_fully_connected(self) -> bool {
        self.node_count <= MAX_FLAT_NODE_COUNT
    }

    /// About how many replies one node merges in a round.
    pub fn get_fan_in(self) -> u32 {
        if self.is_fully_connected() {
            self.node_count.max(1)
        } else {
            self.width
        }
    }

    pub fn has_large_groups(self) -> bool {
        !self.is_fully_connected() && self.get_layer_count() >= MIN_RELAYED_OWN_GROUP_SIZE
    }

    pub fn get_group(self, node: NodeIndex) -> u32 {
        node % self.width
    }

    /// The nodes that do not fill a layer join the last one, so each layer has a member of each group.
    fn get_layer(self, node: NodeIndex) -> u32 {
        (node / self.width).min(self.get_layer_count() - 1)
    }

    fn get_layer_count(self) -> u32 {
        (self.node_count / self.width).max(1)
    }

    fn get_node(self, group: u32, layer: u32) -> NodeIndex {
        layer * self.width + group
    }

    pub fn are_peers(self, first: NodeIndex, second: NodeIndex) -> bool {
        self.is_fully_connected()
            || self.get_group(first) == self.get_group(second)
            || self.get_layer(first) == self.get_layer(second)
    }

    /// The members of the group and of the layer of `node`. Some are listed twice.
    pub fn list_peers(self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let layer = self.get_layer(node);
        let start = if self.is_fully_connected() {
            0
        } else {
            layer * self.width
        };
        let is_last = self.is_fully_connected() || layer + 1 == self.get_layer_count();
        let end = if is_last {
            self.node_count
        } else {
            start + self.width
        };
        (start..end).chain((self.get_group(node)..self.node_count).step_by(self.width as usize))
    }

    /// The members of `group` that could relay for `caller`, starting with the one that is its peer.
    pub fn list_relays(
        self,
        caller: NodeIndex,
        group: u32,
    ) -> impl Iterator<Item = NodeIndex> + Send {
        let (first_layer, layer_count) = (self.get_layer(caller), self.get_layer_count());
        (0..layer_count)
            .map(move |distance| self.get_node(group, (first_layer + distance) % layer_count))
    }

    /// The two nodes that are peers of both `caller` and `callee`. The first relays for `callee`'s group.
    pub fn get_forwarders(self, caller: NodeIndex, callee: NodeIndex) -> [NodeIndex; 2] {
        [
            self.get_node(self.get_group(callee), self.get_layer(caller)),
            self.get_node(self.get_group(caller), self.get_layer(callee)),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2679. That peer returns the node's list of files.
    #[test]
    fn node_keeps_a_peer_when_the_grid_grows() {
        let node_counts = [2, 17, 48, 64, 65, 80, 81, 288, 289, 624, 625, 1_100, 2_000];
        for (index, &old_count) in node_counts.iter().enumerate() {
            for &new_count in &node_counts[index..] {
                let [old, new] = [old_count, new_count].map(Grid::new);
                for node in 0..old_count {
                    let kept_count = (0..old_count)
                        .filter(|&peer| peer != node && old.are_peers(node, peer))
                        .filter(|&peer| new.are_peers(node, peer))
                        .count();
                    assert!(
                        kept_count > 0,
                        "node {node}, {old_count} to {new_count} nodes"
                    );
                }
            }
        }
    }

    #[test]
    fn every_node_is_within_two_hops_of_every_other() {
        for node_count in [1, 2, 7, 64, 65, 100, 200, 333] {
            let grid = Grid::new(node_count);
            for (caller, callee) in
                (0..node_count).flat_map(|a| (0..node_count).map(move |b| (a, b)))
            {
                let relay = grid
                    .list_relays(caller, grid.get_group(callee))
                    .next()
                    .unwrap();
                for hop in grid
                    .get_forwarders(caller, callee)
                    .into_iter()
                    .chain([relay])
                {
                    assert!(
                        hop < node_count
                            && grid.are_peers(caller, hop)
                            && grid.are_peers(hop, callee)
                    );
                }
            }
        }
    }

    #[test]
    fn peer_count_grows_with_the_square_root() {
        for (node_count, max_peer_count) in [(1_000, 72), (2_000, 121), (10_000, 216)] {
            let grid = Grid::new(node_count);
            for node in [0, node_count - 1] {
                let peer_count = (0..node_count)
                    .filter(|&other| grid.are_peers(node, other))
                    .count();
                assert!(
                    peer_count <= max_peer_count,
                    "{peer_count} peers of {node_count} nodes"
                );
            }
        }
    }
}
