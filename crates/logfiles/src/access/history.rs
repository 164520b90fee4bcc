//! Keeps the access groups of each generation through renames, compression and restarts, and those of each volume.

use super::removed_content::{ContentMatch, RemovedContent, RemovedContents};
use super::{Access, GroupConfig, GroupSet, PathGroups};
use crate::fingerprint::Fingerprint;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GroupHistory {
    /// Each named group with the hash of each of its paths, as configured when the rest was recorded.
    group_paths: BTreeSet<(Arc<str>, u64)>,
    /// By ID.
    generations: HashMap<u64, KnownGroups>,
    /// By mount point.
    volumes: BTreeMap<OsString, Access>,
    /// By ID. This and the following are stored by [`crate::stored_state`].
    #[serde(skip)]
    pub doubts: HashMap<u64, Doubts>,
    /// By ID.
    #[serde(skip)]
    pub path_doubts: HashMap<u64, PathDoubts>,
    #[serde(skip)]
    pub removed_contents: RemovedContents,
    /// By ID, from removed content that an incomplete head matches. They are computed again when that head grows.
    #[serde(skip)]
    pub head_doubts: HashMap<u64, Doubts>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownGroups {
    /// Each distinct set of named groups that the generation's paths have had.
    named_sets: Vec<GroupSet>,
    /// The generation has been seen beside its live file, and no other log could have been its origin.
    has_known_origin: bool,
}

/// The groups of earlier content that a generation starts, extends or replaces. It needs them besides its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Doubts {
    /// The generation may be a copy of that content.
    ambiguous: GroupSet,
    /// It counts as another log's output. These do not apply to an exempt path.
    distinct: GroupSet,
}

/// The groups that the paths of a generation have left in doubt. It needs them until [`GroupHistory::resolve_path_doubts`] ends that.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PathDoubts {
    groups: GroupSet,
    /// Of the last real path.
    path_hash: u64,
    /// Of the real path at which the first of `groups` arose.
    first_path_hash: u64,
    /// Some of `groups` may be from an earlier path.
    has_moved: bool,
    /// It has moved to an exempt path, whose source says nothing about the earlier one.
    is_permanent: bool,
}

fn hash_path(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_encoded_bytes())
}

impl Doubts {
    fn insert_all(&mut self, other: &Doubts) {
        self.ambiguous.insert_all(&other.ambiguous);
        self.distinct.insert_all(&other.distinct);
    }

    pub fn add_groups(&mut self, groups: &GroupSet, is_distinct: bool) {
        match is_distinct {
            true => self.distinct.insert_all(groups),
            false => self.ambiguous.insert_all(groups),
        }
    }

    pub(super) fn list_groups(&self, is_exempt: bool) -> GroupSet {
        let distinct = self.distinct.0.iter().filter(|_| !is_exempt);
        self.ambiguous.0.iter().chain(distinct).cloned().collect()
    }

    pub(super) fn remove_groups(&mut self, groups: &GroupSet) {
        self.ambiguous.remove_all(groups);
        self.distinct.remove_all(groups);
    }
}

impl KnownGroups {
    /// A name that only suggests a rotation does not overrule the log that the content was seen in.
    fn select_doubts<'a>(&self, groups: &'a PathGroups) -> &'a GroupSet {
        match self.has_known_origin {
            true => &groups.inferred,
            false => &groups.ambiguous,
        }
    }
}

impl GroupHistory {
    /// Forgets each group that has lost one of its paths, so that a change of the config can take a file out of it.
    pub fn apply_config(&mut self, group_paths: BTreeSet<(Arc<str>, u64)>) {
        if self.group_paths == group_paths {
            return;
        }
        let earlier = GroupConfig(std::mem::replace(&mut self.group_paths, group_paths));
        let narrowed = self.list_narrowed_groups(&earlier);
        for known in self.generations.values_mut() {
            known.has_known_origin = false;
            for set in &mut known.named_sets {
                set.remove_all(&narrowed);
            }
            known.named_sets.retain(|set| !set.is_empty());
        }
        for doubts in self
            .doubts
            .values_mut()
            .chain(self.head_doubts.values_mut())
        {
            doubts.remove_groups(&narrowed);
        }
        for doubts in self.path_doubts.values_mut() {
            doubts.groups.remove_all(&narrowed);
        }
        self.removed_contents.remove_groups(&narrowed);
        self.volumes.clear();
    }

    /// The groups that have lost one of their paths since the `earlier` config.
    pub(super) fn list_narrowed_groups(&self, earlier: &GroupConfig) -> GroupSet {
        let removed_paths = earlier.0.difference(&self.group_paths);
        removed_paths.map(|(name, _)| name.clone()).collect()
    }

    pub fn get_group_paths(&self) -> &BTreeSet<(Arc<str>, u64)> {
        &self.group_paths
    }

    pub fn has_named_group(&self) -> bool {
        !self.group_paths.is_empty()
    }

    /// The access to the generation `id`, whose paths now have `groups`. The second result is what
    /// [`GroupHistory::set_known_groups`] has to record, if anything is new.
    pub fn resolve_access(
        &self,
        id: u64,
        groups: &PathGroups,
        is_beside_live_file: bool,
    ) -> (Access, Option<KnownGroups>) {
        let previous = self.generations.get(&id);
        let mut known = previous.cloned().unwrap_or_default();
        let ambiguous = known.select_doubts(groups);
        let named = match known.has_known_origin {
            true => groups.matched.clone(),
            false => groups.get_named_groups(),
        };
        if !named.is_empty() && !known.named_sets.contains(&named) {
            known.named_sets.push(named);
        }
        known.has_known_origin |= is_beside_live_file
            && groups.inferred.is_subset(&groups.matched)
            && groups.ambiguous.is_subset(&groups.matched);
        let mut access = Access::for_sources(&known.named_sets);
        access.add_ambiguous_groups(ambiguous);
        access.add_ambiguous_groups(&self.list_doubts(id, groups.is_exempt));
        (access, (previous != Some(&known)).then_some(known))
    }

    /// What [`GroupHistory::set_path_doubts`] has to record for the generation `id` at `real_path`, if anything is new. A doubt
    /// ends only at a path that the file has not left since: if a source has come to state its group, or a live file shows its log.
    pub fn resolve_path_doubts(
        &self,
        id: u64,
        (real_path, groups): (&Path, &PathGroups),
        is_beside_live_file: bool,
    ) -> Option<PathDoubts> {
        let current =
            (self.generations.get(&id)).map_or(&groups.ambiguous, |it| it.select_doubts(groups));
        let previous = self.path_doubts.get(&id);
        if previous.is_none() && current.is_empty() {
            return None;
        }
        let path_hash = hash_path(real_path);
        let mut doubts = previous.cloned().unwrap_or_default();
        if previous.is_some_and(|it| it.path_hash != path_hash) {
            doubts.has_moved = true;
            doubts.is_permanent |= groups.is_exempt;
        }
        if !doubts.is_permanent && (groups.is_exempt || (is_beside_live_file && !doubts.has_moved))
        {
            doubts = PathDoubts::default();
        }
        if doubts.groups.is_empty() {
            doubts.first_path_hash = path_hash;
        }
        doubts.path_hash = path_hash;
        doubts.groups.insert_all(current);
        (previous != Some(&doubts) || doubts.groups.is_empty()).then_some(doubts)
    }

    /// Whether the generation `id` has path doubts that arose at `real_path`, and that evidence can end.
    pub fn has_doubts_from_path(&self, id: u64, real_path: &Path) -> bool {
        (self.path_doubts.get(&id))
            .is_some_and(|it| !it.is_permanent && it.first_path_hash == hash_path(real_path))
    }

    pub fn set_path_doubts(&mut self, id: u64, doubts: PathDoubts) {
        match doubts.groups.is_empty() {
            true => self.path_doubts.remove(&id),
            false => self.path_doubts.insert(id, doubts),
        };
    }

    /// Keeps the groups of each generation, by its ID and its last fingerprint, for the case that its content returns.
    pub fn record_removals<'a>(&mut self, files: impl Iterator<Item = (u64, &'a Fingerprint)>) {
        let entries = files.filter_map(|(id, file)| self.describe_content(id, file));
        self.removed_contents.add_entries(entries.collect());
    }

    /// `None` if the generation `id` needs no named group.
    pub(super) fn describe_content(&self, id: u64, file: &Fingerprint) -> Option<RemovedContent> {
        self.is_in_named_group(id).then(|| {
            let mut doubts = self.doubts.get(&id).cloned().unwrap_or_default();
            (self.head_doubts.get(&id)).inspect(|it| doubts.insert_all(it));
            (self.path_doubts.get(&id)).inspect(|it| doubts.ambiguous.insert_all(&it.groups));
            let known = self.generations.get(&id).cloned().unwrap_or_default();
            RemovedContent::new(file, known.named_sets, doubts)
        })
    }

    /// Makes the generation `id` need the groups of the `removed` content.
    pub fn inherit_removed_groups(
        &mut self,
        id: u64,
        removed: &RemovedContent,
        kind: ContentMatch,
    ) {
        if kind != ContentMatch::Same {
            return self.add_doubts(id, &removed.list_groups(), kind == ContentMatch::Alike);
        }
        self.add_named_sets(id, &removed.named_sets);
        self.add_doubts(id, &removed.doubts.ambiguous, false);
        self.add_doubts(id, &removed.doubts.distinct, true);
    }

    fn add_named_sets(&mut self, id: u64, added_sets: &[GroupSet]) {
        let named_sets = &mut self.generations.entry(id).or_default().named_sets;
        named_sets.retain(|set| !added_sets.contains(set));
        named_sets.extend_from_slice(added_sets);
    }

    /// Adds the groups of the generation `id` to `access`, which its path alone has given it.
    pub fn add_known_groups(&self, id: u64, access: &mut Access) {
        let known = self.generations.get(&id);
        for groups in known.into_iter().flat_map(|known| &known.named_sets) {
            access.add_source(groups);
        }
        access.add_ambiguous_groups(&self.list_doubts(id, false));
    }

    /// Makes the problem with `access` a gap for the groups of the generation `id`.
    pub fn add_affected_groups(&self, id: u64, access: &mut Access) {
        let known = self.generations.get(&id);
        for groups in known.into_iter().flat_map(|known| &known.named_sets) {
            access.add_affected_groups(groups);
        }
    }

    pub fn has_generation(&self, id: u64) -> bool {
        self.generations.contains_key(&id)
    }

    /// Records that the generation `id` is the rotation that `groups` leaves in doubt.
    pub fn record_rotation(&mut self, id: u64, groups: &PathGroups) {
        let mut named = groups.get_named_groups();
        named.insert_all(&groups.ambiguous);
        let named_sets = &mut self.generations.entry(id).or_default().named_sets;
        named_sets.extend((!named.is_empty()).then_some(named));
    }

    pub fn set_known_groups(&mut self, id: u64, known: KnownGroups) {
        self.generations.insert(id, known);
    }

    /// Gives the generation `id` the groups that `earlier` has for `earlier_id`.
    pub fn copy_known_groups(&mut self, id: u64, earlier: &GroupHistory, earlier_id: u64) {
        let known = earlier.generations.get(&earlier_id);
        self.generations
            .extend(known.map(|known| (id, known.clone())));
        self.copy_doubts(id, earlier, earlier_id);
    }

    pub fn copy_doubts(&mut self, id: u64, earlier: &GroupHistory, earlier_id: u64) {
        if let Some(doubts) = earlier.doubts.get(&earlier_id) {
            self.add_doubts(id, &doubts.ambiguous, false);
            self.add_doubts(id, &doubts.distinct, true);
        }
        if let Some(doubts) = earlier.head_doubts.get(&earlier_id) {
            self.head_doubts.entry(id).or_default().insert_all(doubts);
        }
        let path_doubts = earlier.path_doubts.get(&earlier_id);
        (self.path_doubts).extend(path_doubts.map(|doubts| (id, doubts.clone())));
    }

    pub fn is_in_named_group(&self, id: u64) -> bool {
        !self.list_recorded_groups(id).is_empty()
    }

    /// Those that the paths of the generation `id` have had.
    pub fn list_named_groups(&self, id: u64) -> GroupSet {
        let sets = self
            .generations
            .get(&id)
            .into_iter()
            .flat_map(|known| &known.named_sets);
        sets.flat_map(|set| &set.0).cloned().collect()
    }

    fn list_doubts(&self, id: u64, is_exempt: bool) -> GroupSet {
        let mut groups =
            (self.doubts.get(&id)).map_or_else(GroupSet::default, |it| it.list_groups(is_exempt));
        (self.head_doubts.get(&id)).inspect(|it| groups.insert_all(&it.list_groups(is_exempt)));
        (self.path_doubts.get(&id)).inspect(|it| groups.insert_all(&it.groups));
        groups
    }

    /// The named groups and the doubts of the generation `id`.
    pub fn list_recorded_groups(&self, id: u64) -> GroupSet {
        let mut groups = self.list_named_groups(id);
        groups.insert_all(&self.list_doubts(id, false));
        groups
    }

    /// The named groups that the generation `id` needs at a path with `path_groups`.
    pub fn list_possible_groups(&self, id: u64, path_groups: &PathGroups) -> GroupSet {
        let (access, _) = self.resolve_access(id, path_groups, false);
        access
            .required
            .0
            .into_iter()
            .filter(|name| &**name != super::DEFAULT_GROUP)
            .collect()
    }

    /// Whether [`GroupHistory::add_doubts`] would change nothing.
    pub fn has_doubts(&self, id: u64, groups: &GroupSet, is_distinct: bool) -> bool {
        self.doubts.get(&id).is_some_and(|doubts| {
            let has_group = |name| {
                doubts.ambiguous.0.contains(name)
                    || (is_distinct && doubts.distinct.0.contains(name))
            };
            groups.0.iter().all(has_group)
        })
    }

    pub fn add_doubts(&mut self, id: u64, groups: &GroupSet, is_distinct: bool) {
        if !groups.is_empty() {
            (self.doubts.entry(id).or_default()).add_groups(groups, is_distinct);
        }
    }

    /// Adds the groups of the generation `source_id` to those of `id`.
    pub fn inherit_groups(&mut self, id: u64, source_id: u64) {
        let source = self
            .generations
            .get(&source_id)
            .cloned()
            .unwrap_or_default();
        self.add_named_sets(id, &source.named_sets);
        self.add_doubts(id, &self.list_doubts(source_id, false), true);
    }

    pub fn get_generation_count(&self) -> usize {
        self.generations.len()
    }

    pub fn retain_generations(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.generations.retain(|id, _| is_kept(*id));
        self.doubts.retain(|id, _| is_kept(*id));
        self.head_doubts.retain(|id, _| is_kept(*id));
        self.path_doubts.retain(|id, _| is_kept(*id));
    }

    /// The access to the files that were last seen on the volume at `mount_point`.
    pub fn get_volume_access(&self, mount_point: &Path) -> Option<&Access> {
        self.volumes.get(mount_point.as_os_str())
    }

    pub fn get_volume_accesses(&self) -> &BTreeMap<OsString, Access> {
        &self.volumes
    }

    pub fn set_volume_accesses(&mut self, volumes: BTreeMap<OsString, Access>) {
        self.volumes = volumes;
    }
}
