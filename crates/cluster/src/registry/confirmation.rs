//! Asks the registrars whether this node's roster has every node that is ready.
//!
//! A node is ready once a majority requires its roster, and a result is `complete` only if a majority has required no
//! newer one after the query began. The two majorities share a registrar, so no clock is involved.

use super::state::Availability;
use super::{Context, PHASE_TIMEOUT};
use crate::resources::Resources;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt};
use insitu_protocol::registry::{RegistryRequest, RegistryResponse};
use insitu_trust::{count_majority, is_roster_serial};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

/// Each attempt but the last has found other registrars.
const MAX_ATTEMPTS: usize = 4;
const FIRST_ROSTER_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct QueryCheck {
    /// The query must run as one that may lack nodes.
    pub is_unconfirmed: bool,
    /// False if the query must start again. No part of its result may leave before this is known.
    pub is_valid: BoxFuture<'static, bool>,
}

/// Call it before the query takes its inventory. If the client `may_repeat` the query, the registrars are asked while
/// it runs. `stall_timeout` is the query's own, if it has one.
pub(crate) async fn start_query_check(
    resources: &Arc<Resources>,
    may_repeat: bool,
    stall_timeout: Option<Duration>,
) -> QueryCheck {
    let conclude = |is_unconfirmed| QueryCheck {
        is_unconfirmed,
        is_valid: ready(true).boxed(),
    };
    let Some(context) = Context::new(resources).filter(Context::has_registrars) else {
        return conclude(false);
    };
    let default_limit = Duration::from_millis(resources.config.limits.borrow().stall_timeout_ms);
    let limit = stall_timeout.unwrap_or_default().max(default_limit);
    let (availability, serial) = (
        *context.get_state().availability.lock(),
        context.get_serial(),
    );
    if availability == Availability::Silent && limit == default_limit {
        return conclude(true);
    }
    if !is_roster_serial(serial) {
        return conclude(!context.wait_for_first_roster(limit).await);
    }
    if availability != Availability::Confirmed || !may_repeat {
        return conclude(context.confirm_roster(limit).await.is_none());
    }
    let (sender, receiver) = oneshot::channel();
    resources.spawn(async move {
        let required_serial = context.confirm_roster(limit).await;
        sender
            .send(required_serial.is_some_and(|it| it <= serial))
            .ok();
    });
    QueryCheck {
        is_unconfirmed: false,
        is_valid: receiver.map(|result| result == Ok(true)).boxed(),
    }
}

impl Context {
    /// Catches up with the registrars. Returns a serial number that this node now has, and whose roster has every
    /// node that was ready before the call. `None` without a majority within `limit`.
    pub(super) async fn confirm_roster(&self, limit: Duration) -> Option<u64> {
        let result = timeout(limit, self.catch_up()).await;
        let availability = match result {
            Ok(Some(_)) => Availability::Confirmed,
            Ok(None) => Availability::Refusing,
            Err(_) => Availability::Silent,
        };
        let previous = std::mem::replace(&mut *self.get_state().availability.lock(), availability);
        if availability == Availability::Confirmed {
            self.get_store().mark_caught_up();
        } else if availability == Availability::Silent && previous != availability {
            self.get_state().changes.send_replace(());
        }
        result.ok().flatten()
    }

    /// A fleet that has just got its registrars has no roster for a moment, in which no result should be partial.
    async fn wait_for_first_roster(&self, limit: Duration) -> bool {
        let started = *self.get_state().first_roster_wait.get_or_init(Instant::now);
        while self.confirm_roster(limit).await.is_none() {
            if started.elapsed() >= FIRST_ROSTER_TIMEOUT.max(limit) {
                return false;
            }
            sleep(PROBE_DELAY / 5).await;
        }
        true
    }

    async fn catch_up(&self) -> Option<u64> {
        let mut min_serial = 0;
        'attempts: for _ in 0..MAX_ATTEMPTS {
            let inventory = self.get_inventory();
            let registrars = inventory.list_registrars();
            let mut responses = self.call_nodes(registrars, &RegistryRequest::GetRequiredSerial);
            let mut serials = Vec::new();
            while serials.len() < count_majority(registrars.len()) {
                let (name, response) = responses.next().await?;
                let (serial, is_active) = match response {
                    Some(RegistryResponse::RequiredSerial(serial)) => (serial, true),
                    Some(RegistryResponse::Unavailable { serial }) => (serial, false),
                    _ => continue,
                };
                if serial > inventory.serial && !self.pull_update(&name, serial).await {
                    continue;
                }
                if self.get_inventory().list_registrars() != registrars {
                    min_serial = self.get_serial();
                    continue 'attempts;
                }
                serials.extend(is_active.then_some(serial));
            }
            return Some(serials.into_iter().fold(min_serial, u64::max));
        }
        None
    }

    /// Answers each [`insitu_trust::TrustStore::request_confirmation`] with one attempt.
    pub(super) async fn serve_confirmation_requests(&self) {
        let (store, mut number) = (self.get_store(), 0);
        loop {
            self.wait_until(|| store.get_requested_confirmation() > number)
                .await;
            number = store.get_requested_confirmation();
            if self.confirm_roster(PHASE_TIMEOUT).await.is_some() {
                store.record_confirmation(number);
            }
            sleep(PROBE_DELAY).await;
        }
    }

    pub(super) async fn probe_silent_registrars(&self) {
        // Until then, the retries of the join ask them, with a backoff.
        self.0.config.status.admitted.cancelled().await;
        loop {
            let availability = &self.get_state().availability;
            self.wait_until(|| *availability.lock() == Availability::Silent)
                .await;
            self.confirm_roster(PROBE_TIMEOUT).await;
            sleep(PROBE_DELAY).await;
        }
    }
}
