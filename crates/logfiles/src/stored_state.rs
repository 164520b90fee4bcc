//! The state as it passes to the next catalog, through the state file or in a reload.

mod earlier_release;

use crate::access::{Doubts, GroupHistory, PathDoubts, RemovedContents};
use crate::cache::Cache;
use crate::config::{CatalogConfig, CatalogSource};
use crate::decode::{CHECKPOINT_VERSION, Checkpoints};
use crate::discovery::Discovery;
use crate::error::CatalogError;
use crate::identity::{AbsentIdentities, Verdicts};
use crate::pattern::Pattern;
use crate::reconcile::{CatalogState, find_last_change_time};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::take;
use std::sync::Arc;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredState {
    /// The state files of earlier releases end after it.
    state: CatalogState,
    group_history: GroupHistory,
    olddirs: BTreeSet<OsString>,
    path_hashes: BTreeSet<u64>,
    #[serde(deserialize_with = "deserialize_or_default")]
    absent_identities: AbsentIdentities,
    /// The state file of 0.3.0 ends before these.
    #[serde(deserialize_with = "deserialize_or_default")]
    verdicts: Verdicts,
    #[serde(deserialize_with = "deserialize_or_default")]
    doubts: foldhash::HashMap<u64, Doubts>,
    /// The format of the checkpoint files that `state` refers to.
    #[serde(deserialize_with = "deserialize_or_default")]
    checkpoint_version: u64,
    /// The state file of 0.4.0 ends before these.
    #[serde(deserialize_with = "deserialize_or_default")]
    path_doubts: foldhash::HashMap<u64, PathDoubts>,
    #[serde(deserialize_with = "deserialize_or_default")]
    removed_contents: RemovedContents,
    /// False if a release has written the state that drops those two.
    #[serde(deserialize_with = "deserialize_or_default")]
    has_all_groups: bool,
    #[serde(deserialize_with = "deserialize_or_default")]
    head_doubts: foldhash::HashMap<u64, Doubts>,
    #[serde(deserialize_with = "deserialize_or_default")]
    deleted_link_targets: BTreeSet<OsString>,
}

/// For a last field, before which an older state file ends.
fn deserialize_or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

impl StoredState {
    pub fn new(state: &CatalogState) -> StoredState {
        StoredState {
            state: state.clone(),
            group_history: GroupHistory::clone(&state.group_history),
            olddirs: state.discovery.olddirs.clone(),
            path_hashes: BTreeSet::clone(&state.path_hashes),
            absent_identities: state.absent_identities.clone(),
            verdicts: Verdicts::clone(&state.verdicts),
            doubts: state.group_history.doubts.clone(),
            checkpoint_version: CHECKPOINT_VERSION,
            path_doubts: state.group_history.path_doubts.clone(),
            removed_contents: state.group_history.removed_contents.clone(),
            has_all_groups: true,
            head_doubts: state.group_history.head_doubts.clone(),
            deleted_link_targets: state.discovery.deleted_link_targets.clone(),
        }
    }

    fn set_group_history(&mut self, mut history: GroupHistory) {
        self.doubts = take(&mut history.doubts);
        self.path_doubts = take(&mut history.path_doubts);
        self.removed_contents = take(&mut history.removed_contents);
        self.head_doubts = take(&mut history.head_doubts);
        self.group_history = history;
    }

    /// Leaves the parts of the history empty.
    fn take_group_history(&mut self) -> GroupHistory {
        let mut history = take(&mut self.group_history);
        history.doubts = take(&mut self.doubts);
        history.path_doubts = take(&mut self.path_doubts);
        history.removed_contents = take(&mut self.removed_contents);
        history.head_doubts = take(&mut self.head_doubts);
        history
    }

    /// The copy in the cache directory is newer after a rollback or a failed write, but also if it was restored from a
    /// backup. The change times of its files tell these apart.
    pub fn load(cache: &Cache) -> Result<StoredState, CatalogError> {
        let [own_body, copy_body] = cache.read_states()?.map(Option::unwrap_or_default);
        let own: Option<StoredState> = postcard::from_bytes(&own_body).ok();
        let own_time = own
            .as_ref()
            .map(|own| find_last_change_time(&own.state.streams));
        let get_time = |state: &CatalogState| Some(find_last_change_time(&state.streams));
        let own = own.unwrap_or_default();
        let state = match postcard::from_bytes::<StoredState>(&copy_body) {
            Ok(copy) if get_time(&copy.state) > own_time => copy,
            Ok(_) => own,
            Err(_) => match postcard::from_bytes(&copy_body) {
                Ok(state) if get_time(&state) >= own_time => own.merge_earlier_release(state),
                _ => own,
            },
        };
        let linked_body = (!state.has_all_groups).then(|| cache.read_linked_state());
        let linked = (linked_body.flatten()).and_then(|body| postcard::from_bytes(&body).ok());
        Ok(match linked {
            Some(linked) => state.restore_dropped_groups(linked),
            None => state,
        })
    }

    /// A copy without the parts that refer to the catalog of `state`.
    pub fn copy_from(state: &CatalogState) -> StoredState {
        let bytes = postcard::to_vec(&StoredState::new(state)).unwrap_or_default();
        postcard::from_bytes(&bytes).unwrap_or_default()
    }

    /// The state of a catalog of `config`, whose sources are `patterns`.
    pub fn restore(mut self, config: &CatalogConfig, patterns: &[Pattern]) -> CatalogState {
        let mut hasher = DefaultHasher::new();
        Vec::from_iter(config.sources.iter().map(|source| &source.paths)).hash(&mut hasher);
        let (mut path_hashes, mut group_paths) = (BTreeSet::new(), BTreeSet::new());
        for CatalogSource { paths, group, .. } in &config.sources {
            for hash in paths.list_hashes() {
                path_hashes.insert(hash);
                group_paths.extend(group.as_deref().map(|name| (name.into(), hash)));
            }
        }
        let has_every_path = self.state.sources_hash == hasher.finish()
            || (!self.path_hashes.is_empty() && self.path_hashes.is_subset(&path_hashes));
        self.state.volumes.remove_volumes(|mount_point| {
            !has_every_path && !patterns.iter().any(|it| it.may_enter(mount_point))
        });
        if self.checkpoint_version != CHECKPOINT_VERSION {
            // The indexer records them again, before a query finds that they are stale.
            let streams = self.state.streams.values();
            for fingerprint in streams.flat_map(|stream| stream.fingerprints.values()) {
                if let Some(end) = &mut *fingerprint.decoded_end.lock() {
                    end.checkpoints = Checkpoints::Absent;
                }
            }
        }
        let mut group_history = self.take_group_history();
        group_history.apply_config(group_paths);
        CatalogState {
            sources_hash: hasher.finish(),
            path_hashes: Arc::new(path_hashes),
            group_history: Arc::new(group_history),
            discovery: Arc::new(Discovery::restore(
                self.olddirs,
                self.deleted_link_targets,
                &self.state.streams,
            )),
            absent_identities: self.absent_identities,
            verdicts: Arc::new(self.verdicts),
            ..self.state
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Catalog, SourcePaths};
    use std::fs::{self, File};
    use std::time::{Duration, UNIX_EPOCH};

    #[test]
    fn state_of_0_3_0_keeps_its_ids_and_has_its_pairs_compared_again() {
        let directory = tempfile::tempdir().unwrap();
        let [logs, cache_directory] = ["logs", "cache"].map(|name| directory.path().join(name));
        fs::create_dir(&logs).unwrap();
        let list_files = || {
            let paths = vec![SourcePaths::Directory(logs.clone())];
            let listing = Catalog::new(paths, Some(cache_directory.clone()))
                .unwrap()
                .list();
            let files = listing.streams.iter().flat_map(|it| &it.generations);
            (
                BTreeSet::from_iter(files.map(|file| file.id)),
                listing.repetitions.len(),
            )
        };
        for (name, seconds) in [("a.log.1", 100), ("a.log.2", 200)] {
            fs::write(logs.join(name), "job failed\n").unwrap();
            let file = File::open(logs.join(name)).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(seconds))
                .unwrap();
        }
        list_files();
        fs::write(logs.join("b.log"), "started\n").unwrap();
        list_files();
        // Only the state knows the ID of a renamed file.
        fs::rename(logs.join("b.log"), logs.join("c.log")).unwrap();
        let expected = list_files();
        assert_eq!((expected.0.len(), expected.1), (3, 1));
        let cache = Cache::open(Some(cache_directory.clone()), None);
        let stored = StoredState::load(&cache).unwrap();
        let fields = (
            stored.state,
            stored.group_history,
            stored.olddirs,
            stored.path_hashes,
            stored.absent_identities,
        );
        cache.write_state(&postcard::to_vec(&fields).unwrap());
        assert_eq!(list_files(), expected);
    }

    #[test]
    fn archive_in_a_state_of_0_3_0_needs_new_checkpoints() {
        let directory = tempfile::tempdir().unwrap();
        let [logs, cache_directory] = ["logs", "cache"].map(|name| directory.path().join(name));
        fs::create_dir(&logs).unwrap();
        let file = File::create(logs.join("a.log.1.gz")).unwrap();
        let mut encoder = flate2::write::GzEncoder::new(file, flate2::Compression::default());
        std::io::copy(&mut "job failed\n".repeat(200_000).as_bytes(), &mut encoder).unwrap();
        encoder.finish().unwrap();
        let build_missing_checkpoints = || {
            let paths = vec![SourcePaths::Directory(logs.clone())];
            let catalog = Catalog::new(paths, Some(cache_directory.clone())).unwrap();
            let generation = catalog.list().streams[0].generations[0].clone();
            let were_missing = generation.needs_checkpoints();
            generation.build_checkpoints().unwrap();
            (were_missing, generation.length)
        };
        assert_eq!(build_missing_checkpoints(), (true, None));
        assert_eq!(build_missing_checkpoints(), (false, Some(2_200_000)));
        let cache = Cache::open(Some(cache_directory.clone()), None);
        let stored = StoredState::load(&cache).unwrap();
        let fields = (
            stored.state,
            stored.group_history,
            stored.olddirs,
            stored.path_hashes,
            stored.absent_identities,
        );
        cache.write_state(&postcard::to_vec(&fields).unwrap());
        assert_eq!(build_missing_checkpoints(), (true, Some(2_200_000)));
        assert_eq!(build_missing_checkpoints(), (false, Some(2_200_000)));
    }
}
