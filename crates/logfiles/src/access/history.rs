//! Keeps the access groups of each generation through renames, compression and restarts, and those of each volume.

use super::{Access, GroupSet, PathGroups};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GroupHistory {
    /// Each named group with the hash of each of its paths, as configured when the rest was recorded.
    group_paths: BTreeSet<(Arc<str>, u64)>,
    /// By ID.
    generations: HashMap<u64, KnownGroups>,
    /// By mount point.
    volumes: BTreeMap<OsString, Access>,
    /// By ID. It is stored by [`crate::stored_state`].
    #[serde(skip)]
    pub doubts: HashMap<u64, Doubts>,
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

impl GroupHistory {
    /// Forgets each group that has lost one of its paths, so that a change of the config can take a file out of it.
    pub fn apply_config(&mut self, group_paths: BTreeSet<(Arc<str>, u64)>) {
        if self.group_paths == group_paths {
            return;
        }
        let removed_paths = self.group_paths.difference(&group_paths);
        let narrowed = GroupSet::from_iter(removed_paths.map(|(name, _)| name.clone()));
        for known in self.generations.values_mut() {
            known.has_known_origin = false;
            for set in &mut known.named_sets {
                set.0.retain(|name| !narrowed.0.contains(name));
            }
            known.named_sets.retain(|set| !set.is_empty());
        }
        for doubts in self.doubts.values_mut() {
            for set in [&mut doubts.ambiguous, &mut doubts.distinct] {
                set.0.retain(|name| !narrowed.0.contains(name));
            }
        }
        self.volumes.clear();
        self.group_paths = group_paths;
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
        // A name that only suggests a rotation does not overrule the log that the content was seen in.
        let (named, ambiguous) = match known.has_known_origin {
            true => (groups.matched.clone(), &groups.inferred),
            false => (groups.get_named_groups(), &groups.ambiguous),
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
        self.doubts.extend(
            earlier
                .doubts
                .get(&earlier_id)
                .map(|doubts| (id, doubts.clone())),
        );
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
        let Some(doubts) = self.doubts.get(&id) else {
            return GroupSet::default();
        };
        let distinct = doubts.distinct.0.iter().filter(|_| !is_exempt);
        doubts.ambiguous.0.iter().chain(distinct).cloned().collect()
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
            let doubts = self.doubts.entry(id).or_default();
            match is_distinct {
                true => doubts.distinct.insert_all(groups),
                false => doubts.ambiguous.insert_all(groups),
            }
        }
    }

    /// Adds the groups of the generation `source_id` to those of `id`.
    pub fn inherit_groups(&mut self, id: u64, source_id: u64) {
        let source = self
            .generations
            .get(&source_id)
            .cloned()
            .unwrap_or_default();
        let named_sets = &mut self.generations.entry(id).or_default().named_sets;
        named_sets.retain(|set| !source.named_sets.contains(set));
        named_sets.extend(source.named_sets);
        self.add_doubts(id, &self.list_doubts(source_id, false), true);
    }

    pub fn get_generation_count(&self) -> usize {
        self.generations.len()
    }

    pub fn retain_generations(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.generations.retain(|id, _| is_kept(*id));
        self.doubts.retain(|id, _| is_kept(*id));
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
