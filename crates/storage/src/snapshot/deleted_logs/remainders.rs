//! How much of a lost log another file still has: a rewrite, a restored backup, or the copy that `copytruncate` has made.

use super::records::{DeletedLog, Extent};
use crate::snapshot::log_file::LogFile;
use crate::snapshot::stream::tail::{TAIL_BYTES, Tail, read_last_bytes};
use insitu_model::store::Work;
use insitu_query::Micros;
use insitu_query::time::Window;
use std::sync::Arc;

#[derive(Clone, Copy)]
pub enum Remainder {
    /// The file has all the events, though maybe edited.
    All,
    /// The file is shorter, or was before it grew again.
    Start {
        last_time: Option<Micros>,
        /// It has the lost log's ID, so it is no edit.
        is_same_generation: bool,
        /// The file's generation, if it may still grow to the lost log's length, as a copy in progress does.
        growing_id: Option<u64>,
    },
    /// The file was cut and has grown again, which may hide where.
    Regrown { last_kept_time: Option<Micros> },
}

/// `file` starts like the log of `extent`. With `was_shorter`, a listing had it without the end of that log. It reads the
/// file, so call it without a lock.
pub fn find_remainder(
    extent: &Extent,
    file: &LogFile,
    was_shorter: bool,
    work: &Arc<Work>,
) -> Remainder {
    const REGROWN: Remainder = Remainder::Regrown {
        last_kept_time: None,
    };
    let is_known_cut = was_shorter && extent.end_mark.is_some();
    let generation = &file.content.generation;
    let report_progress = || work.report_progress();
    let Some(lost_length) = extent.length.filter(|_| !generation.is_binary) else {
        return Remainder::All;
    };
    if (extent.end_mark).is_some_and(|mark| generation.has_end_mark(&mark, &report_progress)) {
        return Remainder::All;
    }
    let read_last_time = |end| Tail::read(&file.content, end, work).ok()?.max_time;
    match generation.refresh_length().length {
        Some(length) if length >= lost_length => {
            match read_last_time(Some(lost_length)) > Some(extent.content_until) {
                true => find_moved_end(extent, file, work).unwrap_or(REGROWN),
                false => find_replaced_end(extent, (lost_length, length), file, work).unwrap_or(
                    if is_known_cut {
                        REGROWN
                    } else {
                        Remainder::All
                    },
                ),
            }
        }
        length => Remainder::Start {
            last_time: Tail::read(&file.content, length, work)
                .ok()
                .and_then(|tail| {
                    // A rewrite that has kept the last timestamp and all bytes after its event reaches the last write.
                    let has_kept_end = generation.id != extent.generation_id
                        && tail.undated_end_hash.is_some()
                        && tail.undated_end_hash == extent.undated_end_hash
                        && tail.max_time? + 1 == extent.known_until;
                    has_kept_end
                        .then_some(extent.content_until)
                        .or(tail.max_time)
                }),
            is_same_generation: generation.id == extent.generation_id && length.is_some(),
            growing_id: length.map(|_| generation.id),
        },
    }
}

/// The remainder if an edit has moved the last bytes of `extent` to a lower offset of `file`. Those must occur once and have
/// a timestamp, since a cut can leave an earlier copy of repeated lines or of a stack trace.
fn find_moved_end(extent: &Extent, file: &LogFile, work: &Arc<Work>) -> Option<Remainder> {
    let is_rewritten = file.content.generation.id != extent.generation_id;
    let mark = extent.end_mark.filter(|_| is_rewritten)?;
    let (offset, bytes) = read_last_bytes(&file.content, Some(mark.offset), work).ok()?;
    let [range] = &mark.find_ranges(&bytes)[..] else {
        return None;
    };
    let tail = Tail::read(&file.content, Some(offset + range.end as u64), work).ok()?;
    (tail.last_dated_offset? >= offset + range.start as u64).then_some(Remainder::Start {
        last_time: tail.max_time,
        is_same_generation: false,
        growing_id: None,
    })
}

/// The remainder if NUL bytes or text without timestamps have replaced the last events of `extent`, which had
/// `lost_length`. `file` has `length`. After an edit, those events would follow, and no later ones yet.
fn find_replaced_end(
    extent: &Extent,
    (lost_length, length): (u64, u64),
    file: &LogFile,
    work: &Arc<Work>,
) -> Option<Remainder> {
    let end = length.min(lost_length + TAIL_BYTES as u64 / 2);
    let mut last_kept_time = None;
    let tail = Tail::visit_times(&file.content, Some(end), work, |time| {
        last_kept_time = last_kept_time.max((time <= extent.content_until).then_some(time));
    });
    let max_time = tail.ok()?.max_time;
    let has_later_event = max_time > last_kept_time;
    let lacks_known_event = match last_kept_time {
        // The log's last timestamp is not known, and a missing one looks like the undated end that an edit has kept.
        Some(time) if extent.has_undated_end() => {
            time + 1 < extent.content_until && has_later_event
        }
        Some(time) => time + 1 < extent.known_until && (has_later_event || end == length),
        None => has_later_event,
    };
    let mut reader = file.content.open_reader(work);
    let is_zeroed = reader.read_prefix(lost_length.checked_sub(1)?, 1).ok()? == [0];
    (lacks_known_event || is_zeroed).then_some(Remainder::Regrown { last_kept_time })
}

impl DeletedLog {
    /// Leaves only the times that `remainder` lacks. Returns false if there are none.
    pub(super) fn subtract_remainder(&mut self, remainder: Remainder) -> bool {
        let Some(extent) = &mut self.evidence.extent else {
            return true;
        };
        self.details.is_start_kept = true;
        if let Remainder::Start {
            growing_id: Some(id),
            ..
        } = remainder
        {
            extent.generation_id = id;
        }
        let (time, is_same_generation) = match remainder {
            Remainder::All => return false,
            Remainder::Regrown { last_kept_time } => {
                extent.is_overwritten = true;
                if let Some((window, time)) = self.details.lost_window.as_mut().zip(last_kept_time)
                {
                    window.since = time.min(window.until - 1).max(window.since);
                }
                return true;
            }
            Remainder::Start {
                last_time: None, ..
            } => return true,
            Remainder::Start {
                last_time: Some(time),
                is_same_generation,
                ..
            } => (time, is_same_generation),
        };
        let subtract_start = |window: Window| {
            let is_before_known_end = time + 1 < extent.known_until.min(window.until);
            let has_unknown_end = extent.content_until > extent.known_until;
            let since = match time {
                // The file has grown again.
                _ if time > extent.content_until => window.since,
                // The lost events may have the time of the last remaining one.
                _ if is_same_generation => time,
                // The last write time was also the last timestamp, which an edit has kept.
                _ if extent.has_undated_end() && time + 1 == extent.content_until => return None,
                _ if is_before_known_end => time + 1,
                // So may the unindexed ones, and any time up to the last write.
                _ if time < extent.content_until && has_unknown_end => time,
                // An edit has kept the last known event.
                _ => return None,
            };
            Some(Window {
                since: since.min(window.until - 1),
                ..window
            })
        };
        self.details.lost_window = self.details.lost_window.and_then(subtract_start);
        true
    }
}
