//! What a catalog lists, and where it keeps its state.

use crate::pattern::SourcePaths;
use insitu_formats::FormatConfig;
use serde::Deserialize;
use std::path::PathBuf;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CatalogConfig {
    pub sources: Vec<CatalogSource>,
    /// Holds decompression checkpoints and other facts that can be computed again.
    pub cache_directory: Option<PathBuf>,
    /// Holds the IDs, write times and access groups of the files. Without it, only `cache_directory` does.
    pub state_directory: Option<PathBuf>,
    /// Its files are listed only by a source that spells out its path, whichever links lead to them.
    pub private_directory: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CatalogSource {
    pub paths: SourcePaths,
    /// `None` is the default access group.
    pub group: Option<String>,
    /// Finds the timestamps in the bytes that two files share.
    pub format: FormatConfig,
    pub identity: IdentityOptions,
}

impl CatalogSource {
    pub fn new(paths: SourcePaths, group: Option<&str>) -> CatalogSource {
        CatalogSource {
            paths,
            group: group.map(str::to_owned),
            format: FormatConfig::default(),
            identity: IdentityOptions::default(),
        }
    }
}

/// The keys of a source that decide what the files themselves leave open.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct IdentityOptions {
    pub repeats: Option<Repeats>,
    /// Each change of a file makes it a new generation.
    pub overwrites: bool,
    /// The source states `group = "default"`.
    pub has_default_group: bool,
    /// Its directories include the systemd journals at any depth, which otherwise takes a path that names them.
    pub reads_all_journals: bool,
}

/// What a file is that starts with all the content of another.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Repeats {
    Copies,
    Runs,
}
