//! Parses timestamps and converts them to UTC.

pub mod clock;
mod fast;
mod forms;
pub mod suffix;
pub mod timestamp;
