//! The long-lived state of one node.

use crate::config::{OpenError, StoreConfig};
use crate::pool::Pool;
use crate::query::NodeSnapshot;
use crate::source::Source;
use crate::survey::Surveys;
use insitu_logfiles::Catalog;
use insitu_query::store::{LogStore, Snapshot, StoreStatus, Work};
use std::sync::Arc;

/// What queries and the indexer share.
pub struct Shared {
    pub node: String,
    pub fingerprint_seed: u64,
    pub sources: Vec<Arc<Source>>,
    pub catalog: Catalog,
    pub surveys: Surveys,
    pub pool: Pool,
}

struct Store {
    shared: Arc<Shared>,
}

/// Validates `config` and starts the background indexer, which stops when the store is dropped.
pub fn open_store(config: StoreConfig) -> Result<Arc<dyn LogStore>, OpenError> {
    let sources = config.sources.iter().map(|source| Source::new(&config, source).map(Arc::new));
    let paths = config.sources.iter().map(|source| source.paths.clone()).collect();
    let shared = Arc::new(Shared {
        node: config.node.clone(),
        fingerprint_seed: config.fingerprint_seed,
        sources: sources.collect::<Result<_, _>>()?,
        catalog: Catalog::new(paths, None).map_err(|error| OpenError(error.to_string()))?,
        surveys: Surveys::default(),
        pool: Pool::new("scan", config.scan_thread_count)?,
    });
    Ok(Arc::new(Store { shared }))
}

impl LogStore for Store {
    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        Arc::new(NodeSnapshot::open(self.shared.clone(), work))
    }

    fn get_status(&self) -> StoreStatus {
        NodeSnapshot::open(self.shared.clone(), Arc::default()).get_status()
    }
}
