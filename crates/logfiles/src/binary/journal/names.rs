//! The names that journald gives its files, and the sources that read them.

use crate::binary::BinaryFormat;
use crate::pattern::{Component, Pattern};
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

const EXTENSION: &str = ".journal";
const DIRECTORY_NAME: &str = "journal";

/// The journals that a pattern reads if it matches them. A source such as `/var/log` reads none, since they would repeat the
/// lines of rsyslog, and expose those of all units.
pub(crate) enum JournalScope {
    All,
    /// Those in this directory, or in its subdirectory for one machine.
    Directory(PathBuf),
}

fn is_hex(text: &str, length: usize) -> bool {
    text.len() == length && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn is_journal_name(name: &OsStr) -> bool {
    let name = name.as_encoded_bytes();
    (name.strip_suffix(b"~").unwrap_or(name)).ends_with(EXTENSION.as_bytes())
}

impl JournalScope {
    pub fn for_pattern(pattern: &Pattern) -> JournalScope {
        let prefix = pattern.get_literal_prefix();
        let names_file = match &pattern.file {
            Component::Literal(name) => is_journal_name(name),
            Component::Glob(glob) => glob.glob().glob().contains(EXTENSION),
            Component::Any | Component::Recursive => false,
        };
        let mut components = pattern.directories.iter().chain([&pattern.file]);
        match names_file
            || pattern.root.ends_with(DIRECTORY_NAME)
            || components.any(|it| it.is_literal(DIRECTORY_NAME.as_ref()))
        {
            true => JournalScope::All,
            false => JournalScope::Directory(prefix),
        }
    }

    /// The format of the file `name` in `directory`, if it is a journal in this scope.
    pub fn find_format(&self, directory: &Path, name: &OsStr) -> Option<BinaryFormat> {
        let is_machine_directory = || {
            let name = directory.file_name().and_then(OsStr::to_str);
            name.and_then(|name| name.split('.').next())
                .is_some_and(|id| is_hex(id, 32))
        };
        let is_in_scope = || match self {
            JournalScope::All => true,
            JournalScope::Directory(own) => {
                own == directory || directory.parent() == Some(own) && is_machine_directory()
            }
        };
        (is_journal_name(name) && is_in_scope()).then_some(BinaryFormat::Journal)
    }
}

/// The name of the active file, and the time in `name`, if that is an archived `system@ID-SEQNUM-TIME.journal` or a
/// `system@TIME-RANDOM.journal~` that was not closed.
pub(crate) fn parse_journal_rotation(name: &OsStr) -> Option<(OsString, u64)> {
    let name = is_journal_name(name).then(|| name.to_str())??;
    let (stem, suffix) = name.rsplit_once(EXTENSION)?.0.rsplit_once('@')?;
    let time = match Vec::from_iter(suffix.split('-'))[..] {
        [id, seqnum, time] if is_hex(id, 32) && is_hex(seqnum, 16) => time,
        [time, random] if is_hex(random, 16) => time,
        _ => return None,
    };
    let time = u64::from_str_radix(time, 16).ok()?;
    Some((format!("{stem}{EXTENSION}").into(), time))
}
