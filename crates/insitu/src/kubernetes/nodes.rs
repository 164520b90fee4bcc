//! A registrar's questions about tokens and Nodes.

use super::client::{ApiClient, ApiFailure, JSON, read_json};
use super::watch::{Change, Metadata};
use axum::http::StatusCode;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use insitu_cluster::kubernetes::{KubernetesApi, KubernetesNode, KubernetesNodes, PodIdentity};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;

/// A token for this audience gives no access to the API server, and no token for that is valid here.
const AUDIENCE: &str = "insitu";
const NODES_PATH: &str = "/api/v1/nodes";
const REVIEWS_PATH: &str = "/apis/authentication.k8s.io/v1/tokenreviews";

#[derive(Deserialize)]
struct NodeObject {
    metadata: Metadata,
    #[serde(default)]
    status: NodeStatus,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct NodeStatus {
    addresses: Vec<NodeAddress>,
    conditions: Vec<NodeCondition>,
}

#[derive(Deserialize)]
struct NodeCondition {
    #[serde(rename = "type")]
    kind: String,
    status: String,
}

#[derive(Deserialize)]
struct NodeAddress {
    address: String,
}

fn convert_node(metadata: Metadata) -> (String, KubernetesNode) {
    let creation_time = metadata.creation_timestamp.and_then(|it| it.parse().ok());
    let node = KubernetesNode {
        uid: metadata.uid,
        labels: metadata.labels,
        creation_time: creation_time.map_or(0, jiff::Timestamp::as_microsecond),
        version: metadata.resource_version,
        ..KubernetesNode::default()
    };
    (metadata.name, node)
}

/// `status` is that of a `TokenReview`.
fn parse_review(status: &Value) -> Result<PodIdentity, String> {
    let audiences = status["audiences"].as_array();
    if status["authenticated"] != true || audiences.is_none_or(|it| !it.contains(&json!(AUDIENCE)))
    {
        let cause = status["error"].as_str().map(str::to_owned);
        return Err(cause.unwrap_or_else(|| format!("it is not valid for audience {AUDIENCE:?}")));
    }
    let user = &status["user"];
    let get_extra = |name: &str| {
        let values = &user["extra"][format!("authentication.kubernetes.io/{name}")];
        Some(values[0].as_str()?.to_owned())
    };
    let parse_identity = || {
        let account = (user["username"].as_str()?).strip_prefix("system:serviceaccount:")?;
        Some(PodIdentity {
            service_account: account.replacen(':', "/", 1),
            node_name: get_extra("node-name")?,
            node_uid: get_extra("node-uid")?,
        })
    };
    parse_identity()
        .ok_or_else(|| "it names no Node, as a pod's does from Kubernetes 1.30 on".into())
}

impl ApiClient {
    async fn get_node(&self, name: &str) -> anyhow::Result<Option<KubernetesNode>> {
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-.".contains(&byte);
        anyhow::ensure!(name.bytes().all(is_valid), "invalid Node name {name:?}");
        // A proxy's 404 does not name the Node.
        let is_absent = |failure: &ApiFailure| {
            let details = &failure.details;
            failure.code == StatusCode::NOT_FOUND && details.kind == "nodes" && details.name == name
        };
        let path = format!("{NODES_PATH}/{name}");
        let object: NodeObject = match self.send_request(&path, JSON, None).await {
            Err(error) if error.downcast_ref().is_some_and(is_absent) => return Ok(None),
            result => read_json(result?).await?,
        };
        let (found_name, mut node) = convert_node(object.metadata);
        anyhow::ensure!(found_name == name, "the response is not Node {name:?}");
        node.addresses = Vec::from_iter(object.status.addresses.into_iter().map(|it| it.address));
        node.is_unready =
            (object.status.conditions.iter()).any(|it| it.kind == "Ready" && it.status != "True");
        Ok(Some(node))
    }
}

fn describe_error(error: anyhow::Error) -> String {
    format!("{error:#}")
}

impl KubernetesApi for ApiClient {
    fn review_token<'a>(
        &'a self,
        token: &'a str,
    ) -> BoxFuture<'a, Result<Result<PodIdentity, String>, String>> {
        let review = json!({
            "apiVersion": "authentication.k8s.io/v1",
            "kind": "TokenReview",
            "spec": {"token": token, "audiences": [AUDIENCE]},
        });
        (self.send_request(REVIEWS_PATH, JSON, Some(review)))
            .and_then(read_json::<Value>)
            .map_ok(|review| parse_review(&review["status"]))
            .map_err(describe_error)
            .boxed()
    }

    fn fetch_node<'a>(
        &'a self,
        name: &'a str,
    ) -> BoxFuture<'a, Result<Option<KubernetesNode>, String>> {
        self.get_node(name).map_err(describe_error).boxed()
    }

    fn watch_nodes<'a>(&'a self, nodes: &'a watch::Sender<KubernetesNodes>) -> BoxFuture<'a, ()> {
        let apply_change = |change| {
            nodes.send_modify(|nodes| {
                let nodes = nodes.get_or_insert_default();
                match change {
                    Change::Listed(all) => *nodes = all.into_iter().map(convert_node).collect(),
                    Change::Updated(metadata) => nodes.extend([convert_node(metadata)]),
                    Change::Deleted(metadata) => _ = nodes.remove(&metadata.name),
                }
            });
        };
        self.watch_objects(NODES_PATH, "", apply_change).boxed()
    }
}
