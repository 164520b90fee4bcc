//! The labels of a node's pods, which become the fields `pod_labels.NAME` of their containers' events.

use insitu_logfiles::Listing;
use insitu_query::Micros;
use insitu_query::filter::POD_LABELS_NAME;
use insitu_query::time::{MINUTE, get_current_time};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Kept logs reappear within this time of their pod's deletion.
const MIN_RETENTION: Micros = 10 * MINUTE;

/// By the name of the pod's log directory, `NAMESPACE_POD_UID`.
pub type Pods = BTreeMap<String, Pod>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pod {
    /// The last ones that the API server has reported.
    pub labels: BTreeMap<String, String>,
    /// When the agent learned that the pod is deleted. Its labels stay for as long as it has logs.
    pub deletion_time: Option<Micros>,
}

#[derive(Debug, Default)]
pub struct PodLabels {
    pods: RwLock<Pods>,
    version: AtomicU64,
}

/// The name of the pod's directory in `NAMESPACE_POD_UID/CONTAINER/N.log`.
fn get_pod_directory(path: &Path) -> Option<&str> {
    path.parent()?.parent()?.file_name()?.to_str()
}

impl PodLabels {
    pub fn new(pods: Pods) -> PodLabels {
        PodLabels {
            pods: RwLock::new(pods),
            version: AtomicU64::new(0),
        }
    }

    pub fn copy_pods(&self) -> Pods {
        self.pods.read().clone()
    }

    /// Returns whether that has changed the entry of `directory`.
    pub fn set_pod(&self, directory: String, pod: Pod) -> bool {
        let mut pods = self.pods.write();
        let previous = pods.get(&directory);
        if previous.is_none_or(|previous| previous.labels != pod.labels) {
            self.version.fetch_add(1, SeqCst);
        }
        let is_changed = previous != Some(&pod);
        pods.insert(directory, pod);
        is_changed
    }

    /// Changes whenever [`Self::list_fields`] does for some file.
    pub(crate) fn get_version(&self) -> u64 {
        self.version.load(SeqCst)
    }

    /// The fields of the container's log at `path`. `None` if its pod is unknown.
    pub(crate) fn list_fields(&self, path: &Path) -> Option<Vec<(String, String)>> {
        let pods = self.pods.read();
        let labels = pods.get(get_pod_directory(path)?)?.labels.iter();
        let fields =
            labels.map(|(name, value)| (format!("{POD_LABELS_NAME}.{name}"), value.clone()));
        Some(fields.collect())
    }

    /// Forgets the deleted pods that have no file in `listing`.
    pub(crate) fn retain_listed(&self, listing: &Listing) {
        let paths = listing.streams.iter().map(|stream| &stream.path);
        let paths = paths.chain(listing.empty_files.iter().map(|file| &file.path));
        let directories: HashSet<&str> = paths.filter_map(|it| get_pod_directory(it)).collect();
        let horizon = get_current_time() - MIN_RETENTION;
        self.pods.write().retain(|name, pod| {
            pod.deletion_time.is_none_or(|time| time > horizon) || directories.contains(&**name)
        });
    }
}
