//! Finds the blocks that the trace directory names for a set of IDs, and the ranges that it does not cover.

use crate::pool::{COMPRESSED_BLOCK_COST, Cost};
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::scan::{ScanTask, get_task_bytes};
use crate::snapshot::log_file::LogFile;
use insitu_index::SegmentUse;
use insitu_index::block::{Block, IdRows};
use insitu_index::codec::Result;
use insitu_index::directory::{Entry, get_key};
use insitu_index::segment::Segment;
use insitu_index::shape_table::ShapeHead;
use insitu_index::trace_directory::group_by_directory;
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::Arc;

/// Includes a share for a read from the disk, so that a search of many segments overlaps its reads.
const SEGMENT_COST: Cost = 40_000;
const KEY_COST: Cost = 1_000;
/// Searching a block, and reading and parsing about a dozen of its lines.
const BLOCK_COST: Cost = 120_000;
/// Each group opens its file and trains a parser.
const GROUP_COST: Cost = 8 * BLOCK_COST;
/// A decoded row takes about 35 bytes. The blocks of a larger lookup would evict each other before their next use.
const MAX_CACHED_ROW_COUNT: u64 = 250_000;

/// The index of a block, and a key that the trace directory has in it. The key is 0 in a lookup of any ID.
type Candidate = (u32, u32);

/// Blocks of one file that the trace directory names, in file order.
pub struct BlockGroup<'a> {
    pub segment: &'a Segment,
    pub shapes: Arc<Vec<ShapeHead>>,
    pub file: &'a LogFile,
    pub blocks: Vec<Block>,
    /// The start offset of a block and a key in it, ascending. `None` if the lookup is for any ID.
    keys: Option<Vec<(u64, u32)>>,
    /// The lookup has so few blocks that the cache of decoded IDs can hold them.
    is_cacheable: bool,
}

/// The content that a lookup must search.
pub struct IdLookup<'a> {
    /// `None` stands for any ID.
    pub fingerprints: Option<&'a [u64]>,
    /// Content without any of these [`insitu_query::ids::IdKinds`] is skipped.
    pub kinds: u8,
    pub window: Window,
}

impl BlockGroup<'_> {
    /// The ascending keys that the trace directory has in `block`, among those of the lookup. `None` stands for any key.
    fn list_keys(&self, block: &Block) -> Option<impl Iterator<Item = u32>> {
        let keys = self.keys.as_ref()?;
        let start = keys.partition_point(|&(offset, _)| offset < block.start.offset);
        let own_keys = keys[start..]
            .iter()
            .take_while(|(it, _)| *it == block.start.offset);
        Some(own_keys.map(|&(_, key)| key))
    }

    /// The few blocks of a small lookup are usually decoded already.
    fn prefetch_columns(&self) {
        if !self.is_cacheable {
            let sections = Vec::from_iter(self.blocks.iter().map(Block::get_columns_section));
            self.segment.reader.prefetch_sections(&sections);
        }
    }

    fn estimate_cost(&self) -> Cost {
        let is_compressed = self.file.content.generation.is_compressed;
        self.blocks.len() as Cost
            * if is_compressed {
                COMPRESSED_BLOCK_COST
            } else {
                BLOCK_COST
            }
    }
}

impl NodeSnapshot {
    /// The decoded IDs of `block` if recent lookups have visited it often, and the keys to look up in them.
    pub fn load_id_rows(
        &self,
        group: &BlockGroup<'_>,
        block: &Block,
    ) -> Result<Option<(Arc<IdRows>, impl Iterator<Item = u32>)>> {
        let Some(keys) = group.list_keys(block).filter(|_| group.is_cacheable) else {
            return Ok(None);
        };
        let cache = &self.shared.id_row_cache;
        let rows = cache.load_rows(group.segment, (block, &group.shapes), &self.work)?;
        Ok(rows.map(|rows| (rows, keys)))
    }

    /// Passes the indexed content that `lookup` selects to `search_blocks`, and the rest to `scan`.
    pub fn run_lookup(
        &self,
        lookup: &IdLookup<'_>,
        search_blocks: impl Fn(&BlockGroup<'_>) -> ControlFlow<()> + Sync,
        scan: impl Fn(&ScanTask<'_>) -> ControlFlow<()> + Sync,
    ) {
        let pool = &self.shared.pool;
        let mut scan_tasks = self.list_scan_tasks(lookup.window);
        let segments = self.list_candidate_blocks(lookup, &mut scan_tasks);
        let cost = segments.len() as Cost * SEGMENT_COST;
        let results = pool.map(&segments, cost, |(used, candidates)| {
            self.group_blocks(lookup, used, candidates)
        });
        let mut groups = Vec::new();
        for ((used, _), result) in segments.iter().zip(results) {
            match result {
                Ok(segment_groups) => groups.extend(segment_groups),
                Err(error) => scan_tasks.extend(self.replace_by_scans(used, lookup.window, &error)),
            }
        }
        let row_counts = groups.iter().flat_map(|group| &group.blocks);
        let row_count: u64 = row_counts.map(|block| u64::from(block.row_count)).sum();
        for group in &mut groups {
            group.is_cacheable = row_count <= MAX_CACHED_ROW_COUNT;
        }
        let cost = groups.iter().map(BlockGroup::estimate_cost).sum();
        let search_group = |&index: &usize| {
            // The disk reads the next group while this one is decoded.
            let first_index = if index == 0 { 0 } else { index + 1 };
            let next_groups = groups.iter().take(index + 2).skip(first_index);
            next_groups.for_each(BlockGroup::prefetch_columns);
            search_blocks(&groups[index])
        };
        let indexes = Vec::from_iter(0..groups.len());
        if pool.run(&indexes, cost, search_group).is_continue() {
            scan_tasks.retain(|task| {
                task.times
                    .is_none_or(|times| times.ids.has_any(lookup.kinds))
            });
            let cost = scan_tasks.iter().map(ScanTask::estimate_cost).sum();
            let _ = pool.run(&scan_tasks, cost, scan);
        }
    }

    /// The segments that may have one of the IDs, each with its candidates in ascending order. Adds the segments
    /// whose directory is damaged to `scan_tasks`.
    fn list_candidate_blocks<'a>(
        &'a self,
        lookup: &IdLookup<'_>,
        scan_tasks: &mut Vec<ScanTask<'a>>,
    ) -> Vec<(&'a SegmentUse, Vec<Candidate>)> {
        let segments = self.segments.iter().filter(|used| {
            let mut chunks = used.extents.iter().map(|(_, extent)| &extent.chunk);
            used.window.overlaps(lookup.window)
                && chunks.any(|chunk| chunk.times.ids.has_any(lookup.kinds))
        });
        let Some(fingerprints) = lookup.fingerprints else {
            let list_all = |used: &SegmentUse| {
                Vec::from_iter((0..used.segment.get_block_count() as u32).map(|index| (index, 0)))
            };
            return segments.map(|used| (used, list_all(used))).collect();
        };
        let mut keys: Vec<u32> = fingerprints.iter().copied().map(get_key).collect();
        keys.sort_unstable();
        keys.dedup();
        let groups = group_by_directory(segments, |used| used.get_trace_directory());
        let cost = groups.len() as Cost * (SEGMENT_COST + keys.len() as Cost * KEY_COST);
        let results = self.shared.pool.map(&groups, cost, |members| {
            let directory = members[0].get_trace_directory();
            (self.shared.index).find_trace_entries(directory, &keys, &self.work)
        });
        let mut found = Vec::new();
        for (members, result) in groups.iter().zip(results) {
            for &used in members {
                match &result {
                    Ok(entries) => {
                        let entries = used.get_trace_directory().select_entries(entries);
                        let create_candidate = |entry: Entry| (entry.get_block(), entry.get_key());
                        let mut candidates =
                            Vec::from_iter(entries.into_iter().map(create_candidate));
                        candidates.sort_unstable();
                        candidates.dedup();
                        found.push((used, candidates));
                    }
                    Err(error) => {
                        scan_tasks.extend(self.replace_by_scans(used, lookup.window, error))
                    }
                }
            }
        }
        found.retain(|(_, candidates)| !candidates.is_empty());
        found
    }

    fn group_blocks<'a>(
        &'a self,
        lookup: &IdLookup<'_>,
        used: &'a SegmentUse,
        candidates: &[Candidate],
    ) -> Result<Vec<BlockGroup<'a>>> {
        let segment = &*used.segment;
        let blocks = self.shared.index.load_block_table(segment, &self.work)?;
        let shapes = self.shared.index.load_shape_heads(segment, &self.work)?;
        let mut groups: Vec<BlockGroup<'a>> = Vec::new();
        for candidates in candidates.chunk_by(|left, right| left.0 == right.0) {
            let (index, _) = candidates[0];
            let position = used
                .extents
                .partition_point(|(_, extent)| extent.blocks.end <= index);
            let Some((file_index, _)) = used
                .extents
                .get(position)
                .filter(|(_, extent)| extent.blocks.start <= index)
            else {
                continue;
            };
            let file = &self.files[*file_index];
            let block = &blocks[index as usize];
            let window = block.times.to_window();
            if !window.overlaps(lookup.window) || !block.times.ids.has_any(lookup.kinds) {
                continue;
            }
            let has_capacity = |group: &BlockGroup<'_>| {
                let distance = block
                    .start
                    .offset
                    .checked_sub(group.blocks[group.blocks.len() - 1].get_range().end);
                std::ptr::eq(group.file, file)
                    && distance.is_some()
                    && (group.estimate_cost() < GROUP_COST || get_task_bytes(file) == u64::MAX)
            };
            match groups.last_mut() {
                Some(group) if has_capacity(group) => group.blocks.push(block.clone()),
                _ => groups.push(BlockGroup {
                    segment,
                    shapes: shapes.clone(),
                    file,
                    blocks: vec![block.clone()],
                    keys: lookup.fingerprints.map(|_| Vec::new()),
                    is_cacheable: false,
                }),
            }
            if let Some(keys) = groups.last_mut().and_then(|group| group.keys.as_mut()) {
                keys.extend(candidates.iter().map(|&(_, key)| (block.start.offset, key)));
            }
        }
        Ok(groups)
    }
}
