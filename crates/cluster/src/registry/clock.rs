//! The time by which a registrar decides: the median of the registrars' clocks, so that a wrong minority has no effect.

use super::{Context, PHASE_TIMEOUT};
use futures::StreamExt;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::run_until;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use insitu_trust::count_majority;
use tokio::time::{Instant, sleep};

/// A clock agrees with this node's if it differs by at most this much plus the round trip.
const OFFSET_TOLERANCE: Micros = SECOND;

impl Context {
    /// The median of the registrars' clocks minus this node's clock. A registrar that states no time counts as 0.
    pub(super) async fn measure_clock_offset(&self) -> Micros {
        let inventory = self.get_inventory();
        let registrars = inventory.list_registrars();
        let (started, mut offsets) = (Instant::now(), Vec::new());
        let mut responses = self.call_nodes(registrars, &RegistryRequest::GetTime);
        let gather = async {
            while offsets.iter().filter(|&&it| it == 0).count() < count_majority(registrars.len())
                && let Some((_, response)) = responses.next().await
            {
                let offset = match response {
                    Some(RegistryResponse::Time(time)) => {
                        time.saturating_sub(self.0.runtime.get_time())
                    }
                    _ => 0,
                };
                let tolerance = OFFSET_TOLERANCE + started.elapsed().as_micros() as Micros;
                let is_proven = offset.saturating_abs() > tolerance;
                offsets.push(if is_proven { offset } else { 0 });
            }
        };
        run_until(gather, sleep(PHASE_TIMEOUT)).await;
        offsets.resize(registrars.len(), 0);
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).copied().unwrap_or(0)
    }

    /// `clock_offset` is from [`Self::measure_clock_offset`].
    pub(super) fn get_median_time(&self, clock_offset: Micros) -> Micros {
        self.0.runtime.get_time().saturating_add(clock_offset)
    }
}
