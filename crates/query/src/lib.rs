//! The query language. It opens no file or socket.
//!
//! [`syntax`] parses text into a [`filter`], which tests one event, or a [`pattern`], which tests one trace.
//! [`words`] and [`number`] define what a word and a number are, for filters and the index alike.
//! [`ids`] has the fields that group events into traces, and [`extract`] those that a query takes from messages.
//! [`label`] has the labels of Loki's API.
//! [`time`] has time ranges, and times and durations as text.

pub mod duration;
pub mod extract;
pub mod filter;
pub mod ids;
pub mod label;
pub mod lazy_regex;
pub mod names;
pub mod number;
pub mod pattern;
pub mod syntax;
pub mod time;
pub mod words;

pub use insitu_formats::{
    Dating, JournalQueue, Level, Micros, RecordSummary, RequestTiming, Resolution, TimeBounds,
    fingerprint_trace_id, normalize_trace_id,
};
