//! Tests of the query language through its public interface.

mod filter;
mod syntax;
mod time;
