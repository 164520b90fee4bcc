//! What all queries see alike of one generation. They share it for as long as the file and its index are unchanged.

use crate::content::Content;
use crate::snapshot::log_file::Part;
use insitu_index::chunk::Head;
use insitu_query::Micros;
use insitu_query::filter::SourceFields;
use insitu_query::time::Window;
use insitu_streams::order::AgeKey;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// The fields that a query reads of every file come first, in adjacent cache lines.
#[derive(Clone)]
#[repr(C)]
pub struct FileLayout {
    /// Set if the layout is shared, which requires that all `parts` are indexed.
    pub summary: FileSummaryCell,
    /// Events before this offset are part of the previous generation's last frame.
    pub visible_start: u64,
    /// In file order.
    pub parts: Vec<Part>,
    pub head: Head,
    pub content: Content,
    /// The path that filters test, if it is not the generation's.
    pub filter_path: Option<PathBuf>,
    /// Replaces the default service.
    pub followed_service: Option<String>,
    pub(super) fields: OnceLock<SourceFields>,
}

/// A clone is empty, since it is made to be changed.
#[derive(Default)]
pub struct FileSummaryCell(pub Option<FileSummary>);

impl Clone for FileSummaryCell {
    fn clone(&self) -> FileSummaryCell {
        FileSummaryCell(None)
    }
}

/// What a query needs of a file that the index covers, even if it lies outside the window.
#[repr(C)]
pub struct FileSummary {
    /// The ID of a predecessor whose last frame is known to end in it, or 0.
    pub unrelated_predecessor_id: AtomicU64,
    /// The ID of a predecessor whose events are known to precede all of this file's, or 0.
    pub sequential_predecessor_id: AtomicU64,
    /// The file is known to agree with the index.
    pub is_checked: AtomicBool,
    pub outline: FileOutline,
    /// The ID of a predecessor that the indexer has tried to join with this file, or 0.
    pub examined_predecessor_id: AtomicU64,
    pub age_key: AgeKey,
    /// See [`super::stream::order::get_end_times`].
    pub end_times: [Option<Micros>; 2],
}

/// Each query has a copy, so that a pass over its files reads no other memory.
#[derive(Clone, Copy)]
pub struct FileOutline {
    /// Of the layout, and unique in the process.
    pub id: u64,
    pub generation_id: u64,
    /// See [`FileLayout::get_indexed_window`].
    pub window: Window,
    /// No event has a second reading or reaches the field limit.
    pub is_decided: bool,
}

impl FileLayout {
    pub fn new(content: Content, head: Head, parts: Vec<Part>) -> FileLayout {
        FileLayout {
            summary: FileSummaryCell(None),
            visible_start: content.generation.start,
            parts,
            head,
            content,
            filter_path: None,
            followed_service: None,
            fields: OnceLock::new(),
        }
    }

    #[inline]
    pub fn get_summary(&self) -> Option<&FileSummary> {
        self.summary.0.as_ref()
    }

    /// The times of the first event and of the indexed ones.
    pub fn get_indexed_window(&self) -> Window {
        let get_first_write = || self.content.generation.write_history.get_write_time(0);
        let first_time = self.head.first_time.unwrap_or_else(get_first_write);
        let first_window = Window {
            since: first_time,
            until: first_time.saturating_add(1),
        };
        let extents = self.parts.iter().filter_map(Part::get_extent);
        (extents.map(|extent| extent.chunk.times.to_window())).fold(first_window, Window::unite)
    }
}
