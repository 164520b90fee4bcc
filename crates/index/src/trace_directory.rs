//! Where a segment's trace directory is: in the segment, or in a file that about a day of segments share.
//!
//! A lookup costs one read per trace and directory, so sharing divides the reads of a long window by the number
//! of members. The members drop their own directories, which keeps the index at its size.

use super::codec::Result;
use super::directory::Entry;
use super::segment::Segment;
use foldhash::HashMap;
use insitu_model::store::Work;
use std::ops::Range;
use std::sync::Arc;

/// The part of a trace directory that belongs to one segment.
#[derive(Clone)]
pub struct TraceDirectory {
    /// The segment itself, or a shared directory.
    pub file: Arc<Segment>,
    /// The numbers that the directory gives to the segment's blocks.
    pub blocks: Range<u32>,
}

impl TraceDirectory {
    /// By segment ID. The newest shared directory wins, and a segment whose directory is lost has no entry.
    pub fn resolve_all(files: &[Arc<Segment>]) -> HashMap<u64, TraceDirectory> {
        let mut files: Vec<&Arc<Segment>> = files
            .iter()
            .filter(|file| file.header.traces.has_pages())
            .collect();
        files.sort_by_key(|file| file.id);
        let mut directories = HashMap::default();
        for file in files {
            let own_blocks = (file.id, 0..file.get_block_count() as u32);
            for (id, blocks) in file.header.members.iter().cloned().chain([own_blocks]) {
                directories.insert(
                    id,
                    TraceDirectory {
                        file: file.clone(),
                        blocks,
                    },
                );
            }
        }
        directories
    }

    pub fn is_shared(&self) -> bool {
        !self.file.header.members.is_empty()
    }

    /// The entries of all members with one of `keys`, which ascend.
    pub fn find_entries(&self, keys: &[u32], work: &Work) -> Result<Vec<Entry>> {
        self.file
            .header
            .traces
            .find_entries(&self.file.reader, keys, work)
    }

    /// Those of the directory's `entries` that name a block of the segment, with the segment's block numbers.
    pub fn select_entries(&self, entries: &[Entry]) -> Vec<Entry> {
        let own_entries = entries
            .iter()
            .filter(|entry| self.blocks.contains(&entry.get_block()));
        own_entries
            .map(|entry| Entry::new(entry.get_key(), entry.get_block() - self.blocks.start))
            .collect()
    }
}

/// Groups `items` by the file that has their trace directory, in the order of each group's first item.
pub fn group_by_directory<T>(
    items: impl IntoIterator<Item = T>,
    get_directory: impl Fn(&T) -> &TraceDirectory,
) -> Vec<Vec<T>> {
    let (mut groups, mut indexes) = (Vec::<Vec<T>>::new(), HashMap::default());
    for item in items {
        let index = *indexes
            .entry(get_directory(&item).file.id)
            .or_insert(groups.len());
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(item);
    }
    groups
}
