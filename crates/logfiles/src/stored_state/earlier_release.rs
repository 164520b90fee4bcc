//! Takes over the state that an earlier release has written, before an upgrade or during a rollback.

use super::StoredState;
use crate::fingerprint::Fingerprint;
use crate::identity::{Identity, Verdicts, has_dated_head, hash_first_events};
use crate::reconcile::CatalogState;
use foldhash::{HashMap, HashSet};
use std::sync::Arc;

/// Earlier releases only sampled a leading hole past this offset.
const MIN_SAMPLED_OFFSET: u64 = 64 << 20;

impl StoredState {
    /// `state`, which an earlier release has written after this one, with what only this one knows.
    pub(super) fn merge_earlier_release(mut self, mut state: CatalogState) -> StoredState {
        self.group_history.doubts = std::mem::take(&mut self.doubts);
        let own_identities = (self.state.streams.values()).flat_map(|stream| &stream.identities);
        let by_id = HashMap::from_iter(own_identities.clone().map(|(_, it)| (it.id, it)));
        let distinctive = own_identities
            .clone()
            .filter(|(_, it)| has_dated_head(&it.fingerprint));
        let by_events = HashMap::from_iter(
            distinctive.map(|(_, it)| (hash_first_events(0, &it.fingerprint), it)),
        );
        let by_file_id = HashMap::from_iter(own_identities);
        let identities = state.streams.values().flat_map(|it| it.identities.values());
        let mut listed_ids = HashSet::from_iter(identities.map(|identity| identity.id));
        let mut group_history = self.group_history.clone();
        for stream in state.streams.values_mut().map(Arc::make_mut) {
            stream
                .fingerprints
                .values_mut()
                .for_each(invalidate_outdated_samples);
            for (file_id, identity) in &mut stream.identities {
                identity.fingerprint = stream.fingerprints[file_id].clone();
                let candidates = by_id
                    .get(&identity.id)
                    .into_iter()
                    .chain(by_file_id.get(file_id));
                let Some(own) = candidates.copied().find(|own| is_continued(own, identity)) else {
                    // The file may have been renamed and compressed. Its source must be gone, since a logger can write each
                    // record to two logs.
                    if let Some(own) = by_events.get(&hash_first_events(0, &identity.fingerprint))
                        && !listed_ids.contains(&own.id)
                        && is_continued(own, identity)
                    {
                        group_history.inherit_groups(identity.id, own.id);
                    }
                    continue;
                };
                // Without an index, the earlier release has derived another ID for a file that had been renamed.
                let is_same_content = has_dated_head(&own.fingerprint)
                    || own.fingerprint.stamp.modified == identity.fingerprint.stamp.modified;
                if is_same_content && listed_ids.insert(own.id) {
                    (identity.id, identity.revision) = (own.id, own.revision);
                }
                group_history.copy_known_groups(identity.id, &self.group_history, own.id);
                Arc::make_mut(&mut identity.write_history).prepend_history(&own.write_history);
            }
        }
        StoredState {
            state,
            doubts: group_history.doubts.clone(),
            group_history,
            verdicts: Verdicts::default(),
            checkpoint_version: 0,
            ..self
        }
    }
}

fn is_continued(earlier: &Identity, later: &Identity) -> bool {
    let (earlier, later) = (&earlier.fingerprint, &later.fingerprint);
    later.starts_like(earlier) && later.head.len() >= earlier.head.len()
}

/// Earlier releases skipped lines between holes, and lines before the damage of an archive.
fn invalidate_outdated_samples(file: &mut Arc<Fingerprint>) {
    if file.start >= MIN_SAMPLED_OFFSET || file.get_damage().is_some() {
        Arc::make_mut(file).invalidate_samples();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::Cache;
    use crate::{Catalog, CatalogConfig, Generation, SourcePaths};
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;
    use std::path::Path;
    use std::time::UNIX_EPOCH;

    /// Only this release has a state directory and stores groups.
    fn list_file(root: &Path, is_this_release: bool) -> Arc<Generation> {
        let create_source = |glob: &str, group: Option<&str>| {
            let paths = SourcePaths::Globs(vec![format!("{}/{glob}", root.display())]);
            crate::CatalogSource::new(paths, group)
        };
        let config = CatalogConfig {
            sources: vec![
                create_source("a.log", Some("partner")),
                create_source("*.log", None),
            ],
            cache_directory: Some(root.join("index")),
            state_directory: is_this_release.then(|| root.join("state")),
            private_directory: None,
        };
        Catalog::open(config).unwrap().list().streams[0].generations[0].clone()
    }

    fn run_earlier_release(root: &Path) {
        list_file(root, false);
        let cache = Cache::open(Some(root.join("index")), None);
        let state = StoredState::load(&cache).unwrap().state;
        cache.write_state(&postcard::to_vec(&state).unwrap());
        if let Ok(file) = File::open(root.join("state/files.state")) {
            file.set_modified(UNIX_EPOCH).unwrap();
        }
    }

    #[test]
    fn groups_and_write_times_survive_a_rollback() {
        for is_index_deleted in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let root = directory.path();
            let log = File::create(root.join("a.log")).unwrap();
            log.write_all_at(b"first\n", 0).unwrap();
            log.set_modified(UNIX_EPOCH).unwrap();
            list_file(root, true);
            fs::rename(root.join("a.log"), root.join("saved.log")).unwrap();
            list_file(root, true);
            if is_index_deleted {
                fs::remove_dir_all(root.join("index")).unwrap();
            }
            log.write_all_at(b"second\n", 6).unwrap();
            run_earlier_release(root);
            let file = list_file(root, true);
            assert!(!file.access.get_required_groups().is_empty());
            let times = [0, 6].map(|offset| file.write_history.get_write_time(offset));
            assert_eq!(times, [0, file.modified]);
        }
    }

    #[test]
    fn log_that_moves_to_a_new_inode_during_a_rollback_keeps_its_group() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let text = "2027-01-07T10:00:00Z first\n2027-01-07T10:00:01Z second\n";
        fs::write(root.join("a.log"), text).unwrap();
        list_file(root, true);
        fs::write(root.join("saved.log"), text).unwrap();
        fs::remove_file(root.join("a.log")).unwrap();
        fs::remove_dir_all(root.join("index")).unwrap();
        run_earlier_release(root);
        assert!(
            !list_file(root, true)
                .access
                .get_required_groups()
                .is_empty()
        );
    }

    #[test]
    fn renamed_log_keeps_its_id_through_a_rollback_without_the_index() {
        check_id_after_rollback(false);
    }

    #[test]
    #[should_panic(expected = "the log has lost its ID")]
    fn known_issue_1365_log_with_a_new_inode_keeps_its_id_through_a_rollback() {
        check_id_after_rollback(true);
    }

    fn check_id_after_rollback(has_new_inode: bool) {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let text = "2027-01-07T10:00:00Z first\n2027-01-07T10:00:01Z second\n";
        fs::write(root.join("a.log"), text).unwrap();
        let id = list_file(root, true).id;
        fs::rename(root.join("a.log"), root.join("saved.log")).unwrap();
        assert_eq!(list_file(root, true).id, id);
        fs::remove_dir_all(root.join("index")).unwrap();
        if has_new_inode {
            fs::copy(root.join("saved.log"), root.join("saved.log.1")).unwrap();
            fs::remove_file(root.join("saved.log")).unwrap();
        }
        run_earlier_release(root);
        assert_eq!(list_file(root, true).id, id, "the log has lost its ID");
    }

    #[test]
    fn hole_that_an_earlier_release_has_sampled_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let log = File::create(directory.path().join("b.log")).unwrap();
        log.write_all_at(b"second\n", 80 << 20).unwrap();
        log.set_modified(UNIX_EPOCH).unwrap();
        run_earlier_release(directory.path());
        log.write_all_at(b"first\n", 70 << 20).unwrap();
        log.set_modified(UNIX_EPOCH).unwrap();
        assert_eq!(list_file(directory.path(), true).start, 70 << 20);
    }
}
