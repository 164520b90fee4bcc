//! Parses timestamps and converts them to UTC.

pub mod buffered_request;
pub mod clock;
pub mod fast;
mod forms;
pub mod journal_queue;
pub mod layout;
mod repeated_hour;
pub mod request_start;
pub mod request_timing;
pub mod resolution;
pub mod review;
pub mod suffix;
pub mod syslog_time;
pub mod tai;
pub mod timestamp;
