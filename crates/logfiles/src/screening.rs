//! Decides from a file's name and first bytes whether it is a log that can be read.

use crate::comparison::have_same_base_name;
use crate::decode::{Compression, MAGIC_LENGTH};
use crate::discovery::Member;
use crate::error::ReadError;
use crate::file::LogFile;
use crate::fingerprint::Fingerprint;
use crate::identity::find_identity;
use crate::names::{NameRank, has_compression_extension, strip_log_extension};
use crate::reconcile::StreamState;
use regex::bytes::Regex;
use std::ffi::OsStr;
use std::sync::LazyLock;
use std::time::Duration;

const TAR_MAGIC_OFFSET: usize = 257;
/// This many bytes of compressed data nearly always have a control character.
const BROTLI_SAMPLE_LENGTH: usize = 256;

/// What a file with content is.
pub(crate) enum FileKind {
    Log,
    /// It may hold logs, but is not read, for this reason.
    Skipped(&'static str),
    Other,
}

/// An error means that `member`, of the stream `stream_name`, holds logs that cannot be read.
pub(crate) fn screen_file(
    member: &Member,
    stream_name: &OsStr,
    fingerprint: &Fingerprint,
) -> Result<FileKind, ReadError> {
    let head = &*fingerprint.head;
    if head.is_empty() {
        let loss = (fingerprint.binary_log.as_ref())
            .and_then(|log| log.list_losses(&member.path, &[]).pop());
        let damage = fingerprint.get_damage().map(ReadError::Damaged);
        return damage
            .or(loss.map(|loss| loss.1))
            .map_or(Ok(FileKind::Other), Err);
    }
    // Brotli has no header.
    let is_brotli = member.get_name().as_encoded_bytes().ends_with(b".br")
        && !is_web_asset(member.get_name())
        && fingerprint.compression.is_none()
        && !head
            .iter()
            .take(BROTLI_SAMPLE_LENGTH)
            .all(|&byte| byte >= b' ' || b"\t\n\r\x1b".contains(&byte));
    if member.is_tentative {
        return screen_first_lines(head);
    }
    if let Some(format) =
        detect_unsupported_format(fingerprint).or(is_brotli.then_some("Brotli compression"))
    {
        return Err(ReadError::Unreadable(format!("{format} is not supported")));
    }
    let is_text = !fingerprint.is_binary && fingerprint.stamp.size >= MAGIC_LENGTH as u64;
    if !is_text && fingerprint.compression.is_none() && has_compression_extension(member.get_name())
    {
        return Err(ReadError::Damaged(
            "the file lacks the header that its extension implies".to_owned(),
        ));
    }
    Ok(
        if !fingerprint.is_binary || strip_log_extension(stream_name).is_some() {
            FileKind::Log
        } else if has_time_of_day(head) {
            FileKind::Skipped("it is binary and has no log's extension")
        } else {
            FileKind::Other
        },
    )
}

/// Whether `member` has no text, as logrotate's `shred` leaves it before the deletion: beside its archive among `members`,
/// or in place of what the `previous` listing had.
pub(crate) fn is_shredded(
    member: &Member,
    fingerprint: &Fingerprint,
    members: &[Member],
    previous: Option<&StreamState>,
) -> bool {
    /// `shred` extends a file to a whole block.
    const BLOCK_BYTES: u64 = 4096;
    let is_overwritten = |previous: &StreamState| {
        let known = previous.fingerprints.get(&fingerprint.stamp.get_file_id());
        let sizes =
            known.map(|known| known.stamp.size..=known.stamp.size.next_multiple_of(BLOCK_BYTES));
        sizes.is_some_and(|sizes| sizes.contains(&fingerprint.stamp.size))
            && find_identity(&previous.identities, fingerprint).is_none()
            && !has_text_after_head(member, fingerprint)
    };
    let is_archive = |other: &Member| {
        has_compression_extension(other.get_name())
            && have_same_base_name(&other.real_path, &member.real_path)
    };
    fingerprint.compression.is_none()
        && is_shred_output(&fingerprint.head)
        && (members.iter().any(is_archive) || previous.is_some_and(is_overwritten))
}

fn is_shred_output(bytes: &[u8]) -> bool {
    // One in 13 random bytes is such a control character.
    let control_bytes = bytes
        .iter()
        .filter(|byte| matches!(byte, 1..=6 | 14..=26 | 28));
    let is_random = str::from_utf8(bytes).is_err() && control_bytes.count() * 32 > bytes.len();
    // With over three passes, some repeat three bytes.
    let is_pattern = bytes.len() > 6 && bytes.starts_with(&bytes[3..]) && !bytes.contains(&b'\n');
    is_random || is_pattern
}

/// Whether `member` still has text where `shred` would have overwritten it: at its end or, in a rotation whose first pass may
/// be in progress, within the first write.
fn has_text_after_head(member: &Member, fingerprint: &Fingerprint) -> bool {
    /// `shred` writes 60 or 64 KiB at once.
    const MIN_WRITE_BYTES: u64 = 32 << 10;
    const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(10);
    let stamp = &fingerprint.stamp;
    let end = match member.rank != NameRank::Live && stamp.get_age() < MAX_WRITE_INTERVAL {
        true => stamp.size.min(MIN_WRITE_BYTES),
        false => stamp.size,
    };
    let mut sample = vec![0; fingerprint.head.len()];
    let offset = end.saturating_sub(sample.len() as u64);
    let length =
        LogFile::open(&member.real_path).and_then(|file| file.read_at(offset, &mut sample));
    length.is_ok_and(|length| length == sample.len()) && !is_shred_output(&sample)
}

/// Whether `name` is that of a file that a web server keeps compressed with Brotli.
fn is_web_asset(name: &OsStr) -> bool {
    static ASSET: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)\.(?:[cm]?js|css|html?|svg|wasm|map|ico|[ot]tf)\.br$")
            .expect("the pattern is valid")
    });
    ASSET.is_match(name.as_encoded_bytes())
}

/// A script, a document or a table does not have a time of day in its first line, except in a comment.
fn screen_first_lines(head: &[u8]) -> Result<FileKind, ReadError> {
    let is_comment = matches!(head, [b'#' | b'/', ..]);
    // A header row or a title can precede the first record.
    let is_record = |(index, line): (usize, &[u8])| {
        let is_candidate =
            (index < 2 && !is_comment) || matches!(line, [b'0'..=b'9' | b'"' | b'[', ..]);
        is_candidate && has_time_of_day(line)
    };
    match head
        .split(|&byte| byte == b'\n')
        .enumerate()
        .position(is_record)
    {
        Some(0) => Ok(FileKind::Log),
        Some(_) => Err(ReadError::Ambiguous(
            "it may be a log with a header or other data, and is not read; name it in `paths` to read it, or use a glob such as `**/*.log` to leave it out".to_owned(),
        )),
        None => Ok(FileKind::Other),
    }
}

fn has_time_of_day(text: &[u8]) -> bool {
    static TIME: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?-u)\d\d:\d\d:\d\d").expect("the pattern is valid"));
    TIME.is_match(text)
}

fn detect_unsupported_format(fingerprint: &Fingerprint) -> Option<&'static str> {
    let head = &*fingerprint.head;
    let is_compressed = |bytes: &[u8]| Compression::detect(bytes) != Ok(None);
    // A frame's length has 4 bytes, whose leading zeros pass for a hole.
    let first_frame = 4u64
        .checked_sub(fingerprint.start)
        .and_then(|offset| head.get(offset as usize..));
    let tar_magic = head.get(TAR_MAGIC_OFFSET..).unwrap_or_default();
    match head {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => Some("the UTF-16 encoding"),
        _ if head.starts_with(&insitu_journal::SIGNATURE) => {
            Some("systemd's journal in a file that no source names as `*.journal`")
        }
        _ if head.starts_with(b"ElfFile\0") => Some("the Windows event log format"),
        _ if tar_magic.starts_with(b"ustar\0") || tar_magic.starts_with(b"ustar  \0") => {
            Some("the tar format")
        }
        _ if is_compressed(head) => Some("compressing a file twice"),
        _ if fingerprint.start > 0 && first_frame.is_some_and(is_compressed) => {
            Some("compression in length-prefixed frames")
        }
        _ => None,
    }
}

/// Text has NUL bytes only where a crash left runs of them, where a logger ends its lines with one, or where a
/// message quotes a few. Binary data has other control characters too.
pub(crate) fn is_binary(prefix: &[u8]) -> bool {
    const SAMPLE_LENGTH: usize = 4096;
    const MAX_CRASH_RUN_COUNT: usize = 2;
    const MIN_BYTES_PER_NUL_RUN: usize = 8;
    const MIN_BYTES_PER_CONTROL: usize = 100;
    let sample = &prefix[..prefix.len().min(SAMPLE_LENGTH)];
    let run_count = sample
        .windows(2)
        .filter(|pair| pair[1] == 0 && !matches!(pair[0], 0 | b'\n'))
        .count();
    let count_bytes = |is_counted: fn(&&u8) -> bool| sample.iter().filter(is_counted).count();
    let data_length = count_bytes(|byte| **byte != 0);
    let control_count = count_bytes(|byte| matches!(byte, 1..=7 | 0x0e..=0x1a | 0x1c..=0x1f));
    run_count > MAX_CRASH_RUN_COUNT
        && (!sample.contains(&b'\n')
            || run_count * MIN_BYTES_PER_NUL_RUN > data_length
            || control_count * MIN_BYTES_PER_CONTROL > data_length)
}
