//! The data path of a pattern query: tuple batches, ID sets, and pattern evaluation under clock skew. No I/O.
