//! Keeps a rename from changing the matches of a `path:` filter between the requests of one result.

use super::Leaf;
use crate::state_file::encode_state_file;
use insitu_model::store::{Snapshot, SnapshotFile};
use insitu_query::filter::{Filter, Target, Test};
use lru::LruCache;
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// Of all followers in memory. The state directory has the others.
const MAX_CACHED_PATH_COUNT: usize = 100_000;
/// A follower keeps the paths of this many absent files, which may be unreadable only for a while.
const MAX_ABSENT_PATH_COUNT: usize = 1_024;

/// By generation, the path at which one follower first saw it.
type FirstPaths = BTreeMap<u64, String>;

struct NameTest<'a> {
    test: &'a Test,
    /// It is below an odd number of negations.
    is_negated: bool,
}

pub(crate) struct FollowedPaths(Mutex<LruCache<u64, Arc<FirstPaths>>>);

impl Default for FollowedPaths {
    fn default() -> FollowedPaths {
        FollowedPaths(Mutex::new(LruCache::unbounded()))
    }
}

impl FollowedPaths {
    fn insert_paths(&self, key: u64, paths: Arc<FirstPaths>) {
        let mut followers = self.0.lock();
        followers.put(key, paths);
        let mut path_count: usize = followers.iter().map(|(_, paths)| paths.len() + 1).sum();
        while path_count > MAX_CACHED_PATH_COUNT
            && let Some((_, paths)) = followers.pop_lru()
        {
            path_count -= paths.len() + 1;
        }
    }
}

impl Leaf {
    /// The tests of `target` in the statement's filters.
    fn list_tests(&self, target: &Target) -> Vec<NameTest<'_>> {
        let filters = self.statement.list_filters().into_iter();
        Vec::from_iter(filters.flat_map(|filter| list_name_tests(filter, target, false)))
    }

    pub(super) fn has_path_test(&self) -> bool {
        !self.list_tests(&Target::Path).is_empty()
    }

    /// See [`insitu_model::request::Options::follower_id`].
    pub(super) fn apply_followed_paths(&self, snapshot: Arc<dyn Snapshot>) -> Arc<dyn Snapshot> {
        let follower_id = self.request.options.follower_id;
        let tests = self.list_tests(&Target::Path);
        if follower_id.is_none() || tests.is_empty() {
            return snapshot;
        }
        let key = xxh3_64(&encode_state_file(&(follower_id, &self.statement.groups)));
        let cached_paths = self.agent.followed_paths.0.lock().get(&key).cloned();
        let mut paths = (cached_paths.clone())
            .unwrap_or_else(|| Arc::new(self.load_snapshot_state(key).unwrap_or_default()));
        let files = snapshot.list_files();
        for file in &files {
            if is_renamed_into_filter(&paths, file, &tests) {
                Arc::make_mut(&mut paths).remove(&file.generation);
            }
        }
        let has_new_file = files
            .iter()
            .any(|file| !paths.contains_key(&file.generation));
        if has_new_file {
            add_first_paths(Arc::make_mut(&mut paths), &files);
            self.save_snapshot_state(key, encode_state_file(&*paths));
        }
        if has_new_file || cached_paths.is_none() {
            self.agent.followed_paths.insert_paths(key, paths.clone());
        }
        match files
            .iter()
            .all(|file| paths[&file.generation] == file.path)
        {
            true => snapshot,
            false => snapshot.apply_filter_paths(&paths).unwrap_or(snapshot),
        }
    }
}

fn list_name_tests<'a>(filter: &'a Filter, target: &Target, is_negated: bool) -> Vec<NameTest<'a>> {
    match filter {
        Filter::Predicate(predicate) => {
            Vec::from_iter((predicate.target == *target).then_some(NameTest {
                test: &predicate.test,
                is_negated,
            }))
        }
        Filter::Not(operand) => list_name_tests(operand, target, !is_negated),
        Filter::And(operands) | Filter::Or(operands) => (operands.iter())
            .flat_map(|operand| list_name_tests(operand, target, is_negated))
            .collect(),
    }
}

/// Whether `file` was renamed to a path that newly passes one of `tests`, as `app.log.tmp` is to `app.log`.
fn is_renamed_into_filter(paths: &FirstPaths, file: &SnapshotFile, tests: &[NameTest<'_>]) -> bool {
    let first_path = paths
        .get(&file.generation)
        .filter(|path| **path != file.path);
    first_path.is_some_and(|path| {
        (tests.iter()).any(|NameTest { test, is_negated }| {
            !is_negated && test.matches(file.path.as_bytes()) && !test.matches(path.as_bytes())
        })
    })
}

/// Adds the new ones of `files` to `paths`. Those between a known file and a new one at its first path were written
/// at that path too, and rotated between two requests.
fn add_first_paths(paths: &mut FirstPaths, files: &[SnapshotFile]) {
    let runs = files.chunk_by(|older, newer| {
        older.stream_index == newer.stream_index && !paths.contains_key(&newer.generation)
    });
    for run in Vec::from_iter(runs) {
        let first_path = paths.get(&run[0].generation);
        let successor_index = run.iter().position(|file| Some(&file.path) == first_path);
        for (index, file) in run.iter().enumerate() {
            let path = &run[index.max(successor_index.unwrap_or(0))].path;
            paths.entry(file.generation).or_insert_with(|| path.clone());
        }
    }
    if paths.len() > files.len() + MAX_ABSENT_PATH_COUNT {
        let generations = HashSet::<u64>::from_iter(files.iter().map(|file| file.generation));
        paths.retain(|generation, _| generations.contains(generation));
    }
}
