//! Derives the ID of a new generation from its start.

use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::kept::get_original_path;
use foldhash::HashSet;
use std::collections::VecDeque;
use std::path::Path;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_RETIRED_IDS: usize = 2 * 1024;

/// The IDs whose content has most recently left its stream, oldest first, each followed by its [`hash_first_events`].
pub(crate) type RetiredIds = VecDeque<u64>;

/// Hashes as little of `head` as tells generations apart, so that the result does not change as a file grows.
pub(super) fn hash_start(stream_path: &Path, file: &Fingerprint) -> u64 {
    let head = &*file.head;
    let first_line_end = || memchr::memchr(b'\n', head).map(|index| index + 1);
    let timed_line_end = find_timed_line_end(head);
    let length = timed_line_end.or_else(first_line_end).unwrap_or(head.len());
    let stream_hash = xxh3_64(
        get_original_path(stream_path)
            .as_os_str()
            .as_encoded_bytes(),
    );
    xxh3_64_with_seed(&head[..length], stream_hash)
}

/// A program writes the same banner on each start, but the lines after it must get new IDs. So `file` takes a retired ID
/// only if it `has_dated_start` and the same first events.
pub(super) fn derive_id(
    stream_path: &Path,
    file: &Fingerprint,
    has_dated_start: impl Fn() -> bool,
    used_ids: &mut HashSet<u64>,
    retired_ids: &RetiredIds,
) -> u64 {
    let mut id = hash_start(stream_path, file);
    let is_same_content =
        |id| retired_ids.contains(&hash_first_events(id, file)) && has_dated_start();
    while (retired_ids.contains(&id) && !is_same_content(id)) || !used_ids.insert(id) {
        id = xxh3_64_with_seed(&file.head, id);
    }
    id
}

pub(super) fn retire_id(retired_ids: &mut RetiredIds, id: u64, file: &Fingerprint) {
    retired_ids.extend([id, hash_first_events(id, file)]);
    retired_ids.drain(..retired_ids.len().saturating_sub(MAX_RETIRED_IDS));
}

/// Covers the head up to its second line with a time, since the first may be a banner with the time of a build.
fn hash_first_events(id: u64, file: &Fingerprint) -> u64 {
    let head = &*file.head;
    let first_end = find_timed_line_end(head).unwrap_or(head.len());
    let length = first_end + find_timed_line_end(&head[first_end..]).unwrap_or(0);
    xxh3_64_with_seed(&head[..length], !id)
}
