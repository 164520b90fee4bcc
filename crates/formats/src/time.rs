//! Parses timestamps and converts them to UTC.

pub mod clock;
pub mod fast;
mod forms;
pub mod layout;
pub mod suffix;
pub mod timestamp;
