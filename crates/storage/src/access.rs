//! Limits a listing to the files of a user's access groups.

use crate::config::{OpenError, SourceConfig};
use foldhash::HashSet;
use insitu_logfiles::{Catalog, Listing, Stream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The group of a file that no source with a named group matches.
const DEFAULT_GROUP: &str = "default";

pub struct AccessGroups {
    /// By source.
    source_groups: Vec<Option<String>>,
    /// Each named group, with a catalog of its sources alone. A file has its groups whichever source reads it.
    catalogs: Vec<(String, Catalog)>,
}

/// A file is the same under any of its links.
#[derive(Clone, PartialEq, Eq, Hash)]
enum FileKey {
    Path(PathBuf),
    Inode { device: u64, inode: u64 },
}

fn list_keys(path: &Path) -> impl Iterator<Item = FileKey> + use<> {
    let inode = std::fs::metadata(path).ok().map(|metadata| FileKey::Inode {
        device: metadata.dev(),
        inode: metadata.ino(),
    });
    inode.into_iter().chain([FileKey::Path(path.to_owned())])
}

fn list_stream_paths(stream: &Stream) -> impl Iterator<Item = &Path> {
    let generations = stream.generations.iter();
    (generations.map(|generation| generation.path.as_path())).chain([stream.path.as_path()])
}

impl AccessGroups {
    pub fn new(sources: &[SourceConfig]) -> Result<AccessGroups, OpenError> {
        let source_groups = Vec::from_iter(sources.iter().map(|source| source.group.clone()));
        let names = std::collections::BTreeSet::from_iter(source_groups.iter().flatten());
        let create_catalog = |name: &String| {
            let members = sources
                .iter()
                .filter(|source| source.group.as_ref() == Some(name));
            let catalog = Catalog::new(members.map(|source| source.paths.clone()).collect(), None);
            Ok((
                name.clone(),
                catalog.map_err(|error| OpenError(error.to_string()))?,
            ))
        };
        Ok(AccessGroups {
            catalogs: names
                .into_iter()
                .map(create_catalog)
                .collect::<Result<_, _>>()?,
            source_groups,
        })
    }

    /// The part of the result of `list_all` that a user of `groups` may read. The groups' files are listed before
    /// and after it, so that a rotation in between takes no file out of its group.
    pub fn list_allowed(&self, groups: &[String], list_all: impl FnOnce() -> Listing) -> Listing {
        let mut allowed = HashSet::default();
        let mut denied = HashSet::default();
        let mut add_group_files = || {
            for (name, catalog) in &self.catalogs {
                let listing = catalog.list();
                let paths = (listing.streams.iter().flat_map(list_stream_paths))
                    .chain(
                        listing
                            .problems
                            .iter()
                            .map(|problem| problem.path.as_path()),
                    )
                    .chain(listing.skipped.iter().map(|file| file.path.as_path()));
                let keys = if groups.contains(name) {
                    &mut allowed
                } else {
                    &mut denied
                };
                keys.extend(paths.flat_map(list_keys));
            }
        };
        add_group_files();
        let mut listing = list_all();
        add_group_files();
        let has_default_group = groups.iter().any(|group| group == DEFAULT_GROUP);
        let is_allowed = |paths: &mut dyn Iterator<Item = &Path>| {
            let keys = Vec::from_iter(paths.flat_map(list_keys));
            let has_key = |set: &HashSet<FileKey>| keys.iter().any(|key| set.contains(key));
            !has_key(&denied) && (has_default_group || has_key(&allowed))
        };
        listing.streams.retain(|stream| {
            let source_group = self.source_groups[stream.source_index].as_ref();
            source_group.is_none_or(|group| groups.contains(group))
                && is_allowed(&mut list_stream_paths(stream))
        });
        listing
            .problems
            .retain(|problem| is_allowed(&mut [problem.path.as_path()].into_iter()));
        listing
            .skipped
            .retain(|file| is_allowed(&mut [file.path.as_path()].into_iter()));
        listing
    }
}
