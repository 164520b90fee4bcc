//! Lists a collection's metadata, and follows its changes. Without their specs, no pod's environment reaches the agent.

use super::client::{ApiClient, read_json};
use futures::StreamExt;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const LIST_TYPE: &str = "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1";
const EVENT_TYPE: &str = "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1";
/// The server ends each watch after this time.
const WATCH_DURATION: Duration = Duration::from_secs(300);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Metadata {
    pub name: String,
    pub namespace: String,
    pub uid: String,
    pub labels: BTreeMap<String, String>,
    pub annotations: Annotations,
    pub creation_timestamp: Option<String>,
    pub resource_version: String,
}

#[derive(Default, Deserialize)]
pub struct Annotations {
    /// The UID that the kubelet has given a static pod.
    #[serde(rename = "kubernetes.io/config.mirror")]
    pub static_uid: Option<String>,
}

#[derive(Deserialize)]
struct Object {
    #[serde(default)]
    metadata: Metadata,
}

#[derive(Deserialize)]
struct List {
    metadata: Metadata,
    items: Option<Vec<Object>>,
}

#[derive(Deserialize)]
struct Event {
    #[serde(rename = "type")]
    kind: String,
    object: Object,
}

pub enum Change {
    /// All objects that exist.
    Listed(Vec<Metadata>),
    Updated(Metadata),
    Deleted(Metadata),
}

impl ApiClient {
    /// Passes each change of the objects at `path` to `apply`, and never returns. An empty `field_selector` selects all.
    pub async fn watch_objects(
        &self,
        path: &str,
        field_selector: &str,
        mut apply: impl FnMut(Change),
    ) {
        let url = format!("{path}?fieldSelector={field_selector}");
        let (mut delay, mut logged_error) = (MIN_RETRY_DELAY, String::new());
        loop {
            let mut has_listed = false;
            let mut apply_change = |change| {
                has_listed = true;
                apply(change);
            };
            let result = self.list_and_watch(&url, &mut apply_change).await;
            if has_listed {
                (delay, logged_error) = (MIN_RETRY_DELAY, String::new());
            }
            if let Err(error) = result.map_err(|error| format!("{error:#}"))
                && error != logged_error
            {
                tracing::warn!(path, error, "cannot watch the API server");
                logged_error = error;
            }
            sleep(delay.mul_f64(1.0 + rand::random::<f64>())).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    /// Returns once the server can no longer resume the watch.
    async fn list_and_watch(
        &self,
        url: &str,
        apply: &mut impl FnMut(Change),
    ) -> anyhow::Result<()> {
        // Version 0 is served from the API server's cache, as it is for the kubelets.
        let list_url = format!("{url}&resourceVersion=0");
        let list: List = read_json(self.send_request(&list_url, LIST_TYPE, None).await?).await?;
        let items = list.items.into_iter().flatten();
        apply(Change::Listed(items.map(|it| it.metadata).collect()));
        let mut version = list.metadata.resource_version;
        loop {
            let watch_url = format!(
                "{url}&watch=true&allowWatchBookmarks=true&timeoutSeconds={}&resourceVersion={version}",
                WATCH_DURATION.as_secs()
            );
            let body = self.send_request(&watch_url, EVENT_TYPE, None).await?;
            let (mut chunks, mut buffer) = (body.into_data_stream(), Vec::new());
            while let Some(chunk) = timeout(2 * WATCH_DURATION, chunks.next()).await? {
                buffer.extend_from_slice(&chunk?);
                while let Some(end) = buffer.iter().position(|&byte| byte == b'\n') {
                    let Event { kind, object } = serde_json::from_slice(&buffer[..end])?;
                    buffer.drain(..=end);
                    version.clone_from(&object.metadata.resource_version);
                    match kind.as_str() {
                        "ADDED" | "MODIFIED" => apply(Change::Updated(object.metadata)),
                        "DELETED" => apply(Change::Deleted(object.metadata)),
                        "BOOKMARK" => {}
                        _ => return Ok(()),
                    }
                }
            }
            sleep(MIN_RETRY_DELAY).await;
        }
    }
}
