//! What the path of a file says about its relation to another.

use super::Verdicts;
use crate::comparison::have_same_base_name;
use crate::names::{self, NameRank, StemNumber};
use std::borrow::Cow;
use std::cmp::Ordering;
use std::ffi::OsStr;
use std::path::Path;

#[derive(Clone)]
pub(super) struct Location<'a> {
    pub path: &'a Path,
    pub stream: Cow<'a, Path>,
    /// Another stream, of which the file may be a rotation.
    parent_stream: Option<&'a Path>,
    pub rank: NameRank,
    /// The numbers of the directories between the stream's and the file, such as those of `2027/01`.
    directory_date: Vec<u64>,
    /// A rotator has renamed the live file to this name, in order to copy or compress it.
    pub is_temporary: bool,
    /// The stream has a live file, or the agent has seen one in it.
    pub has_live_file: bool,
    /// Otherwise, the stream from which the agent has seen a generation move into this one.
    pub origin: Option<&'a Path>,
}

fn get_name(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

impl<'a> Location<'a> {
    pub fn new(
        path: &'a Path,
        stream: &'a Path,
        parent_stream: Option<&'a Path>,
        verdicts: &'a Verdicts,
    ) -> Location<'a> {
        let has_live_file = verdicts.live_streams.contains(stream.as_os_str());
        let origin = verdicts
            .olddir_origins
            .get(stream.as_os_str())
            .map(|key| Path::new(&**key));
        let (name, mut stream) = (get_name(path), Cow::Borrowed(stream));
        let base_name =
            OsStr::new(str::from_utf8(names::strip_compression(name)).unwrap_or_default());
        // winston writes to `app1.log` after `app.log`, and renames nothing.
        let is_counted = |(stem, number): (_, StemNumber)| {
            stem == get_name(&stream) && !number.is_instance_style && !number.follows_dot
        };
        if path.parent() == stream.parent() && StemNumber::parse(base_name).is_some_and(is_counted)
        {
            stream = Cow::Owned(path.with_file_name(base_name));
        }
        let is_temporary = names::is_temporary_name(name);
        let directories = path.parent().zip(stream.parent());
        let subdirectory =
            directories.and_then(|(own, above)| own.strip_prefix(above).ok()?.to_str());
        let numbers = subdirectory
            .unwrap_or_default()
            .split(|it: char| !it.is_ascii_digit());
        let directory_date = numbers.filter_map(|digits| digits.parse().ok()).collect();
        let rank = match NameRank::new(name, get_name(&stream)) {
            _ if is_temporary => NameRank::Renamed,
            rank if path.parent() != stream.parent() => rank.min(NameRank::Renamed),
            rank => rank,
        };
        Location {
            path,
            stream,
            parent_stream,
            rank,
            directory_date,
            is_temporary,
            has_live_file,
            origin,
        }
    }

    pub fn is_live(&self) -> bool {
        self.rank == NameRank::Live
    }

    pub fn is_rotation(&self) -> bool {
        !self.is_live() && !self.is_temporary
    }

    pub fn has_date(&self) -> bool {
        matches!(self.rank, NameRank::Dated(_)) || !self.directory_date.is_empty()
    }

    pub fn has_same_log_name(&self, other: &Location<'_>) -> bool {
        get_name(&self.stream) == get_name(&other.stream)
    }

    /// Older first, by the naming conventions.
    pub fn compare_ages(&self, other: &Location<'_>) -> Ordering {
        let by_directory = match self.directory_date.is_empty() || other.directory_date.is_empty() {
            true => Ordering::Equal,
            false => self.directory_date.cmp(&other.directory_date),
        };
        by_directory
            .then_with(|| (&self.rank, self.is_temporary).cmp(&(&other.rank, other.is_temporary)))
    }

    /// This location in the stream of `other`, if only its reader or an unknown date format keeps it out of that.
    pub fn join_stream(&self, other: &Location<'a>) -> Cow<'_, Location<'a>> {
        let (name, stream_name) = (get_name(self.path), get_name(&other.stream));
        let has_date_suffix = || {
            self.is_live()
                && self.path.parent() == other.stream.parent()
                && names::is_derived_name(name, stream_name)
                && !names::may_name_instance(name, stream_name)
        };
        let is_below = !self.has_live_file && self.parent_stream == Some(&other.stream);
        if self.stream == other.stream || !(is_below || has_date_suffix()) {
            return Cow::Borrowed(self);
        }
        Cow::Owned(Location {
            stream: other.stream.clone(),
            rank: match is_below {
                true => NameRank::new(name, stream_name).min(NameRank::Renamed),
                false => NameRank::Renamed,
            },
            has_live_file: other.has_live_file,
            ..self.clone()
        })
    }

    /// Whether this is in a stream of the name of `live` that never had a live file, as an `olddir` elsewhere is.
    pub fn may_be_in_olddir_of(&self, live: &Location<'_>) -> bool {
        !self.has_live_file
            && !live.is_rotation()
            && self.has_same_log_name(live)
            && self.origin.is_none_or(|origin| origin == live.stream)
    }

    /// Whether more than the name of its log shows that this is a rotation of `live`, and not another writer's file.
    pub fn is_known_rotation_of(&self, live: &Location<'_>) -> bool {
        let own_directories = self
            .path
            .ancestors()
            .skip(1)
            .take_while(|it| !live.path.starts_with(it));
        !self.rank.may_name_writer(get_name(self.path))
            && (self.stream == live.stream
                || self.origin == Some(&live.stream)
                || own_directories.map(get_name).any(names::suggests_archive))
    }

    /// Whether a rotator can move content between both.
    pub fn is_related(&self, other: &Location<'_>) -> bool {
        self.stream == other.stream
            || self.may_be_in_olddir_of(other)
            || other.may_be_in_olddir_of(self)
            || have_same_base_name(self.path, other.path)
    }
}
