//! Collects an event's fields, and decides which supply the canonical ones.

pub mod canonical;
pub mod conventions;
mod foreign_ids;
pub mod meaning;
pub mod name_table;
mod own_ids;
pub mod predicted;
pub mod prevalent;
pub mod rank;
pub mod record;
mod resolve;
