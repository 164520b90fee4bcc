//! What a file name says: whether it can be a log, its stream, and its likely rank in that stream.

use crate::binary::parse_journal_rotation;
use regex::bytes::Regex;
use std::cmp::Reverse;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

/// `20270107`, `2027-01-07-10`, `2027-01-07T10-00-00.000Z`, `2027-01`, `2027-w01`, `07-01-2027`, `2027-Jan-07` or an
/// epoch time, each with an optional sequence number, and the reason for the rotation that timberjack adds.
const DATE: &str = concat!(
    r"(?:(?:19|20)\d\d[-_.]?[01]\d[-_.]?[0-3]\d\d{0,9}|(?:19|20)\d\d-[01]\d|20\d\d[-_.]?[wW][0-5]\d|\d\d[-_.]\d\d[-_.]20\d\d",
    r"|(?:20)?\d\d[-_.]?(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[-_.]?\d\d(?:\d\d)?|1\d{9}(?:\d{3}){0,3})",
    r"(?:[-_.T: +]\d+)*Z?(?:-(?:[AP]M|size|time))?",
);
/// A date that is unambiguous without a separator before it, as in Serilog's `shop20270107_001.txt`.
const CALENDAR_DATE: &str = r"20\d\d-?(?:0[1-9]|1[0-2])-?[0-3]\d(?:\d\d){0,3}(?:[-_.]\d+)*";
const LOG_EXTENSION: &str = r"\.(?i:log|json|jsonl|ndjson|txt|out|err)";
/// logrotate's `extension` keeps any extension after the number or date.
const KEPT_EXTENSION: &str = r"\.[A-Za-z][A-Za-z0-9]*";
const COMPRESSION_EXTENSION: &str = r"\.(?i:gz|gzip|zst|zstd|xz|bz2|lz4|lzma|lzo|lz|z|zip|7z)";

fn compile_regex(pattern: &str) -> Regex {
    Regex::new(&format!("(?s-u){pattern}")).expect("the pattern is a valid constant")
}

/// Each rule captures a stem and, if its number or date stands before the extension, that extension.
static SUFFIX_RULES: LazyLock<[Regex; 11]> = LazyLock::new(|| {
    [
        format!(
            r"^(.+?)(?:{COMPRESSION_EXTENSION}|\.(?:tmp|old|bak|backup|orig|rotate\.\d{{8,}}))()$"
        ),
        format!(r"^(.+?)(?:__|[-_.]){DATE}({KEPT_EXTENSION}|)$"),
        format!(r"^(.*[A-Za-z]){CALENDAR_DATE}({LOG_EXTENSION})$"),
        format!(r"^{DATE}[-_]([A-Za-z].*)()$"),
        format!(r"^{DATE}\.([A-Za-z].*{LOG_EXTENSION})()$"),
        format!(r"^(.+{LOG_EXTENSION})(?:[-_]?\d+|[-_.](?:Mon|Tue|Wed|Thu|Fri|Sat|Sun))()$"),
        format!(r"^(.+{LOG_EXTENSION}(?:[-_.]\d[^/]*)?)\.(?:tar|tgz|br)()$"),
        // Without a number, `.br` may end a domain name.
        r"^(.+[-_.]\d+)\.br()$".to_owned(),
        format!(r"^(.+{LOG_EXTENSION})[-_.]\d+(?:[-_T]\d+)+()$"),
        r"^(.+)\.\d+()$".to_owned(),
        // A digit before the number makes it part of a version or an address, as in `10.0.0.1.log`.
        // A longer number is a port or a process ID.
        format!(r"^(.*\D)\.\d{{1,3}}({KEPT_EXTENSION})$"),
    ]
    .map(|pattern| compile_regex(&pattern))
});

/// `name`, then `name` without one more rotation or compression suffix each time. The last is the stream's.
pub(crate) fn list_base_names(name: &OsStr) -> Vec<OsString> {
    let strip_suffix = |name: &OsString| {
        if let Some((stream_name, _)) = parse_journal_rotation(name) {
            return Some(stream_name);
        }
        let captures = SUFFIX_RULES
            .iter()
            .find_map(|rule| rule.captures(name.as_bytes()))?;
        Some(OsStr::from_bytes(&[&captures[1], &captures[2]].concat()).to_owned())
    };
    std::iter::successors(Some(name.to_owned()), strip_suffix).collect()
}

/// `base_names`, and the last of them without the number in its stem and without any digits.
pub(crate) fn list_log_names(base_names: &[OsString]) -> Vec<OsString> {
    static NUMBER: LazyLock<Regex> = LazyLock::new(|| compile_regex(r"^(?:\d+[-_.])+|[-_.]?\d+"));
    let mut log_names = base_names.to_vec();
    if let Some(name) = base_names.last() {
        log_names.extend(StemNumber::parse(name).map(|(stem, _)| stem));
        log_names.push(OsStr::from_bytes(&NUMBER.replace_all(name.as_bytes(), b"")).into());
    }
    log_names
}

/// `name` without the suffixes that a compressor adds, so `a.log.1` for `a.log.1.gz.tmp`.
pub(crate) fn strip_compression(name: &OsStr) -> &[u8] {
    static SUFFIX: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(&format!(r"(?:{COMPRESSION_EXTENSION}|\.tmp)+$")));
    let name = name.as_bytes();
    SUFFIX
        .find(name)
        .map_or(name, |suffix| &name[..suffix.start()])
}

/// Whether a rotator has given the live file this name, in order to copy or compress it.
pub(crate) fn is_temporary_name(name: &OsStr) -> bool {
    (name.as_bytes().strip_suffix(b".tmp"))
        .is_some_and(|rest| !has_compression_extension(OsStr::from_bytes(rest)))
}

pub fn has_compression_extension(name: &OsStr) -> bool {
    static EXTENSION: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(&format!("{COMPRESSION_EXTENSION}$")));
    EXTENSION.is_match(name.as_bytes())
}

/// `name` without an extension that logs have, if it has one.
pub(crate) fn strip_log_extension(name: &OsStr) -> Option<&OsStr> {
    static EXTENSION: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(&format!("{LOG_EXTENSION}$")));
    let name = name.as_bytes();
    EXTENSION
        .find(name)
        .map(|extension| OsStr::from_bytes(&name[..extension.start()]))
}

/// `stream_name` without its extension, if `name` has its number or date before that extension.
pub(crate) fn strip_added_extension<'a>(name: &OsStr, stream_name: &'a OsStr) -> Option<&'a OsStr> {
    strip_log_extension(stream_name)
        .filter(|_| !name.as_bytes().starts_with(stream_name.as_bytes()))
}

/// Whether `name` can be that of a rotation of `stream_name`: a known one, or one that adds only digits and separators
/// to its stem, as any date format does. `app-replica.log` is not derived from `app.log`.
pub(crate) fn is_derived_name(name: &OsStr, stream_name: &OsStr) -> bool {
    let stem = Path::new(stream_name).file_stem().unwrap_or(stream_name);
    let count_bytes =
        |name: &[u8], test: fn(&u8) -> bool| name.iter().filter(|it| test(it)).count();
    let [own, other] = [strip_compression(name), stream_name.as_bytes()].map(|name| {
        (
            count_bytes(name, u8::is_ascii_digit),
            count_bytes(name, u8::is_ascii_alphabetic),
        )
    });
    memchr::memmem::find(name.as_bytes(), stem.as_bytes()).is_some()
        && ((own.0 > other.0 && own.1 <= other.1)
            || list_base_names(name)[1..]
                .iter()
                .any(|base| base == stream_name))
}

/// Whether the digits that `name` adds to `stream_name` can be an instance's index, port or process ID, as in
/// `app-2.log`: they are no known rotation suffix and no date, and the file is not compressed.
pub(crate) fn may_name_instance(name: &OsStr, stream_name: &OsStr) -> bool {
    static SHORT_DATE: LazyLock<Regex> = LazyLock::new(|| {
        let (month, day) = (r"(?:0[1-9]|1[0-2])", r"[0-3]\d");
        compile_regex(&format!(
            r"(?:^|\D)(?:20\d\d[-_.]?{day}|\d\d[-_.]?(?:{month}[-_.]?{day}|\d\d[-_.]?20\d\d))"
        ))
    });
    let stem = Path::new(stream_name).file_stem().unwrap_or(stream_name);
    let suffix = name.as_bytes().strip_prefix(stem.as_bytes());
    !has_compression_extension(name)
        && !list_base_names(name).iter().any(|base| base == stream_name)
        && !SHORT_DATE.is_match(suffix.unwrap_or(name.as_bytes()))
}

/// Whether the rotated files in a directory of this name belong to the streams of its parent.
pub(crate) fn is_archive_directory(name: &OsStr) -> bool {
    static ARCHIVE: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(r"^(?i:old|archive[sd]?|rotated|backups?)(?:[-_.]?logs?)?$")
    });
    ARCHIVE.is_match(name.as_bytes())
}

/// Whether a directory's name has a word that people use for an `olddir`.
pub(crate) fn suggests_archive(name: &OsStr) -> bool {
    static WORD: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(
            r"(?i:archiv|rotat|backup|attic|history|previous|(?:^|[^a-z])(?:old|bak|prev|past|saved))",
        )
    });
    WORD.is_match(name.as_bytes())
}

/// Whether a directory is named after a year, month or day. If it `is_nested` in an archive, `03` is a month.
pub(crate) fn is_date_directory(name: &OsStr, is_nested: bool) -> bool {
    static DATE_NAME: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(r"^20\d\d(?:[-_.]?\d\d){0,3}$"));
    let is_part = matches!(name.as_bytes(), [b'0'..=b'3', b'0'..=b'9'] | [b'1'..=b'9']);
    (is_nested && is_part) || DATE_NAME.is_match(name.as_bytes())
}

/// The number at the end of a name's stem, as in `app1.log`.
pub(crate) struct StemNumber {
    pub value: u32,
    /// It is written as in `app-1.log`, which more often names an instance than a rotation.
    pub is_instance_style: bool,
    /// It is written as in `web1.1.log`, which is a rotation if `web1.log` is a log.
    pub follows_dot: bool,
}

impl StemNumber {
    /// `name` without the number, and the number.
    pub fn parse(name: &OsStr) -> Option<(OsString, StemNumber)> {
        static NUMBERED: LazyLock<Regex> = LazyLock::new(|| {
            // After a digit, only a separator tells where the number starts.
            compile_regex(&format!(
                r"^(?:(.*[^-_.\d])([-_]?)|(.*\d)([-_.]))(\d{{1,3}})({KEPT_EXTENSION})$"
            ))
        });
        let (_, [stem, separator, digits, extension]) =
            NUMBERED.captures(name.as_bytes())?.extract();
        let number = StemNumber {
            value: str::from_utf8(digits).ok()?.parse().ok()?,
            follows_dot: separator == b".",
            is_instance_style: !separator.is_empty() && !matches!(digits, [b'0', _, _]),
        };
        Some((
            OsStr::from_bytes(&[stem, extension].concat()).to_owned(),
            number,
        ))
    }
}

pub(crate) fn is_editor_file(name: &OsStr) -> bool {
    matches!(
        name.as_bytes(),
        [.., b'~'] | [b'#', .., b'#'] | [.., b'.', b's', b'w', b'n'..=b'p']
    )
}

/// Whether a directory source would examine a file with this name.
pub fn may_be_log(file_name: &OsStr) -> bool {
    let stream_name = list_base_names(file_name).pop().unwrap_or_default();
    !is_excluded_name(&stream_name)
}

/// Whether a stream with this name is known to be something else than a log.
pub(crate) fn is_excluded_name(stream_name: &OsStr) -> bool {
    static EXCLUDED: LazyLock<Regex> = LazyLock::new(|| {
        compile_regex(concat!(
            r"^(?:LICEN[CS]E|README|NOTICE|COPYING|CHANGELOG|AUTHORS)(?:[-_][A-Z0-9.-]+)?(?:\.txt)?$",
            r"|^(?:[wbu]tmpx?|lastlog|faillog|tallylog|Makefile|Dockerfile)$",
            r"|\.(?i:toml|ya?ml|conf|cfg|ini|properties|env|pem|key|crt|rst|html?|css",
            r"|pid|lock|lck|pos|journal|evtx|db|sqlite3?|tar|tgz|jar|png|jpe?g|svg|pdf)$",
        ))
    });
    is_editor_file(stream_name) || EXCLUDED.is_match(stream_name.as_bytes())
}

/// Whether the extension is that of a table, a script or a document, and also occurs on logs: PostgreSQL's
/// `csvlog`, the output of `sync.py`, or the access log of `shop.example.rs`.
pub(crate) fn has_ambiguous_extension(stream_name: &OsStr) -> bool {
    static EXTENSION: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(r"\.(?i:csv|tsv|md|py|rs|sh)$"));
    EXTENSION.is_match(stream_name.as_bytes())
}

/// Why a file that `*` does not select cannot be read, if its name says that it holds logs.
pub(crate) fn describe_unreadable_log(name: &OsStr) -> Option<&'static str> {
    static BINARY_LOG: LazyLock<Regex> = LazyLock::new(|| compile_regex(r"\.(?i:journal~?|evtx)$"));
    static ARCHIVE: LazyLock<Regex> =
        LazyLock::new(|| compile_regex(&format!(r"\.(?i:tgz|tar(?:{COMPRESSION_EXTENSION})?)$")));
    match name.as_bytes() {
        name if name.ends_with(b".journal") || name.ends_with(b".journal~") => Some(
            "it is a systemd journal; add a source with `journal = true` or with its directory, or use a glob such as `**/*.log` to leave it out",
        ),
        name if BINARY_LOG.is_match(name) => {
            Some("it is a binary journal; export it as text or JSON")
        }
        name if ARCHIVE.is_match(name) => Some("it is a tar archive; extract it"),
        _ => None,
    }
}

/// Sorts the files of a stream oldest first, by the usual conventions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NameRank {
    /// The numbers of the date, and of any sequence number after it.
    Dated(Vec<u64>),
    Numbered(Reverse<Vec<u64>>),
    /// A suffix without a number, such as `.old`.
    Renamed,
    Live,
}

impl NameRank {
    pub fn new(name: &OsStr, stream_name: &OsStr) -> NameRank {
        static DATED: LazyLock<Regex> = LazyLock::new(|| compile_regex(DATE));
        if name == stream_name {
            return NameRank::Live;
        }
        if let Some((_, time)) = parse_journal_rotation(name) {
            return NameRank::Dated(vec![time]);
        }
        let has_final_suffix = name.as_bytes().starts_with(stream_name.as_bytes());
        let stem = Path::new(stream_name)
            .file_stem()
            .filter(|_| !has_final_suffix)
            .unwrap_or(stream_name);
        let uncompressed_name = strip_compression(name);
        // A name that does not start with the stem has its date first.
        let suffixes = uncompressed_name
            .strip_prefix(stem.as_bytes())
            .unwrap_or(uncompressed_name);
        let numbers: Vec<u64> = suffixes
            .split(|byte| !byte.is_ascii_digit())
            .filter_map(|digits| str::from_utf8(digits).ok()?.parse().ok())
            .collect();
        match numbers.is_empty() {
            true => NameRank::Renamed,
            false if DATED.is_match(suffixes) => NameRank::Dated(numbers),
            false => NameRank::Numbered(Reverse(numbers)),
        }
    }

    /// Whether the number in `name`, which has this rank, may be a worker's index or process ID.
    pub fn may_name_writer(&self, name: &OsStr) -> bool {
        const MIN_PROCESS_ID: u64 = 1000;
        let NameRank::Numbered(Reverse(numbers)) = self else {
            return false;
        };
        numbers[0] >= MIN_PROCESS_ID || strip_log_extension(name).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_stream_name(name: &str) -> String {
        list_base_names(name.as_ref())
            .pop()
            .unwrap()
            .into_string()
            .unwrap()
    }

    #[test]
    fn rotation_suffixes_are_stripped() {
        let names = "a.log a.log.1 a.log.2.gz a.log-20270107 a.log-2027010710.zst a.log-1799385600 a.log.old
            a.log.2027-01-07-10 a.3.log.gz a-2027-01-07.log a-2027-01-07T10-00-00.000.log.gz a.2027-01-07.3.log
            a-2027-01-07-1.log.gz a.log.20270107-101010.gz a.log.tmp a.log.1.gz-2027010710.backup a.log-3
            a.log8812345.tmp a.log.2027-01-07_10-00-00 a_20270107.log a-01-07-2027-1.log.gz a.log.1.bz2
            a.log-2027-w01 a__2027-01-07_10-00-00.log.gz a.log.2.br a-2027-01-07T10-00-00.000-size.log a20270107.log a20270107_002.log a2027-01-07.log
            20270107-1015-02-a.log.gz 2027-01-07.a.log a.log.Mon a.log.2027-Jan-07 a.log.01-07 a.log.2.tar.gz
            a.log.2027-01-07-PM";
        for name in names.split_whitespace() {
            assert_eq!(get_stream_name(name), "a.log", "{name}");
        }
        assert_eq!(get_stream_name("pg-syslog.2.gz"), "pg-syslog");
        assert_eq!(get_stream_name("0.log.20270107-101010"), "0.log");
        assert_eq!(get_stream_name("messages-20270107"), "messages");
        assert_eq!(get_stream_name("db.1.audit.gz"), "db.audit");
        assert_eq!(get_stream_name("db-20270107.audit"), "db.audit");
    }

    #[test]
    fn instance_numbers_are_kept() {
        for name in [
            "app-1.log",
            "app_2.log",
            "10.0.0.1.log",
            "0.log",
            "web-8080.log",
            "web.8080.log",
            "20270107.log",
            "web-1",
        ] {
            assert_eq!(get_stream_name(name), name);
        }
    }

    #[test]
    fn names_rank_oldest_first() {
        for (stream_name, names) in [
            ("a.log", "a.log.10.bz2 a.log.9.gz a.log.1 a.log.tmp a.log"),
            ("a.log", "a.log-20150816.gz a.log-20150817 a.log"),
            (
                "a.log",
                "20270107-1015-01-a.log.gz 20270107-1015-02-a.log a.log",
            ),
            ("db.audit", "db.10.audit.gz db.9.audit db.audit"),
            (
                "a2.log",
                "a2-2027-01-07-9.log a2-2027-01-07-10.log a2-2027-01-08-1.log a2.log",
            ),
        ] {
            let ranks = names
                .split(' ')
                .map(|name| NameRank::new(name.as_ref(), stream_name.as_ref()));
            assert!(
                ranks
                    .collect::<Vec<_>>()
                    .is_sorted_by(|older, newer| older < newer),
                "{names}"
            );
        }
    }
}
