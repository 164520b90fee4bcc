//! Parses timestamps and converts them to UTC.

pub mod clock;
pub mod fast;
mod forms;
pub mod journal_queue;
pub mod layout;
mod repeated_hour;
pub mod resolution;
pub mod review;
pub mod suffix;
pub mod syslog_time;
pub mod timestamp;
