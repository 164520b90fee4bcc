//! What queries keep in memory for later queries. No cache changes an answer.

pub mod id_rows;
pub mod recent;
pub mod scans;
pub mod tails;
pub mod tuples;
