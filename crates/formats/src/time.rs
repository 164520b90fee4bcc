//! Parses timestamps and converts them to UTC.

pub mod clock;
mod forms;
mod iso;
pub mod suffix;
pub mod timestamp;
