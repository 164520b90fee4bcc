//! Checks insitu from outside, through its command line and NDJSON output alone.
//!
//! - [`LocalCluster`] runs `insitu local` and kills, pauses and restarts its agents.
//! - [`Client`] sends a [`Query`] with the CLI and parses the [`Answer`].
//! - The [`oracle`] checks an answer against exactly the events in the ranges that it claims.
//! - [`Reference`] gives the oracle those events, from a log writer's own record or from files.
//! - [`random`] draws logs and queries.
//! - [`checker`] records a live cluster under faults and checks the record against each promise.

pub mod answer;
pub mod checker;
mod client;
mod cluster;
mod damage;
mod fuse;
mod journald;
mod linking;
pub mod oracle;
mod query;
pub mod random;
pub mod reference;
mod rotation;
mod scripted;
mod skip;
pub mod time;

pub use answer::Answer;
pub use client::{Client, Output};
pub use cluster::{LocalCluster, wait_until};
pub use damage::damage_files;
pub use fuse::FuseMirror;
pub use journald::{JournalEntry, Journald, parse_journal_entries, run_journalctl};
pub use linking::Linking;
pub use query::{Grouping, Operation, Query};
pub use reference::{Expected, Reference};
pub use scripted::ScriptedLogs;
pub use skip::skip_test;
