//! What a catalog lists, and where it keeps its state.

use crate::pattern::SourcePaths;
use std::path::PathBuf;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CatalogConfig {
    /// Each with its access group, or `None` for the default one.
    pub sources: Vec<(SourcePaths, Option<String>)>,
    /// Holds decompression checkpoints and other facts that can be computed again.
    pub cache_directory: Option<PathBuf>,
    /// Holds the IDs, write times and access groups of the files. Without it, only `cache_directory` does.
    pub state_directory: Option<PathBuf>,
    /// Its files are listed only by a source that spells out its path, whichever links lead to them.
    pub private_directory: Option<PathBuf>,
}
