//! Applies the decision table to the files of a listing, which gives each of them a generation.

mod copies;
mod predecessors;

use super::AbsentIdentities;
use super::candidate::Candidates;
use super::succession::{Orphan, Predecessor};
use crate::access::GroupSet;
use crate::names::NameRank;
use crate::stamp::{SECOND_NANOS, Stamp};
use foldhash::HashMap;
use std::cmp::Reverse;

/// A generation of the new listing.
pub(super) struct Draft<'a> {
    pub predecessor: Option<Predecessor<'a>>,
    /// The longest file, which queries read.
    pub holder: usize,
    /// The drafts that this one may repeat.
    pub ambiguous: Vec<usize>,
    pub is_provisional: bool,
    pub is_unverified: bool,
    /// The table has compared it with the other generations in this listing.
    pub is_compared: bool,
}

/// Why a file is compared with the others.
#[derive(Clone, Copy, PartialEq)]
enum Review {
    New,
    /// See [`super::Identity::is_provisional`].
    Grown,
    /// The settings have changed, or an earlier release has decided.
    Full,
}

pub(super) struct Assignment<'a> {
    pub files: &'a Candidates<'a>,
    pub drafts: Vec<Draft<'a>>,
    /// By file.
    pub draft_indexes: Vec<Option<usize>>,
    /// By the ID of the predecessor.
    pub drafts_by_id: HashMap<u64, usize>,
    pub orphans: Vec<Orphan<'a>>,
    /// The named access groups of a file.
    get_groups: &'a dyn Fn(usize, Option<u64>) -> GroupSet,
}

impl<'a> Assignment<'a> {
    pub fn new(
        files: &'a Candidates<'a>,
        orphans: Vec<Orphan<'a>>,
        get_groups: &'a dyn Fn(usize, Option<u64>) -> GroupSet,
    ) -> Assignment<'a> {
        Assignment {
            files,
            drafts: Vec::with_capacity(files.files.len()),
            draft_indexes: vec![None; files.files.len()],
            drafts_by_id: HashMap::default(),
            orphans,
            get_groups,
        }
    }

    /// With `is_full_review`, no stored verdict counts.
    pub fn assign_files(&mut self, absent: &AbsentIdentities, is_full_review: bool) {
        let files = self.files;
        let mut predecessors = self.find_continued_generations(absent);
        let is_new =
            |index: &usize| predecessors[*index].is_none() && self.find_copied_id(*index).is_none();
        let is_rotation = |index: &usize| files.files[*index].file.member.rank != NameRank::Live;
        let new_rotations =
            Vec::from_iter((0..files.files.len()).filter(is_new).filter(is_rotation));
        new_rotations
            .iter()
            .for_each(|&index| self.check_overtaken_source(index));
        self.remove_refilled_files(&new_rotations, &mut predecessors);
        let mut reviewed = Vec::new();
        for (index, predecessor) in predecessors.into_iter().enumerate() {
            if predecessor.is_some() {
                self.add_draft(index, predecessor);
            }
        }
        self.assign_successors();
        for draft in &self.drafts {
            let Some(old) = draft.predecessor.as_deref() else {
                continue;
            };
            if is_full_review || old.needs_review(files.files[draft.holder].file.fingerprint) {
                reviewed.push(draft.holder);
            }
        }
        let get_order = |index: &usize| {
            let file = &files.files[*index];
            (
                Reverse(file.file.get_end_offset()),
                file.get_stamp().get_start_time(),
                file.get_stamp().born,
            )
        };
        reviewed.sort_by_cached_key(get_order);
        self.review_generations(
            &reviewed,
            if is_full_review {
                Review::Full
            } else {
                Review::Grown
            },
        );
        let mut unassigned =
            Vec::from_iter((0..files.files.len()).filter(|&it| self.draft_indexes[it].is_none()));
        unassigned
            .sort_by_cached_key(|index| (self.find_copied_id(*index).is_none(), get_order(index)));
        for index in unassigned {
            if is_full_review || !self.keep_copy(index) {
                self.assign_by_table(index, None, Review::New);
            }
        }
    }

    /// The ID of the generation of which the file was a further one in the previous listing.
    pub fn find_copied_id(&self, index: usize) -> Option<u64> {
        self.find_copy_record(index).map(|record| record.1)
    }

    /// That of the file itself, or of the plain file whose exact modification time this new archive has.
    fn find_copy_record(&self, index: usize) -> Option<&'a (Stamp, u64)> {
        let (file, copies) = (&self.files.files[index], &self.files.verdicts.copies);
        let stamp = file.get_stamp();
        let own =
            (copies.get(&stamp.get_file_id())).filter(|record| !record.0.is_recreated_as(stamp));
        let is_new_archive = file.identity.is_none()
            && file.file.fingerprint.compression.is_some()
            && stamp.born > Some(stamp.modified)
            && stamp.modified % SECOND_NANOS != 0;
        let find_source = || {
            let mut sources = copies
                .values()
                .filter(|record| record.0.modified == stamp.modified);
            // Two logs that are rotated together can be copied within one clock tick.
            sources.find(|record| {
                let is_holder = |other: usize| {
                    self.files.files[other]
                        .identity
                        .is_some_and(|it| it.id == record.1)
                };
                let is_related = |other| {
                    self.files
                        .get_location(index)
                        .is_related(self.files.get_location(other))
                };
                (self.files.list_alike(&file.file.fingerprint.head))
                    .any(|other| is_holder(other) && is_related(other))
            })
        };
        own.or_else(|| is_new_archive.then(find_source).flatten())
    }

    pub fn is_claimed(&self, orphan: &Orphan<'_>) -> bool {
        self.drafts_by_id.contains_key(&orphan.identity.id)
    }

    fn add_draft(&mut self, holder: usize, predecessor: Option<Predecessor<'a>>) {
        self.draft_indexes[holder] = Some(self.drafts.len());
        (self.drafts_by_id).extend(predecessor.as_ref().map(|it| (it.id, self.drafts.len())));
        self.drafts.push(Draft {
            is_provisional: predecessor.as_ref().is_some_and(|it| it.is_provisional),
            predecessor,
            holder,
            ambiguous: Vec::new(),
            is_compared: false,
            is_unverified: false,
        });
    }

    /// The drafts that have a file, by the order of their holders.
    pub fn list_drafts(&self) -> impl Iterator<Item = (usize, &Draft<'a>)> {
        let indexes = self.draft_indexes.iter().enumerate();
        indexes.filter_map(|(index, &it)| {
            Some((it?, &self.drafts[it?])).filter(|it| it.1.holder == index)
        })
    }
}
