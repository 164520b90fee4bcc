//! The time by which a registrar decides: the median of the registrars' clocks, so that a wrong minority has no effect.

use super::{Context, PHASE_TIMEOUT};
use futures::StreamExt;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::run_until;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use insitu_trust::count_majority;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A clock agrees with this node's if it differs by at most this much plus the round trip.
const OFFSET_TOLERANCE: Micros = SECOND;
/// The wait for the other clocks once a majority has answered. It delays a ballot, so it must stay far below the
/// delay after which a sender asks the next registrar, whose ballot would preempt it.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(300);

impl Context {
    /// The median of the registrars' clocks minus this node's clock. A registrar that states no time counts as 0.
    pub(super) async fn measure_clock_offset(&self) -> Micros {
        let inventory = self.get_inventory();
        let registrars = inventory.list_registrars();
        let (started, mut offsets) = (Instant::now(), Vec::new());
        let mut responses = self.call_nodes(registrars, &RegistryRequest::GetTime);
        let majority = count_majority(registrars.len());
        let (mut deadline, mut answer_count) = (started + PHASE_TIMEOUT, 0);
        while offsets.iter().filter(|&&it| it == 0).count() < majority
            && let Some(Some((_, response))) =
                run_until(responses.next(), sleep_until(deadline)).await
        {
            answer_count += usize::from(response.is_some());
            if answer_count >= majority {
                deadline = deadline.min(Instant::now() + MINORITY_TIMEOUT);
            }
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
        offsets.resize(registrars.len(), 0);
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).copied().unwrap_or(0)
    }

    /// `clock_offset` is from [`Self::measure_clock_offset`].
    pub(super) fn get_median_time(&self, clock_offset: Micros) -> Micros {
        self.0.runtime.get_time().saturating_add(clock_offset)
    }
}
