//! The files of one listing, with the evidence that the decision table asks about them.

use super::location::Location;
use super::{Identity, Verdicts};
use crate::comparison::{Comparer, ObservedFile};
use crate::config::{CatalogSource, IdentityOptions};
use crate::discovery::StreamFiles;
use crate::fingerprint::Fingerprint;
use crate::mark::MARK_LENGTH;
use crate::stamp::{SECOND_NANOS, Stamp};
use foldhash::HashMap;
use insitu_formats::{EventReader, Format, FormatConfig, FormatError, ReadState, TimeSource};
use std::cell::OnceCell;
use std::cmp::Ordering;
use std::ffi::OsStr;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::LazyLock;

/// The margin of a comparison with a birth time, in nanoseconds.
pub(super) const TOLERANCE: i64 = 2 * SECOND_NANOS;

/// A source, as far as it decides the identity of its files.
pub(crate) struct SourceRules {
    format: Format,
    pub options: IdentityOptions,
}

impl SourceRules {
    pub fn new(source: &CatalogSource) -> Result<SourceRules, FormatError> {
        Ok(SourceRules {
            format: Format::new(&source.format)?,
            options: source.identity,
        })
    }
}

/// The offset in `text` and the time in nanoseconds of each event with a timestamp that has a date.
fn list_timestamps(format: &Format, text: &[u8], stamp: &Stamp) -> Vec<(u64, i64)> {
    let mut timestamps = Vec::new();
    let mut reader = EventReader::new(
        format.for_file(text),
        stamp.get_modified_micros(),
        ReadState::default(),
    );
    reader.read(text, true, |event| {
        if event.time_source == TimeSource::Own {
            timestamps.push((event.frame.start as u64, event.time.saturating_mul(1000)));
        }
        ControlFlow::Continue(())
    });
    timestamps
}

/// Whether the head alone shows events, and not only a banner with the time of a build.
pub(crate) fn has_dated_head(file: &Fingerprint) -> bool {
    static FORMAT: LazyLock<Format> = LazyLock::new(|| {
        Format::new(&FormatConfig::default()).expect("the default format is valid")
    });
    let min_count = if file.head.len() == MARK_LENGTH && file.prefix_hash.is_some() {
        1
    } else {
        2
    };
    list_timestamps(&FORMAT, &file.head, &file.stamp).len() >= min_count
}

/// The timestamps in the bytes that two files share.
#[derive(Clone, Copy)]
pub(super) struct SharedDates {
    /// There are two, or one within the earlier file's lifetime.
    pub is_dated: bool,
    pub has_timestamp: bool,
    /// The first one within that lifetime.
    pub first_event_time: Option<i64>,
}

/// A log with content.
pub(super) struct Candidate<'a> {
    /// The indexes of the stream and of the member.
    pub key: (usize, usize),
    pub stream: &'a StreamFiles,
    pub file: ObservedFile<'a>,
    /// From the previous listing, if the file has at most grown since.
    pub identity: Option<&'a Identity>,
    location: OnceCell<Box<Location<'a>>>,
    timestamps: OnceCell<Vec<(u64, i64)>>,
}

impl<'a> Candidate<'a> {
    pub fn new(
        key: (usize, usize),
        stream: &'a StreamFiles,
        file: ObservedFile<'a>,
        identity: Option<&'a Identity>,
    ) -> Candidate<'a> {
        Candidate {
            key,
            stream,
            file,
            identity,
            location: OnceCell::new(),
            timestamps: OnceCell::new(),
        }
    }

    pub fn get_stamp(&self) -> &'a Stamp {
        &self.file.fingerprint.stamp
    }
}

/// Files are named by their index in `files`, in which those of one stream are adjacent.
pub(super) struct Candidates<'a> {
    pub files: Vec<Candidate<'a>>,
    pub comparer: &'a Comparer<'a>,
    pub verdicts: &'a Verdicts,
    sources: &'a [SourceRules],
    /// The time since the previous listing in nanoseconds, if the agent has run throughout.
    pub listing_interval: Option<i64>,
    by_head: OnceCell<HeadIndex>,
    /// By name, the files of the streams that never had a live file.
    olddir_files: OnceCell<HashMap<&'a OsStr, Vec<usize>>>,
}

/// The files in the order of their heads, each with the position of the nearest earlier one whose head starts its own.
type HeadIndex = Vec<(usize, Option<usize>)>;

impl<'a> Candidates<'a> {
    pub fn new(
        files: Vec<Candidate<'a>>,
        comparer: &'a Comparer<'a>,
        verdicts: &'a Verdicts,
        sources: &'a [SourceRules],
        listing_interval: Option<i64>,
    ) -> Candidates<'a> {
        Candidates {
            files,
            comparer,
            verdicts,
            sources,
            listing_interval,
            by_head: OnceCell::new(),
            olddir_files: OnceCell::new(),
        }
    }

    pub fn is_observed(&self) -> bool {
        self.listing_interval.is_some()
    }

    /// Whether the agent saw `identity` grow for so long that no run can have repeated it since the previous listing.
    pub fn has_grown_slowly(&self, identity: &Identity) -> bool {
        let duration =
            (identity.fingerprint.stamp.modified).saturating_sub(identity.get_first_write_time());
        self.listing_interval
            .is_some_and(|interval| duration > interval.max(SECOND_NANOS))
    }

    pub fn get_options(&self, index: usize) -> IdentityOptions {
        self.sources[self.files[index].file.member.source_index].options
    }

    pub fn get_location(&self, index: usize) -> &Location<'a> {
        let Candidate {
            file,
            stream,
            location,
            ..
        } = &self.files[index];
        location.get_or_init(|| {
            let member = file.member;
            Box::new(Location::new(
                &member.real_path,
                &stream.real_path,
                member.parent_stream.as_deref(),
                self.verdicts,
            ))
        })
    }

    /// See [`Comparer::compare_samples`].
    pub fn compare_samples(&self, first: usize, second: usize) -> Option<Ordering> {
        self.comparer
            .compare_samples(self.files[first].file, self.files[second].file)
    }

    /// Of the content of the file at `index` before the offset `end`. `lifetime` is that of the earlier file with those bytes.
    pub fn find_dates(&self, index: usize, end: u64, lifetime: RangeInclusive<i64>) -> SharedDates {
        let Candidate {
            file, timestamps, ..
        } = &self.files[index];
        let timestamps = timestamps.get_or_init(|| {
            let format = &self.sources[file.member.source_index].format;
            list_timestamps(
                format,
                &self.comparer.read_prefix(*file),
                &file.fingerprint.stamp,
            )
        });
        let length = end.saturating_sub(file.fingerprint.start);
        let shared = &timestamps[..timestamps.partition_point(|it| it.0 < length)];
        let lifetime =
            lifetime.start().saturating_sub(TOLERANCE)..=lifetime.end().saturating_add(TOLERANCE);
        let first_event_time = shared
            .iter()
            .map(|it| it.1)
            .find(|time| lifetime.contains(time));
        // No run ends inside the line with which a dated log continues.
        let last_byte =
            (length.checked_sub(1)).and_then(|offset| file.fingerprint.head.get(offset as usize));
        let is_cut = last_byte.is_some_and(|&byte| byte != b'\n') && end < file.get_end_offset();
        SharedDates {
            is_dated: shared.len() > 1
                || first_event_time.is_some()
                || (is_cut && !timestamps.is_empty()),
            has_timestamp: !shared.is_empty(),
            first_event_time,
        }
    }

    /// The files whose head starts `head`, or starts with it.
    pub fn list_alike(&self, head: &[u8]) -> Vec<usize> {
        let get_head = |index: usize| &*self.files[index].file.fingerprint.head;
        let sorted = self.by_head.get_or_init(|| {
            let mut sorted = Vec::from_iter((0..self.files.len()).map(|index| (index, None)));
            sorted.sort_by_key(|it| get_head(it.0));
            for position in 1..sorted.len() {
                let mut earlier = std::iter::successors(Some(position - 1), |&it| sorted[it].1);
                sorted[position].1 = earlier
                    .find(|&it| get_head(sorted[position].0).starts_with(get_head(sorted[it].0)));
            }
            sorted
        });
        let start = sorted.partition_point(|it| get_head(it.0) < head);
        let longer_count = sorted[start..].partition_point(|it| get_head(it.0).starts_with(head));
        let shorter = std::iter::successors(start.checked_sub(1), |&it| sorted[it].1)
            .skip_while(|&it| !head.starts_with(get_head(sorted[it].0)));
        (shorter.chain(start..start + longer_count))
            .map(|position| sorted[position].0)
            .collect()
    }

    /// The files of the stream of the file at `index`.
    pub fn list_stream_files(&self, index: usize) -> impl Iterator<Item = usize> + use<> {
        let stream_index = self.files[index].key.0;
        let find_start = |stream_index| self.files.partition_point(|it| it.key.0 < stream_index);
        find_start(stream_index)..find_start(stream_index + 1)
    }

    /// The files that may be in an `olddir` elsewhere of a log with the name of the stream of the file at `index`.
    pub fn list_olddir_files(&self, index: usize) -> &[usize] {
        let by_name = self.olddir_files.get_or_init(|| {
            let mut by_name: HashMap<_, Vec<_>> = HashMap::default();
            for (index, Candidate { stream, .. }) in self.files.iter().enumerate() {
                if !self.verdicts.live_streams.contains(stream.get_key()) {
                    by_name.entry(stream.get_name()).or_default().push(index);
                }
            }
            by_name
        });
        by_name
            .get(self.files[index].stream.get_name())
            .map_or(&[], Vec::as_slice)
    }

    /// The rotations in the stream of the file at `index`.
    pub fn list_rotations(&self, index: usize) -> impl Iterator<Item = usize> {
        (self.list_stream_files(index)).filter(|&other| self.get_location(other).is_rotation())
    }
}
