//! The entries of one directory, each with the stream that its name suggests.

use super::MAX_FILE_COUNT;
use crate::names::{self, StemNumber};
use crate::resolve::open_real_path;
use crate::stamp::{FileId, Stamp, get_birth_time};
use foldhash::{HashMap, HashSet};
use rustix::fs::{AtFlags, Dir, FileType, OFlags, statat};
use rustix::io::Errno;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The results of [`names::list_base_names`], whose regular expressions would dominate the time of a walk.
pub(super) type ParsedNames = HashMap<OsString, Arc<[OsString]>>;

/// Parses only the names that the previous walk has not seen.
pub(super) struct NameParser<'a> {
    pub previous: &'a ParsedNames,
    pub current: ParsedNames,
}

impl NameParser<'_> {
    fn list_base_names(&mut self, name: OsString) -> Arc<[OsString]> {
        let known = self.previous.get(&name).or_else(|| self.current.get(&name));
        let base_names = known.map_or_else(|| names::list_base_names(&name).into(), Arc::clone);
        if self.current.len() < MAX_FILE_COUNT {
            self.current.insert(name, base_names.clone());
        }
        base_names
    }
}

pub(super) struct Directory {
    pub real_path: PathBuf,
    /// By name. Symlinks come last, so that a file is listed under its own name.
    pub entries: Vec<Entry>,
    /// The names of the entries that are no directories.
    file_names: HashSet<OsString>,
}

pub(super) struct Entry {
    /// The entry's name first, and its stream's last.
    pub base_names: Arc<[OsString]>,
    /// The name that the file had if logrotate's `addextension` gave it its extension, as `syslog` for
    /// `syslog.1.log`. `None` if a live file has that extension.
    pub name_without_extension: Option<OsString>,
    pub numbered_stem: Option<NumberedStem>,
    pub inode: u64,
    pub file_type: FileType,
}

/// The log that a file with a number in its stem may be a rotation of, as with winston's `app1.log`, Serilog's
/// `app_001.log` and log4j2's `app-1.log.gz`.
pub(super) struct NumberedStem {
    pub stream_name: OsString,
    /// False if the file can as well be the log of another instance.
    pub is_rotation: bool,
    /// The file has a compressed form, as between Log4j's rename to `app-1.log` and its deletion of that file.
    pub is_being_archived: bool,
    /// The number, if it is written as by a logger that counts its files.
    pub counter: Option<u32>,
}

impl Entry {
    pub fn get_name(&self) -> &OsStr {
        &self.base_names[0]
    }

    pub fn get_stream_name(&self) -> &OsStr {
        &self.base_names[self.base_names.len() - 1]
    }

    /// `depth` counts the levels below the directory of the logs.
    pub fn is_archive_directory(&self, depth: usize) -> bool {
        let name = self.get_name();
        !self.file_type.is_file()
            && (names::is_archive_directory(name) || names::is_date_directory(name, depth > 1))
    }
}

impl Directory {
    pub fn has_file(&self, name: &OsStr) -> bool {
        self.file_names.contains(name)
    }

    /// With `checked_id`, another directory that has taken the name counts as absent.
    pub fn read(
        real_path: &Path,
        checked_id: Option<FileId>,
        max_entry_count: usize,
        parser: &mut NameParser<'_>,
    ) -> io::Result<Directory> {
        let mut handle = open_directory(real_path)?;
        if checked_id.is_some()
            && checked_id != Some(Stamp::read_open_file(handle.fd()?)?.get_file_id())
        {
            return Err(io::ErrorKind::NotFound.into());
        }
        let mut entries = Vec::new();
        while let Some(entry) = handle.read() {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name == "." || name == ".." {
                continue;
            }
            if entries.len() == max_entry_count {
                return Err(io::Error::other(format!(
                    "the directory has more than {max_entry_count} entries"
                )));
            }
            let file_type = match entry.file_type() {
                FileType::Unknown => match statat(handle.fd()?, name, AtFlags::SYMLINK_NOFOLLOW) {
                    Err(Errno::NOENT) => continue,
                    result => FileType::from_raw_mode(result?.st_mode),
                },
                file_type => file_type,
            };
            if file_type.is_file() || file_type.is_dir() || file_type.is_symlink() {
                entries.push(Entry {
                    base_names: parser.list_base_names(name.to_owned()),
                    name_without_extension: None,
                    numbered_stem: None,
                    inode: entry.ino(),
                    file_type,
                });
            }
        }
        entries.sort_by(|a, b| {
            (a.file_type.is_symlink(), a.get_name()).cmp(&(b.file_type.is_symlink(), b.get_name()))
        });
        let file_names = entries
            .iter()
            .filter(|entry| !entry.file_type.is_dir())
            .map(|entry| entry.get_name().to_owned())
            .collect();
        remove_added_extensions(&mut entries, &file_names);
        find_numbered_stems(real_path, &mut entries, &file_names);
        Ok(Directory {
            real_path: real_path.to_owned(),
            entries,
            file_names,
        })
    }
}

pub(super) fn open_directory(real_path: &Path) -> io::Result<Dir> {
    Ok(Dir::new(open_real_path(real_path, OFlags::DIRECTORY)?)?)
}

/// Gives `syslog.1.log` to the stream `syslog` if that file exists and `syslog.log` does not.
fn remove_added_extensions(entries: &mut [Entry], file_names: &HashSet<OsString>) {
    for entry in entries
        .iter_mut()
        .filter(|entry| !file_names.contains(entry.get_stream_name()))
    {
        let name = names::strip_added_extension(entry.get_name(), entry.get_stream_name())
            .map(OsStr::to_owned);
        if let Some(name) = name.as_ref().filter(|name| file_names.contains(*name)) {
            entry.base_names = entry.base_names.iter().chain([name]).cloned().collect();
        }
        entry.name_without_extension = name;
    }
}

/// Sets `numbered_stem`, except on a file that has rotations of its own.
fn find_numbered_stems(path: &Path, entries: &mut [Entry], file_names: &HashSet<OsString>) {
    let is_rotated = |entry: &&Entry| {
        let name = names::strip_compression(entry.get_name());
        // logrotate's `renamecopy` renames a live `app-2.log` to `app-2.log.tmp`, which is no archive of `app.log`.
        let is_temporary =
            entry.base_names.len() == 2 && entry.get_name().as_encoded_bytes().ends_with(b".tmp");
        is_temporary
            || (entry.base_names.len() > 1
                && name.strip_suffix(b".br").unwrap_or(name)
                    != entry.get_stream_name().as_encoded_bytes())
    };
    let rotated_streams: HashSet<_> = entries
        .iter()
        .filter(is_rotated)
        .map(Entry::get_stream_name)
        .collect();
    let parse_number = |entry: &Entry| {
        let name = entry.get_stream_name();
        StemNumber::parse(name)
            .filter(|_| !entry.file_type.is_dir() && !rotated_streams.contains(name))
    };
    let numbers: Vec<_> = entries.iter().map(parse_number).collect();
    let counted: HashSet<_> = numbers
        .iter()
        .flatten()
        .filter(|(_, number)| !number.is_instance_style)
        .map(|(stream_name, number)| (stream_name, number.value))
        .collect();
    // A file that was written after its archive is another instance's log.
    let is_new_archive = |entry: &Entry| {
        let name = entry.get_stream_name();
        entry.base_names.len() > 1
            && (!file_names.contains(name)
                || is_written_after(&path.join(name), &path.join(entry.get_name())) != Some(true))
    };
    let archived_names: HashSet<_> = (entries.iter().zip(&numbers))
        .filter(|(entry, number)| number.is_some() && is_new_archive(entry))
        .map(|(entry, _)| entry.get_stream_name().to_owned())
        .collect();
    for (entry, number) in entries.iter_mut().zip(&numbers) {
        let Some((stream_name, number)) = number else {
            continue;
        };
        // Loggers count from 1, and delete the file without a number first.
        let is_in_sequence = !file_names.contains(stream_name)
            || (1..=number.value).all(|value| counted.contains(&(stream_name, value)));
        let is_archive = !file_names.contains(entry.get_stream_name());
        entry.numbered_stem = Some(NumberedStem {
            stream_name: stream_name.clone(),
            is_being_archived: archived_names.contains(entry.get_stream_name()),
            counter: (number.value > 0 && !number.is_instance_style).then_some(number.value),
            is_rotation: is_archive
                || number.follows_dot
                || (is_in_sequence && number.value > 0 && !number.is_instance_style),
        });
    }
}

/// Whether the file at `path` was written after the one at `archive_path`. The archive's change time, which `chown` and
/// `chmod` advance, counts only on a file system without birth times.
fn is_written_after(path: &Path, archive_path: &Path) -> Option<bool> {
    let (plain, archive) = (Stamp::read(path).ok()?, Stamp::read(archive_path).ok()?);
    let birth_time = get_birth_time(&archive_path.metadata().ok()?);
    Some(plain.modified > archive.modified.max(birth_time.unwrap_or(archive.changed)))
}
