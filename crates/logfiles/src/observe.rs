//! The system calls of a listing: examines the files of each stream, and changes no state of the catalog.

use crate::access::{Access, PathGroups};
use crate::cache::Cache;
use crate::comparison::{ObservedFile, have_same_base_name};
use crate::consistency::{IMMEDIATE_ATTEMPT_COUNT, Observer, Outcome, observe_streams};
use crate::discovery::{Discovery, Member, StreamFiles};
use crate::error::{Problem, ReadError, SkippedFile};
use crate::file::{LogFile, has_data_before};
use crate::fingerprint::Fingerprint;
use crate::identity::{Identity, SourceRules};
use crate::mounts::{MountGuard, MountTable, Mounts};
use crate::names::{NameRank, is_temporary_name, strip_compression};
use crate::pattern::Pattern;
use crate::reconcile::{CatalogState, StreamState};
use crate::screening::{FileKind, is_shredded, screen_file};
use crate::stamp::{FileId, MODIFICATION_TIME_RESOLUTION, Stamp};
use foldhash::{HashMap, HashSet};
use rustix::fs::{Mode, OFlags};
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use xxhash_rust::xxh3::xxh3_64;

/// How long a listing waits for a pause in the renaming of a stream's files.
pub(crate) const CONSISTENCY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// From this number of files, opening their directory costs less than walking its path for each.
const MIN_FILES_PER_OPEN_DIRECTORY: usize = 4;
/// The disk reads the files of a new stream with this many at once, instead of one after the other.
const MIN_PREFETCHED_FILE_COUNT: usize = 8;

/// Everything that a listing has read.
pub(crate) struct Observation {
    /// By source, and then by path.
    pub streams: Vec<StreamObservation>,
    pub discovery: Arc<Discovery>,
    /// Directories, mounts and whole streams that could not be observed.
    pub problems: Vec<Problem>,
    /// The logs that belong to no stream because their names show an unsupported format.
    pub unsupported_files: Vec<Problem>,
    /// The keys of the previous streams that `problems` may have kept from being observed.
    pub hidden_streams: HashSet<Arc<OsStr>>,
    /// The generations of the previous state that lie below the paths of `problems`.
    pub hidden_generations: Vec<HiddenGeneration>,
    /// For a problem whose sources are unknown.
    pub every_source: Access,
    /// Before and after the streams were observed.
    pub mount_tables: [Arc<MountTable>; 2],
    /// The mount points of the previous state whose directories have been removed.
    pub removed_mount_points: Vec<PathBuf>,
    /// Microseconds since the Unix epoch.
    pub time: i64,
}

pub(crate) struct HiddenGeneration {
    pub id: u64,
    pub problem_index: usize,
    /// Not even the existence of its file is known.
    pub is_unreachable: bool,
}

/// The files of one stream.
pub(crate) struct StreamObservation {
    pub files: Arc<StreamFiles>,
    /// The logs, each with its index in `files.members`. Reconciliation leaves one of each generation.
    pub contents: Vec<(usize, Arc<Fingerprint>)>,
    /// Of all members that have one: also of copies, and of files that are no logs.
    pub fingerprints: Vec<Arc<Fingerprint>>,
    /// By the index of a member, the groups of the removed links to it and copies of it.
    pub added_groups: HashMap<usize, PathGroups>,
    /// The files of `problems` that had an identity, which they keep, each with the index of its problem.
    pub unreadable_files: HashMap<FileId, usize>,
    /// The other files of `problems`.
    pub unidentified_files: Vec<Stamp>,
    /// Each with its index in `files.members`.
    pub empty_files: Vec<(usize, Stamp)>,
    pub problems: Vec<Problem>,
    pub skipped: Vec<SkippedFile>,
}

/// Makes one [`Observation`].
pub(crate) struct FileObserver<'a> {
    patterns: &'a [Pattern],
    sources: &'a [SourceRules],
    previous: &'a CatalogState,
    guard: &'a MountGuard,
    cache: &'a Arc<Cache>,
    discovery: Arc<Discovery>,
    /// What this listing has read, which a retry need not read again, by the hash of the stream's key.
    new_fingerprints: HashMap<(u64, FileId), Arc<Fingerprint>>,
    deadline: Instant,
}

impl<'a> FileObserver<'a> {
    /// Reads only what has changed since `previous`.
    pub fn new(
        patterns: &'a [Pattern],
        sources: &'a [SourceRules],
        previous: &'a CatalogState,
        guard: &'a MountGuard,
        cache: &'a Arc<Cache>,
    ) -> FileObserver<'a> {
        FileObserver {
            patterns,
            sources,
            previous,
            guard,
            cache,
            discovery: previous.discovery.clone(),
            new_fingerprints: HashMap::default(),
            deadline: Instant::now() + CONSISTENCY_TIMEOUT,
        }
    }

    pub fn observe_sources(&mut self, mounts: &Mounts) -> Observation {
        self.deadline = Instant::now() + CONSISTENCY_TIMEOUT;
        let outcome = observe_streams(self);
        let cause = format!(
            "its files were renamed or truncated without a pause for {CONSISTENCY_TIMEOUT:?}"
        );
        let every_source = Access::for_sources(self.patterns.iter().map(|pattern| &pattern.groups));
        let mut problems = outcome.last_discovery.problems.clone();
        problems.extend(self.guard.list_problems(|mount_point| {
            let access = outcome.last_discovery.mount_accesses.get(mount_point);
            access.cloned().unwrap_or_else(|| every_source.clone())
        }));
        problems.extend(outcome.unstable_streams.iter().map(|files| Problem {
            path: files.path.clone(),
            modified: None,
            error: ReadError::Unreadable(cause.clone()),
            access: Access::for_files(files.members.iter().map(|file| file.groups.get_access())),
        }));
        let table = mounts.get_table();
        let removed_mount_points = (self.previous.volumes.list_mount_points())
            .filter(|path| !table.is_mount_point(path) && self.guard.is_reachable(path))
            .filter(|path| path.try_exists().is_ok_and(|exists| !exists));
        let read_modification_time = |file: &Problem| {
            let stamp = Some(&file.path)
                .filter(|path| self.guard.is_reachable(path))
                .and_then(|path| Stamp::read(path).ok());
            Problem {
                modified: stamp.map(|stamp| stamp.get_modified_micros()),
                ..file.clone()
            }
        };
        let unsupported_files = outcome.last_discovery.unsupported_files.iter();
        let hidden_streams = match problems.is_empty() {
            true => HashSet::default(),
            false => self.find_hidden_streams(&outcome),
        };
        Observation {
            hidden_streams,
            hidden_generations: self.find_hidden_generations(&problems),
            unsupported_files: unsupported_files.map(read_modification_time).collect(),
            streams: outcome.observations,
            discovery: outcome.last_discovery,
            problems,
            every_source,
            removed_mount_points: removed_mount_points.map(PathBuf::from).collect(),
            mount_tables: [self.guard.table.clone(), table],
            time: read_clock(),
        }
    }

    fn find_hidden_generations(&self, problems: &[Problem]) -> Vec<HiddenGeneration> {
        let resolve_path = |problem: &Problem| {
            let path = Some(&problem.path).filter(|path| self.guard.is_reachable(path));
            (path.and_then(|path| path.canonicalize().ok())).unwrap_or_else(|| problem.path.clone())
        };
        let problem_indexes: HashMap<_, _> = problems.iter().map(resolve_path).zip(0..).collect();
        let mut generations = Vec::new();
        for stream in (self.previous.streams.values()).take_while(|_| !problems.is_empty()) {
            generations.extend(stream.identities.values().filter_map(|identity| {
                let path = Path::new(&*identity.real_path);
                Some(HiddenGeneration {
                    problem_index: *path.ancestors().find_map(|it| problem_indexes.get(it))?,
                    id: identity.id,
                    is_unreachable: !self.guard.is_reachable(path)
                        || path
                            .try_exists()
                            .is_err_and(|error| error.kind() == ErrorKind::PermissionDenied),
                })
            }));
        }
        generations
    }

    /// The previous streams that `outcome` lacks, although their files may still exist.
    fn find_hidden_streams(&self, outcome: &Outcome<StreamObservation>) -> HashSet<Arc<OsStr>> {
        let observed_keys: HashSet<_> = (outcome.observations.iter())
            .map(|stream| stream.files.get_key())
            .collect();
        let may_exist = |identity: &Identity| {
            let path = Path::new(&*identity.real_path);
            !self.guard.is_reachable(path) || path.try_exists().unwrap_or(true)
        };
        let is_hidden = |(key, stream): &(&Arc<OsStr>, &Arc<StreamState>)| {
            let is_unstable = |files: &Arc<StreamFiles>| files.get_key() == &***key;
            !observed_keys.contains(&***key)
                && (outcome.unstable_streams.iter().any(is_unstable)
                    || stream.identities.values().any(may_exist))
        };
        let streams = self.previous.streams.iter().filter(is_hidden);
        streams.map(|(key, _)| key.clone()).collect()
    }

    /// The fingerprint of `member`, or `None` if it is empty. Its stamp then goes to `add_empty_file`.
    fn read_fingerprint(
        &mut self,
        member: &Member,
        stream_hash: u64,
        directory: Option<&OwnedFd>,
        previous: Option<&StreamState>,
        add_empty_file: impl FnOnce(Stamp),
    ) -> Result<Option<Arc<Fingerprint>>, ReadError> {
        let stamp = match directory.filter(|_| !member.is_archived) {
            Some(directory) => Stamp::read_at(directory, member.get_name().as_ref())?,
            None => Stamp::read(&member.real_path)?,
        };
        if stamp.size == 0 {
            add_empty_file(stamp);
            return Ok(None);
        }
        let file_id = stamp.get_file_id();
        let known = (self.new_fingerprints.get(&(stream_hash, file_id)))
            .or_else(|| previous?.fingerprints.get(&file_id));
        let fingerprint = refresh_fingerprint(member, stamp, known, self.sources, self.cache)?;
        if known.is_none_or(|known| !Arc::ptr_eq(known, &fingerprint)) {
            self.new_fingerprints.insert(
                (stream_hash, fingerprint.stamp.get_file_id()),
                fingerprint.clone(),
            );
        }
        Ok(Some(fingerprint))
    }
}

/// The fingerprint of `member`, which has `stamp`. `known` is an earlier one of that inode.
pub(crate) fn refresh_fingerprint(
    member: &Member,
    stamp: Stamp,
    known: Option<&Arc<Fingerprint>>,
    sources: &[SourceRules],
    cache: &Cache,
) -> Result<Arc<Fingerprint>, ReadError> {
    let fingerprint = read_changed_fingerprint(member, stamp, known, sources, cache)?;
    let is_checked = (member.checked_id).is_none_or(|id| id == fingerprint.stamp.get_file_id());
    is_checked.then_some(fingerprint).ok_or(ReadError::Gone)
}

fn read_changed_fingerprint(
    member: &Member,
    stamp: Stamp,
    known: Option<&Arc<Fingerprint>>,
    sources: &[SourceRules],
    cache: &Cache,
) -> Result<Arc<Fingerprint>, ReadError> {
    if let Some(format) = member.binary_format
        && let Some(fingerprint) =
            format.read_fingerprint(&member.real_path, stamp, known, cache)?
    {
        return Ok(fingerprint);
    }
    let known = known.filter(|known| !has_data_before(stamp.get_file_id(), known.start));
    if let Some(known) = known.filter(|known| known.is_settled && known.stamp == stamp) {
        // The state file has no birth times.
        return Ok(match known.stamp.born == stamp.born {
            true => known.clone(),
            false => Arc::new(known.replace_stamp(stamp)),
        });
    }
    let overwrites = sources[member.source_index].options.overwrites;
    let known = known.filter(|known| !overwrites || known.stamp.has_same_write(&stamp));
    let file = LogFile::open(&member.real_path)?;
    let fingerprint = Arc::new(Fingerprint::read(&file, known.map(|known| &**known))?);
    if fingerprint.compression.is_some() || known.is_none() {
        cache.mark_dirty();
    }
    Ok(fingerprint)
}

impl Observer for FileObserver<'_> {
    type Observation = StreamObservation;

    fn discover_files(&mut self) -> Arc<Discovery> {
        if !self.discovery.is_current(self.guard) {
            self.discovery = Arc::new(Discovery::new(self.patterns, self.guard, &self.discovery));
        }
        self.discovery.clone()
    }

    fn observe_stream(&mut self, files: &Arc<StreamFiles>) -> Option<StreamObservation> {
        let previous = self.previous.streams.get(files.get_key());
        let stream_hash = xxh3_64(files.get_key().as_encoded_bytes());
        let directory = open_directory(files);
        let mut observation = StreamObservation {
            files: files.clone(),
            contents: Vec::with_capacity(files.members.len()),
            fingerprints: Vec::with_capacity(files.members.len()),
            added_groups: HashMap::default(),
            unreadable_files: HashMap::default(),
            unidentified_files: Vec::new(),
            empty_files: Vec::new(),
            problems: Vec::new(),
            skipped: Vec::new(),
        };
        let mut failures = Vec::new();
        // A source has a shorter name than its copy. Examining it first means that if it was already
        // truncated, the copy is complete by the time that it is examined.
        let mut members: Vec<_> = files.members.iter().enumerate().collect();
        members.sort_by_key(|(_, member)| member.real_path.as_os_str().len());
        if previous.is_none() && members.len() >= MIN_PREFETCHED_FILE_COUNT {
            for (_, member) in &members {
                // The read below reports any error.
                let _ = LogFile::open(&member.real_path).and_then(|file| file.prefetch_ends());
            }
        }
        for (member_index, member) in members {
            let result = self.read_fingerprint(
                member,
                stream_hash,
                directory.as_ref(),
                previous.map(Arc::as_ref),
                |stamp| observation.empty_files.push((member_index, stamp)),
            );
            let fingerprint = match result {
                Ok(Some(fingerprint)) => fingerprint,
                Ok(None) => continue,
                Err(ReadError::Gone) => return None,
                Err(error) => {
                    failures.push((member, error));
                    continue;
                }
            };
            observation.fingerprints.push(fingerprint.clone());
            match screen_file(member, files.get_name(), &fingerprint) {
                Ok(FileKind::Log)
                    if is_shredded(
                        member,
                        &fingerprint,
                        &files.members,
                        previous.map(Arc::as_ref),
                    ) => {}
                Ok(FileKind::Log) => observation.contents.push((member_index, fingerprint)),
                Ok(FileKind::Skipped(cause)) => observation.add_skipped_file(member, cause),
                Ok(FileKind::Other) => {}
                Err(error) => failures.push((member, error)),
            }
        }
        for (member, error) in failures {
            observation.add_failure(member, error, previous);
        }
        observation
            .contents
            .sort_unstable_by_key(|content| content.0);
        Some(observation)
    }

    fn prepare_retry(&mut self, attempt: usize) -> bool {
        if attempt >= IMMEDIATE_ATTEMPT_COUNT && attempt % 2 == 1 {
            std::thread::sleep(RETRY_INTERVAL);
        }
        attempt <= IMMEDIATE_ATTEMPT_COUNT || Instant::now() <= self.deadline
    }
}

impl StreamObservation {
    pub fn get_groups(&self, member_index: usize) -> PathGroups {
        let mut groups = self.files.members[member_index].groups.clone();
        if let Some(added) = self.added_groups.get(&member_index) {
            groups.insert_all(added);
        }
        groups
    }

    pub fn add_groups(&mut self, member_index: usize, groups: &PathGroups) {
        if *groups != self.files.members[member_index].groups {
            self.added_groups
                .entry(member_index)
                .or_default()
                .insert_all(groups);
        }
    }

    fn add_skipped_file(&mut self, member: &Member, cause: &'static str) {
        let path = member.path.clone();
        self.skipped.push(SkippedFile {
            path,
            cause,
            access: member.groups.get_access(),
        });
    }

    /// A compressor's output is unreadable at first, and adds nothing while its source is among the `contents`.
    fn add_failure(
        &mut self,
        member: &Member,
        error: ReadError,
        previous: Option<&Arc<StreamState>>,
    ) {
        let is_output = strip_compression(member.get_name()).len() < member.get_name().len();
        let is_source = |(index, fingerprint): &(usize, Arc<Fingerprint>)| {
            let source = &self.files.members[*index];
            may_be_source_of(
                ObservedFile {
                    member: source,
                    fingerprint,
                },
                member,
            )
        };
        let has_source = is_output && self.contents.iter().any(is_source);
        if !has_source {
            let stamp = Stamp::read(&member.real_path).ok();
            let identity = stamp.and_then(|stamp| previous?.identities.get(&stamp.get_file_id()));
            if let Some((stamp, identity)) = stamp.zip(identity)
                && (stamp.size >= identity.fingerprint.stamp.size || member.binary_format.is_some())
                && !identity.fingerprint.stamp.is_recreated_as(&stamp)
            {
                self.unreadable_files
                    .insert(stamp.get_file_id(), self.problems.len());
                self.fingerprints.push(identity.fingerprint.clone());
            } else {
                self.unidentified_files.extend(stamp);
            }
            self.problems.push(Problem {
                path: member.path.clone(),
                modified: stamp.map(|stamp| stamp.get_modified_micros()),
                error,
                access: member.groups.get_access(),
            });
        }
    }
}

/// Microseconds since the Unix epoch.
pub(crate) fn read_clock() -> i64 {
    #[cfg(test)]
    if let Some(time) = crate::histories::clock::get_time() {
        return time;
    }
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as i64
}

/// Whether a compressor may have written `archive` from `source`. It is then no older than that content, and a live file is
/// not left beside its finished archive.
fn may_be_source_of(source: ObservedFile<'_>, archive: &Member) -> bool {
    const MAX_ARCHIVE_HEADER_BYTES: u64 = 64;
    let source_stamp = source.fingerprint.stamp;
    // Logback renames the source to the archive's base name, a number and `.tmp`.
    let source_name = source.member.get_name();
    let is_temporary = is_temporary_name(source_name)
        && source.member.real_path.parent() == archive.real_path.parent()
        && (source_name.as_encoded_bytes()).starts_with(strip_compression(archive.get_name()));
    (is_temporary || have_same_base_name(&source.member.real_path, &archive.real_path))
        && Stamp::read(&archive.real_path).is_ok_and(|stamp| {
            (source_stamp.born.zip(stamp.born)).is_none_or(|(source, archive)| source <= archive)
                && source_stamp.modified
                    <= stamp.modified.saturating_add(MODIFICATION_TIME_RESOLUTION)
                && (stamp.is_recent()
                    || match is_temporary {
                        true => stamp.size <= MAX_ARCHIVE_HEADER_BYTES,
                        false => source.member.rank != NameRank::Live,
                    })
        })
}

fn open_directory(files: &StreamFiles) -> Option<OwnedFd> {
    let path = files
        .real_path
        .parent()
        .filter(|_| files.members.len() >= MIN_FILES_PER_OPEN_DIRECTORY)?;
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    rustix::fs::open(path, flags, Mode::empty()).ok()
}
