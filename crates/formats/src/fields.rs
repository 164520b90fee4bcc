//! Collects an event's fields, and decides which supply the canonical ones.

pub mod added;
pub mod canonical;
pub mod conventions;
mod id_choice;
pub mod id_slot;
mod level_choice;
pub mod meaning;
mod name_choice;
pub mod name_table;
pub mod predicted;
pub mod prevalent;
pub mod rank;
pub mod record;
mod resolve;
