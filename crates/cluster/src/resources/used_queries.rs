//! The signed queries that this node has served, which must not start a session again.
//!
//! Every node receives the user's signed query. Without this record, any of them could send it to the others
//! until it expires, and read the answers.

use insitu_query::Micros;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// About 2 MB. A user must send over 100 queries a second to reach it before they expire.
const MAX_QUERIES_PER_USER: usize = 1 << 16;

/// The expiry of a signed query, and its ID.
pub(crate) type QueryKey = (Micros, u64);

/// By user, because expiries are on the user's clock, and one user's load must not affect another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UsedQueries(BTreeMap<String, UserQueries>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct UserQueries {
    keys: BTreeSet<QueryKey>,
    /// The last key that was evicted at the limit. It and all lower keys count as used.
    evicted_key: Option<QueryKey>,
}

impl UsedQueries {
    pub fn contains(&self, user: &str, key: QueryKey) -> bool {
        self.0
            .get(user)
            .is_some_and(|queries| Some(key) <= queries.evicted_key || queries.keys.contains(&key))
    }

    /// Also removes the queries that have expired by `now`, which the signature check refuses.
    pub fn insert(&mut self, user: &str, key: QueryKey, now: Micros) {
        self.0.retain(|_, queries| {
            while queries
                .keys
                .first()
                .is_some_and(|&(expiry, _)| expiry < now)
            {
                queries.keys.pop_first();
            }
            !queries.keys.is_empty()
        });
        let queries = self.0.entry(user.to_owned()).or_default();
        queries.keys.insert(key);
        if queries.keys.len() > MAX_QUERIES_PER_USER {
            queries.evicted_key = queries.evicted_key.max(queries.keys.pop_first());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_stays_used_beyond_the_limit_until_it_expires() {
        let (mut used, count) = (UsedQueries::default(), 2 * MAX_QUERIES_PER_USER as Micros);
        (0..count).for_each(|expiry| used.insert("alice", (expiry, 7), 0));
        assert_eq!(used.0["alice"].keys.len(), MAX_QUERIES_PER_USER);
        assert!((0..count).all(|expiry| used.contains("alice", (expiry, 7))));
        assert!(!used.contains("alice", (count - 1, 8)) && !used.contains("bob", (0, 7)));

        used.insert("bob", (count, 7), count);
        assert_eq!(Vec::from_iter(used.0.keys()), ["bob"]);
    }
}
