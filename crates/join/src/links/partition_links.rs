//! The links that a node keeps for the owner of one partition.

use super::{Link, encode_links};
use insitu_query::ids::{Id, KEY_RANK, Rank};
use insitu_query::time::Window;
use std::hash::BuildHasher;

/// Most links are *plain*: their parent is a key, and they hold throughout the window of the events to link.
#[derive(Clone)]
pub struct PartitionLinks {
    /// The rank of all children, and that window.
    pub(super) format: (Rank, Window),
    /// The fingerprints of each child and its parent, in ascending order.
    pub(super) plain: Vec<[u64; 2]>,
    /// By [`encode_links`].
    pub(super) others: Vec<u8>,
    /// A hash of both, which only this node compares.
    pub(super) identity: u64,
}

impl PartitionLinks {
    /// The children of `links` have `rank`, and their times are in `window`.
    pub fn from_links(rank: Rank, window: Window, links: &[Link]) -> PartitionLinks {
        let mut partition = PartitionLinks {
            format: (rank, window),
            plain: Vec::new(),
            others: Vec::new(),
            identity: 0,
        };
        partition.add_links(links);
        partition.finish();
        partition
    }

    /// Call [`Self::finish`] after the last.
    pub(super) fn add_links(&mut self, links: &[Link]) {
        let window = self.format.1;
        let is_plain = |link: &Link| link.parent.rank == KEY_RANK && link.times == window;
        let others = Vec::from_iter(links.iter().copied().filter(|link| !is_plain(link)));
        self.plain.reserve_exact(links.len() - others.len());
        let plain = links.iter().filter(|link| is_plain(link));
        (self.plain).extend(plain.map(|link| [link.child.fingerprint, link.parent.fingerprint]));
        let bytes = encode_links(others, &[]);
        self.others.reserve_exact(bytes.len());
        self.others.extend(bytes);
    }

    pub(super) fn finish(&mut self) {
        self.plain.sort_unstable();
        self.plain.dedup();
        let hasher = foldhash::quality::FixedState::default();
        self.identity = hasher.hash_one((self.plain.as_flattened(), &self.others));
    }

    /// The memory that the links take.
    pub fn get_size_bytes(&self) -> usize {
        self.plain.capacity() * size_of::<[u64; 2]>() + self.others.len()
    }

    /// All links, as by [`encode_links`].
    pub fn encode(&self) -> Vec<u8> {
        let plain = (self.plain.iter()).map(|&link| PartitionLinks::expand_link(self.format, link));
        let mut bytes = encode_links(plain.collect(), &[]);
        bytes.extend(&self.others);
        bytes
    }

    #[inline]
    pub(super) fn expand_link((rank, times): (Rank, Window), [child, parent]: [u64; 2]) -> Link {
        Link {
            child: Id {
                rank,
                fingerprint: child,
            },
            parent: Id {
                rank: KEY_RANK,
                fingerprint: parent,
            },
            times,
        }
    }
}
