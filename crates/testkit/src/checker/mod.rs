//! The promise checker. It needs no shared file system and no connection between its parts.
//!
//! 1. A [`Schedule`] derives every log line of every node from a seed.
//! 2. On each node, [`run_writer`] writes that node's lines, rotates its files, and keeps a [`Journal`] of
//!    which lines reached the disk when.
//! 3. [`run_load`] sends random [`Request`]s and keeps a [`Record`] of each answer.
//! 4. Afterwards, [`Evidence`] checks each record against the promises. For one request, an event is
//!    *required* if it was on disk before the request and the answer claims to cover it, and *allowed* if
//!    it may have been on disk before the answer ended. A right answer lies between those two sets.

mod coverage;
mod evidence;
mod journal;
mod lines;
mod load;
mod matcher;
mod record;
mod report;
mod request;
mod schedule;
mod traces;
mod writer;

pub use evidence::{Evidence, Promise, Violation};
pub use journal::Journal;
pub use load::{LoadOptions, run_load};
pub use record::{Record, read_records};
pub use report::Report;
pub use request::{Probe, Request};
pub use schedule::Schedule;
pub use writer::{WriterOptions, run_writer};
