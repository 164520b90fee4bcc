//! The query language, and the requests and results that every other crate exchanges. It opens no file or socket.
//!
//! - **Language.** [`syntax`] parses text into a [`filter`], which tests one event, or a [`pattern`], which tests
//!   one trace. [`words`] and [`number`] define what a word and a number are, for filters and the index alike.
//! - **Contracts.** A client sends a [`request`], and gets back [`record`]s that end with their [`coverage`].
//!   [`store`] is what the cluster asks of one node's logs. [`varint`] encodes integers for the index and the join.
//! - **Results.** [`timeline`] stitches a trace's lines, and [`aggregate`] merges counts and percentiles.
//!   [`ndjson`] writes and reads records, and [`display`] extracts an event's readable text.

pub mod aggregate;
pub mod coverage;
pub mod display;
pub mod filter;
pub mod ndjson;
pub mod number;
pub mod pattern;
pub mod record;
pub mod request;
pub mod store;
pub mod syntax;
pub mod time;
pub mod timeline;
pub mod varint;
pub mod words;

pub use insitu_formats::{Level, Micros, Resolution, fingerprint_trace_id, normalize_trace_id};
