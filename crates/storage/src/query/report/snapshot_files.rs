//! Describes the files of a snapshot, so that a later snapshot can be compared with it.

use crate::query::node_snapshot::NodeSnapshot;
use crate::snapshot::log_file::LogFile;
use insitu_model::store::{CopyClass, NamedFile, SnapshotFile};
use insitu_query::time::Window;
use std::sync::atomic::Ordering;
use xxhash_rust::xxh3::Xxh3;

impl NodeSnapshot {
    pub fn describe_file(&self, file: &LogFile) -> SnapshotFile {
        let generation = &file.content.generation;
        let mut window = file.get_known_window(&self.shared.scan_cache);
        if file.get_unindexed_length() > 0 {
            window = window.unite(Window::at(generation.modified));
        }
        SnapshotFile {
            generation: generation.id,
            path: generation.path.to_string_lossy().into_owned(),
            stream_index: file.stream_index,
            length: generation.length,
            end_hash: (generation.get_end_mark())
                .filter(|_| !generation.is_binary)
                .map(|it| it.get_hash()),
            is_settled: file.content.is_settled,
            window,
            first_time: file.head.first_time,
            has_matches: file.has_matches.load(Ordering::Relaxed),
        }
    }
}

pub fn describe_names(file: &LogFile) -> NamedFile {
    NamedFile {
        generation: file.content.generation.id,
        inode: file.content.generation.get_file_id().1,
        path: file.get_path().into_owned(),
        stream_index: file.stream_index,
        stream_path: file.get_stream_path(),
        service: file.get_fields().service.clone(),
    }
}

/// See [`insitu_model::store::Snapshot::list_copy_classes`].
pub(in crate::query) fn get_copy_class(file: &LogFile) -> Option<CopyClass> {
    let path = file.get_stream().path.as_os_str().as_encoded_bytes();
    let mut hasher = Xxh3::new();
    for run in path.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()) {
        hasher.update(if run[0].is_ascii_digit() { b"0" } else { run });
    }
    file.content.source.has_copies.then(|| CopyClass {
        stream_index: file.stream_index,
        name_hash: hasher.digest(),
    })
}
