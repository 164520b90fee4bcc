//! Splits the inventory into regions by the `region` label, each with a [`Grid`] of its own.
//!
//! A node has a few peers in each other region, its *gateways* there. So a round crosses to a region on one channel.

use super::grid::{Grid, MAX_FLAT_NODE_COUNT};
use insitu_protocol::NodeIndex;
use insitu_protocol::get_region_label;
use insitu_trust::Node;
use std::collections::BTreeMap;

/// A node has at least this many peers in each other region.
const MIN_GATEWAY_COUNT: u32 = 2;

pub(crate) struct Topology {
    regions: Vec<Region>,
    /// By node.
    cells: Vec<Cell>,
}

struct Region {
    /// In increasing order. The grid numbers them by their position here.
    nodes: Vec<NodeIndex>,
    grid: Grid,
}

#[derive(Clone, Copy, Default)]
struct Cell {
    region: usize,
    position: u32,
}

/// Nodes that one relay calls. Regions sort first, since their paths are the longest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subtree {
    Region(usize),
    /// Of the caller's region.
    Group(u32),
}

/// Each node of a small region would be a gateway of too many others. So the regions with fewer than √N / 2 nodes
/// become one, which joins the largest if it is still too small.
fn list_regions(nodes: &[Node]) -> Vec<Vec<NodeIndex>> {
    let mut by_label: BTreeMap<_, Vec<NodeIndex>> = BTreeMap::new();
    for (index, node) in (0..).zip(nodes) {
        let label = get_region_label(node);
        by_label.entry(label).or_default().push(index);
    }
    let min_node_count = (nodes.len().isqrt() / 2).max(1);
    let (mut regions, small): (Vec<_>, Vec<_>) = by_label
        .into_values()
        .partition(|region| region.len() >= min_node_count);
    let remainder = small.concat();
    match regions.iter_mut().max_by_key(|region| region.len()) {
        Some(largest) if remainder.len() < min_node_count => largest.extend(remainder),
        _ => regions.push(remainder),
    }
    regions.iter_mut().for_each(|region| region.sort_unstable());
    regions
}

impl Topology {
    pub fn new(nodes: &[Node]) -> Topology {
        let mut cells = vec![Cell::default(); nodes.len()];
        let mut regions = Vec::new();
        for (region, nodes) in list_regions(nodes).into_iter().enumerate() {
            for (position, &node) in (0..).zip(&nodes) {
                cells[node as usize] = Cell { region, position };
            }
            let grid = Grid::new(nodes.len() as u32);
            regions.push(Region { nodes, grid });
        }
        Topology { regions, cells }
    }

    pub fn get_node_count(&self) -> usize {
        self.cells.len()
    }

    /// About how many relays, or leaves without a relay, have replies in one round. Gateways do not count.
    pub fn get_fan_in(&self) -> u32 {
        let regions = self.regions.iter();
        regions.map(|region| region.grid.get_fan_in()).sum()
    }

    pub fn get_region_count(&self) -> usize {
        self.regions.len()
    }

    pub fn share_region(&self, first: NodeIndex, second: NodeIndex) -> bool {
        self.cells[first as usize].region == self.cells[second as usize].region
    }

    /// Those that [`Topology::are_peers`] accepts, in increasing order.
    pub fn list_peers(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let cell = self.cells[node as usize];
        let mut peers = Vec::new();
        for (index, region) in self.regions.iter().enumerate() {
            if index == cell.region {
                let positions = region.grid.list_peers(cell.position);
                peers.extend(positions.map(|position| region.nodes[position as usize]));
            } else {
                let stride = match self.cells.len() <= MAX_FLAT_NODE_COUNT as usize {
                    true => 1,
                    false => self.get_gateway_stride(cell.region, index),
                };
                let nodes = region.nodes.iter().skip((cell.position % stride) as usize);
                peers.extend(nodes.step_by(stride as usize));
            }
        }
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    pub fn are_peers(&self, first: NodeIndex, second: NodeIndex) -> bool {
        let [first, second] = [first, second].map(|node| self.cells[node as usize]);
        if first.region == second.region {
            let grid = self.regions[first.region].grid;
            return grid.are_peers(first.position, second.position);
        }
        let stride = self.get_gateway_stride(first.region, second.region);
        self.cells.len() <= MAX_FLAT_NODE_COUNT as usize
            || first.position % stride == second.position % stride
    }

    /// Nodes of two regions are peers if their positions are equal modulo this. It is a power of two, so that it
    /// rarely changes when nodes are added.
    fn get_gateway_stride(&self, first_region: usize, second_region: usize) -> u32 {
        let [first_count, second_count] =
            [first_region, second_region].map(|region| self.regions[region].nodes.len() as u32);
        let max_stride = first_count.min(second_count) / MIN_GATEWAY_COUNT;
        1 << max_stride.max(1).ilog2()
    }

    /// The subtree through which `caller` reaches `target`, or `None` if it calls it itself. `is_flat` overrides the
    /// choice by the region's size.
    pub(super) fn find_subtree(
        &self,
        caller: NodeIndex,
        target: NodeIndex,
        is_flat: Option<bool>,
    ) -> Option<Subtree> {
        let [caller, target] = [caller, target].map(|node| self.cells[node as usize]);
        if caller.region != target.region {
            return (is_flat != Some(true)).then_some(Subtree::Region(target.region));
        }
        let grid = self.regions[caller.region].grid;
        let group = grid.get_group(target.position);
        let is_direct = is_flat.unwrap_or(grid.is_fully_connected())
            || group == grid.get_group(caller.position);
        (!is_direct).then_some(Subtree::Group(group))
    }

    /// The group of `coordinator`, if another member should relay for it. That is outside the usual tree, so the first
    /// call needs permits.
    pub(super) fn find_own_subtree(&self, coordinator: NodeIndex) -> Option<Subtree> {
        let cell = self.cells[coordinator as usize];
        let grid = self.regions[cell.region].grid;
        (grid.has_large_groups()).then(|| Subtree::Group(grid.get_group(cell.position)))
    }

    /// The members of `subtree` that could relay for `caller`, starting with its peers.
    pub(super) fn list_relays(&self, caller: NodeIndex, subtree: Subtree) -> Vec<NodeIndex> {
        let cell = self.cells[caller as usize];
        match subtree {
            Subtree::Group(group) => {
                let region = &self.regions[cell.region];
                let positions = region.grid.list_relays(cell.position, group);
                let nodes = positions.map(|it| region.nodes[it as usize]);
                nodes.filter(|&node| node != caller).collect()
            }
            Subtree::Region(region) => {
                let mut nodes = self.regions[region].nodes.clone();
                let distance = cell.position as usize % nodes.len();
                nodes.rotate_left(distance);
                nodes.sort_by_key(|&node| !self.are_peers(caller, node));
                nodes
            }
        }
    }

    /// Splits `targets` into those that `caller` calls itself, each alone, and the members of each subtree, starting
    /// with a peer of `caller`.
    pub fn group_by_subtree(
        &self,
        caller: NodeIndex,
        targets: Vec<NodeIndex>,
    ) -> Vec<Vec<NodeIndex>> {
        let (mut groups, mut subtrees) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for target in targets {
            match self.find_subtree(caller, target, None) {
                Some(subtree) => subtrees.entry(subtree).or_default().push(target),
                None => groups.push(vec![target]),
            }
        }
        for mut members in subtrees.into_values() {
            members.sort_by_key(|&node| !self.are_peers(caller, node));
            groups.push(members);
        }
        groups
    }

    /// The nodes above `node` in the tree of `root` while no relay is replaced, starting with `root`.
    pub fn list_ancestors(
        &self,
        root: NodeIndex,
        node: NodeIndex,
        is_flat: Option<bool>,
    ) -> Vec<NodeIndex> {
        let mut ancestors = Vec::new();
        let mut caller = root;
        while caller != node {
            ancestors.push(caller);
            let subtree = self.find_subtree(caller, node, is_flat);
            caller = subtree.map_or(node, |subtree| self.list_relays(caller, subtree)[0]);
        }
        ancestors
    }

    /// Whether `node` calls a part of its own region through relays.
    pub fn has_relays(&self, node: NodeIndex, is_flat: Option<bool>) -> bool {
        let grid = self.regions[self.cells[node as usize].region].grid;
        !is_flat.unwrap_or(grid.is_fully_connected())
    }

    /// The peers of `caller` that could forward to `callee`, starting with the one that usually relays for it. Within a
    /// region they are peers of both, and for another region they are its gateways.
    pub fn list_forwarders(&self, caller: NodeIndex, callee: NodeIndex) -> Vec<NodeIndex> {
        let [from, to] = [caller, callee].map(|node| self.cells[node as usize]);
        let mut forwarders = if from.region == to.region {
            let region = &self.regions[from.region];
            let positions = region.grid.get_forwarders(from.position, to.position);
            positions.map(|it| region.nodes[it as usize]).to_vec()
        } else {
            let stride = self.get_gateway_stride(from.region, to.region);
            let nodes = self.regions[to.region].nodes.iter().copied();
            let gateways = nodes.skip((from.position % stride) as usize);
            let mut gateways = Vec::from_iter(gateways.step_by(stride as usize));
            gateways.retain(|&node| node != callee);
            gateways.sort_by_key(|&node| !self.are_peers(node, callee));
            gateways.truncate(MIN_GATEWAY_COUNT as usize);
            gateways
        };
        forwarders.retain(|&node| node != caller && node != callee);
        forwarders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The regions' nodes alternate in the inventory.
    fn create_topology(region_sizes: &[usize]) -> Topology {
        let mut members = Vec::new();
        for (region, &size) in region_sizes.iter().enumerate() {
            members.extend((0..size).map(|position| (position, region)));
        }
        members.sort_unstable();
        let build_node = |(_, region): (usize, usize)| Node {
            labels: [("region".into(), region.to_string())].into(),
            ..Node::default()
        };
        Topology::new(&Vec::from_iter(members.into_iter().map(build_node)))
    }

    #[test]
    fn first_relay_is_a_peer_in_its_subtree() {
        for sizes in [&[3, 1][..], &[34, 33, 33], &[200, 70, 9], &[90, 2, 1]] {
            let topology = create_topology(sizes);
            let nodes = 0..topology.get_node_count() as u32;
            for caller in nodes.clone().step_by(3) {
                for target in nodes.clone() {
                    let subtree = topology.find_subtree(caller, target, None);
                    let hop = subtree.map_or(target, |it| topology.list_relays(caller, it)[0]);
                    assert!(topology.are_peers(caller, hop) && topology.are_peers(hop, caller));
                    assert_eq!(topology.find_subtree(caller, hop, None), subtree);
                }
            }
        }
    }

    #[test]
    fn peer_count_stays_small_with_regions_of_any_size() {
        let edge_sites = [&[1_400][..], &[3; 200]].concat();
        for sizes in [
            &[667; 3][..],
            &[30, 20],
            &[60, 41],
            &[100; 20],
            &[1_999, 1],
            &[1_970, 30],
            &edge_sites,
        ] {
            let topology = create_topology(sizes);
            let nodes = 0..topology.get_node_count() as u32;
            for node in nodes.clone().step_by(7) {
                let peers = nodes.clone().filter(|&it| topology.are_peers(node, it));
                let peers = Vec::from_iter(peers);
                assert_eq!(topology.list_peers(node), peers);
                let peer_count = peers.len();
                assert!(peer_count <= 300, "{peer_count} peers in {sizes:?}");
            }
        }
    }
}
