//! The index directory: atomic writes, the disk budget and the free-space floor.

use crate::config::IndexConfig;
use crate::shared::Shared;
use insitu_formats::Micros;
use insitu_index::SegmentUse;
use insitu_index::codec::IndexError;
use insitu_index::directory_merge::write_shared_directory;
use insitu_index::merge::merge_segments;
use insitu_index::segment::Segment;
use insitu_logfiles::Listing;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

const SEGMENT_EXTENSION: &str = "segment";
const TEMPORARY_EXTENSION: &str = "partial";
/// This share of the budget is kept for merges, whose inputs and output exist at the same time.
const MERGE_QUOTA_DIVISOR: u64 = 8;
/// The shares of the budget that gzip checkpoints may add between two passes, and may take in all.
const CACHE_QUOTA_DIVISOR: u64 = 16;
const MAX_CACHE_DIVISOR: u64 = 4;
/// A smaller segment is rebuilt faster than it is synced, and its checksums expose a write that was lost.
const MIN_SYNCED_BYTES: u64 = 8 << 20;
/// The index yields its space below this share of `min_free_bytes`. Up to the whole, it only stops growing, so that
/// it does not build and delete the same segment in turn.
const YIELD_DIVISOR: u64 = 2;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error(
        "the disk of {directory} has {free_bytes} bytes free, and min_free_bytes is {min_free_bytes}"
    )]
    LowSpace {
        directory: PathBuf,
        free_bytes: u64,
        min_free_bytes: u64,
    },
    #[error("cannot write to {directory}: {cause}")]
    Failed {
        directory: PathBuf,
        cause: IndexError,
    },
}

pub struct Disk {
    shared: Arc<Shared>,
    config: IndexConfig,
    next_id: AtomicU64,
    /// Held from the check of the budget until the new segments count toward it.
    budget_lock: Mutex<()>,
    /// Held while the set of segments is read, changed and published.
    publication_lock: Mutex<()>,
    /// The size of the catalog's files, which count toward the budget.
    pub cache_bytes: u64,
    /// What they may add before the next pass.
    cache_quota: u64,
    /// The segments that were deleted to free space, which a running query may still hold open.
    yielded_segments: Vec<Weak<Segment>>,
}

/// A shared directory is evicted after all segments.
fn get_newest_time(segment: &Segment) -> Micros {
    segment
        .header
        .extents
        .iter()
        .map(|extent| extent.chunk.times.max)
        .max()
        .unwrap_or(Micros::MAX - 1)
}

fn format_segment_id(id: u64) -> String {
    format!("{id:012x}")
}

/// Whether `id` is a count from 0, as in earlier releases, or the microseconds of a time from 2023 to 2112. The digits of a
/// date or an epoch time in another program's file name are neither.
fn is_own_id(id: u64) -> bool {
    matches!(id, ..0x1_0000_0000 | 0x6_0000_0000_0000..0x10_0000_0000_0000)
}

impl Disk {
    /// Publishes the valid segments, and deletes the others and what an interrupted write left behind.
    /// A directory that cannot be read counts as empty, and the first write reports the cause.
    pub fn open(shared: Arc<Shared>, config: IndexConfig) -> Disk {
        let list_paths = |directory: &Path| -> io::Result<Vec<PathBuf>> {
            fs::create_dir_all(directory)?;
            fs::read_dir(directory)?
                .map(|entry| Ok(entry?.path()))
                .collect()
        };
        let paths = list_paths(&config.directory).unwrap_or_default();
        let parse_name = |path: PathBuf| {
            let stem = path.file_stem()?.to_str()?;
            let id = u64::from_str_radix(stem, 16)
                .ok()
                .filter(|&id| id < u64::MAX / 2 && stem == format_segment_id(id))?;
            [SEGMENT_EXTENSION, TEMPORARY_EXTENSION]
                .contains(&path.extension()?.to_str()?)
                .then_some((id, path))
        };
        let files: Vec<(u64, PathBuf)> = paths.into_iter().filter_map(parse_name).collect();
        let segments = shared.pool.map(&files, u64::MAX, |(id, path)| {
            let segment =
                Some(path).filter(|path| path.extension() == Some(SEGMENT_EXTENSION.as_ref()));
            let segment = segment.and_then(|path| Segment::open(*id, path.clone()).ok());
            let segment = segment
                .filter(|segment| segment.header.fingerprint_seed == shared.fingerprint_seed);
            if segment.is_none() && is_own_id(*id) {
                remove_file(path);
            }
            segment.map(Arc::new)
        });
        let segments = Vec::from_iter(segments.into_iter().flatten());
        // Index files name each other by ID. Starting at the time keeps the IDs apart from those of any earlier
        // index, whose files a restored backup may bring back.
        let first_id = insitu_query::time::get_current_time().unsigned_abs();
        let next_id = (segments.iter().map(|segment| segment.id))
            .chain(files.iter().map(|file| file.0).filter(|&id| is_own_id(id)))
            .fold(first_id, |next_id, id| next_id.max(id + 1));
        shared.index.publish(segments);
        Disk {
            shared,
            config,
            next_id: next_id.into(),
            budget_lock: Mutex::default(),
            publication_lock: Mutex::default(),
            cache_bytes: 0,
            cache_quota: 0,
            yielded_segments: Vec::new(),
        }
    }

    /// Closes the segments that an operator has deleted, which frees their space.
    pub fn close_deleted_segments(&self) {
        let segments = self.shared.index.get_segments();
        let is_deleted = |segment: &&Arc<Segment>| {
            segment
                .reader
                .file
                .metadata()
                .is_ok_and(|file| file.nlink() == 0)
        };
        let deleted = segments.segments.iter().filter(is_deleted);
        self.replace_segments(&Vec::from_iter(deleted.map(|segment| segment.id)), None);
    }

    /// Deletes the oldest segments, and last the gzip checkpoints, while the disk is nearly full.
    pub fn yield_space(&mut self) {
        self.yielded_segments
            .retain(|segment| segment.strong_count() > 0);
        let Ok(free_bytes) = self.measure_free_bytes() else {
            return;
        };
        let open_segments = self.yielded_segments.iter().filter_map(Weak::upgrade);
        let mut free_bytes = free_bytes
            + open_segments
                .map(|segment| segment.reader.length)
                .sum::<u64>();
        while free_bytes < self.config.min_free_bytes / YIELD_DIVISOR {
            let Some(segment) = self.evict_segment(Micros::MAX) else {
                return self.shared.catalog.delete_checkpoints();
            };
            tracing::warn!(path = %segment.path.display(), free_bytes, "deleted an index segment because the disk is full");
            free_bytes += segment.reader.length;
            self.yielded_segments.push(Arc::downgrade(&segment));
        }
    }

    /// Writes a small file, which finds a read-only or full disk without the cost of building a segment.
    pub fn check_writable(&self) -> Result<(), WriteError> {
        let path = self
            .get_segment_path(self.next_id.load(Relaxed))
            .with_extension(TEMPORARY_EXTENSION);
        let result = fs::write(&path, [0]);
        let _ = fs::remove_file(&path);
        result.map_err(|error| self.wrap_error(error.into()))
    }

    fn get_segment_path(&self, id: u64) -> PathBuf {
        self.config
            .directory
            .join(format!("{}.{SEGMENT_EXTENSION}", format_segment_id(id)))
    }

    fn get_used_bytes(&self) -> u64 {
        self.shared.index.get_segments().get_size() + self.cache_bytes + self.cache_quota
    }

    /// Deletes the catalog's files that `listing` does not need, and gives the catalog a quota for new ones.
    pub fn update_cache(&mut self, listing: &Listing) {
        let max_bytes = self.config.max_bytes;
        self.cache_bytes = self.shared.catalog.prune_cache(listing);
        let quota = (max_bytes / CACHE_QUOTA_DIVISOR)
            .min((max_bytes / MAX_CACHE_DIVISOR).saturating_sub(self.cache_bytes));
        let spare_bytes = self
            .measure_free_bytes()
            .unwrap_or(0)
            .saturating_sub(self.config.min_free_bytes);
        self.cache_quota = quota.min(spare_bytes);
        self.enforce_budget();
        self.shared.catalog.set_cache_quota(self.cache_quota);
    }

    /// The bytes that new segments may take without evicting others.
    pub fn get_build_quota(&self) -> u64 {
        (self.config.max_bytes - self.config.max_bytes / MERGE_QUOTA_DIVISOR)
            .saturating_sub(self.get_used_bytes())
    }

    /// The bytes that a merge may write. A larger segment would be too much to evict at once.
    pub fn get_merge_quota(&self) -> u64 {
        self.config
            .max_bytes
            .saturating_sub(self.get_used_bytes())
            .min(self.config.max_bytes / MERGE_QUOTA_DIVISOR)
    }

    /// Deletes the oldest segment if all its events are before `time`, and returns it.
    fn evict_segment(&self, time: Micros) -> Option<Arc<Segment>> {
        let segments = self.shared.index.get_segments();
        let oldest = segments
            .segments
            .iter()
            .min_by_key(|segment| get_newest_time(segment));
        oldest
            .filter(|segment| get_newest_time(segment) < time)
            .inspect(|segment| self.replace_segments(&[segment.id], None))
            .cloned()
    }

    /// Evicts segments that are older than `time` until `segments` fit the budget, and adds them. The last one replaces the
    /// segment `replaced_id`. Returns false, and adds none, if they do not fit.
    pub fn add_within_budget(
        &self,
        segments: &[&[u8]],
        time: Micros,
        replaced_id: Option<u64>,
    ) -> Result<bool, WriteError> {
        let _guard = self.budget_lock.lock();
        let size = segments.iter().map(|bytes| bytes.len() as u64).sum();
        while self.get_build_quota() < size {
            if self.evict_segment(time).is_none() {
                return Ok(false);
            }
        }
        for (index, bytes) in segments.iter().enumerate() {
            let replaced_id = replaced_id.filter(|_| index + 1 == segments.len());
            self.add_segment(bytes, replaced_id.as_slice())?;
        }
        Ok(true)
    }

    /// Needed when the budget was lowered or the catalog's files have grown.
    fn enforce_budget(&mut self) {
        while self.get_used_bytes() > self.config.max_bytes
            && self.evict_segment(Micros::MAX).is_some()
        {}
    }

    fn measure_free_bytes(&self) -> io::Result<u64> {
        // An operator may delete the directory to free its space.
        fs::create_dir_all(&self.config.directory)?;
        let statistics = rustix::fs::statvfs(&self.config.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    pub fn check_free_space(&self, size: u64) -> Result<(), WriteError> {
        let IndexConfig {
            directory,
            min_free_bytes,
            ..
        } = &self.config;
        let free_bytes = self
            .measure_free_bytes()
            .map_err(|error| self.wrap_error(error.into()))?;
        match free_bytes.saturating_sub(size) >= *min_free_bytes {
            true => Ok(()),
            false => Err(WriteError::LowSpace {
                directory: directory.clone(),
                free_bytes,
                min_free_bytes: *min_free_bytes,
            }),
        }
    }

    fn wrap_error(&self, cause: IndexError) -> WriteError {
        WriteError::Failed {
            directory: self.config.directory.clone(),
            cause,
        }
    }

    pub fn add_segment(&self, bytes: &[u8], replaced_ids: &[u64]) -> Result<(), WriteError> {
        let id = self.allocate_id();
        self.write_segment(id, bytes.len() as u64, replaced_ids, |file| {
            Ok(file.write_all(bytes)?)
        })
    }

    /// See [`merge_segments`] for `severe_share`.
    pub fn merge_segments(
        &self,
        inputs: &[&SegmentUse],
        severe_share: f64,
    ) -> Result<(), WriteError> {
        let replaced_ids: Vec<u64> = inputs.iter().map(|used| used.segment.id).collect();
        let (id, size) = (
            self.allocate_id(),
            inputs.iter().map(|used| used.segment.reader.length).sum(),
        );
        self.write_segment(id, size, &replaced_ids, |file| {
            Ok(merge_segments(
                inputs,
                severe_share,
                BufWriter::with_capacity(WRITE_BUFFER_BYTES, file),
            )?
            .flush()?)
        })
    }

    /// Replaces `inputs` with one segment for each of `outputs`. Until all are written, an output's extents hide those of
    /// the inputs.
    pub fn split_segments(
        &self,
        inputs: &[&SegmentUse],
        outputs: &[Vec<SegmentUse>],
    ) -> Result<(), WriteError> {
        let input_size: u64 = inputs.iter().map(|used| used.segment.reader.length).sum();
        for parts in outputs {
            let (id, parts) = (self.allocate_id(), Vec::from_iter(parts));
            self.write_segment(id, input_size, &[], |file| {
                let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
                Ok(merge_segments(&parts, 0.0, output)?.flush()?)
            })?;
        }
        let replaced_ids = Vec::from_iter(inputs.iter().map(|used| used.segment.id));
        self.replace_segments(&replaced_ids, None);
        Ok(())
    }

    /// Replaces the shared directories of `members`, which has all their members that are in use.
    pub fn share_trace_directory(&self, members: &[&SegmentUse]) -> Result<(), WriteError> {
        let mut directories: Vec<_> = members
            .iter()
            .map(|used| used.get_trace_directory())
            .collect();
        directories.dedup_by_key(|directory| directory.file.id);
        let shared_directories = directories.iter().filter(|directory| directory.is_shared());
        let replaced_ids: Vec<u64> = shared_directories
            .map(|directory| directory.file.id)
            .collect();
        let size = directories
            .iter()
            .map(|directory| directory.file.header.traces.get_size())
            .sum();
        let id = self.allocate_id();
        self.write_segment(id, size, &replaced_ids, |file| {
            Ok(
                write_shared_directory(
                    members,
                    BufWriter::with_capacity(WRITE_BUFFER_BYTES, file),
                )?
                .flush()?,
            )
        })
    }

    /// The copy keeps the ID, by which the shared directory names it.
    pub fn drop_trace_directory(&self, segment: &Segment) -> Result<(), WriteError> {
        self.write_segment(segment.id, segment.reader.length, &[segment.id], |file| {
            segment.copy_without_trace_directory(file)
        })
    }

    fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    /// `write` writes about `size` bytes.
    fn write_segment(
        &self,
        id: u64,
        size: u64,
        replaced_ids: &[u64],
        write: impl FnOnce(&mut File) -> Result<(), IndexError>,
    ) -> Result<(), WriteError> {
        self.check_free_space(size)?;
        let path = self.get_segment_path(id);
        let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
        let write_file = || {
            let mut file = File::create(&temporary_path)?;
            write(&mut file)?;
            if size >= MIN_SYNCED_BYTES {
                file.sync_data()?;
            }
            fs::rename(&temporary_path, &path)?;
            Segment::open(id, path.clone()).inspect_err(|_| remove_file(&path))
        };
        let segment = write_file().map_err(|cause| {
            remove_file(&temporary_path);
            self.wrap_error(cause)
        })?;
        self.replace_segments(replaced_ids, Some(segment));
        Ok(())
    }

    /// Queries see either the old or the new segments, never both or neither.
    pub fn replace_segments(&self, removed_ids: &[u64], added: Option<Segment>) {
        if removed_ids.is_empty() && added.is_none() {
            return;
        }
        let guard = self.publication_lock.lock();
        let segments = self.shared.index.get_segments();
        let (removed, mut kept): (Vec<_>, Vec<_>) = segments
            .segments
            .iter()
            .cloned()
            .partition(|segment| removed_ids.contains(&segment.id));
        let added_id = added.as_ref().map(|segment| segment.id);
        kept.extend(added.map(Arc::new));
        self.shared.index.publish(kept);
        drop(guard);
        removed
            .iter()
            .filter(|segment| Some(segment.id) != added_id)
            .for_each(|segment| remove_file(&segment.path));
    }
}

fn remove_file(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot delete an index file");
    }
}
