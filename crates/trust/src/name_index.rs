//! Finds a node of a roster by its name, without reading the other names, each of which is a cache miss.

use crate::{Inventory, Node};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// The hash of each node's name. Unlike a map, it is copied in microseconds. Only a roster has one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NameIndex(Vec<u32>);

fn hash_name(name: &str) -> u32 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(name) as u32
}

impl NameIndex {
    pub(crate) fn new(nodes: &[Node]) -> NameIndex {
        NameIndex(nodes.iter().map(|node| hash_name(&node.name)).collect())
    }
}

impl Inventory {
    pub fn find_index(&self, name: &str) -> Option<usize> {
        let hashes = &self.name_index.0;
        if hashes.len() != self.nodes.len() {
            return self.nodes.iter().position(|node| node.name == name);
        }
        // `contains` is vectorized.
        const CHUNK_LENGTH: usize = 256;
        let hash = hash_name(name);
        let chunks = (0..).step_by(CHUNK_LENGTH).zip(hashes.chunks(CHUNK_LENGTH));
        let chunks = chunks.filter(|(_, chunk)| chunk.contains(&hash));
        let mut indexes = chunks.flat_map(|(start, chunk)| start..start + chunk.len());
        indexes.find(|&index| hashes[index] == hash && self.nodes[index].name == name)
    }

    /// Puts `node` at `index` of a roster, or else at its end. Returns the node that was there.
    pub(crate) fn put_node(&mut self, index: Option<usize>, node: Node) -> Option<Node> {
        let hash = hash_name(&node.name);
        let Some(index) = index else {
            self.name_index.0.push(hash);
            self.nodes.push(node);
            return None;
        };
        self.name_index.0[index] = hash;
        Some(std::mem::replace(&mut self.nodes[index], node))
    }
}
