//! Which of the files that the nodes have listed are one file. In a poll, each of its readers returns its lines.

use super::returned_lines::FileKey;
use foldhash::HashMap;
use insitu_model::record::Summary;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct KnownFiles {
    /// By each identity that a file has had.
    readers: HashMap<u64, Vec<FileKey>>,
    /// The files of other nodes that have had a file's identity. It is that file, or one in a clone of its share.
    aliases: HashMap<FileKey, BTreeSet<FileKey>>,
}

impl KnownFiles {
    pub fn list_aliases(&self, key: &FileKey) -> impl Iterator<Item = &FileKey> + use<'_> {
        self.aliases.get(key).into_iter().flatten()
    }

    pub fn has_aliases(&self) -> bool {
        !self.aliases.is_empty()
    }

    pub fn add_listings(&mut self, summary: &Summary) {
        for (node, files) in &summary.files {
            for file in files {
                let key = (node.clone(), file.generation);
                let readers = self.readers.entry(file.identity).or_default();
                if readers.contains(&key) {
                    continue;
                }
                for other in readers.iter().filter(|other| other.0 != *node) {
                    for (key, alias) in [(&key, other), (other, &key)] {
                        (self.aliases.entry(key.clone()).or_default()).insert(alias.clone());
                    }
                }
                readers.push(key);
            }
        }
    }
}
