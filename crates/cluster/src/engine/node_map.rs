//! A map from node indexes for the thousands of targets of a round, which are added in order and then removed.

use insitu_protocol::NodeIndex;

pub(super) struct NodeMap<T> {
    /// In increasing order. A key stays after its removal.
    keys: Vec<NodeIndex>,
    values: Vec<Option<T>>,
    value_count: usize,
}

impl<T> Default for NodeMap<T> {
    fn default() -> Self {
        NodeMap {
            keys: Vec::new(),
            values: Vec::new(),
            value_count: 0,
        }
    }
}

impl<T> NodeMap<T> {
    pub fn len(&self) -> usize {
        self.value_count
    }

    /// Like a binary search in `keys`. If all nodes up to `node` are keys, its position is its index.
    fn find_position(&self, node: NodeIndex) -> Result<usize, usize> {
        match self.keys.get(node as usize) {
            Some(&key) if key == node => Ok(node as usize),
            _ if self.keys.last().is_none_or(|&last| last < node) => Err(self.keys.len()),
            _ => self.keys.binary_search(&node),
        }
    }

    pub fn get(&self, node: NodeIndex) -> Option<&T> {
        self.values[self.find_position(node).ok()?].as_ref()
    }

    pub fn insert(&mut self, node: NodeIndex, value: T) {
        let position = self.find_position(node).unwrap_or_else(|position| {
            self.keys.insert(position, node);
            self.values.insert(position, None);
            position
        });
        self.value_count += usize::from(self.values[position].replace(value).is_none());
    }

    pub fn remove(&mut self, node: NodeIndex) {
        if let Ok(position) = self.find_position(node) {
            self.value_count -= usize::from(self.values[position].take().is_some());
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(NodeIndex) -> bool) {
        for (&node, value) in self.keys.iter().zip(&mut self.values) {
            self.value_count -= usize::from(value.take_if(|_| !is_kept(node)).is_some());
        }
    }

    /// In increasing order.
    pub fn iter(&self) -> impl Iterator<Item = (NodeIndex, &T)> {
        let entries = self.keys.iter().zip(&self.values);
        entries.filter_map(|(&node, value)| Some((node, value.as_ref()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.values.iter().flatten()
    }
}

impl<T> FromIterator<(NodeIndex, T)> for NodeMap<T> {
    fn from_iter<Entries: IntoIterator<Item = (NodeIndex, T)>>(entries: Entries) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| entry.0);
        let mut map = NodeMap {
            keys: Vec::with_capacity(entries.len()),
            values: Vec::with_capacity(entries.len()),
            value_count: 0,
        };
        for (node, value) in entries {
            map.insert(node, value);
        }
        map
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeMap;

    #[test]
    fn agrees_with_an_ordered_map() {
        let mut rng = StdRng::seed_from_u64(1);
        let entries = [(7, 0), (0, 1), (1, 2), (7, 3)];
        let (mut map, mut expected) = (NodeMap::from_iter(entries), BTreeMap::from(entries));
        for value in 0..2_000 {
            let node = rng.random_range(0..40);
            match rng.random_range(0..20) {
                0 => {
                    map.retain(|other| other % 3 != node % 3);
                    expected.retain(|other, _| other % 3 != node % 3);
                }
                1..8 => {
                    map.remove(node);
                    expected.remove(&node);
                }
                _ => {
                    map.insert(node, value);
                    expected.insert(node, value);
                }
            }
            assert_eq!(
                (map.len(), map.get(node)),
                (expected.len(), expected.get(&node))
            );
            assert!(
                map.iter()
                    .eq(expected.iter().map(|(&node, value)| (node, value)))
            );
        }
    }
}
