//! Checks insitu from outside, through its command line and NDJSON output alone.
//!
//! - [`LocalCluster`] runs `insitu local` and kills, pauses and restarts its agents.
//! - [`Client`] sends a [`Query`] with the CLI and parses the [`Answer`].
//! - [`Reference`] answers the same query by reading every file in one process. It shares only the line
//!   parser with the engine. [`Expected::check`] compares the two results.
//! - [`random`] draws logs and queries for that comparison.
//! - [`checker`] records a live cluster under faults and checks the record against each promise.

pub mod answer;
pub mod checker;
mod client;
mod cluster;
mod compare;
mod damage;
mod query;
pub mod random;
pub mod reference;
mod rotation;
pub mod time;

pub use answer::Answer;
pub use client::{Client, Output};
pub use cluster::{LocalCluster, wait_until};
pub use damage::damage_files;
pub use query::{Grouping, Operation, Query};
pub use reference::{Expected, Reference};
