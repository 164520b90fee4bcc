//! Counts the queries of one coordinator that may receive a page of results for which no memory is reserved.
//!
//! A page's size is known only once it has arrived, so these queries divide a fixed amount. A query that only waits
//! for a few nodes reserves what it has received instead, and shrinks no other query's pages.

use std::sync::Arc;

const QUERIES_WITH_FULL_PAGES: usize = 3;

#[derive(Default)]
pub(crate) struct PageShares(Arc<()>);

/// Counts one query until it is dropped.
pub(crate) struct PageShare(Arc<()>);

impl PageShares {
    pub fn take_share(&self) -> PageShare {
        PageShare(self.0.clone())
    }
}

impl PageShare {
    /// What the usual page sizes are divided by.
    pub fn get_divisor(&self) -> usize {
        (Arc::strong_count(&self.0) - 1).div_ceil(QUERIES_WITH_FULL_PAGES)
    }
}
