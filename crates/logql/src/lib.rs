//! LogQL, the query language of Grafana Loki, translated into insitu's requests. docs/guide/grafana.md has the subset.
//!
//! [`syntax`] parses a query. A [`Selection`] is the filter of a log query with its labels, and turns the lines that the
//! filter finds into Loki's entries. [`metrics`] plans the aggregates of a metric query, and computes its series from
//! their rows. Agents apply every filter: nothing here drops a line. What a filter cannot express is an [`Error`].

pub mod metrics;
mod re2;
mod selection;
pub mod syntax;

pub use selection::{Entry, EntryTooLarge, LineLabels, Selection, StreamLabels};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("parse error at line {line}, col {column}: {message}")]
    Syntax {
        line: usize,
        column: usize,
        message: String,
    },
    /// Valid LogQL, which insitu could not answer as Loki does.
    #[error("insitu does not support {0}")]
    Unsupported(String),
    #[error("{0}")]
    Invalid(String),
}

pub type Result<T> = std::result::Result<T, Error>;

fn refuse<T>(feature: impl Into<String>) -> Result<T> {
    Err(Error::Unsupported(feature.into()))
}
