//! Keeps a rule's state across a restart, since an alert that a missing node holds cannot be computed again.

use super::baselines::Baselines;
use super::losses::Evidence;
use super::observation::Group;
use super::state::{AlertState, FiringAlert};
use insitu_client::saved_queries::Parameter;
use insitu_query::Micros;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
struct SavedState {
    parameters: Vec<Parameter>,
    access_groups: Option<Vec<String>>,
    group_names: Vec<String>,
    firing: Vec<SavedAlert>,
    /// The groups of a pattern share one, which can list the whole fleet.
    evidence: Vec<Evidence>,
    known_groups: Vec<(Group, Micros)>,
    low_count_starts: Vec<(Group, Micros)>,
    #[serde(default)]
    baselines: Baselines,
    early_negation_time: Option<Micros>,
}

#[derive(Serialize, Deserialize)]
struct SavedAlert {
    group: Group,
    started: Micros,
    confirmed: Micros,
    count: u64,
    window: Window,
    link_end: Option<Micros>,
    evidence_index: usize,
}

pub(crate) struct StateFile(PathBuf);

impl StateFile {
    /// `server_key` tells the servers of one user apart.
    pub fn new(directory: &Path, server_key: &str, rule_name: &str) -> StateFile {
        let key = format!("{server_key}\n{rule_name}");
        let digest = ring::digest::digest(&ring::digest::SHA256, key.as_bytes());
        let hash = u128::from_be_bytes(std::array::from_fn(|index| digest.as_ref()[index]));
        StateFile(directory.join(format!("{hash:032x}.json")))
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn load_state(&self) -> io::Result<AlertState> {
        let saved: SavedState = match std::fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(AlertState::default());
            }
            bytes => serde_json::from_slice(&bytes?)?,
        };
        let evidence = Vec::from_iter(saved.evidence.into_iter().map(Arc::new));
        let restore_alert = |saved: SavedAlert| {
            let alert = FiringAlert {
                started: saved.started,
                confirmed: saved.confirmed,
                count: saved.count,
                window: saved.window,
                link_end: saved.link_end.unwrap_or(saved.window.until),
                evidence: (evidence.get(saved.evidence_index).cloned()).unwrap_or_default(),
            };
            (saved.group, alert)
        };
        Ok(AlertState {
            parameters: saved.parameters,
            access_groups: saved.access_groups,
            group_names: saved.group_names,
            firing: saved.firing.into_iter().map(restore_alert).collect(),
            known_groups: saved.known_groups.into_iter().collect(),
            low_count_starts: saved.low_count_starts.into_iter().collect(),
            baselines: saved.baselines,
            early_negation_time: saved.early_negation_time,
            ..AlertState::default()
        })
    }

    /// `content` is from [`encode_state`]. Only the owner may read the file, since groups are values from logs.
    pub fn write_content(&self, content: Option<Vec<u8>>) -> io::Result<()> {
        let Some(content) = content else {
            return match self.0.exists() {
                true => std::fs::remove_file(&self.0),
                false => Ok(()),
            };
        };
        let directory = self.0.parent().expect("the path has a directory");
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&content)?;
        file.as_file().sync_data()?;
        file.persist(&self.0)?;
        Ok(())
    }
}

/// `None` if the next evaluation depends on nothing in `state`.
pub(super) fn encode_state(state: &AlertState) -> Option<Vec<u8>> {
    let has_groups = state.known_groups.keys().any(|group| !group.is_empty());
    if state.firing.is_empty()
        && state.low_count_starts.is_empty()
        && state.baselines.is_empty()
        && state.early_negation_time.is_none()
        && !has_groups
    {
        return None;
    }
    let (mut evidence, mut indexes) = (Vec::new(), HashMap::new());
    let save_alert = |(group, alert): (&Group, &FiringAlert)| SavedAlert {
        group: group.clone(),
        started: alert.started,
        confirmed: alert.confirmed,
        count: alert.count,
        window: alert.window,
        link_end: Some(alert.link_end),
        evidence_index: *indexes
            .entry(Arc::as_ptr(&alert.evidence))
            .or_insert_with(|| {
                evidence.push(Evidence::clone(&alert.evidence));
                evidence.len() - 1
            }),
    };
    let firing = state.firing.iter().map(save_alert).collect();
    let saved = SavedState {
        parameters: state.parameters.clone(),
        access_groups: state.access_groups.clone(),
        group_names: state.group_names.clone(),
        firing,
        evidence,
        known_groups: state.known_groups.clone().into_iter().collect(),
        low_count_starts: state.low_count_starts.clone().into_iter().collect(),
        baselines: state.baselines.clone(),
        early_negation_time: state.early_negation_time,
    };
    Some(serde_json::to_vec(&saved).expect("all keys are strings"))
}
