//! The queries that `cancel` has ended. A client whose output is blocked misses the summary, and tries to resume.

use parking_lot::Mutex;
use std::collections::VecDeque;

const MAX_QUERY_COUNT: usize = 4_096;

/// Their IDs, newest first.
#[derive(Default)]
pub(crate) struct CancelledQueries(Mutex<VecDeque<u64>>);

impl CancelledQueries {
    pub fn insert(&self, query_id: u64) {
        let mut query_ids = self.0.lock();
        query_ids.truncate(MAX_QUERY_COUNT - 1);
        query_ids.push_front(query_id);
    }

    pub fn contains(&self, query_id: u64) -> bool {
        self.0.lock().contains(&query_id)
    }
}
