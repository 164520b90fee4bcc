//! Chooses the nodes that own the partitions of a shuffle.
//!
//! The owners in one layer of the grid pull through the same relays. If they have consecutive partitions, a *bundle*,
//! each relay calls its nodes once for all of them. `journal/design/partition-bundles.md` has the measurements.

use crate::fanout::Topology;
use insitu_protocol::NodeIndex;
use std::ops::Range;

/// What one relay should receive for a bundle.
const USUAL_RELAY_BUNDLE_BYTES: u64 = 1 << 20;

pub(super) struct OwnerPlacement {
    /// In increasing order.
    nodes: Vec<NodeIndex>,
    /// The position in `nodes` of each bundle's first owner.
    bundle_starts: Vec<usize>,
    pub bundle_size: u32,
}

impl OwnerPlacement {
    /// Without bundles. Owners are spaced evenly over `nodes`, and so over the layers, from a start that `seed` varies.
    pub fn new_spread(nodes: Vec<NodeIndex>, owner_count: u32, seed: u32) -> OwnerPlacement {
        let get_start = |index| seed as usize + index * nodes.len() / owner_count as usize;
        OwnerPlacement {
            bundle_starts: (0..owner_count as usize).map(get_start).collect(),
            bundle_size: 1,
            nodes,
        }
    }

    /// For `nodes` of one region with relays, and partitions of `partition_bytes` each. It spreads the owners if too few
    /// layers have enough nodes.
    pub fn new_bundled(
        nodes: Vec<NodeIndex>,
        topology: &Topology,
        owner_count: u32,
        partition_bytes: u64,
        seed: u32,
    ) -> OwnerPlacement {
        let (mut layers, mut position) = (Vec::<Range<usize>>::new(), 0);
        for layer in nodes.chunk_by(|&first, &second| topology.are_peers(first, second)) {
            layers.push(position..position + layer.len());
            position += layer.len();
        }
        let width = topology.get_fan_in();
        // A quarter of a layer stays free, so that the substitute of an owner finds its bundle on the same relays.
        let max_size = (USUAL_RELAY_BUNDLE_BYTES * u64::from(width) / partition_bytes.max(1))
            .clamp(1, u64::from(width * 3 / 4).max(1));
        let bundle_count = (owner_count.div_ceil(max_size as u32)).min(layers.len().max(1) as u32);
        let bundle_size = owner_count.div_ceil(bundle_count);
        let bundle_count = owner_count.div_ceil(bundle_size) as usize;
        layers.retain(|layer| layer.len() >= bundle_size as usize);
        if bundle_size == 1 || layers.len() < bundle_count {
            return OwnerPlacement::new_spread(nodes, owner_count, seed);
        }
        let get_start = |bundle: usize| {
            layers[(seed as usize + bundle * layers.len() / bundle_count) % layers.len()].start
        };
        OwnerPlacement {
            bundle_starts: (0..bundle_count).map(get_start).collect(),
            bundle_size,
            nodes,
        }
    }

    /// The owner of the partition `index` of a pass, and then its substitutes.
    pub fn list_candidates(&self, index: usize) -> impl Iterator<Item = NodeIndex> {
        let size = self.bundle_size as usize;
        let (start, offset) = (self.bundle_starts[index / size], index % size);
        // The substitutes of a bundle's owners start at different nodes, unless that would leave the layer.
        let first_substitute = start + size + offset % size.div_ceil(3);
        let positions = [start + offset].into_iter().chain(first_substitute..);
        let positions = positions.take(self.nodes.len());
        positions.map(|position| self.nodes[position % self.nodes.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_trust::Node;
    use std::collections::BTreeSet;

    #[test]
    fn owners_are_distinct_and_a_bundle_is_in_one_layer() {
        // The step of the absent nodes, the owners, a partition's bytes and the expected size of a bundle.
        for (node_count, step, owner_count, partition_bytes, expected_size) in [
            (2_000, 2_000, 48, 800_000, 24),
            (2_000, 3, 48, 800_000, 24),
            (1_000, 1_000, 128, 8_000_000, 5),
            (100, 100, 64, 1_000, 11),
            (100, 2, 48, 1_000, 1),
        ] {
            let topology = Topology::new(&vec![Node::default(); node_count as usize]);
            let nodes = Vec::from_iter((0..node_count).filter(|node| (node + 1) % step != 0));
            let placement =
                OwnerPlacement::new_bundled(nodes, &topology, owner_count, partition_bytes, 7);
            assert_eq!(placement.bundle_size, expected_size, "{node_count} nodes");
            let get_owner = |index| placement.list_candidates(index).next().unwrap();
            let owners = Vec::from_iter((0..owner_count as usize).map(get_owner));
            assert_eq!(BTreeSet::from_iter(&owners).len(), owners.len());
            for bundle in owners.chunks(expected_size as usize) {
                assert!(bundle.iter().all(|&it| topology.are_peers(bundle[0], it)));
            }
        }
    }
}
