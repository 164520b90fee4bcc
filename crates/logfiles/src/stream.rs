//! Turns the files of one stream into generations.

use crate::cache::Cache;
use crate::catalog::SharedCatalog;
use crate::copies::{Candidate, have_same_base_name, remove_copies};
use crate::decode::MAGIC_LENGTH;
use crate::discovery::{Member, StreamFiles};
use crate::error::{Problem, ReadError};
use crate::file::LogFile;
use crate::fingerprint::Fingerprint;
use crate::generation::Generation;
use crate::identity::Identity;
use crate::names::{has_compression_extension, strip_compression, strip_log_extension};
use crate::service::derive_service;
use crate::stamp::Stamp;
use foldhash::{HashMap, HashSet};
use insitu_streams::order::FileNaming;
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// From this number of files, opening their directory costs less than walking its path for each.
const MIN_FILES_PER_OPEN_DIRECTORY: usize = 4;

#[derive(Clone, Debug)]
pub struct Stream {
    pub source_index: usize,
    /// The name without rotation and compression suffixes.
    pub path: PathBuf,
    /// Oldest first as far as names tell. Loggers differ in how they number files, so a caller that can parse
    /// the content sorts them, stably, by the time of their first event.
    pub generations: Vec<Arc<Generation>>,
    pub naming: FileNaming,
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
    pub contents: Vec<(usize, Arc<Fingerprint>)>,
    /// Of all members.
    inodes: Vec<u64>,
    pub problems: Vec<Problem>,
}

/// What a catalog stores about one stream. Both maps are by inode.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredStream", into = "StoredStream")]
pub(crate) struct StreamState {
    /// Of copies too.
    fingerprints: HashMap<u64, Arc<Fingerprint>>,
    /// Of the generations in the last listing.
    pub identities: HashMap<u64, Identity>,
}

/// The identities, and the fingerprints that none of them holds.
type StoredStream = (HashMap<u64, Identity>, HashMap<u64, Arc<Fingerprint>>);

impl From<StreamState> for StoredStream {
    fn from(
        StreamState {
            mut fingerprints,
            identities,
        }: StreamState,
    ) -> StoredStream {
        fingerprints.retain(|inode, _| !identities.contains_key(inode));
        (identities, fingerprints)
    }
}

impl From<StoredStream> for StreamState {
    fn from((identities, mut fingerprints): StoredStream) -> StreamState {
        fingerprints.extend(
            identities
                .iter()
                .map(|(inode, identity)| (*inode, identity.fingerprint.clone())),
        );
        StreamState {
            fingerprints,
            identities,
        }
    }
}

impl StreamState {
    /// Examines the files. `None` if one of them was moved or truncated meanwhile.
    pub fn observe_files(
        &mut self,
        files: &Arc<StreamFiles>,
        cache: &Arc<Cache>,
    ) -> Option<Observation> {
        let mut candidates = Vec::with_capacity(files.members.len());
        let mut failures = Vec::new();
        // A source has a shorter name than its copy. Examining it first means that if it was already
        // truncated, the copy is complete by the time that it is examined.
        let mut members: Vec<_> = files.members.iter().enumerate().collect();
        members.sort_by_key(|(_, member)| member.real_path.as_os_str().len());
        let directory = open_directory(files);
        let mut inodes = Vec::with_capacity(members.len());
        for (member_index, member) in members {
            let stamp = match &directory {
                Some(directory) if !member.is_archived => {
                    Stamp::read_at(directory, member.get_name().as_ref())
                }
                _ => Stamp::read(&member.real_path),
            };
            inodes.extend(stamp.as_ref().map(|stamp| stamp.inode));
            match stamp
                .map_err(ReadError::from)
                .and_then(|stamp| self.examine_member(member, stamp, &files.real_path, cache))
            {
                Ok(Some(fingerprint)) => candidates.push(Candidate {
                    member_index,
                    member,
                    fingerprint,
                }),
                Ok(None) => {}
                Err(ReadError::Gone) => return None,
                Err(error) => failures.push((member, error)),
            }
        }
        // A compressor's output is unreadable at first, and adds nothing while its source exists.
        failures.retain(|(member, _)| {
            let is_output = strip_compression(member.get_name()).len() < member.get_name().len();
            !(is_output
                && candidates
                    .iter()
                    .any(|source| have_same_base_name(source.member, member)))
        });
        let mut problems: Vec<_> = failures
            .into_iter()
            .map(|(member, error)| create_problem(member, error))
            .collect();
        match remove_copies(&mut candidates, cache) {
            Ok(()) => {}
            Err(ReadError::Gone) => return None,
            Err(error) => problems.extend(
                candidates
                    .drain(..)
                    .map(|file| create_problem(file.member, error.clone())),
            ),
        }
        candidates.sort_unstable_by_key(|candidate| candidate.member_index);
        let contents = candidates
            .into_iter()
            .map(|file| (file.member_index, file.fingerprint))
            .collect();
        Some(Observation {
            files: files.clone(),
            contents,
            inodes,
            problems,
        })
    }

    /// The member's fingerprint, or `None` if it is empty or no log.
    fn examine_member(
        &mut self,
        member: &Member,
        stamp: Stamp,
        stream_path: &Path,
        cache: &Cache,
    ) -> Result<Option<Arc<Fingerprint>>, ReadError> {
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
                self.fingerprints
                    .insert(fingerprint.stamp.inode, fingerprint.clone());
                fingerprint
            }
        };
        if fingerprint.head.is_empty() {
            return fingerprint
                .get_damage()
                .map_or(Ok(None), |cause| Err(ReadError::Damaged(cause)));
        }
        if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = *fingerprint.head {
            return Err(ReadError::Unreadable(
                "the UTF-16 encoding is not supported".to_owned(),
            ));
        }
        let is_text = !fingerprint.is_binary && stamp.size >= MAGIC_LENGTH as u64;
        if !is_text
            && fingerprint.compression.is_none()
            && has_compression_extension(member.get_name())
        {
            return Err(ReadError::Damaged(
                "the file lacks the header that its extension implies".to_owned(),
            ));
        }
        if fingerprint.is_binary && strip_log_extension(stream_path.as_os_str()).is_none() {
            return Ok(None);
        }
        Ok(Some(fingerprint))
    }

    /// Makes an observation, during which no file was renamed, the stream's current state. The identities
    /// must be up to date.
    pub fn commit(&mut self, observation: &Observation, catalog: &Arc<SharedCatalog>) -> Stream {
        let Observation {
            files,
            contents,
            inodes,
            ..
        } = observation;
        if self.fingerprints.len() > contents.len() {
            let inodes: HashSet<_> = inodes.iter().collect();
            self.fingerprints.retain(|inode, _| inodes.contains(inode));
        }
        let get_generation = |(member_index, fingerprint): &(usize, Arc<Fingerprint>)| {
            let member = &files.members[*member_index];
            let identity = self.identities.get_mut(&fingerprint.stamp.inode)?;
            if !identity
                .generation
                .as_ref()
                .is_some_and(|known| is_unchanged(known, member, fingerprint))
            {
                (identity.fingerprint, identity.real_path) =
                    (fingerprint.clone(), member.real_path.clone().into());
                identity.record_growth(&catalog.cache);
                identity.generation = Some(create_generation(identity, member, catalog));
            }
            identity.generation.clone()
        };
        let generations = contents.iter().filter_map(get_generation).collect();
        Stream {
            source_index: files.source_index,
            path: files.path.clone(),
            generations,
            naming: files.get_naming(),
        }
    }

    pub fn list_fingerprints(&self) -> impl Iterator<Item = &Fingerprint> {
        self.fingerprints.values().map(|fingerprint| &**fingerprint)
    }
}

fn open_directory(files: &StreamFiles) -> Option<OwnedFd> {
    let path = files
        .real_path
        .parent()
        .filter(|_| files.members.len() >= MIN_FILES_PER_OPEN_DIRECTORY)?;
    rustix::fs::open(
        path,
        OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC,
        Mode::empty(),
    )
    .ok()
}

fn create_problem(member: &Member, error: ReadError) -> Problem {
    let modified = Stamp::read(&member.real_path)
        .ok()
        .map(|stamp| stamp.get_modified_micros());
    Problem {
        path: member.path.clone(),
        modified,
        error,
    }
}

fn is_unchanged(generation: &Generation, member: &Member, fingerprint: &Arc<Fingerprint>) -> bool {
    Arc::ptr_eq(&generation.fingerprint, fingerprint)
        && generation.path.as_os_str() == member.path.as_os_str()
        && generation.real_path.as_os_str() == member.real_path.as_os_str()
        && generation.length == fingerprint.get_length()
}

fn create_generation(
    identity: &Identity,
    member: &Member,
    catalog: &Arc<SharedCatalog>,
) -> Arc<Generation> {
    let Identity {
        id,
        revision,
        fingerprint,
        ..
    } = identity;
    Arc::new(Generation {
        id: *id,
        revision: *revision,
        path: member.path.clone(),
        modified: fingerprint.stamp.get_modified_micros(),
        length: fingerprint.get_length(),
        file_size: fingerprint.stamp.size,
        is_compressed: fingerprint.compression.is_some(),
        start: fingerprint.start,
        write_history: identity.write_history.clone(),
        real_path: member.real_path.clone(),
        fingerprint: fingerprint.clone(),
        cache: catalog.cache.clone(),
        catalog: Arc::downgrade(catalog),
    })
}
