//! Finds events and pairs of IDs by ID, for the joins of a trace query.

pub mod lookup;
pub mod pairs;
mod steps;
pub mod traces;
