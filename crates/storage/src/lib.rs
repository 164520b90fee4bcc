//! One node's index and its answers to queries. Knows nothing of the network.
//!
//! [`open_store`] returns a [`LogStore`](insitu_model::store::LogStore). The data takes this way:
//!
//! - `content` reads the bytes and events of one generation of a log.
//! - `indexer` builds and merges the segments of [`insitu_index`] in the background, within a disk budget.
//! - `snapshot` splits each listed file into the parts that segments cover and the parts that they do not. It
//!   orders the files of a stream, joins events that a rotation has split, and dates undated events.
//! - `query` decides a filter once per shape, reads the log only where that leaves it unknown, and scans the
//!   parts without an index. If those are long, it waits for the indexer instead.
//! - `cache` keeps the times and frame boundaries of scanned parts, and indexes the newest events in memory.
//!
//! `saved` is a separate store, of the events in a saved result.
//!
//! Invariant: the index changes the cost of an answer and never the answer. Whatever is absent, stale, corrupt
//! or left out of it is read from the log. A preview may skip archives, which its report lists as `assumed`.

mod cache;
mod config;
mod content;
mod indexer;
mod pod_labels;
mod pool;
mod query;
mod saved;
mod shared;
mod snapshot;
mod source;
mod store;

pub use config::{AgentDirectories, IndexConfig, OpenError, SourceConfig, StoreConfig};
pub use insitu_logfiles::SourcePaths;
pub use insitu_scheduler::{Scheduler, start_wait};
pub use pod_labels::{Pod, PodLabels, Pods};
pub use saved::{SavedNode, SavedStore};
pub use source::Source;
pub use store::{Store, open_store};
