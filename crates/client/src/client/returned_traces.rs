//! Remembers the traces that an export has returned, in bounded memory.
//!
//! Without a lost node's events, a trace's match time can move back into a later page, but not before its first event.
//! So a trace is forgotten once the export has passed that event, and only a digest of those traces is kept.

use foldhash::HashMap;
use insitu_query::Micros;

/// No trace of a shorter export is forgotten. That is more than a join on the coordinator has, the only one that keeps
/// the tuples of a node whose lines the timelines lack.
const MIN_EVICTION_LENGTH: usize = 400_000;

#[derive(Default)]
pub(super) struct ReturnedTraces {
    /// By fingerprint, the earliest match time that the trace can get.
    earliest_times: HashMap<u64, Micros>,
    /// The length of `earliest_times` after the last eviction.
    kept_count: usize,
    forgotten: Digest,
}

/// Finds out whether a coordinator that resumes an export has a match before the cursor that the user never gets.
#[derive(Default)]
pub(super) struct ResumeCheck {
    /// The listed matches that are not remembered.
    unknown: Digest,
    /// The traces that were forgotten when the coordinator began to list its matches.
    expected: Option<Digest>,
}

/// Equal for equal sets of fingerprints.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest {
    count: u64,
    sum: u64,
}

impl Digest {
    fn add(&mut self, fingerprint: u64) {
        self.count += 1;
        self.sum = self.sum.wrapping_add(fingerprint);
    }
}

impl ResumeCheck {
    /// Also true if a forgotten trace no longer matches.
    pub fn has_skipped_trace(&self) -> bool {
        self.expected
            .is_some_and(|expected| self.unknown != expected)
    }
}

impl ReturnedTraces {
    pub fn contains(&self, fingerprint: u64) -> bool {
        self.earliest_times.contains_key(&fingerprint)
    }

    /// Traces come newest first. `earliest_time` is that of the trace's first event.
    pub fn add_trace(&mut self, fingerprint: u64, (earliest_time, match_time): (Micros, Micros)) {
        self.earliest_times.insert(fingerprint, earliest_time);
        if self.earliest_times.len() >= MIN_EVICTION_LENGTH.max(2 * self.kept_count) {
            let passed = (self.earliest_times).extract_if(|_, time| *time > match_time);
            passed.for_each(|(fingerprint, _)| self.forgotten.add(fingerprint));
            self.kept_count = self.earliest_times.len();
        }
    }

    /// Adds some of the matches that are not behind the cursor to `check`.
    pub fn check_matches(&self, fingerprints: impl Iterator<Item = u64>, check: &mut ResumeCheck) {
        check.expected.get_or_insert(self.forgotten);
        for fingerprint in fingerprints.filter(|&fingerprint| !self.contains(fingerprint)) {
            check.unknown.add(fingerprint);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE_COUNT: u64 = 1_500_000;
    const LONG_TRACE: u64 = 7;

    /// Trace `n` matches at `-n`, and lasts 100, except for `LONG_TRACE`.
    fn export_traces() -> ReturnedTraces {
        let mut returned = ReturnedTraces::default();
        for trace in 0..TRACE_COUNT {
            let time = -trace.cast_signed();
            let length = if trace == LONG_TRACE { 1 << 40 } else { 100 };
            returned.add_trace(trace, (time - length, time));
            assert!(returned.earliest_times.len() < MIN_EVICTION_LENGTH);
        }
        returned
    }

    #[test]
    fn only_traces_that_cannot_come_again_are_forgotten() {
        let returned = export_traces();
        assert!(returned.contains(LONG_TRACE) && !returned.contains(LONG_TRACE + 1));
        assert!((TRACE_COUNT - 101..TRACE_COUNT).all(|trace| returned.contains(trace)));
    }

    #[test]
    fn resumed_export_finds_a_skipped_trace_among_forgotten_ones() {
        let returned = export_traces();
        let mut check = ResumeCheck::default();
        returned.check_matches(0..TRACE_COUNT, &mut check);
        assert!(!check.has_skipped_trace());
        returned.check_matches([TRACE_COUNT].into_iter(), &mut check);
        assert!(check.has_skipped_trace());
    }
}
