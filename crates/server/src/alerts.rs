//! Evaluates the alerts of the saved queries, and sends them to Alertmanager. docs/guide/alerts.md has the rules.
//!
//! Replicas share nothing. Each repeats its firing alerts with an expiry and never sends a resolve, so an alert ends
//! only once no replica has it. `observation` runs the requests, `state` decides what fires, and `message` words it.

mod alertmanager;
mod message;
mod observation;
mod state;

pub use alertmanager::{Alertmanager, AlertmanagerError};
pub(crate) use state::AlertState;

use foldhash::fast::FixedState;
use insitu_client::Client;
use insitu_client::saved_queries::{AlertRule, SavedQuery};
use insitu_protocol::runtime::to_duration;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND, get_current_time};
use parking_lot::Mutex;
use std::hash::BuildHasher;
use std::sync::Arc;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// The first evaluations after a start are spread over this long, which ends before the last process's alerts expire.
const MAX_START_DELAY: Micros = 10 * SECOND;
/// Alertmanager forgets its alerts in a restart.
const MAX_RESEND_INTERVAL: Micros = MINUTE;
/// An alert expires after this many intervals without a repetition, plus [`CLOCK_TOLERANCE`].
const EXPIRY_INTERVAL_COUNT: Micros = 3;
const CLOCK_TOLERANCE: Micros = 5 * SECOND;

/// What all rules use.
pub(crate) struct AlertContext {
    pub client: Client,
    pub alertmanagers: Vec<Arc<Alertmanager>>,
    /// The web UI's, for the links of alerts.
    pub base_url: String,
}

/// Evaluates the alert `rule` of `query` into `state`, and sends what fires, until the future is dropped.
pub(crate) async fn run_rule(
    context: Arc<AlertContext>,
    query: SavedQuery,
    rule: AlertRule,
    state: Arc<Mutex<AlertState>>,
) {
    let evaluated = Notify::new();
    // Rules start at different times of their interval, and each at the same time on all replicas.
    let phase =
        (FixedState::default().hash_one(&query.name) % rule.every.cast_unsigned()).cast_signed();
    let evaluate = async {
        sleep(to_duration(phase % MAX_START_DELAY)).await;
        loop {
            let result = observation::observe_query(&context.client, &query, rule.condition).await;
            let new_problem = state.lock().apply_result(&rule, result, get_current_time());
            if let Some(problem) = new_problem {
                crate::print_warning(format_args!("alert {:?}: {problem:?}", query.name));
            }
            evaluated.notify_one();
            sleep(to_duration(
                rule.every - (get_current_time() - phase).rem_euclid(rule.every),
            ))
            .await;
        }
    };
    let interval = rule.every.min(MAX_RESEND_INTERVAL);
    let send = async {
        loop {
            let expiry = get_current_time() + EXPIRY_INTERVAL_COUNT * interval + CLOCK_TOLERANCE;
            let alerts =
                message::build_alerts(&query, &rule, &state.lock(), &context.base_url, expiry);
            if !alerts.is_empty() {
                let body = serde_json::Value::from(alerts).to_string();
                for alertmanager in &context.alertmanagers {
                    tokio::spawn(alertmanager.clone().send_alerts(body.clone()));
                }
            }
            // The alerts are also repeated while a slow evaluation runs.
            timeout(to_duration(interval + interval / 4), evaluated.notified())
                .await
                .ok();
        }
    };
    tokio::join!(evaluate, send);
}
