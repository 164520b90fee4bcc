//! Searches for the longest end of a window whose tuples fit the budget. No I/O.

use insitu_query::Micros;

/// The search aims at this share of the budget, and accepts anything from the second share on.
const TARGET_SHARE: f64 = 0.9;
const MIN_ACCEPTED_SHARE: f64 = 0.7;
const MAX_RECOUNTS: usize = 12;
/// The step where a shorter window has lost few tuples, because it was empty before the oldest log.
const EMPTY_RANGE_DIVISOR: Micros = 8;

/// A window's length and its number of tuples.
type Sample = (Micros, u64);

pub(super) struct BudgetSearch {
    max_count: u64,
    /// The longest known length that fits.
    fitting: Sample,
    /// The shortest known length that does not.
    exceeding: Option<Sample>,
    recount_count: usize,
    /// What a tuple counts as. Above 1 once the IDs to link have exceeded their limit before the tuples did.
    tuple_weight: f64,
}

impl BudgetSearch {
    pub fn new(max_count: u64) -> BudgetSearch {
        BudgetSearch {
            max_count,
            fitting: (1, 0),
            exceeding: None,
            recount_count: 0,
            tuple_weight: 1.0,
        }
    }

    /// The count for [`Self::choose_length`] of a window whose IDs to link are `excess_factor` times their limit.
    ///
    /// A later window that nears that limit is then accepted, and not linked again at every length.
    pub fn charge_tuples(&mut self, tuple_count: u64, excess_factor: Option<f64>) -> u64 {
        let charged_count = match excess_factor {
            Some(factor) => {
                let charged_count = (factor * self.max_count as f64).ceil();
                self.tuple_weight = charged_count / tuple_count.max(1) as f64;
                charged_count as u64
            }
            None => ((tuple_count as f64 * self.tuple_weight) as u64).min(self.max_count),
        };
        charged_count.max(tuple_count)
    }

    /// Takes the `count` of the last `length` of the window. Returns the length to count next, or `None` to keep this.
    pub fn choose_length(&mut self, length: Micros, count: u64) -> Option<Micros> {
        self.recount_count += 1;
        let is_exhausted = self.recount_count > MAX_RECOUNTS;
        let mut has_lost_few = false;
        if count <= self.max_count {
            self.fitting = (length, count);
            if is_exhausted || count as f64 >= MIN_ACCEPTED_SHARE * self.max_count as f64 {
                return None;
            }
        } else {
            has_lost_few = self
                .exceeding
                .replace((length, count))
                .is_some_and(|previous| count >= previous.1 / 20 * 19);
        }
        let (long_length, long_count) = self.exceeding?;
        let (short_length, short_count) = self.fitting;
        let range = long_length - short_length;
        let step = if is_exhausted {
            0
        } else if has_lost_few {
            range / EMPTY_RANGE_DIVISOR
        } else {
            let missing_count = TARGET_SHARE * self.max_count as f64 - short_count as f64;
            (range as f64 * missing_count / (long_count - short_count) as f64) as Micros
        };
        Some(short_length + step).filter(|&next_length| next_length != length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::{DAY, HOUR};

    /// The count that the search ends with, in a window of `length` whose last `log_length` has 1,000 tuples.
    fn search(mut length: Micros, log_length: Micros, max_count: u64) -> u64 {
        let mut search = BudgetSearch::new(max_count);
        loop {
            let count = (1_000 * length.min(log_length) / log_length) as u64;
            match search.choose_length(length, count) {
                Some(next_length) => length = next_length,
                None => return count,
            }
        }
    }

    #[test]
    fn most_of_the_budget_is_used_wherever_the_logs_start() {
        assert_eq!(search(HOUR, HOUR, 1_000), 1_000);
        for (length, max_count) in [
            (HOUR, 900),
            (HOUR, 50),
            (7 * DAY, 900),
            (7 * DAY, 50),
            (365 * DAY, 500),
        ] {
            let count = search(length, HOUR, max_count);
            assert!(
                (max_count * 7 / 10..=max_count).contains(&count),
                "{count} of {max_count}"
            );
        }
    }
}
