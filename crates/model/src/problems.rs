//! What makes a node need attention.

use crate::coverage::GapReason;
use crate::record::NodeReport;
use insitu_query::Micros;
use insitu_query::time::{DAY, MILLISECOND, format_utc};

/// How long before a certificate expires `status` warns of it.
pub const EXPIRY_WARNING: Micros = 30 * DAY;
/// More than the indexer leaves of live files.
const MAX_INDEX_LAG_BYTES: u64 = 64 << 20;
/// The default bound on clock skew.
const MAX_CLOCK_OFFSET: Micros = 500 * MILLISECOND;

impl NodeReport {
    /// Whether the node is down, but not retired, or has one of [`NodeReport::list_problems`].
    pub fn needs_attention(&self, now: Micros) -> bool {
        let is_down = self
            .health
            .as_ref()
            .is_err_and(|reason| *reason != GapReason::Retired);
        is_down || !self.list_problems(now).is_empty()
    }

    /// The problems of a node that answers.
    pub fn list_problems(&self, now: Micros) -> Vec<String> {
        let Ok(health) = &self.health else {
            return Vec::new();
        };
        let store = &health.store;
        let format_time = |time: Micros| format!("{:.19}Z", format_utc(time).to_string());
        let clock_offset = health
            .clock_offset
            .filter(|offset| offset.abs() > MAX_CLOCK_OFFSET);
        let problems = [
            (store.file_count == 0 && !store.has_no_sources)
                .then(|| "the sources find no log file".to_owned()),
            (store.index_lag_bytes > MAX_INDEX_LAG_BYTES).then(|| {
                format!(
                    "the index lacks {} MiB of logs",
                    store.index_lag_bytes >> 20
                )
            }),
            clock_offset.map(|offset| format!("the clock is off by {:+} ms", offset / MILLISECOND)),
            (health.certificate_expiry < now + EXPIRY_WARNING && !health.renews_certificate).then(
                || {
                    format!(
                        "the certificate expires at {}",
                        format_time(health.certificate_expiry)
                    )
                },
            ),
        ];
        problems
            .into_iter()
            .flatten()
            .chain(store.notices.clone())
            .collect()
    }
}
