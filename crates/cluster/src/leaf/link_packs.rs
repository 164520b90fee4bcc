//! A node's own links, split among their owners. One read of its pairs serves all owners of a call.

use super::link_state::{ArrivedFilters, LinkPack, LinkPacks};
use super::{IdPartition, Leaf, NodeCall};
use bytes::Bytes;
use insitu_join::IdFilter;
use insitu_join::links::{NeededChildren, PartitionLinks, pack_partitions};
use insitu_model::coverage::GapReason;
use insitu_protocol::tag_struct;
use insitu_query::ids::Rank;
use insitu_query::time::Window;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::MutexGuard;
use tokio::time::timeout;

/// How long a read waits for each further filter of its call. One that arrives later takes another read.
const FILTER_TIMEOUT: Duration = Duration::from_millis(100);

/// The children that the owner of one partition needs.
#[derive(Clone)]
pub(crate) struct PackFilter {
    /// An [`IdFilter`].
    pub children: Bytes,
    /// The owners of the call, each of which sends a filter unless it has no such children.
    pub filter_count: u32,
}
tag_struct!(PackFilter {
    1: children,
    2: filter_count
});

fn hash_filter(children: &[u8]) -> u64 {
    foldhash::quality::FixedState::default().hash_one(children)
}

impl NodeCall {
    /// Returns once this pull may call [`Leaf::read_link_pack`], and the filters of the other owners have arrived.
    pub async fn lock_packs(
        &self,
        rank: Rank,
        partition: IdPartition,
        filter: Option<&PackFilter>,
    ) -> MutexGuard<'_, ()> {
        let links = &self.session.leaf.links;
        let Some(filter) = filter else {
            return links.packing.lock().await;
        };
        let call = (self.number, rank);
        {
            let mut arrived = links.filters.lock();
            if arrived.call != call {
                *arrived = ArrivedFilters {
                    call,
                    ..ArrivedFilters::default()
                };
            }
            let entry = arrived.by_partition.entry(partition.index);
            entry.or_insert(Some(filter.children.clone()));
        }
        links.has_new_filter.notify_one();
        let guard = links.packing.lock().await;
        let lacks_filters = || {
            let arrived = links.filters.lock();
            arrived.call == call
                && arrived.by_partition.len() < filter.filter_count as usize
                && matches!(arrived.by_partition.get(&partition.index), Some(Some(_)))
        };
        let wait_for_filter = || timeout(FILTER_TIMEOUT, links.has_new_filter.notified());
        while lacks_filters() && wait_for_filter().await.is_ok() {}
        guard
    }
}

impl Leaf {
    /// The links of this node's children of `rank` in `partition`, or at least of those that pass `filter`.
    /// `windows` are that of the events to link, and the node's range.
    pub fn read_link_pack(
        &self,
        call_number: u32,
        rank: Rank,
        windows: [Window; 2],
        partition: IdPartition,
        filter: Option<&PackFilter>,
    ) -> Result<Arc<PartitionLinks>, GapReason> {
        let (index, count) = (partition.index as usize, partition.count as usize);
        let mut all_packs = self.links.packs.lock();
        self.check_link_pull(call_number)?;
        all_packs.retain(|known| known.windows == windows && known.packs.len() == count);
        let position = all_packs.iter().position(|known| known.rank == rank);
        let position = position.unwrap_or_else(|| {
            all_packs.push(LinkPacks {
                rank,
                windows,
                packs: vec![None; count],
                memory: self.create_link_memory(),
            });
            all_packs.len() - 1
        });
        let LinkPacks { packs, memory, .. } = &mut all_packs[position];
        let filter_hash = filter.map(|filter| hash_filter(&filter.children));
        if let Some(pack) = (packs[index].as_ref()).filter(|it| it.filter_hash == filter_hash) {
            if filter.is_some() {
                (self
                    .links
                    .filters
                    .lock()
                    .by_partition
                    .entry(partition.index))
                .and_modify(|filter| *filter = None);
            }
            return Ok(pack.links.clone());
        }
        let mut filters = vec![None; count];
        if let Some(filter) = filter {
            let mut arrived = self.links.filters.lock();
            for (&index, arrived) in arrived.by_partition.range_mut(..partition.count) {
                filters[index as usize] = arrived.take();
            }
            filters[index] = Some(filter.children.clone());
        }
        let get_needed = |children: &Option<Bytes>| match (children, filter) {
            // A malformed filter excludes no child.
            (Some(children), _) => {
                IdFilter::decode(children).map_or(NeededChildren::All, NeededChildren::Filtered)
            }
            (None, Some(_)) => NeededChildren::None,
            (None, None) => NeededChildren::All,
        };
        let needed = Vec::from_iter(filters.iter().map(get_needed));
        let is_read = |index: &usize| !matches!(needed[*index], NeededChildren::None);
        (0..count).filter(is_read).for_each(|it| packs[it] = None);
        let kept_bytes: usize = packs
            .iter()
            .flatten()
            .map(|it| it.links.get_size_bytes())
            .sum();
        let context = self.get_link_context(windows[0], windows[1]);
        self.add_spare_memory(memory);
        let mut total_bytes = kept_bytes;
        // Until the read ends, the rest of the reservation is kept for it.
        let reserve_bytes = |byte_count| {
            total_bytes = kept_bytes + byte_count;
            total_bytes <= memory.get_size_bytes() || memory.try_resize(total_bytes)
        };
        let packed = pack_partitions(
            &*self.get_snapshot(),
            context,
            (rank, &needed),
            reserve_bytes,
        );
        let Ok(packed) = packed else {
            memory.try_resize(kept_bytes);
            return Err(GapReason::Budget);
        };
        memory.try_resize(total_bytes);
        self.check_cancellation()?;
        for (index, links) in (packed.into_iter().enumerate()).filter(|it| is_read(&it.0)) {
            packs[index] = Some(LinkPack {
                filter_hash: filters[index].as_deref().map(hash_filter),
                links: Arc::new(links),
            });
        }
        let pack = packs[index].as_ref().ok_or(GapReason::Failed)?;
        Ok(pack.links.clone())
    }
}
