//! The semantics of a *stream*: one log file with its rotated predecessors, the *generations*. Does no I/O.
//!
//! - [`order`] sorts the generations, and tells where file position orders their events and where it does not.
//! - [`continuation`] tells whether the first lines of a generation belong to the last event of its predecessor.
//! - [`write_history`] records when a generation grew, which dates the events that have no timestamp.
//!
//! `insitu-logfiles` supplies what names and metadata say, and `insitu-storage` supplies the timestamps.

#![warn(missing_docs)]

pub mod continuation;
pub mod order;
pub mod write_history;

/// Microseconds: since the Unix epoch for a time, or the length of a duration.
type Micros = i64;

const SECOND: Micros = 1_000_000;
const MINUTE: Micros = 60 * SECOND;
