//! One node's index and its answers to queries. Knows nothing of the network.
//!
//! [`open_store`] returns a [`LogStore`](insitu_model::store::LogStore). The data takes this way:
//!
//! - `content` reads the bytes and events of one generation of a log, and `boundary` finds where a parse
//!   can start inside it.
//! - `index` is the file format. A *segment* covers ranges of any number of generations, in *blocks* of about
//!   1 MB with one *row* per event. A row's *shape* is a *template* for each of its fields.
//! - `indexer` builds and merges segments in the background, within a disk budget.
//! - `layout` splits each listed file into the parts that segments cover and the parts that they do not.
//! - `stream` orders the files of a stream, joins events that a rotation has split, and dates undated events.
//! - `query` decides a filter once per shape, reads the log only where that leaves it unknown, and scans the
//!   parts without an index, for which `scan_cache` stores times and frame boundaries. If those are long, it
//!   waits for the indexer instead.
//! - `tail_cache` indexes the newest events of live files in memory.
//!
//! Invariant: the index changes the cost of an answer and never the answer. Whatever is absent, stale, corrupt
//! or left out of it is read from the log. A preview may skip archives, which its report lists as `assumed`.

mod boundary;
mod config;
mod content;
mod deleted_logs;
mod id_row_cache;
mod indexer;
mod layout;
mod located;
mod long_frames;
mod pool;
mod query;
mod recent_cache;
mod scan_cache;
mod source;
mod store;
mod stream;
mod tail_cache;
mod tuple_cache;

pub use config::{AgentDirectories, IndexConfig, OpenError, SourceConfig, StoreConfig};
pub use insitu_logfiles::SourcePaths;
pub use insitu_scheduler::{Scheduler, start_wait};
pub use source::Source;
pub use store::{Store, open_store};
