//! How large the optional parts of a segment may be.
//!
//! Starts, shapes, times and traces are always stored. Templates, numeric columns and the word directory share
//! what those leave of the target size, and have a minimum for logs whose short lines leave nothing.

use super::row::Row;
use std::ops::Range;

/// The target size of a segment, in ten-thousandths of its log's size. It leaves room for gzip checkpoints.
const TARGET_SHARE: u64 = 365;
/// Events with many fields have more columns and IDs for each byte. The target grows to `WIDE_TARGET_SHARE` over
/// this range of values per event.
const WIDE_VALUE_COUNTS: Range<u64> = 12..28;
const WIDE_TARGET_SHARE: u64 = 560;
/// Templates are compressed, and merged segments have each only once.
const TEMPLATE_SHARE: u64 = 300;
/// For addresses in the word directory, on top of the target. Access logs have one per line and little else to search.
const ADDRESS_SHARE: u64 = 120;
/// The same for grams, which would otherwise displace words where most of them are variables.
const GRAM_SHARE: u64 = 40;
/// The same for long IDs, such as a job's, which is one per line where there is no trace ID.
const LONG_ID_SHARE: u64 = 170;
/// The same for shorter IDs, such as a customer's or an order's. Merges make those that repeat much smaller.
const SHORT_ID_SHARE: u64 = 70;
/// That share grows up to this one before IDs without a column are left out, since a search for one then reads the log.
const MAX_SHORT_ID_SHARE: u64 = 200;
/// Span IDs up to this share are never left out, since one build without them makes every search for one a scan.
const SPAN_ID_SHARE: u64 = 160;
/// On top of the target too: for columns of addresses and of durations, whose ranges no word can find.
const ADDRESS_COLUMN_SHARE: u64 = 200;
/// Estimates of what is always stored, in bits.
const ROW_BITS: u64 = 24;
const TRACE_BITS: u64 = 88;
/// The part of those that is an entry of the trace directory.
const TRACE_ENTRY_BITS: u64 = 24;
const MIN_OPTIONAL_ROW_BITS: u64 = 22;
/// Added to each part, so that a small log is indexed in full detail.
const BASE_BYTES: u64 = 16 << 10;
/// The number of recent fingerprints that the estimate of distinct traces stores.
const RECENT_COUNT: usize = 1 << 10;

pub struct Budget {
    /// For the templates of each field.
    pub template_bytes: u64,
    pub column_bytes: u64,
    pub address_bytes: u64,
    pub gram_bytes: u64,
    pub span_id_bytes: u64,
    pub long_id_bytes: u64,
    pub short_id_bytes: u64,
    pub max_short_id_bytes: u64,
    pub address_column_bytes: u64,
    total_bytes: u64,
}

impl Budget {
    /// `value_count` is the number of values in all `rows`.
    pub fn new(log_bytes: u64, rows: &[Row], value_count: usize) -> Budget {
        let mut recent = [0; RECENT_COUNT];
        let is_new = |row: &&Row| {
            std::mem::replace(
                &mut recent[row.fingerprint as usize % RECENT_COUNT],
                row.fingerprint,
            ) != row.fingerprint
        };
        let (row_count, trace_count) =
            (rows.len() as u64, rows.iter().filter(is_new).count() as u64);
        let required_bytes = (row_count * ROW_BITS + trace_count * TRACE_BITS) / 8;
        let Range { start, end } = WIDE_VALUE_COUNTS;
        let width = (value_count as u64 / row_count.max(1)).clamp(start, end);
        let share =
            TARGET_SHARE + (WIDE_TARGET_SHARE - TARGET_SHARE) * (width - start) / (end - start);
        let total_bytes = (log_bytes * share / 10_000)
            .max(required_bytes + row_count * MIN_OPTIONAL_ROW_BITS / 8);
        Budget {
            template_bytes: log_bytes * TEMPLATE_SHARE / 10_000 + BASE_BYTES,
            column_bytes: (total_bytes - required_bytes) * 3 / 4 + BASE_BYTES,
            address_bytes: log_bytes * ADDRESS_SHARE / 10_000,
            long_id_bytes: log_bytes * LONG_ID_SHARE / 10_000,
            short_id_bytes: log_bytes * SHORT_ID_SHARE / 10_000,
            max_short_id_bytes: log_bytes * MAX_SHORT_ID_SHARE / 10_000,
            span_id_bytes: log_bytes * SPAN_ID_SHARE / 10_000,
            gram_bytes: log_bytes * GRAM_SHARE / 10_000,
            address_column_bytes: log_bytes * ADDRESS_COLUMN_SHARE / 10_000,
            total_bytes,
        }
    }

    /// What is left for the word directory after `used_bytes` and a trace directory of `trace_entry_count` entries.
    /// A third of the optional bytes is always left.
    pub fn get_word_bytes(&self, used_bytes: u64, trace_entry_count: usize) -> u64 {
        let used_bytes = used_bytes + trace_entry_count as u64 * TRACE_ENTRY_BITS / 8;
        (self.total_bytes.saturating_sub(used_bytes) + BASE_BYTES).max(self.column_bytes * 4 / 9)
    }
}
