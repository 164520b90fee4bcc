//! The requests and results that the other crates exchange. It opens no file or socket.
//!
//! - **Contracts.** A client sends a [`request`], and gets back [`record`]s that end with their [`coverage`].
//!   [`store`] is what the cluster asks of one node's logs, and [`links`] the part of that about IDs.
//!   [`facts`] is what its tuples carry, and [`follow`] has a follower's polls and cursors.
//!   [`varint`] encodes integers for the index and the join.
//! - **Results.** [`timeline`] stitches a trace's lines, and [`aggregate`] merges counts and percentiles.
//!   [`causes`] groups messages by template, and ranks differences.
//!   [`ndjson`] writes and reads records, and [`display`] extracts an event's readable text.

pub mod aggregate;
pub mod causes;
pub mod coverage;
pub mod csv;
pub mod display;
pub mod facts;
pub mod follow;
pub mod graph;
pub mod late_lines;
pub mod links;
pub mod ndjson;
pub mod problems;
pub mod record;
mod record_size;
pub mod request;
pub mod run_tuples;
pub mod sample;
pub mod shares;
pub mod store;
pub mod timeline;
pub mod varint;
