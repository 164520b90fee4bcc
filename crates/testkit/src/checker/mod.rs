//! The promise checker. It needs no shared file system and no connection between its parts.
//!
//! 1. A [`Schedule`] derives every log line of every node from a seed.
//! 2. On each node, [`run_writer`] writes that node's lines, rotates its files, and keeps a [`Journal`] of
//!    which lines reached the disk when.
//! 3. [`run_load`] sends random [`Request`]s and keeps a [`Record`] of each answer.
//! 4. Afterwards, [`Evidence`] tells the [`crate::oracle`] which events were on disk before each request, and
//!    which may have been when its answer ended.

mod evidence;
mod journal;
mod load;
mod record;
mod report;
mod request;
mod schedule;
mod writer;

pub use crate::oracle::{Promise, Violation};
pub use evidence::Evidence;
pub use journal::Journal;
pub use load::{LoadOptions, run_load};
pub use record::{Record, read_records};
pub use report::Report;
pub use request::{Probe, Request};
pub use schedule::Schedule;
pub use writer::{WriterOptions, run_writer};
