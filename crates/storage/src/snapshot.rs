//! The node's files at one moment: their order, the parts that the index covers, and the logs that were deleted.

pub mod deleted_logs;
pub mod file_layout;
pub mod layout;
pub mod layout_cache;
pub mod listed_lengths;
pub mod listing_history;
pub mod log_file;
pub mod stream;
pub mod write_watches;
