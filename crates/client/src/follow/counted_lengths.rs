//! The lengths of the files when their left-out lines were counted. No line beyond them is left out.

use super::known_files::KnownFiles;
use super::returned_lines::{FileKey, get_file_key};
use foldhash::{HashMap, HashSet};
use insitu_model::record::{Line, Summary};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct CountedLengths {
    /// The nodes that have listed their files in each count. Their other files had no match.
    nodes: BTreeSet<String>,
    lengths: HashMap<FileKey, u64>,
    matching_files: HashSet<FileKey>,
}

impl CountedLengths {
    /// For the counts of `nodes`.
    pub fn new(nodes: BTreeSet<String>) -> CountedLengths {
        CountedLengths {
            nodes,
            ..CountedLengths::default()
        }
    }

    /// Adds the files of the count with `summary`.
    pub fn add_listings(&mut self, summary: &Summary) {
        let previous_nodes = std::mem::take(&mut self.nodes);
        for (node, files) in
            (summary.files.iter()).filter(|(node, _)| previous_nodes.contains(node))
        {
            self.nodes.insert(node.clone());
            for file in files {
                let key = (node.clone(), file.generation);
                self.matching_files
                    .extend(file.has_matches.then(|| key.clone()));
                self.lengths.insert(key, file.length.unwrap_or(u64::MAX));
            }
        }
    }

    /// `other` is of other nodes.
    pub fn add_nodes(&mut self, other: CountedLengths) {
        self.nodes.extend(other.nodes);
        self.lengths.extend(other.lengths);
        self.matching_files.extend(other.matching_files);
    }

    /// Whether `line` was written after the count. `None` if only the counts can tell.
    pub fn is_late(&self, line: &Line, known_files: &KnownFiles) -> Option<bool> {
        let (key, offset) = (get_file_key(line), line.key.id.offset);
        let own_length = self.lengths.get(&key);
        let alias_lengths = known_files
            .list_aliases(&key)
            .filter_map(|alias| self.lengths.get(alias));
        let end = offset + line.content.get_text().len() as u64;
        // The lines of a shared file may have been counted earlier, under another node.
        match (own_length, alias_lengths.min()) {
            (_, Some(length)) => Some(end > *length.min(own_length.unwrap_or(length))),
            (Some(&length), None) => (end < length || offset >= length).then_some(offset >= length),
            (None, None) => (self.nodes.contains(&key.0) && !known_files.may_be_edited_copy(&key))
                .then_some(true),
        }
    }

    /// The nodes that have counted a file which another node reads, and has listed in `earlier`.
    pub fn list_recounting_nodes(
        &self,
        earlier: &CountedLengths,
        known_files: &KnownFiles,
    ) -> BTreeSet<String> {
        let is_recounted = |key: &&FileKey| {
            known_files
                .list_aliases(key)
                .any(|alias| earlier.lengths.contains_key(alias))
        };
        self.matching_files
            .iter()
            .filter(is_recounted)
            .map(|(node, _)| node.clone())
            .collect()
    }

    /// Whether two nodes have each counted one file, as when its owner was missing at the start.
    pub fn has_repeated_file(&self, known_files: &KnownFiles) -> bool {
        let mut aliases = self
            .matching_files
            .iter()
            .flat_map(|key| known_files.list_aliases(key));
        aliases.any(|alias| self.matching_files.contains(alias))
    }
}
