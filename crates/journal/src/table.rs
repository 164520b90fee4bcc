//! Maps offsets in the text of a file to its entries.

use crate::Micros;
use crate::entry_arrays::EntryArrays;
use crate::error::{JournalError, Result};
use crate::header::Header;
use crate::input::ReadAt;
use crate::line::LineEncoder;
use crate::losses::{Loss, LossTracker};
use crate::rate_limit::RateLimit;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The number of entries from one checkpoint to the next. A read decodes half as many in vain, and each takes 8 bytes.
pub(crate) const CHECKPOINT_SPACING: u64 = 16;
/// The most entries whose offsets are read at once.
pub(crate) const MAX_BATCH_LENGTH: u64 = 1024;

/// What decoding the first entries of one file has shown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryTable {
    /// Of the last call of [`EntryTable::extend`].
    pub(crate) header: Header,
    pub(crate) arrays: EntryArrays,
    /// The number of entries that have been examined.
    pub(crate) entry_count: u64,
    /// The offset in the text of each entry whose index is a multiple of [`CHECKPOINT_SPACING`].
    pub(crate) checkpoints: Vec<u64>,
    /// The indexes of the entries without a line, in order.
    skipped_indexes: Vec<Range<u64>>,
    /// The list of entries is damaged after `entry_count`.
    is_cut: bool,
    text_length: u64,
    /// The file offset and the time of the last entry with a line.
    last_entry: Option<(u64, Micros)>,
    max_time: Option<Micros>,
    tracker: LossTracker,
}

impl EntryTable {
    /// A table without entries.
    pub fn new(header: Header) -> EntryTable {
        EntryTable {
            header,
            arrays: EntryArrays::default(),
            entry_count: 0,
            checkpoints: Vec::new(),
            skipped_indexes: Vec::new(),
            is_cut: false,
            text_length: 0,
            last_entry: None,
            max_time: None,
            tracker: LossTracker::default(),
        }
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    pub fn get_text_length(&self) -> u64 {
        self.text_length
    }

    /// The latest time at which journald has received an entry of the text.
    pub fn get_max_time(&self) -> Option<Micros> {
        self.max_time
    }

    pub fn get_losses(&self) -> &[Loss] {
        &self.tracker.losses
    }

    /// Shortens a `loss` of another file of the same journald, as far as this file shows that. A service with a user's ID logs to
    /// that user's file, while journald reports its dropped messages in the system's.
    pub fn narrow_loss(&self, loss: &mut Loss) {
        self.tracker.narrow_loss(loss);
    }

    /// The messages that journald may have dropped without a report. `list_tables` returns all files of the same journald, with this one.
    pub fn list_unreported_losses<'a, I: Iterator<Item = &'a EntryTable>>(
        &self,
        list_tables: impl Fn() -> I,
    ) -> Vec<Loss> {
        (self.tracker).list_unreported_losses(|| list_tables().map(|table| &table.tracker))
    }

    /// Whether `loss`, which another file of the same journald reports, is of messages that this file would have.
    pub fn shares_loss(&self, loss: &Loss) -> bool {
        let overlaps = self
            .header
            .first_time
            .is_some_and(|time| time <= loss.times.end + 1_000_000)
            && self.max_time >= Some(loss.times.start);
        overlaps && self.tracker.has_unit_of(loss)
    }

    /// Whether an entry from `index` on has no line.
    pub fn has_skipped_entry(&self, index: u64) -> bool {
        self.is_cut || (self.skipped_indexes.last()).is_some_and(|last| last.end > index)
    }

    /// Examines the further entries that `header` counts. The table's header must [be able to precede](Header::can_precede)
    /// it. `get_limit` takes a unit's name and an entry's time. `report_progress` is called about once a millisecond. Only I/O fails.
    pub fn extend(
        &mut self,
        file: &dyn ReadAt,
        header: Header,
        get_limit: impl Fn(&str, Micros) -> RateLimit,
        report_progress: impl Fn(),
    ) -> std::io::Result<()> {
        self.header = header;
        let mut encoder = LineEncoder::default();
        while !self.is_cut && self.entry_count < header.entry_count {
            let end = header.entry_count.min(self.entry_count + MAX_BATCH_LENGTH);
            let offsets = (self.arrays.extend_to(file, &header, self.entry_count)).and_then(|()| {
                self.arrays
                    .read_offsets(file, &header, self.entry_count..end)
            });
            match offsets {
                Ok(offsets) => {
                    for &offset in &offsets {
                        let last_offset = offsets[offsets.len() - 1];
                        self.add_entry(file, &mut encoder, offset, last_offset, &get_limit)?;
                    }
                }
                Err(error) => {
                    self.add_error(error)?;
                    self.is_cut = true;
                }
            }
            report_progress();
        }
        Ok(())
    }

    #[inline]
    fn add_entry(
        &mut self,
        file: &dyn ReadAt,
        encoder: &mut LineEncoder,
        offset: u64,
        last_offset: u64,
        get_limit: impl Fn(&str, Micros) -> RateLimit,
    ) -> std::io::Result<()> {
        let (index, start) = (self.entry_count, self.text_length);
        let result: Result<_> = match self.last_entry.is_none_or(|last| last.0 < offset) {
            true => encoder.encode_entry(file, &self.header, offset, last_offset),
            false => Err(JournalError::Damaged("the list of entries is out of order")),
        };
        match result {
            Ok(position) => {
                self.tracker.add_entry(encoder, position, get_limit);
                self.text_length += encoder.line.len() as u64;
                self.last_entry = Some((offset, position.received));
                self.max_time = self.max_time.max(Some(position.received));
            }
            Err(error) => {
                self.add_error(error)?;
                let run = self.skipped_indexes.pop_if(|last| last.end == index);
                (self.skipped_indexes).push(run.map_or(index, |run| run.start)..index + 1);
            }
        }
        if index.is_multiple_of(CHECKPOINT_SPACING) {
            self.checkpoints.push(start);
        }
        self.entry_count += 1;
        Ok(())
    }

    fn add_error(&mut self, error: JournalError) -> std::io::Result<()> {
        if let JournalError::Io(error) = error {
            return Err(error);
        }
        let previous_time = self.last_entry.map(|last| last.1);
        let times = [
            previous_time.or(self.header.first_time),
            self.header.last_time,
        ];
        self.tracker.add_error(&error, times);
        Ok(())
    }

    #[inline]
    pub(crate) fn is_skipped(&self, index: u64) -> bool {
        let position = self.skipped_indexes.partition_point(|run| run.end <= index);
        (self.skipped_indexes.get(position)).is_some_and(|run| run.contains(&index))
    }
}
