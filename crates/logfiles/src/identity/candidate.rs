//! The files of one listing, with the evidence that the decision table asks about them.

use super::location::Location;
use super::possible_times::{PossibleTime, list_possible_times};
use super::prefix_index::PrefixIndex;
use super::{Identity, Verdicts};
use crate::comparison::{Comparer, ObservedFile};
use crate::config::{CatalogSource, IdentityOptions};
use crate::discovery::StreamFiles;
use crate::fingerprint::Fingerprint;
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::names::NameRank;
use crate::stamp::{SECOND_NANOS, Stamp};
use foldhash::{HashMap, HashSet};
use insitu_formats::{EventReader, Format, FormatConfig, FormatError, ReadState, TimeSource};
use std::cell::OnceCell;
use std::cmp::Ordering;
use std::ffi::OsStr;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The margin of a comparison with a birth time, in nanoseconds.
pub(super) const TOLERANCE: i64 = 2 * SECOND_NANOS;
/// Text that more streams than these start with recurs. Such a file is compared only within its stream, with `olddir`s, and
/// with some equal files.
const MAX_ALIKE_STREAM_COUNT: usize = 32;
const MAX_EQUAL_FILE_COUNT: usize = 8;
/// A shorter line has no timestamp, and gets no hash of its own.
const MIN_HASHED_LINE_LENGTH: usize = 12;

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

pub(crate) struct Timestamp {
    /// Of its event in the text.
    pub offset: u64,
    /// In nanoseconds.
    pub time: i64,
    /// The event has a level or is a JSON object, unlike a banner with the date of a build.
    pub is_record: bool,
}

/// Of each event in `text` with a timestamp that has a date.
pub(super) fn list_timestamps(format: &Format, text: &[u8], stamp: &Stamp) -> Vec<Timestamp> {
    let mut timestamps = Vec::new();
    let mut reader = EventReader::new(
        format.for_file(text),
        stamp.get_modified_micros(),
        ReadState::default(),
    );
    reader.read(text, true, |event| {
        if event.time_source == TimeSource::Own {
            timestamps.push(Timestamp {
                offset: event.frame.start as u64,
                time: event.time.saturating_mul(1000),
                is_record: event.level.is_some() || event.raw.starts_with(b"{"),
            });
        }
        ControlFlow::Continue(())
    });
    timestamps
}

/// As the default format reads them.
pub(crate) fn list_head_timestamps(file: &Fingerprint) -> Vec<Timestamp> {
    static FORMAT: LazyLock<Format> = LazyLock::new(|| {
        Format::new(&FormatConfig::default()).expect("the default format is valid")
    });
    list_timestamps(&FORMAT, &file.head, &file.stamp)
}

/// Whether the head alone shows events, and not only a banner with the time of a build.
pub(crate) fn has_dated_head(file: &Fingerprint) -> bool {
    let min_count = if file.head.len() == MARK_LENGTH && file.prefix_hash.is_some() {
        1
    } else {
        2
    };
    list_head_timestamps(file).len() >= min_count
}

fn add_tolerance(times: RangeInclusive<i64>) -> RangeInclusive<i64> {
    times.start().saturating_sub(TOLERANCE)..=times.end().saturating_add(TOLERANCE)
}

/// The timestamps in the bytes that two files share.
#[derive(Clone, Copy)]
pub(super) struct SharedDates {
    /// There are two, or one within the earlier file's lifetime.
    pub is_dated: bool,
    pub has_timestamp: bool,
    /// One of them is that of a logger's record. See [`Timestamp::is_record`].
    pub has_event: bool,
    /// The first and the last one within that lifetime.
    pub event_times: Option<(i64, i64)>,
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
    timestamps: OnceCell<Vec<Timestamp>>,
    possible_times: OnceCell<Vec<PossibleTime>>,
    /// Of the content up to the end of each line in its prefix.
    line_hashes: OnceCell<Vec<u64>>,
    /// Of all files with this head, by `line_hashes`. Only the first of them has it.
    by_lines: OnceCell<PrefixIndex>,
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
            possible_times: OnceCell::new(),
            line_hashes: OnceCell::new(),
            by_lines: OnceCell::new(),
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
    by_head: OnceCell<PrefixIndex>,
    by_key: OnceCell<HashMap<FileKey<'a>, Vec<usize>>>,
}

/// Finds the few files that one with recurring text is compared with.
#[derive(PartialEq, Eq, Hash)]
enum FileKey<'a> {
    /// Each with the name of the stream.
    Live(&'a OsStr),
    InOlddir(&'a OsStr),
    Content(Option<u64>, Option<ContentMark>),
}

impl<'a> FileKey<'a> {
    fn for_content(file: &Fingerprint) -> FileKey<'a> {
        FileKey::Content(
            file.prefix_hash,
            file.get_end_mark().filter(|_| file.prefix_hash.is_none()),
        )
    }
}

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
            by_key: OnceCell::new(),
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
        let shared = &timestamps[..timestamps.partition_point(|it| it.offset < length)];
        let lifetime = add_tolerance(lifetime);
        let mut times = shared
            .iter()
            .map(|it| it.time)
            .filter(|time| lifetime.contains(time));
        let event_times = times
            .next()
            .map(|first| (first, times.next_back().unwrap_or(first)));
        // No run ends inside the line with which a dated log continues.
        let last_byte =
            (length.checked_sub(1)).and_then(|offset| file.fingerprint.head.get(offset as usize));
        let is_cut = last_byte.is_some_and(|&byte| byte != b'\n') && end < file.get_end_offset();
        SharedDates {
            is_dated: shared.len() > 1
                || event_times.is_some()
                || (is_cut && !timestamps.is_empty()),
            has_timestamp: !shared.is_empty(),
            has_event: shared.iter().any(|it| it.is_record),
            event_times,
        }
    }

    /// Whether the content of the file at `index` before the offset `end` has times that the parser does not read: one within
    /// `lifetime`, or in a field of its own.
    pub fn has_possible_times(
        &self,
        index: usize,
        end: u64,
        lifetime: RangeInclusive<i64>,
    ) -> bool {
        let file = self.files[index].file;
        let times = self.files[index].possible_times.get_or_init(|| {
            let format = &self.sources[file.member.source_index].format;
            list_possible_times(
                format,
                &self.comparer.read_prefix(file),
                &file.fingerprint.stamp,
            )
        });
        let length = end.saturating_sub(file.fingerprint.start);
        let shared = &times[..times.partition_point(|it| it.end <= length)];
        let lifetime = add_tolerance(lifetime);
        (shared.iter()).any(|it| it.is_field || lifetime.contains(&it.time))
    }

    /// See [`PrefixIndex::find_matches`].
    fn find_head_matches(
        &self,
        head: &[u8],
    ) -> (
        impl Iterator<Item = usize> + Clone,
        impl Iterator<Item = usize> + Clone,
    ) {
        let get_head = |index: usize| &*self.files[index].file.fingerprint.head;
        self.by_head
            .get_or_init(|| PrefixIndex::new(0..self.files.len(), get_head))
            .find_matches(head, get_head)
    }

    /// The files whose head starts `head`, or starts with it.
    pub fn list_alike(&self, head: &[u8]) -> impl Iterator<Item = usize> {
        let (shorter, longer) = self.find_head_matches(head);
        shorter.chain(longer)
    }

    /// The files of the stream of the file at `index`.
    pub fn list_stream_files(&self, index: usize) -> impl Iterator<Item = usize> + use<> {
        let stream_index = self.files[index].key.0;
        let find_start = |stream_index| self.files.partition_point(|it| it.key.0 < stream_index);
        find_start(stream_index)..find_start(stream_index + 1)
    }

    /// The other files that may start the one at `index`, or start with it.
    pub fn list_comparable(&self, index: usize) -> Vec<usize> {
        let content = self.files[index].file.fingerprint;
        let mut streams = HashSet::default();
        let is_few = |other: &usize| {
            streams.insert(self.files[*other].key.0);
            streams.len() <= MAX_ALIKE_STREAM_COUNT
        };
        let mut nearest_files = Vec::new();
        let (shorter_heads, same_heads) = self.find_head_matches(&content.head);
        let has_long_banner = content.head.len() == MARK_LENGTH
            && self
                .list_alike(&content.head)
                .nth(MAX_ALIKE_STREAM_COUNT)
                .is_some();
        let mut indexes = match same_heads.clone().next().filter(|_| has_long_banner) {
            None => Vec::from_iter(shorter_heads.chain(same_heads).take_while(is_few)),
            Some(first) => {
                let get_hashes = |index| self.get_line_hashes(index);
                let (shorter, longer) = (self.files[first].by_lines)
                    .get_or_init(|| PrefixIndex::new(same_heads, get_hashes))
                    .find_matches(get_hashes(index), get_hashes);
                nearest_files.extend(shorter.clone().take(1));
                nearest_files.extend(longer.clone().take(MAX_EQUAL_FILE_COUNT));
                Vec::from_iter(
                    shorter_heads
                        .chain(shorter)
                        .chain(longer)
                        .take_while(is_few),
                )
            }
        };
        if streams.len() > MAX_ALIKE_STREAM_COUNT {
            let index_by_key = self.by_key.get_or_init(|| self.index_keys());
            let get_files = |key| index_by_key.get(&key).into_iter().flatten().copied();
            let name = self.files[index].stream.get_name();
            let relatives = match self.get_location(index).has_live_file {
                true => FileKey::InOlddir(name),
                false => FileKey::Live(name),
            };
            let equal_files = get_files(FileKey::for_content(content)).take(MAX_EQUAL_FILE_COUNT);
            indexes = self
                .list_stream_files(index)
                .chain(get_files(relatives))
                .chain(equal_files)
                .chain(nearest_files)
                .collect();
            indexes.sort_unstable();
            indexes.dedup();
        }
        indexes.retain(|&it| it != index && self.files[it].file.fingerprint.starts_like(content));
        indexes
    }

    fn index_keys(&self) -> HashMap<FileKey<'a>, Vec<usize>> {
        let mut by_key: HashMap<_, Vec<_>> = HashMap::default();
        for (index, Candidate { stream, file, .. }) in self.files.iter().enumerate() {
            let name_key = match self.verdicts.live_streams.contains(stream.get_key()) {
                true => (file.member.rank >= NameRank::Renamed)
                    .then(|| FileKey::Live(stream.get_name())),
                false => Some(FileKey::InOlddir(stream.get_name())),
            };
            for key in name_key
                .into_iter()
                .chain([FileKey::for_content(file.fingerprint)])
            {
                by_key.entry(key).or_default().push(index);
            }
        }
        by_key
    }

    fn get_line_hashes(&self, index: usize) -> &[u64] {
        self.files[index].line_hashes.get_or_init(|| {
            let text = self.comparer.read_prefix(self.files[index].file);
            let (mut hashes, mut start) = (Vec::new(), 0);
            for end in memchr::memchr_iter(b'\n', &text) {
                if end - start >= MIN_HASHED_LINE_LENGTH {
                    let seed = hashes.last().copied().unwrap_or(0);
                    hashes.push(xxh3_64_with_seed(&text[start..end], seed));
                    start = end;
                }
            }
            hashes
        })
    }

    /// Whether the files can be prefixes of each other, by one read of each. That saves a read for each pair of many logs
    /// with one long banner.
    pub fn have_equal_lines(&self, first: usize, second: usize) -> bool {
        let [own, other] = [first, second].map(|index| self.get_line_hashes(index));
        (own.len().min(other.len()).checked_sub(1)).is_none_or(|last| own[last] == other[last])
    }

    /// The rotations in the stream of the file at `index`.
    pub fn list_rotations(&self, index: usize) -> impl Iterator<Item = usize> {
        (self.list_stream_files(index)).filter(|&other| self.get_location(other).is_rotation())
    }
}
