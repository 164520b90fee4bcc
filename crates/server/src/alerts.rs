//! Evaluates the alerts of the saved queries, and sends them to Alertmanager. docs/guide/alerts.md has the rules.
//!
//! Replicas share nothing. Each repeats its firing alerts with an expiry and never sends a resolve, so an alert ends
//! only once no replica has it. `observation` and `recounts` run the requests, with a `sample` of a pattern's timelines
//! and its `targets`. `state` decides what fires by their `losses` and by the `baselines` from before those,
//! `state_file` stores that, and `message` words it.

mod alertmanager;
mod baselines;
mod losses;
mod message;
mod observation;
mod recounts;
mod sample;
mod state;
mod state_file;
mod targets;

pub use alertmanager::{Alertmanager, AlertmanagerError};
pub(crate) use state::AlertState;

use foldhash::fast::FixedState;
use insitu_client::Client;
use insitu_client::saved_queries::{AlertRule, SavedQuery};
use insitu_protocol::runtime::to_duration;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND, get_current_time};
use parking_lot::{Mutex, MutexGuard};
use state_file::{StateFile, encode_state};
use std::hash::BuildHasher;
use std::path::PathBuf;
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
    pub state_location: Option<StateLocation>,
}

/// Where a server keeps the state of its alerts across a restart.
pub struct StateLocation {
    pub directory: PathBuf,
    /// Equal in each run of the server, and different for servers that share `directory`.
    pub server_key: String,
}

impl AlertContext {
    fn get_state_file(&self, query: &SavedQuery) -> Option<StateFile> {
        let location = self.state_location.as_ref()?;
        let file = StateFile::new(&location.directory, &location.server_key, &query.name);
        Some(file)
    }

    /// The state that an earlier run has left for the alert `rule` of `query`.
    pub fn load_state(&self, query: &SavedQuery, rule: &AlertRule) -> AlertState {
        let Some(file) = self.get_state_file(query) else {
            return AlertState::default();
        };
        let mut state = file.load_state().unwrap_or_else(|error| {
            let path = file.get_path().display();
            crate::print_warning(format_args!(
                "cannot read the state of alert {:?} in {path}: {error}",
                query.name
            ));
            AlertState::default()
        });
        state.remove_expired_alerts(rule, get_current_time());
        state
    }

    /// Locks `state`, and discards it if the credential of a server that people sign in to has since lost a group.
    pub fn lock_state<'a>(&self, state: &'a Mutex<AlertState>) -> MutexGuard<'a, AlertState> {
        let mut state = state.lock();
        if let Some(delegate) = self.client.get_delegate() {
            state.set_access_groups(delegate.get_groups());
        }
        state
    }

    async fn save_state(
        &self,
        query: &SavedQuery,
        state: &Mutex<AlertState>,
    ) -> Result<(), String> {
        let Some(file) = self.get_state_file(query) else {
            return Ok(());
        };
        let content = encode_state(&state.lock());
        let write = move || {
            (file.write_content(content))
                .map_err(|error| format!("cannot write {}: {error}", file.get_path().display()))
        };
        (tokio::task::spawn_blocking(write).await).map_err(|error| error.to_string())?
    }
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
        let mut has_write_error = false;
        loop {
            let history = state.lock().get_history();
            let result =
                observation::observe_query(&context.client, &query, rule.condition, history).await;
            let new_problem = state.lock().apply_result(&rule, result, get_current_time());
            if let Some(problem) = new_problem {
                crate::print_warning(format_args!("alert {:?}: {problem:?}", query.name));
            }
            evaluated.notify_one();
            let error = context.save_state(&query, &state).await.err();
            if let Some(error) = error.as_ref().filter(|_| !has_write_error) {
                crate::print_warning(format_args!(
                    "alert {:?} may end if the server restarts while a node is missing: {error}",
                    query.name
                ));
            }
            has_write_error = error.is_some();
            sleep(to_duration(
                rule.every - (get_current_time() - phase).rem_euclid(rule.every),
            ))
            .await;
        }
    };
    let interval = rule.every.min(MAX_RESEND_INTERVAL);
    let send = async {
        loop {
            // The alerts are also repeated while a slow evaluation runs.
            let resend_interval = (interval + interval / 4).min(MAX_RESEND_INTERVAL);
            timeout(to_duration(resend_interval), evaluated.notified())
                .await
                .ok();
            let expiry = get_current_time() + EXPIRY_INTERVAL_COUNT * interval + CLOCK_TOLERANCE;
            let alerts =
                message::build_alerts(&query, &rule, &state.lock(), &context.base_url, expiry);
            if !alerts.is_empty() {
                let body = serde_json::Value::from(alerts).to_string();
                for alertmanager in &context.alertmanagers {
                    tokio::spawn(alertmanager.clone().send_alerts(body.clone()));
                }
            }
        }
    };
    tokio::join!(evaluate, send);
}
