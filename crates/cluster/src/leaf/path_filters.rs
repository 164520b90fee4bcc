//! Keeps a rename from changing the matches of a `path:` filter between the requests of one result.

use super::Leaf;
use insitu_model::store::Snapshot;
use insitu_query::filter::{Filter, Target, Test};
use std::sync::Arc;

impl Leaf {
    pub(super) fn list_path_tests(&self) -> Vec<&Test> {
        let predicates = self
            .statement
            .list_filters()
            .into_iter()
            .flat_map(Filter::get_predicates);
        predicates
            .filter(|predicate| predicate.target == Target::Path)
            .map(|predicate| &predicate.test)
            .collect()
    }

    /// See [`insitu_model::request::Options::matches_live_paths`].
    pub(super) fn apply_live_paths(&self, snapshot: Arc<dyn Snapshot>) -> Arc<dyn Snapshot> {
        let tests = self.list_path_tests();
        if !self.request.options.matches_live_paths || tests.is_empty() {
            return snapshot;
        }
        let is_live_path_used = |path: &str, live_path: &str| {
            let matches_only = |path: &str, other: &str| {
                (tests.iter())
                    .any(|test| test.matches(path.as_bytes()) && !test.matches(other.as_bytes()))
            };
            matches_only(live_path, path) && !matches_only(path, live_path)
        };
        snapshot
            .apply_live_paths(&is_live_path_used)
            .unwrap_or(snapshot)
    }
}
