//! Follows the labels of this node's pods, and stores them for a start while the API server is down.

use super::client::ApiClient;
use super::watch::{Change, Metadata};
use insitu_query::Micros;
use insitu_query::time::get_current_time;
use insitu_storage::{Pod, PodLabels, Pods};
use insitu_trust::{Visibility, write_atomically};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Notify;

const FILE_NAME: &str = "pod-labels.json";

/// Also returns the name of the pod's log directory.
fn convert_pod(metadata: Metadata, deletion_time: Option<Micros>) -> (String, Pod) {
    let uid = metadata.annotations.static_uid.unwrap_or(metadata.uid);
    let (namespace, name, labels) = (metadata.namespace, metadata.name, metadata.labels);
    (
        format!("{namespace}_{name}_{uid}"),
        Pod {
            labels,
            deletion_time,
        },
    )
}

/// Returns whether any pod has changed.
fn apply_change(labels: &PodLabels, change: Change) -> bool {
    let pods = match change {
        Change::Listed(all) => {
            let mut pods = labels.copy_pods();
            for pod in pods.values_mut() {
                pod.deletion_time.get_or_insert_with(get_current_time);
            }
            pods.extend(all.into_iter().map(|it| convert_pod(it, None)));
            pods
        }
        Change::Updated(metadata) => Pods::from([convert_pod(metadata, None)]),
        Change::Deleted(metadata) => Pods::from([convert_pod(metadata, Some(get_current_time()))]),
    };
    let results = pods
        .into_iter()
        .map(|(name, pod)| labels.set_pod(name, pod));
    results.filter(|&is_changed| is_changed).count() > 0
}

async fn store_changes(labels: Arc<PodLabels>, path: PathBuf, changed: Arc<Notify>) {
    loop {
        changed.notified().await;
        let content = serde_json::to_vec(&labels.copy_pods()).expect("the keys are strings");
        let path = path.clone();
        let write = move || write_atomically(&path, &content, Visibility::Private, false);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!(%error, "cannot store the pods' labels");
        }
    }
}

/// Returns the labels of the pods on the Node `node_name`, which tasks of the current runtime keep current.
pub fn start_pod_watch(
    client: Arc<ApiClient>,
    node_name: &str,
    state_directory: &Path,
) -> Arc<PodLabels> {
    let path = state_directory.join(FILE_NAME);
    let stored = std::fs::read(&path).ok();
    let stored = stored.and_then(|content| serde_json::from_slice(&content).ok());
    let labels = Arc::new(PodLabels::new(stored.unwrap_or_default()));
    let changed = Arc::new(Notify::new());
    tokio::spawn(store_changes(labels.clone(), path, changed.clone()));
    let (watched, selector) = (labels.clone(), format!("spec.nodeName%3D{node_name}"));
    tokio::spawn(async move {
        let apply = |change| {
            if apply_change(&watched, change) {
                changed.notify_one();
            }
        };
        (client.watch_objects("/api/v1/pods", &selector, apply)).await;
    });
    labels
}
