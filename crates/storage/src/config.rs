//! What [`open_store`](crate::open_store) needs to know.

use crate::pod_labels::PodLabels;
use insitu_formats::FormatConfig;
use insitu_logfiles::{CatalogSource, IdentityOptions, SourcePaths};
use insitu_scheduler::Scheduler;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub node: String,
    pub labels: BTreeMap<String, String>,
    pub sources: Vec<SourceConfig>,
    pub fingerprint_seed: u64,
    /// `None` answers by scanning alone.
    pub index: Option<IndexConfig>,
    /// Runs the indexer, and the further threads of a call.
    pub scheduler: Scheduler,
}

#[derive(Clone, Debug)]
pub struct SourceConfig {
    pub paths: SourcePaths,
    pub service: Option<String>,
    pub path_pattern: Option<String>,
    pub format: FormatConfig,
    /// False if no record of its files is also in another file of the node.
    pub has_copies: bool,
    /// `None` is the default access group.
    pub group: Option<String>,
    pub identity: IdentityOptions,
}

impl SourceConfig {
    pub fn to_catalog_source(&self) -> CatalogSource {
        CatalogSource {
            paths: self.paths.clone(),
            group: self.group.clone(),
            format: self.format.clone(),
            identity: self.identity,
        }
    }
}

#[derive(Clone, Debug)]
pub struct IndexConfig {
    pub directory: PathBuf,
    pub max_bytes: u64,
    /// The indexer writes nothing while the disk has less free space.
    pub min_free_bytes: u64,
    /// `None` backfills as fast as its low priority allows.
    pub backfill_bytes_per_second: Option<u64>,
}

/// The directories of an agent besides its index, and what it knows of the pods' directories.
#[derive(Clone, Debug, Default)]
pub struct AgentDirectories {
    /// Only a source that spells out this path reads the files in it.
    pub private: Option<PathBuf>,
    /// Keeps what cannot be read from the logs again, such as write times. Without it, only the index does.
    pub file_state: Option<PathBuf>,
    /// `None` unless the agent asks a Kubernetes API server.
    pub pod_labels: Option<Arc<PodLabels>>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OpenError(pub(crate) String);
