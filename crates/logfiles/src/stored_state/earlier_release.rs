//! Takes over the state that an earlier release has written, before an upgrade or during a rollback.

use super::StoredState;
use crate::access::GroupHistory;
use crate::fingerprint::Fingerprint;
use crate::identity::{Identity, Verdicts, has_dated_head};
use crate::mark::MARK_LENGTH;
use crate::reconcile::{CatalogState, list_identities};
use foldhash::{HashMap, HashSet};
use std::sync::Arc;

/// Earlier releases only sampled a leading hole past this offset.
const MIN_SAMPLED_OFFSET: u64 = 64 << 20;

impl StoredState {
    /// `state`, which an earlier release has written after this one, with what only this one knows.
    pub(super) fn merge_earlier_release(mut self, mut state: CatalogState) -> StoredState {
        let own_history = self.take_group_history();
        let own_identities = (self.state.streams.values()).flat_map(|stream| &stream.identities);
        let by_id = HashMap::from_iter(own_identities.clone().map(|(_, it)| (it.id, it)));
        let by_file_id = HashMap::from_iter(own_identities);
        let identities = state.streams.values().flat_map(|it| it.identities.values());
        let mut listed_ids = HashSet::from_iter(identities.map(|identity| identity.id));
        let mut group_history = own_history.clone();
        let mut continued_ids = HashMap::default();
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
                    continue;
                };
                // Without an index, the earlier release has derived another ID for a file that had been renamed.
                let is_same_content = has_dated_head(&own.fingerprint)
                    || own.fingerprint.stamp.modified == identity.fingerprint.stamp.modified;
                if is_same_content && listed_ids.insert(own.id) {
                    (identity.id, identity.revision) = (own.id, own.revision);
                }
                continued_ids.insert(identity.id, own.id);
                group_history.copy_known_groups(identity.id, &own_history, own.id);
                Arc::make_mut(&mut identity.write_history).prepend_history(&own.write_history);
            }
        }
        let states = (&self.state, &state);
        pass_removed_groups(&mut group_history, own_history, states, &continued_ids);
        self.set_group_history(group_history);
        StoredState {
            state,
            verdicts: Verdicts::default(),
            checkpoint_version: 0,
            ..self
        }
    }

    /// This state, which 0.3.0 or 0.4.0 has written after `own`, with the access groups that only `own` has.
    pub(super) fn restore_dropped_groups(mut self, mut own: StoredState) -> StoredState {
        let (mut history, mut own_history) = (self.take_group_history(), own.take_group_history());
        own_history.apply_config(history.get_group_paths().clone());
        let by_id = HashMap::from_iter(list_identities(&own.state.streams).map(|it| (it.id, it)));
        let mut continued_ids = HashMap::default();
        for identity in list_identities(&self.state.streams) {
            if (by_id.get(&identity.id)).is_some_and(|own| is_continued(own, identity)) {
                continued_ids.insert(identity.id, identity.id);
                history.copy_doubts(identity.id, &own_history, identity.id);
            }
        }
        let states = (&own.state, &self.state);
        pass_removed_groups(&mut history, own_history, states, &continued_ids);
        self.set_group_history(history);
        self
    }
}

/// Gives each file of `later_state` that is new to this release the groups of the content in `own_history` that is gone.
/// `continued_ids` maps the IDs of the other files to those in `own_state`.
fn pass_removed_groups(
    history: &mut GroupHistory,
    mut own_history: GroupHistory,
    (own_state, later_state): (&CatalogState, &CatalogState),
    continued_ids: &HashMap<u64, u64>,
) {
    let kept_ids = HashSet::from_iter(continued_ids.values());
    let (kept, removed): (Vec<_>, Vec<_>) =
        list_identities(&own_state.streams).partition(|it| kept_ids.contains(&it.id));
    own_history.record_removals(removed.iter().map(|it| (it.id, &*it.fingerprint)));
    history.removed_contents = own_history.removed_contents.clone();
    let mut new_files = Vec::from_iter(list_identities(&later_state.streams));
    new_files.retain(|it| !continued_ids.contains_key(&it.id));
    let files = new_files.iter().map(|it| &*it.fingerprint).enumerate();
    for (index, removed) in own_history.removed_contents.find_candidates(files) {
        let (id, file) = (new_files[index].id, &new_files[index].fingerprint);
        // As in `GroupInheritance::inherit_from_removed`, but without a read.
        let shows_bytes = |head: &[u8], other: &Identity| {
            head.len() < MARK_LENGTH
                && other.fingerprint.head.starts_with(head)
                && !own_history.is_in_named_group(other.id)
        };
        if let Some(head) = removed.find_shared_head(file)
            && !removed
                .list_groups()
                .is_subset(&history.list_named_groups(id))
            && !kept.iter().any(|it| shows_bytes(head, it))
            && let Some(kind) = removed.classify_file(file, |it| file.look_up_mark(it))
        {
            history.inherit_removed_groups(id, removed, kind);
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
            // A listing within 500 ms of a write dates it earlier.
            std::thread::sleep(std::time::Duration::from_millis(600));
            run_earlier_release(root);
            let file = list_file(root, true);
            assert!(!file.access.get_required_groups().is_empty());
            let times = [0, 6].map(|offset| file.write_history.get_write_time(offset));
            assert_eq!(times, [0, file.modified]);
        }
    }

    #[test]
    fn log_that_moves_to_a_new_inode_during_a_rollback_keeps_its_group() {
        let dated_text = "2027-01-07T10:00:00Z first\n2027-01-07T10:00:01Z second\n";
        for text in [dated_text, "first\nsecond\n"] {
            let directory = tempfile::tempdir().unwrap();
            let root = directory.path();
            fs::write(root.join("a.log"), text).unwrap();
            list_file(root, true);
            fs::write(root.join("saved.log"), text).unwrap();
            fs::remove_file(root.join("a.log")).unwrap();
            fs::remove_dir_all(root.join("index")).unwrap();
            run_earlier_release(root);
            let file = list_file(root, true);
            assert!(!file.access.get_required_groups().is_empty(), "{text}");
        }
    }

    /// 0.3.0 and 0.4.0 write both state files, without the last fields.
    #[test]
    fn log_keeps_its_group_through_a_release_that_drops_the_doubts() {
        for is_moved_before in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let root = directory.path();
            fs::write(root.join("a.log"), "first\nsecond\n").unwrap();
            list_file(root, true);
            fs::write(root.join("saved.log"), "first\nsecond\n").unwrap();
            fs::remove_file(root.join("a.log")).unwrap();
            if is_moved_before {
                list_file(root, true);
            }
            list_file(root, false);
            let cache = Cache::open(Some(root.join("index")), None);
            let own = StoredState::load(&cache).unwrap();
            let fields = (own.state, own.group_history, own.olddirs, own.path_hashes);
            cache.write_state(&postcard::to_vec(&fields).unwrap());
            fs::rename(
                root.join("index/files.state"),
                root.join("state/files.state"),
            )
            .unwrap();
            let file = list_file(root, true);
            assert!(!file.access.get_required_groups().is_empty());
        }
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
