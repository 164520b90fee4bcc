//! Reads what the rules of `insitu-streams` need from a stream's files, and applies those rules.

pub mod ambiguous_times;
pub mod assumed_dates;
pub mod assumed_years;
pub mod boundaries;
pub mod continuation;
pub mod next_timestamp;
pub mod order;
pub mod repeated_hour;
pub mod split_line;
pub mod tail;
pub mod undated;
pub mod zone_check;
