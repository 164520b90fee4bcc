//! The parsers of lines that name their fields.

pub mod delimited;
pub mod delimiters;
pub mod journal;
pub mod journal_json;
pub mod json;
pub mod json_scanner;
pub mod logfmt;
pub mod ltsv;
mod nesting;
pub mod otlp;
pub mod quoted_object;
mod sparse_array;
