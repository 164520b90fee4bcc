//! What the nodes have listed of their files: which are one file, and which were deleted.

use super::list_lost_nodes;
use super::returned_lines::FileKey;
use foldhash::{HashMap, HashSet};
use insitu_model::record::{Status, Summary};
use insitu_query::Micros;
use insitu_query::time::{MINUTE, Window};
use std::collections::{BTreeMap, BTreeSet};

struct KnownFile {
    identity: u64,
    window: Window,
    path_hash: u64,
    /// The files at whose path it has appeared, until a sweep shows that they were only rotated.
    replaced_generations: Vec<u64>,
    length: Option<u64>,
    /// As of the last sweep.
    swept_length: Option<u64>,
}

#[derive(Default)]
pub struct KnownFiles {
    /// By node and generation.
    files: HashMap<String, HashMap<u64, KnownFile>>,
    /// The keys of `files`, by their latest identity.
    readers: HashMap<u64, BTreeSet<FileKey>>,
    /// The files of other nodes that have had a file's identity. It is that file, or one in a clone of its share.
    aliases: HashMap<FileKey, BTreeSet<FileKey>>,
    /// By node, the times at which a deletion may have cancelled a late line in the counts.
    pub unchecked_windows: BTreeMap<String, Window>,
}

impl KnownFiles {
    pub fn list_aliases(&self, key: &FileKey) -> impl Iterator<Item = &FileKey> + use<'_> {
        self.aliases.get(key).into_iter().flatten()
    }

    /// Whether the file may have the lines of an earlier one under new IDs, as after `sed -i`.
    pub fn may_be_edited_copy(&self, (node, generation): &FileKey) -> bool {
        let file = self.files.get(node).and_then(|files| files.get(generation));
        file.is_none_or(|file| !file.replaced_generations.is_empty())
    }

    /// As of the last listing that had the file.
    pub fn get_length(&self, (node, generation): &FileKey) -> Option<u64> {
        self.files.get(node)?.get(generation)?.length
    }

    /// The time of the file's first event, whether or not that matches.
    pub fn get_start_time(&self, (node, generation): &FileKey) -> Option<Micros> {
        Some(self.files.get(node)?.get(generation)?.window.since)
    }

    pub fn add_listings(&mut self, summary: &Summary) {
        for (node, files) in summary.files.iter().filter(|(_, files)| !files.is_empty()) {
            let known_files = self.files.entry(node.clone()).or_default();
            let mut known_paths: HashMap<u64, Vec<u64>> = HashMap::default();
            for (&generation, file) in &*known_files {
                known_paths
                    .entry(file.path_hash)
                    .or_default()
                    .push(generation);
            }
            for file in files {
                let known = known_files.entry(file.generation).or_insert(KnownFile {
                    identity: file.identity,
                    window: file.window,
                    length: None,
                    swept_length: Some(0),
                    path_hash: file.path_hash,
                    replaced_generations: known_paths.remove(&file.path_hash).unwrap_or_default(),
                });
                (known.path_hash, known.length) = (file.path_hash, file.length);
                (known.identity, known.window) = (file.identity, known.window.unite(file.window));
                let key = (node.clone(), file.generation);
                let readers = self.readers.entry(file.identity).or_default();
                if !readers.insert(key.clone()) {
                    continue;
                }
                for other in readers.iter().filter(|other| other.0 != *node) {
                    self.aliases
                        .entry(key.clone())
                        .or_default()
                        .insert(other.clone());
                    self.aliases
                        .entry(other.clone())
                        .or_default()
                        .insert(key.clone());
                }
            }
        }
    }

    /// Forgets the files that `summary`, which is of the whole window and has been added, no longer lists.
    pub fn remove_deleted_files(&mut self, summary: &Summary) {
        let lost_nodes = list_lost_nodes(&summary.coverage);
        for (node, files) in &summary.files {
            let is_whole = summary.status <= Status::Partial && !lost_nodes.contains(node);
            let Some(known_files) = self.files.get_mut(node).filter(|_| is_whole) else {
                continue;
            };
            // A line that was written before the last sweep has changed that one's count.
            let mut grown_starts = Vec::new();
            for file in files {
                if let Some(known) = known_files.get_mut(&file.generation)
                    && std::mem::replace(&mut known.swept_length, file.length) != file.length
                {
                    grown_starts.push(file.window.since);
                }
            }
            let generations = HashSet::from_iter(files.iter().map(|file| file.generation));
            for file in known_files.values_mut() {
                (file.replaced_generations).retain(|generation| !generations.contains(generation));
            }
            let deleted = known_files.extract_if(|generation, _| !generations.contains(generation));
            if let Some(window) = deleted.map(|(_, file)| file.window).reduce(Window::unite)
                && let Some(since) = grown_starts.into_iter().min()
            {
                // Lines cancel within a minute.
                let mut window = window.widen(MINUTE, MINUTE);
                window.since = window.since.max(since);
                if window.since < window.until {
                    let unchecked = self.unchecked_windows.entry(node.clone()).or_insert(window);
                    *unchecked = unchecked.unite(window);
                }
            }
        }
        self.readers.retain(|identity, readers| {
            readers.retain(|(node, generation)| {
                (self.files[node].get(generation)).is_some_and(|file| file.identity == *identity)
            });
            !readers.is_empty()
        });
    }
}
