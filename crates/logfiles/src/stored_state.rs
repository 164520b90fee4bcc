//! The state as it passes to the next catalog, through the state file or in a reload.

mod earlier_release;

use crate::access::{Doubts, GroupHistory};
use crate::cache::Cache;
use crate::config::{CatalogConfig, CatalogSource};
use crate::discovery::Discovery;
use crate::error::CatalogError;
use crate::identity::{AbsentIdentities, Verdicts};
use crate::pattern::Pattern;
use crate::reconcile::{CatalogState, find_last_change_time};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::hash::{DefaultHasher, Hash, Hasher};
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
        }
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
        Ok(match postcard::from_bytes::<StoredState>(&copy_body) {
            Ok(copy) if get_time(&copy.state) > own_time => copy,
            Ok(_) => own,
            Err(_) => match postcard::from_bytes(&copy_body) {
                Ok(state) if get_time(&state) >= own_time => own.merge_earlier_release(state),
                _ => own,
            },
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
        self.group_history.doubts = self.doubts;
        self.group_history.apply_config(group_paths);
        CatalogState {
            sources_hash: hasher.finish(),
            path_hashes: Arc::new(path_hashes),
            group_history: Arc::new(self.group_history),
            discovery: Arc::new(Discovery::restore(self.olddirs, &self.state.streams)),
            absent_identities: self.absent_identities,
            verdicts: Arc::new(self.verdicts),
            ..self.state
        }
    }
}
