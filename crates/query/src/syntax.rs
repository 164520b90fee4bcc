//! Query text to filters and patterns.

use crate::filter::Filter;
use crate::pattern::Pattern;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} at byte {position}")]
pub struct SyntaxError {
    pub position: usize,
    pub message: String,
}

pub fn parse_filter(_text: &str) -> Result<Filter, SyntaxError> {
    todo!()
}

pub fn parse_pattern(_text: &str) -> Result<Pattern, SyntaxError> {
    todo!()
}
