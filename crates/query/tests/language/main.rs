//! Tests of the query language through its public interface.

mod filter;
mod spellings;
mod syntax;
mod time;
