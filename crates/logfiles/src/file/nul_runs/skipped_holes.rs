//! Reads, in the background, the long leading holes that a listing has skipped and that may have allocated blocks.

use super::{BLOCK_LENGTH, MIN_SKIPPED_OFFSET};
use crate::catalog::Listing;
use crate::error::{Problem, ReadError};
use crate::file::LogFile;
use crate::generation::Generation;
use crate::stamp::FileId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

const READ_LENGTH: usize = 1 << 20;
/// Past this, the finished checks are dropped, and repeated for the files that are still listed.
const MAX_CHECK_COUNT: usize = 4_096;
const PENDING_CAUSE: &str = "it starts with a long run of NUL bytes, which may hold lines and is still being read; open the log with O_APPEND to avoid such runs";

/// By file, for all catalogs of the process.
static CHECKS: Mutex<BTreeMap<FileId, HoleCheck>> = Mutex::new(BTreeMap::new());

struct HoleCheck {
    /// The ID and the start of the generation whose hole is checked.
    content: (u64, u64),
    state: CheckState,
}

#[derive(Clone, Copy, PartialEq)]
enum CheckState {
    Running,
    OnlyNuls,
    /// The offset of the first byte that is not NUL.
    HasData(u64),
}

/// The offset of data that a check has found in the hole of `file_id`.
pub(super) fn get_data_offset(file_id: FileId) -> Option<u64> {
    match CHECKS.lock().get(&file_id)?.state {
        CheckState::HasData(offset) => Some(offset),
        _ => None,
    }
}

/// Whether the content of `file_id` is known to begin before `start`.
pub(crate) fn has_data_before(file_id: FileId, start: u64) -> bool {
    start > MIN_SKIPPED_OFFSET && get_data_offset(file_id).is_some_and(|offset| offset < start)
}

/// Adds a problem for each file of `listing` whose hole is not known to be empty, and starts a check of one of them.
pub(crate) fn report_unchecked_holes(listing: &mut Listing) {
    let files = listing.streams.iter().flat_map(|it| &it.generations);
    for file in files.filter(|file| file.start > MIN_SKIPPED_OFFSET && !file.is_compressed) {
        if update_check(file) != CheckState::OnlyNuls {
            listing.problems.push(Problem {
                path: file.path.clone(),
                modified: Some(file.modified),
                error: ReadError::Unreadable(PENDING_CAUSE.to_owned()),
                access: file.access.clone(),
            });
        }
    }
}

/// The state of the check of `file`. It is `Running` too while another file's check delays it.
fn update_check(file: &Arc<Generation>) -> CheckState {
    let (file_id, content) = (file.get_file_id(), (file.id, file.start));
    if let Some(check) = (CHECKS.lock().get(&file_id)).filter(|check| check.content == content) {
        return check.state;
    }
    let state = match may_have_blocks_in_hole(file) {
        true => CheckState::Running,
        false => CheckState::OnlyNuls,
    };
    let mut checks = CHECKS.lock();
    let is_running = |check: &HoleCheck| check.state == CheckState::Running;
    if checks.len() >= MAX_CHECK_COUNT {
        checks.retain(|_, check| is_running(check));
    }
    if state == CheckState::Running {
        let file = file.clone();
        let builder = std::thread::Builder::new().name("hole-check".to_owned());
        if checks.values().any(is_running) || builder.spawn(move || run_check(&file)).is_err() {
            return state;
        }
    }
    checks.insert(file_id, HoleCheck { content, state });
    state
}

fn may_have_blocks_in_hole(file: &Generation) -> bool {
    let Ok(metadata) = file.real_path.metadata() else {
        return true;
    };
    let padding_length = file.file_size - file.length.unwrap_or(0).min(file.file_size);
    let end = metadata.size().saturating_sub(padding_length);
    let data_block_count = (end.div_ceil(BLOCK_LENGTH)).saturating_sub(file.start / BLOCK_LENGTH);
    metadata.blocks() * 512 > data_block_count * BLOCK_LENGTH
}

/// After an error, the next listing starts the check again.
fn run_check(file: &Generation) {
    let (file_id, content) = (file.get_file_id(), (file.id, file.start));
    let result = read_hole(file);
    let mut checks = CHECKS.lock();
    match result {
        Ok(state) => checks.insert(file_id, HoleCheck { content, state }),
        Err(_) => checks.remove(&file_id),
    };
}

fn read_hole(generation: &Generation) -> io::Result<CheckState> {
    let file = LogFile::open_on_mount(&generation.real_path, generation.remote_mount.as_ref())?;
    if file.get_stamp()?.get_file_id() != generation.get_file_id() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let (mut buffer, nuls) = (vec![0; READ_LENGTH], vec![0; READ_LENGTH]);
    for offset in (MIN_SKIPPED_OFFSET..generation.start).step_by(READ_LENGTH) {
        let length = (generation.start - offset).min(READ_LENGTH as u64) as usize;
        if file.read_at(offset, &mut buffer[..length])? < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // A comparison of slices is much faster than a search for the first other byte.
        if buffer[..length] != nuls[..length] {
            let nul_count = buffer.iter().take_while(|&&byte| byte == 0).count();
            return Ok(CheckState::HasData(offset + nul_count as u64));
        }
    }
    Ok(CheckState::OnlyNuls)
}
