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
    /// By ID, the groups of the live files that a generation may be a copy of. Each listing finds them again.
    #[serde(skip)]
    pub possible_copies: HashMap<u64, GroupSet>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownGroups {
    /// Each distinct set of named groups that the generation's paths have had.
    named_sets: Vec<GroupSet>,
    /// The generation has been seen beside its live file, and no other log could have been its origin.
    has_known_origin: bool,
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
        self.volumes.clear();
        self.group_paths = group_paths;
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
        if let Some(source_groups) = self.possible_copies.get(&id) {
            access.add_ambiguous_groups(source_groups);
        }
        (access, (previous != Some(&known)).then_some(known))
    }

    /// Adds the groups of the generation `id` to `access`, which its path alone has given it.
    pub fn add_known_groups(&self, id: u64, access: &mut Access) {
        let known = self.generations.get(&id);
        for groups in known.into_iter().flat_map(|known| &known.named_sets) {
            access.add_source(groups);
        }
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
    }

    pub fn is_in_named_group(&self, id: u64) -> bool {
        (self.generations.get(&id)).is_some_and(|known| !known.named_sets.is_empty())
    }

    pub fn has_known_origin(&self, id: u64) -> bool {
        (self.generations.get(&id)).is_some_and(|known| known.has_known_origin)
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
    }

    pub fn get_generation_count(&self) -> usize {
        self.generations.len()
    }

    pub fn retain_generations(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.generations.retain(|id, _| is_kept(*id));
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
