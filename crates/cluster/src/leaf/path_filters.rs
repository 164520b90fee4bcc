//! Keeps a rename from changing the matches of a `path:` or `service:` filter between the requests of one result.

use super::Leaf;
use crate::resources::followed_paths::{FirstNames, FirstPaths};
use crate::state_file::encode_state_file;
use insitu_model::store::{EmptyFiles, NamedFile, Snapshot};
use insitu_query::filter::{Filter, Target, Test};
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

/// A follower keeps the paths of this many absent files, which may be unreadable only for a while.
const MAX_ABSENT_PATH_COUNT: usize = 1_024;

struct NameTest<'a> {
    test: &'a Test,
    /// It is below an odd number of negations.
    is_negated: bool,
}

impl NameTest<'_> {
    /// Whether `name` lets the filter match where `other` does not.
    fn prefers_name(&self, name: &str, other: &str) -> bool {
        let passes = |name: &str| self.test.matches(name.as_bytes()) != self.is_negated;
        name != other && passes(name) && !passes(other)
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
        let [path_tests, service_tests] =
            [Target::Path, Target::Service].map(|target| self.list_tests(&target));
        if follower_id.is_none() || (path_tests.is_empty() && service_tests.is_empty()) {
            return snapshot;
        }
        let key = self.get_follower_key();
        let cached_names = self.resources.followed_paths.0.lock().get(&key).cloned();
        let previous_names =
            (cached_names.clone()).unwrap_or_else(|| Arc::new(self.load_first_names(key)));
        let files = snapshot.list_named_files();
        let mut names = FirstNames::clone(&previous_names);
        for file in &files {
            names.apply_rename(file, &path_tests, &service_tests);
        }
        names.add_files(&files, snapshot.list_empty_files());
        let is_changed = names != *previous_names;
        let names = Arc::new(names);
        if is_changed {
            self.save_snapshot_state(key, encode_state_file(&*names));
        }
        if is_changed || cached_names.is_none() {
            self.resources
                .followed_paths
                .insert_paths(key, names.clone());
        }
        // A line has its file's present service, unless the filter tells the two apart.
        let find_service = |file: &NamedFile| {
            let service = &names.services[&file.generation];
            (service_tests.iter())
                .any(|test| test.prefers_name(service, &file.service))
                .then(|| (file.generation, service.clone()))
        };
        let services = BTreeMap::from_iter(files.iter().filter_map(find_service));
        let has_first_path = |file: &NamedFile| names.paths[&file.generation] == file.path;
        match services.is_empty() && (path_tests.is_empty() || files.iter().all(has_first_path)) {
            true => snapshot,
            false => (snapshot.apply_filter_paths(&names.paths, &services)).unwrap_or(snapshot),
        }
    }

    /// An earlier release has saved only the paths.
    fn load_first_names(&self, key: u64) -> FirstNames {
        self.load_snapshot_state(key).unwrap_or_else(|| FirstNames {
            paths: self.load_snapshot_state(key).unwrap_or_default(),
            ..FirstNames::default()
        })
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

impl FirstNames {
    /// Gives `file` its present names if a test prefers them, as `path:*/app.log` prefers `app.log` to `app.log.tmp`.
    fn apply_rename(
        &mut self,
        file: &NamedFile,
        path_tests: &[NameTest<'_>],
        service_tests: &[NameTest<'_>],
    ) {
        // The rotations of an excluded log stay excluded.
        let mut path_tests =
            (path_tests.iter()).filter(|test| !test.is_negated || file.path == file.stream_path);
        if let Some(path) = self.paths.get_mut(&file.generation)
            && *path != file.path
            && path_tests.any(|test| test.prefers_name(&file.path, path))
        {
            path.clone_from(&file.path);
        }
        if let Some(service) = self.services.get_mut(&file.generation)
            && (service_tests.iter()).any(|test| test.prefers_name(&file.service, service))
        {
            service.clone_from(&file.service);
        }
    }

    fn add_files(&mut self, files: &[NamedFile], empty_files: EmptyFiles) {
        let rotations = Vec::from_iter(files.iter().filter(|file| {
            !self.paths.contains_key(&file.generation)
                && self.is_rotated_beside_empty_file(file, &empty_files)
        }));
        add_first_paths(&mut self.paths, files);
        for file in rotations {
            self.paths.insert(file.generation, file.stream_path.clone());
        }
        for file in files {
            (self.services.entry(file.generation)).or_insert_with(|| file.service.clone());
        }
        (self.services).retain(|generation, _| self.paths.contains_key(generation));
        self.empty_files = empty_files;
    }

    /// Whether the new `file` was written at its stream's path, which had an empty file at the previous request or has
    /// one of `empty_files` now.
    fn is_rotated_beside_empty_file(&self, file: &NamedFile, empty_files: &EmptyFiles) -> bool {
        let was_empty_at =
            |path| (self.empty_files.get(path)).is_some_and(|stamp| stamp.0 == file.inode);
        let previous_stamp = self.empty_files.get(&file.stream_path);
        // A copy or an archive has another inode. Two writers can restart at once, and `worker.1.log` may be the second's.
        let is_copy = || {
            previous_stamp != empty_files.get(&file.stream_path)
                && (previous_stamp.is_some()
                    || self.paths.values().any(|path| *path == file.stream_path))
                && get_file_name(&file.path).starts_with(get_file_name(&file.stream_path))
        };
        was_empty_at(&file.stream_path) || (!was_empty_at(&file.path) && is_copy())
    }
}

fn get_file_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

/// Adds the new ones of `files` to `paths`. Those between a known file and a new one at its first path were written
/// at that path too, and rotated between two requests.
fn add_first_paths(paths: &mut FirstPaths, files: &[NamedFile]) {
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
