//! One node's index and its answers to queries. Knows nothing of the network.

mod config;
mod content;
mod index;
mod indexer;
mod layout;
mod pool;
mod query;
mod source;
mod store;
mod survey;

pub use config::{IndexConfig, OpenError, SourceConfig, StoreConfig};
pub use insitu_logfiles::SourcePaths;
pub use source::Source;
pub use store::open_store;
