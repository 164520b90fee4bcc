//! The entries that the text lacks: those that cannot be decoded, and those that journald says it has dropped.

use crate::Micros;
use crate::error::JournalError;
use crate::line::{EntryTimes, KnownField, LineEncoder};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const DROPPED_MESSAGE_ID: &[u8] = b"a596d6fe7bfa4994828e72309e95d61e";
const MISSED_MESSAGE_ID: &[u8] = b"e9bf28e6e834481bb6f48f548ad13606";
/// How long an entry may have waited for journald, so that its own time is before that of the previous entry.
const MAX_QUEUE_DELAY: Micros = 1_000_000;
/// Past this, the two nearest losses become one.
const MAX_LOSS_COUNT: usize = 64;
const MAX_POOL_COUNT: usize = 4096;
/// Stands for the kernel among the keys of [`hash_pool`].
const KERNEL_POOL: u64 = 0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// Has the times of the lost entries. An unknown end is `Micros::MIN` or `Micros::MAX`.
    pub times: Range<Micros>,
    pub cause: LossCause,
    /// A sentence about the file.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossCause {
    Damage,
    /// Of journald, of the kernel or of this decoder.
    Limit,
}

/// Finds the losses of one file from its entries in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LossTracker {
    pub losses: Vec<Loss>,
    /// The last loss is of the entries just before the next one, whose time ends it.
    is_skipping: bool,
    /// The last entry is journald's report that it has dropped messages of this unit.
    reported_unit: Option<Vec<u8>>,
    /// By [`hash_pool`]: the time of the last entry.
    pool_times: HashMap<u64, Micros>,
}

/// journald limits the rate of each unit separately for five ranges of priorities, which it calls pools.
fn hash_pool(unit: &[u8], priority: Option<&[u8]>) -> u64 {
    let pool_index = match priority {
        Some(b"0" | b"1" | b"2") => 0,
        Some(b"3") => 1,
        Some(b"4") => 2,
        Some(b"7") => 4,
        _ => 3,
    };
    xxh3_64(unit) ^ pool_index
}

impl LossTracker {
    /// Records that the next entry has `error`. `times` are those of the previous entry and of the file's last, if known.
    pub fn add_error(&mut self, error: &JournalError, times: [Option<Micros>; 2]) {
        let since = times[0].map_or(Micros::MIN, |time| time - MAX_QUEUE_DELAY);
        let until = times[1].filter(|&last| Some(last) >= times[0]);
        let until = until.map_or(Micros::MAX, |time| time + 1);
        if let Some(loss) = self.losses.last_mut().filter(|_| self.is_skipping) {
            return loss.times.end = loss.times.end.max(until);
        }
        let (cause, detail) = match error {
            JournalError::TooLarge => (LossCause::Limit, error.to_string()),
            _ => (
                LossCause::Damage,
                format!("entries are lost, since {error}"),
            ),
        };
        self.add_loss(since..until, cause, detail);
        (self.is_skipping, self.reported_unit) = (true, None);
    }

    /// Examines the last entry of `encoder`.
    #[inline]
    pub fn add_entry(&mut self, encoder: &LineEncoder, times: EntryTimes) {
        let is_after_error = std::mem::take(&mut self.is_skipping);
        if let Some(loss) = self.losses.last_mut().filter(|_| is_after_error) {
            let since = loss.times.start.min(times.received - MAX_QUEUE_DELAY);
            loss.times = since..times.received.max(loss.times.start + MAX_QUEUE_DELAY) + 1;
        }
        let reported_unit = self.reported_unit.take();
        let unit = encoder.get_string(KnownField::Unit);
        let pool = match (encoder.get_string(KnownField::Transport), unit) {
            (Some(b"driver"), _) => return self.add_report(encoder, times),
            (Some(b"kernel"), _) => KERNEL_POOL,
            (_, Some(unit)) => hash_pool(unit, encoder.get_string(KnownField::Priority)),
            (_, None) => return,
        };
        if self.pool_times.len() >= MAX_POOL_COUNT {
            self.pool_times.clear();
        }
        // The message that follows a report is the first that its pool has accepted again.
        if let Some(previous_time) = self.pool_times.insert(pool, times.received)
            && reported_unit.is_some()
            && reported_unit.as_deref() == unit
            && let Some(loss) = self.losses.last_mut()
        {
            let since = previous_time.min(times.received) - MAX_QUEUE_DELAY;
            loss.times.start = loss.times.start.max(since);
        }
    }

    /// Examines an entry of journald itself. The loss that it reports starts at the boot, unless the file shows a later time.
    #[cold]
    fn add_report(&mut self, encoder: &LineEncoder, times: EntryTimes) {
        let message = encoder.get_string(KnownField::Message).unwrap_or_default();
        let (since, setting) = match encoder.get_string(KnownField::MessageId) {
            Some(DROPPED_MESSAGE_ID) => {
                self.reported_unit = message.rsplit(|&it| it == b' ').next().map(Vec::from);
                (None, "RateLimitBurst in journald.conf")
            }
            Some(MISSED_MESSAGE_ID) => (
                self.pool_times.get(&KERNEL_POOL),
                "the kernel's log_buf_len",
            ),
            _ => return,
        };
        let since = since.map_or(times.boot, |&time| time.min(times.received));
        let message = String::from_utf8_lossy(&message[..message.len().min(256)]);
        let detail = format!("journald reports \"{message}\"; see {setting}");
        let times = since - MAX_QUEUE_DELAY..times.received + 1;
        self.add_loss(times, LossCause::Limit, detail);
    }

    fn add_loss(&mut self, times: Range<Micros>, cause: LossCause, detail: String) {
        let get_distance = |index: &usize| {
            let [earlier, later] = [&self.losses[index - 1], &self.losses[*index]];
            let distance = later.times.start.saturating_sub(earlier.times.end);
            (earlier.cause != later.cause, distance)
        };
        if self.losses.len() >= MAX_LOSS_COUNT
            && let Some(index) = (1..self.losses.len()).min_by_key(get_distance)
        {
            let later = self.losses.remove(index).times;
            let earlier = &mut self.losses[index - 1].times;
            *earlier = earlier.start.min(later.start)..earlier.end.max(later.end);
        }
        self.losses.push(Loss {
            times,
            cause,
            detail,
        });
    }
}
