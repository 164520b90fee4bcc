//! Reads the inputs of a merge into the page cache in steps, between which the indexer builds the live files.
//!
//! A pass ends only with its merges. On a slow disk that queries share, each read can take seconds, so the tails would grow
//! until all queries wait for the indexer. See journal/bugs/bug-2441-compaction-on-a-slow-disk.md.

use super::Compaction;
use crate::content::READ_BYTES;
use foldhash::HashMap;
use insitu_index::SegmentUse;
use insitu_model::store::Work;
use insitu_scheduler::get_thread_disk_wait;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// A compaction's reads may hold up a pass for this long, and for one more read.
pub const MAX_DISK_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Preloader {
    /// By segment ID. No byte is read twice, so a merge also starts if the page cache cannot hold its inputs.
    loaded_lengths: HashMap<u64, u64>,
}

impl Preloader {
    /// Continues to read the inputs of the merges among `compactions`, and removes those that it has not read to their end.
    pub fn retain_loaded(&mut self, compactions: &mut Vec<Compaction<'_>>, work: &Work) {
        let previous_lengths = std::mem::take(&mut self.loaded_lengths);
        let max_disk_wait = get_thread_disk_wait() + MAX_DISK_WAIT;
        let mut buffer = Vec::new();
        let mut load_input = |used: &&SegmentUse| {
            let (id, reader) = (used.segment.id, &used.segment.reader);
            let mut length = previous_lengths.get(&id).copied().unwrap_or(0);
            while length < reader.length && get_thread_disk_wait() < max_disk_wait {
                buffer.resize(READ_BYTES, 0);
                // The merge reports an error.
                let _ = reader.file.read_at(&mut buffer, length);
                length += READ_BYTES as u64;
                work.report_progress();
            }
            self.loaded_lengths.insert(id, length);
            length >= reader.length
        };
        compactions.retain(|compaction| match compaction {
            Compaction::Merge(inputs) => {
                inputs.iter().filter(|used| !load_input(used)).count() == 0
            }
            _ => true,
        });
    }
}
