//! The saved queries of `serve --rules`: loads them again when the file changes, and keeps one task for each alert.

use crate::alerts::{AlertContext, AlertState, run_rule};
use insitu_client::saved_queries::{SavedQuery, parse_rules};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;

/// A new text is loaded once two polls have read it, since an editor may be in the middle of a write.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A valid rules file.
pub struct RulesFile {
    path: PathBuf,
    pub queries: Vec<SavedQuery>,
    text: String,
}

impl RulesFile {
    /// The error names `path`, and the line of a fault.
    pub fn load(path: &Path) -> Result<RulesFile, String> {
        RulesFile::parse(path, read_text(path)?)
    }

    fn parse(path: &Path, text: String) -> Result<RulesFile, String> {
        Ok(RulesFile {
            path: path.to_owned(),
            queries: parse_rules(&text).map_err(|error| format!("{}, {error}", path.display()))?,
            text,
        })
    }
}

fn read_text(path: &Path) -> Result<String, String> {
    std::fs::read_to_string(path)
        .map_err(|error| format!("cannot read {}: {error}", path.display()))
}

#[derive(Default)]
pub(crate) struct Rules {
    pub queries: Vec<SavedQuery>,
    /// By the name of their query.
    pub alerts: HashMap<String, RunningAlert>,
    /// Why the present file is not loaded.
    pub error: Option<String>,
}

pub(crate) struct RunningAlert {
    pub state: Arc<Mutex<AlertState>>,
    query: SavedQuery,
    _task: AbortOnDropHandle<()>,
}

impl Rules {
    /// An alert keeps its state as far as [`AlertState::set_parameters`] allows.
    pub fn replace_queries(&mut self, queries: Vec<SavedQuery>, context: &Arc<AlertContext>) {
        let mut previous_alerts = std::mem::take(&mut self.alerts);
        for query in &queries {
            let Some(rule) = query.alert.clone() else {
                continue;
            };
            let alert = match previous_alerts.remove(&query.name) {
                Some(alert) if alert.query == *query => alert,
                previous => {
                    let load_state = || Arc::new(Mutex::new(context.load_state(query, &rule)));
                    let state = previous.map_or_else(load_state, |alert| alert.state);
                    state.lock().set_parameters(&query.parameters);
                    let task = tokio::spawn(run_rule(
                        context.clone(),
                        query.clone(),
                        rule,
                        state.clone(),
                    ));
                    RunningAlert {
                        state,
                        query: query.clone(),
                        _task: AbortOnDropHandle::new(task),
                    }
                }
            };
            self.alerts.insert(query.name.clone(), alert);
        }
        (self.queries, self.error) = (queries, None);
    }
}

/// Gives `rules` each valid successor of `file`, which they have.
pub(crate) async fn watch_file(
    file: RulesFile,
    rules: Arc<Mutex<Rules>>,
    context: Arc<AlertContext>,
) {
    let mut handled = Ok(file.text);
    let mut last_read = handled.clone();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let read = tokio::task::block_in_place(|| read_text(&file.path));
        if read == std::mem::replace(&mut last_read, read.clone()) && read != handled {
            handled = read.clone();
            match read.and_then(|text| RulesFile::parse(&file.path, text)) {
                Ok(file) => rules.lock().replace_queries(file.queries, &context),
                Err(error) => {
                    crate::print_warning(format_args!("the previous rules stay in use: {error}"));
                    rules.lock().error = Some(error);
                }
            }
        }
    }
}
