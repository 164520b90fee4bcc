//! Turns the files of one stream into generations, each with the ID that its content had before.

use crate::cache::Cache;
use crate::catalog::SharedCatalog;
use crate::copies::{Candidate, have_same_base_name, remove_copies};
use crate::cursor::FileCursor;
use crate::decode::{MAGIC_LENGTH, SPACING};
use crate::discovery::{Member, StreamFiles};
use crate::error::{Problem, ReadError};
use crate::file::LogFile;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::generation::Generation;
use crate::names::{has_compression_extension, strip_compression, strip_log_extension};
use crate::service::derive_service;
use crate::stamp::Stamp;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[derive(Clone, Debug)]
pub struct Stream {
    pub source_index: usize,
    /// The name without rotation and compression suffixes.
    pub path: PathBuf,
    /// Oldest first as far as names tell. Loggers differ in how they number files, so a caller that can parse
    /// the content sorts them, stably, by the time of their first event.
    pub generations: Vec<Arc<Generation>>,
}

impl Stream {
    /// The file's name without extension, rotation or pod suffix. In the kubelet's layouts, the pod's name
    /// without its suffix.
    pub fn get_default_service(&self) -> String {
        derive_service(&self.path)
    }
}

/// The files of a stream that hold distinct content, and those that cannot be read.
pub(crate) struct Observation {
    pub files: Arc<StreamFiles>,
    /// Indexes into `files.members`.
    contents: Vec<(usize, Arc<Fingerprint>)>,
    pub problems: Vec<Problem>,
}

/// What a catalog remembers about one stream.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StreamState {
    /// By inode, for copies too.
    fingerprints: HashMap<u64, Arc<Fingerprint>>,
    /// The generations of the last listing, by inode.
    identities: HashMap<u64, Identity>,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    id: u64,
    fingerprint: Arc<Fingerprint>,
    #[serde(skip)]
    generation: Option<Arc<Generation>>,
}

impl StreamState {
    /// Examines the files. `None` if one of them was moved or truncated meanwhile.
    pub fn observe(&mut self, files: &Arc<StreamFiles>, cache: &Arc<Cache>) -> Option<Observation> {
        let mut candidates = Vec::with_capacity(files.members.len());
        let mut failures = Vec::new();
        // A source has a shorter name than its copy. Examining it first means that if it was already
        // truncated, the copy is complete by the time that it is examined.
        let mut members: Vec<_> = files.members.iter().enumerate().collect();
        members.sort_by_key(|(_, member)| member.real_path.as_os_str().len());
        for (member_index, member) in members {
            match self.examine_member(member, &files.real_path, cache) {
                Ok(Some(fingerprint)) => candidates.push(Candidate { member_index, member, fingerprint }),
                Ok(None) => {}
                Err(ReadError::Gone) => return None,
                Err(error) => failures.push((member, error)),
            }
        }
        // A compressor's output is unreadable at first, and adds nothing while its source exists.
        failures.retain(|(member, _)| {
            let is_output = strip_compression(member.get_name()).len() < member.get_name().len();
            !(is_output && candidates.iter().any(|source| have_same_base_name(source.member, member)))
        });
        let mut problems: Vec<_> =
            failures.into_iter().map(|(member, error)| describe(member, error)).collect();
        match remove_copies(&mut candidates, cache) {
            Ok(()) => {}
            Err(ReadError::Gone) => return None,
            Err(error) => {
                problems.extend(candidates.drain(..).map(|file| describe(file.member, error.clone())))
            }
        }
        candidates.sort_unstable_by_key(|candidate| candidate.member_index);
        let contents = candidates.into_iter().map(|file| (file.member_index, file.fingerprint)).collect();
        Some(Observation { files: files.clone(), contents, problems })
    }

    /// The member's fingerprint, or `None` if it is empty or no log.
    fn examine_member(
        &mut self,
        member: &Member,
        stream_path: &Path,
        cache: &Cache,
    ) -> Result<Option<Arc<Fingerprint>>, ReadError> {
        let stamp = Stamp::new(&fs::metadata(&member.real_path)?);
        if stamp.size == 0 {
            return Ok(None);
        }
        let fingerprint = match self.fingerprints.get(&stamp.inode) {
            Some(known) if known.is_settled && known.stamp == stamp => known.clone(),
            known => {
                let file = LogFile::open(&member.real_path)?;
                let fingerprint = Arc::new(Fingerprint::read(&file, known.map(|known| &**known))?);
                if fingerprint.compression.is_some() || known.is_none() {
                    cache.mark_dirty();
                }
                self.fingerprints.insert(fingerprint.stamp.inode, fingerprint.clone());
                fingerprint
            }
        };
        if fingerprint.head.is_empty() {
            return fingerprint.get_damage().map_or(Ok(None), |cause| Err(ReadError::Damaged(cause)));
        }
        if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = *fingerprint.head {
            return Err(ReadError::Unreadable("the UTF-16 encoding is not supported".to_owned()));
        }
        let is_text = !fingerprint.is_binary && stamp.size >= MAGIC_LENGTH as u64;
        if !is_text && fingerprint.compression.is_none() && has_compression_extension(member.get_name()) {
            return Err(ReadError::Damaged(
                "the file lacks the header that its extension implies".to_owned(),
            ));
        }
        if fingerprint.is_binary && strip_log_extension(stream_path.as_os_str()).is_none() {
            return Ok(None);
        }
        Ok(Some(fingerprint))
    }

    /// Makes an observation, during which no file was renamed, the stream's current state.
    pub fn commit(&mut self, observation: &Observation, catalog: &Arc<SharedCatalog>) -> Stream {
        let cache = &catalog.cache;
        let Observation { files, contents, .. } = observation;
        let mut previous = std::mem::take(&mut self.identities);
        self.identities.reserve(contents.len());
        let mut identities: Vec<_> =
            contents.iter().map(|(_, file)| take_same_file(&mut previous, file)).collect();
        if !previous.is_empty() || identities.iter().any(Option::is_none) {
            assign_identities(&mut identities, previous.into_values().collect(), observation, cache);
            cache.mark_dirty();
        }
        if self.fingerprints.len() > files.members.len() {
            let inodes: HashSet<u64> = files.members.iter().filter_map(read_inode).collect();
            self.fingerprints.retain(|inode, _| inodes.contains(inode));
        }
        let mut generations = Vec::with_capacity(contents.len());
        for ((member_index, fingerprint), identity) in contents.iter().zip(identities.into_iter().flatten()) {
            let member = &files.members[*member_index];
            let generation = identity.generation.filter(|known| is_unchanged(known, member, fingerprint));
            let generation =
                generation.unwrap_or_else(|| create_generation(identity.id, member, fingerprint, catalog));
            generations.push(generation.clone());
            let identity =
                Identity { id: identity.id, fingerprint: fingerprint.clone(), generation: Some(generation) };
            self.identities.insert(fingerprint.stamp.inode, identity);
        }
        Stream { source_index: files.source_index, path: files.path.clone(), generations }
    }

    pub fn list_fingerprints(&self) -> impl Iterator<Item = &Fingerprint> {
        self.fingerprints.values().map(|fingerprint| &**fingerprint)
    }
}

fn read_inode(member: &Member) -> Option<u64> {
    Some(Stamp::new(&fs::metadata(&member.real_path).ok()?).inode)
}

fn describe(member: &Member, error: ReadError) -> Problem {
    let modified =
        fs::metadata(&member.real_path).ok().map(|metadata| Stamp::new(&metadata).get_modified_micros());
    Problem { path: member.path.clone(), modified, error }
}

/// Removes the identity of the same inode, if that file has at most grown.
fn take_same_file(previous: &mut HashMap<u64, Identity>, fingerprint: &Fingerprint) -> Option<Identity> {
    let is_same = previous.get(&fingerprint.stamp.inode)?.fingerprint.has_same_lineage(fingerprint);
    is_same.then(|| previous.remove(&fingerprint.stamp.inode))?
}

/// Gives each file without an identity that of an `orphan` whose content it has taken over, or else a new one.
fn assign_identities(
    identities: &mut [Option<Identity>],
    mut orphans: Vec<Identity>,
    observation: &Observation,
    cache: &Arc<Cache>,
) {
    let Observation { files, contents, .. } = observation;
    let mut used_ids: HashSet<u64> =
        identities.iter().flatten().chain(&orphans).map(|known| known.id).collect();
    // The longest orphan matches first, since one that is only a banner starts every other file too.
    orphans
        .sort_by_key(|orphan| (Reverse(orphan.fingerprint.get_end_mark().map(|end| end.offset)), orphan.id));
    let stream_hash = xxh3_64(files.real_path.as_os_str().as_encoded_bytes());
    let unassigned = identities.iter_mut().zip(contents).filter(|(identity, _)| identity.is_none());
    for (identity, (member_index, fingerprint)) in unassigned {
        let path = &files.members[*member_index].real_path;
        let is_source = |orphan: &Identity| has_taken_over(path, fingerprint, &orphan.fingerprint, cache);
        let sources: Vec<usize> = (0..orphans.len()).filter(|&index| is_source(&orphans[index])).collect();
        // Verifying has left the mark of each orphan that the file holds in full, which beats a short copy.
        let is_held_in_full = |index: &&usize| fingerprint.is_known_to_hold(&orphans[**index].fingerprint);
        let id = match sources.iter().find(is_held_in_full).or(sources.first()) {
            Some(&index) => orphans.remove(index).id,
            None => derive_id(stream_hash, &fingerprint.head, &mut used_ids),
        };
        *identity = Some(Identity { id, fingerprint: fingerprint.clone(), generation: None });
    }
}

/// Whether the file at `path` holds the content of `orphan`. Where the proof would cost a pass over an archive,
/// equal starts suffice: an ID only names content, and readers and marks verify it again.
fn has_taken_over(
    path: &Path,
    fingerprint: &Arc<Fingerprint>,
    orphan: &Fingerprint,
    cache: &Arc<Cache>,
) -> bool {
    let is_cheap =
        fingerprint.compression.is_none() || orphan.get_end_mark().is_some_and(|end| end.offset <= SPACING);
    let verify = || FileCursor::open(path, fingerprint, cache)?.continues(orphan);
    orphan.starts_like(fingerprint) && (!is_cheap || verify() != Ok(false))
}

/// Hashes as little of `head` as tells generations apart, so that the result does not change as a file grows.
fn derive_id(stream_hash: u64, head: &[u8], used_ids: &mut HashSet<u64>) -> u64 {
    let first_line_end = || memchr::memchr(b'\n', head).map(|index| index + 1);
    let length = find_timed_line_end(head).or_else(first_line_end).unwrap_or(head.len());
    let mut id = xxh3_64_with_seed(&head[..length], stream_hash);
    while !used_ids.insert(id) {
        id = xxh3_64_with_seed(head, id);
    }
    id
}

fn is_unchanged(generation: &Generation, member: &Member, fingerprint: &Arc<Fingerprint>) -> bool {
    Arc::ptr_eq(&generation.fingerprint, fingerprint)
        && generation.path.as_os_str() == member.path.as_os_str()
        && generation.real_path.as_os_str() == member.real_path.as_os_str()
        && (generation.length.is_some() || fingerprint.get_length().is_none())
}

fn create_generation(
    id: u64,
    member: &Member,
    fingerprint: &Arc<Fingerprint>,
    catalog: &Arc<SharedCatalog>,
) -> Arc<Generation> {
    Arc::new(Generation {
        id,
        path: member.path.clone(),
        modified: fingerprint.stamp.get_modified_micros(),
        length: fingerprint.get_length(),
        file_size: fingerprint.stamp.size,
        is_compressed: fingerprint.compression.is_some(),
        start: fingerprint.start,
        real_path: member.real_path.clone(),
        fingerprint: fingerprint.clone(),
        cache: catalog.cache.clone(),
        catalog: Arc::downgrade(catalog),
    })
}
