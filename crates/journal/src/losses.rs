//! The entries that the text lacks: those that cannot be decoded, and those that journald says it has dropped.

use crate::Micros;
use crate::error::JournalError;
use crate::line::{EntryPosition, KnownField, LineEncoder};
use crate::rate_limit::{PoolHistory, RateLimit};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const DROPPED_MESSAGE_ID: &[u8] = b"a596d6fe7bfa4994828e72309e95d61e";
const MISSED_MESSAGE_ID: &[u8] = b"e9bf28e6e834481bb6f48f548ad13606";
/// How long an entry may have waited for journald, so that its own time is before that of the previous entry.
const MAX_QUEUE_DELAY: Micros = 1_000_000;
/// Past this, the two nearest losses become one.
const MAX_LOSS_COUNT: usize = 64;
const MAX_POOL_COUNT: usize = 4096;
/// A burst has at least this many entries, and ends with a pause of this length. The default limit is 10,000 in 30 s.
const MIN_BURST_LENGTH: u64 = 100;
const MIN_PAUSE: Micros = 100_000;
const MAX_RESUMPTION_COUNT: usize = 256;
/// Stands for the kernel among the keys of [`hash_pool`].
const KERNEL_POOL: u64 = 0;
const LIMIT_CHECK_SPACING: u64 = 256;
/// For each unit.
const POOL_COUNT: u64 = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// Has the times of the lost entries. An unknown end is `Micros::MIN` or `Micros::MAX`.
    pub times: Range<Micros>,
    pub cause: LossCause,
    /// A sentence about the file.
    pub detail: String,
    /// Until this time, an ordinary pause of the unit explains the file as well, and this is no loss.
    pub doubt_time: Micros,
    report: Option<Report>,
}

/// journald's report of dropped messages. The entry after it is the first that the unit's pool has accepted again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Report {
    unit_hash: u64,
    seqnum: u64,
    /// Known if that entry is in the same file.
    pool: Option<u64>,
}

/// The recent entries of one pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Burst {
    /// Empty for the kernel.
    unit: String,
    history: PoolHistory,
    /// As of the last entries.
    limit: RateLimit,
    last_time: Micros,
    /// When the last entry was sent, which is earlier if journald has paused.
    last_source_time: Micros,
    entry_count: u64,
}

/// The first entry of a pool after a burst and a pause. journald may have reported a loss just before it in another file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Resumption {
    unit_hash: u64,
    seqnum: u64,
    /// From the sending of the previous entry to the receipt of this one.
    pause: [Micros; 2],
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
    last_source_time: Option<Micros>,
    first_time: Option<Micros>,
    /// When journald may last have forgotten expired counters: at its own entry, or at the first of a pool that was idle.
    vacuum_time: Micros,
    /// The pools that paused so soon after `first_time` that an earlier file has a part of their burst, with the pause's end.
    early_pauses: Vec<(u64, Burst, Micros)>,
    /// By [`hash_pool`].
    bursts: HashMap<u64, Burst>,
    /// The latest ones.
    resumptions: VecDeque<Resumption>,
}

/// journald limits the rate of each unit separately for five ranges of priorities, which it calls pools.
fn hash_pool(unit_hash: u64, priority: Option<&[u8]>) -> u64 {
    let pool_index = match priority {
        Some(b"0" | b"1" | b"2") => 0,
        Some(b"3") => 1,
        Some(b"4") => 2,
        Some(b"7") => 4,
        _ => 3,
    };
    unit_hash ^ pool_index
}

impl LossTracker {
    /// Records that the next entry has `error`. `times` are those of the previous entry and of the file's last, if known.
    pub fn add_error(&mut self, error: &JournalError, times: [Option<Micros>; 2]) {
        let since =
            (self.last_source_time.or(times[0])).map_or(Micros::MIN, |time| time - MAX_QUEUE_DELAY);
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
        self.add_loss(Loss {
            times: since..until,
            cause,
            detail,
            doubt_time: Micros::MIN,
            report: None,
        });
        self.is_skipping = true;
    }

    /// Examines the last entry of `encoder`.
    #[inline]
    pub fn add_entry(
        &mut self,
        encoder: &LineEncoder,
        position: EntryPosition,
        get_limit: impl Fn(&str, Micros) -> RateLimit,
    ) {
        let source_time = (encoder.get_string(KnownField::SourceTime))
            .and_then(|digits| str::from_utf8(digits).ok()?.parse().ok())
            .map_or(position.received, |time: Micros| {
                time.clamp(0, position.received.max(0))
            });
        self.last_source_time = Some(source_time);
        self.first_time.get_or_insert(position.received);
        let is_after_error = std::mem::take(&mut self.is_skipping);
        if let Some(loss) = self.losses.last_mut().filter(|_| is_after_error) {
            let since = loss.times.start.min(source_time - MAX_QUEUE_DELAY);
            loss.times = since..position.received.max(loss.times.start + MAX_QUEUE_DELAY) + 1;
        }
        let (transport, unit) = (
            encoder.get_string(KnownField::Transport),
            encoder.get_string(KnownField::Unit),
        );
        let unit_hash = unit.map_or(0, xxh3_64);
        let pool = match (transport, unit) {
            (Some(b"driver"), _) => {
                self.vacuum_time = position.received;
                return self.add_report(encoder, position);
            }
            (Some(b"kernel"), _) => KERNEL_POOL,
            (_, Some(_)) => hash_pool(unit_hash, encoder.get_string(KnownField::Priority)),
            (_, None) => return,
        };
        if let Some(mut loss) = self
            .losses
            .pop_if(|loss| loss.precedes(unit_hash, position.seqnum))
        {
            loss.report = loss.report.map(|report| Report {
                pool: Some(pool),
                ..report
            });
            self.narrow_loss(&mut loss);
            self.losses.push(loss);
        } else if let Some(burst) = self.bursts.get(&pool)
            && position.received - burst.last_time >= MIN_PAUSE
            && (burst.is_expired(position.received) || self.vacuum_time > burst.last_time)
        {
            let count_since = |time| burst.history.count_since(time);
            if let Some(loss) = burst.find_unreported_loss(position.received, count_since) {
                self.add_loss(loss);
            } else if burst.is_expired(position.received) && self.is_near_start(burst) {
                (self.early_pauses).push((pool, burst.clone(), position.received));
            }
        }
        if self.bursts.len() >= MAX_POOL_COUNT {
            self.bursts.clear();
        }
        let burst = self.bursts.entry(pool).or_insert_with(|| Burst {
            unit: String::from_utf8_lossy(unit.filter(|_| pool != KERNEL_POOL).unwrap_or_default())
                .into_owned(),
            ..Burst::default()
        });
        let idle_time = position.received - burst.last_time;
        if burst.is_expired(position.received) {
            self.vacuum_time = position.received;
        }
        if idle_time >= MIN_PAUSE || burst.entry_count.is_multiple_of(LIMIT_CHECK_SPACING) {
            let limit = get_limit(&burst.unit, position.received);
            // A unit may have stopped since it wrote this entry.
            if limit.is_of_unit
                || !burst.limit.is_of_unit
                || idle_time > RateLimit::default().interval
            {
                burst.limit = limit;
            }
        }
        if idle_time >= MIN_PAUSE && std::mem::take(&mut burst.entry_count) >= MIN_BURST_LENGTH {
            let excess = (self.resumptions.len() + 1).saturating_sub(MAX_RESUMPTION_COUNT);
            self.resumptions.drain(..excess);
            let (seqnum, pause) = (position.seqnum, [burst.last_source_time, position.received]);
            self.resumptions.push_back(Resumption {
                unit_hash,
                seqnum,
                pause,
            });
        }
        (burst.last_time, burst.entry_count) = (position.received, burst.entry_count + 1);
        burst.last_source_time = source_time;
        burst.history.add_entry(position.received);
    }

    /// Whether the previous file may have a part of `burst`.
    fn is_near_start(&self, burst: &Burst) -> bool {
        self.first_time >= Some(burst.last_time.saturating_sub(burst.limit.interval))
    }

    /// The messages that journald may have dropped, as far as that depends on other files or on the end of this one.
    /// `list_trackers` returns those of all files of this journald, which rotates a file at any entry.
    pub fn list_unreported_losses<'a, I: Iterator<Item = &'a LossTracker>>(
        &self,
        list_trackers: impl Fn() -> I,
    ) -> Vec<Loss> {
        let find_loss = |(pool, burst, next_time): (&u64, &Burst, Option<Micros>)| {
            let own = &burst.history;
            let since = own.last_time.saturating_sub(burst.limit.interval);
            if !self.is_near_start(burst) && own.count_since(since) < burst.limit.burst {
                return None;
            }
            let list_histories =
                || list_trackers().filter_map(|tracker| Some(&tracker.bursts.get(pool)?.history));
            let first_times = list_histories().map(|history| history.first_time);
            let next_time = next_time
                .or(first_times.filter(|&time| time > own.last_time).min())
                .unwrap_or(Micros::MAX);
            let earlier_histories = || list_histories().filter(|it| it.last_time < own.first_time);
            let count_since = |time| {
                earlier_histories()
                    .chain([own])
                    .map(|it| it.count_since(time))
                    .sum()
            };
            (burst.is_expired(next_time))
                .then(|| burst.find_unreported_loss(next_time, count_since))?
        };
        let last_bursts = self.bursts.iter().map(|(pool, burst)| (pool, burst, None));
        let early_bursts = (self.early_pauses.iter()).map(|it| (&it.0, &it.1, Some(it.2)));
        let mut losses = Vec::from_iter(last_bursts.chain(early_bursts).filter_map(find_loss));
        losses.sort_by_key(|loss| loss.times.start);
        losses
    }

    /// Whether `loss`, which another file reports without an entry of its unit after it, is of a unit that logs to this file.
    pub fn has_unit_of(&self, loss: &Loss) -> bool {
        let report = loss.report.filter(|report| report.pool.is_none());
        report.is_some_and(|report| {
            (0..POOL_COUNT).any(|index| self.bursts.contains_key(&(report.unit_hash ^ index)))
        })
    }

    /// Lets a reported `loss` start at the last message that its pool accepted before it, if this file shows that or an earlier one.
    pub fn narrow_loss(&self, loss: &mut Loss) {
        let Some(report) = loss.report else {
            return;
        };
        let is_next = |entry: &&Resumption| {
            loss.precedes(entry.unit_hash, entry.seqnum)
                && entry.pause[1].abs_diff(loss.times.end) <= MAX_QUEUE_DELAY as u64
        };
        let accepted_time = match report.pool {
            Some(pool) => (self.bursts.get(&pool))
                .filter(|burst| burst.last_time < loss.times.end - 1)
                .map(|burst| burst.last_source_time),
            None => self.resumptions.iter().find(is_next).map(|it| it.pause[0]),
        };
        if let Some(time) = accepted_time.filter(|&time| time < loss.times.end - 1) {
            loss.times.start = loss.times.start.max(time - MAX_QUEUE_DELAY);
        }
    }

    /// Examines an entry of journald itself. The loss that it reports starts at the boot, unless a file shows a later time.
    #[cold]
    fn add_report(&mut self, encoder: &LineEncoder, position: EntryPosition) {
        let message = encoder.get_string(KnownField::Message).unwrap_or_default();
        let (report, kernel_burst, setting) = match encoder.get_string(KnownField::MessageId) {
            Some(DROPPED_MESSAGE_ID) => {
                let unit = message
                    .rsplit(|&byte| byte == b' ')
                    .next()
                    .unwrap_or_default();
                let report = Report {
                    unit_hash: xxh3_64(unit),
                    seqnum: position.seqnum,
                    pool: None,
                };
                (Some(report), None, "RateLimitBurst in journald.conf")
            }
            Some(MISSED_MESSAGE_ID) => (
                None,
                self.bursts.get(&KERNEL_POOL),
                "the kernel's log_buf_len",
            ),
            _ => return,
        };
        let since = kernel_burst.map_or(position.boot, |it| it.last_time.min(position.received));
        let message = String::from_utf8_lossy(&message[..message.len().min(256)]);
        self.add_loss(Loss {
            times: since - MAX_QUEUE_DELAY..position.received + 1,
            cause: LossCause::Limit,
            detail: format!("journald reports \"{message}\"; see {setting}"),
            doubt_time: Micros::MIN,
            report,
        });
    }

    fn add_loss(&mut self, loss: Loss) {
        let get_distance = |index: &usize| {
            let [earlier, later] = [&self.losses[index - 1], &self.losses[*index]];
            let distance = later.times.start.saturating_sub(earlier.times.end);
            (earlier.cause != later.cause, distance)
        };
        if self.losses.len() >= MAX_LOSS_COUNT
            && let Some(index) = (1..self.losses.len()).min_by_key(get_distance)
        {
            let later = self.losses.remove(index).times;
            let Loss { times, report, .. } = &mut self.losses[index - 1];
            (*times, *report) = (times.start.min(later.start)..times.end.max(later.end), None);
        }
        self.losses.push(loss);
    }
}

impl Burst {
    /// Whether journald's period for the last entry has certainly ended at `time`.
    fn is_expired(&self, time: Micros) -> bool {
        time.saturating_sub(self.last_time) > self.limit.interval
    }

    /// The messages that journald may have dropped between the last entry and `next_time`. It forgets their number at a restart, and
    /// if another unit starts to log after the period.
    fn find_unreported_loss(
        &self,
        next_time: Micros,
        count_since: impl Fn(Micros) -> u64,
    ) -> Option<Loss> {
        let limit = self.limit;
        let end = self.last_time.saturating_add(limit.interval).min(next_time);
        let doubt_time = limit.find_doubt_time(self.history.last_time, count_since)?;
        (!self.unit.is_empty() && doubt_time <= next_time).then(|| Loss {
            doubt_time,
            times: self.last_source_time - MAX_QUEUE_DELAY..end.saturating_add(1),
            cause: LossCause::Limit,
            // A follower recognises this loss by its words, as one that a later entry can refute.
            detail: format!(
                "{} has reached journald's rate limit of {} messages, so later ones may have been dropped without a report; see RateLimitBurst in journald.conf",
                self.unit, limit.burst
            ),
            report: None,
        })
    }
}

impl Loss {
    /// Whether this is a report about `unit_hash`, and the entry with `seqnum` is the next.
    #[inline]
    fn precedes(&self, unit_hash: u64, seqnum: u64) -> bool {
        (self.report).is_some_and(|it| (it.unit_hash, it.seqnum) == (unit_hash, seqnum - 1))
    }
}
