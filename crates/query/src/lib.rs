//! The query language, and the requests and results that every other crate exchanges. No I/O.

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
pub mod words;

pub use insitu_formats::{Level, Micros, Resolution, fingerprint_trace_id, normalize_trace_id};
