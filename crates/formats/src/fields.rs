//! Collects an event's fields, and decides which supply the canonical ones.

pub mod canonical;
pub mod name_table;
pub mod names;
pub mod predicted;
pub mod record;
