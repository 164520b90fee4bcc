//! The part of a Kubernetes API server that agents and registrars use, over plain HTTP.

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Json, Response};
use axum::routing::{get, post};
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub struct ClusterState {
    /// By name, each with its UID.
    pub nodes: BTreeMap<String, String>,
    /// The Nodes that have just been created, each with the status of its condition `Ready`.
    pub new_nodes: BTreeMap<String, &'static str>,
    /// Their metadata. All are on every Node.
    pub pods: Vec<Value>,
    /// Lists lack every Node, and a proxy answers each request for one with a 404 page.
    pub is_broken: bool,
    /// The requests for one Node while `is_broken` was set.
    pub failed_read_count: usize,
}

type SharedState = Arc<Mutex<ClusterState>>;

pub struct MockApiServer {
    pub url: String,
    pub state: SharedState,
    _runtime: tokio::runtime::Runtime,
}

fn build_node_metadata(state: &ClusterState, name: &str, uid: &str) -> Value {
    let labels = json!({"kubernetes.io/os": "linux"});
    let mut metadata = json!({"name": name, "uid": uid, "labels": labels, "creationTimestamp": "2024-01-01T00:00:00Z"});
    if let Some(status) = state.new_nodes.get(name) {
        metadata["creationTimestamp"] =
            json!(insitu_trust::format_time(insitu_trust::get_current_time()));
        metadata["resourceVersion"] = json!(status);
    }
    metadata
}

/// Each watch expires, so its client lists again.
async fn answer_list(items: Vec<Value>, query: Option<String>) -> Response {
    if query.is_some_and(|query| query.contains("watch=true")) {
        tokio::time::sleep(Duration::from_millis(50)).await;
        return Body::from("{\"type\":\"ERROR\",\"object\":{\"code\":410}}\n").into_response();
    }
    let items = Vec::from_iter(items.into_iter().map(|it| json!({ "metadata": it })));
    Json(json!({"metadata": {"resourceVersion": "1"}, "items": items})).into_response()
}

async fn list_nodes(State(state): State<SharedState>, RawQuery(query): RawQuery) -> Response {
    let items = {
        let state = state.lock();
        let nodes = state.nodes.iter().filter(|_| !state.is_broken);
        Vec::from_iter(nodes.map(|(name, uid)| build_node_metadata(&state, name, uid)))
    };
    answer_list(items, query).await
}

async fn list_pods(State(state): State<SharedState>, RawQuery(query): RawQuery) -> Response {
    let items = state.lock().pods.clone();
    answer_list(items, query).await
}

async fn get_node(State(state): State<SharedState>, Path(name): Path<String>) -> Response {
    let mut state = state.lock();
    if state.is_broken {
        state.failed_read_count += 1;
        return (StatusCode::NOT_FOUND, "404 page not found").into_response();
    }
    let Some(uid) = state.nodes.get(&name) else {
        let status = json!({"reason": "NotFound", "details": {"kind": "nodes", "name": name}});
        return (StatusCode::NOT_FOUND, Json(status)).into_response();
    };
    let address = super::installation::find_free_address();
    let condition =
        json!({"type": "Ready", "status": state.new_nodes.get(&name).unwrap_or(&"True")});
    let status =
        json!({"addresses": [{"address": address.split(':').next()}], "conditions": [condition]});
    Json(json!({"metadata": build_node_metadata(&state, &name, uid), "status": status}))
        .into_response()
}

/// A valid token is `NAMESPACE:ACCOUNT NODE UID`.
async fn review_token(Json(review): Json<Value>) -> Json<Value> {
    let parts = Vec::from_iter(review["spec"]["token"].as_str().unwrap().split(' '));
    let [account, node, uid] = parts[..] else {
        return Json(json!({"status": {"user": {}, "error": "invalid bearer token"}}));
    };
    let extra = json!({
        "authentication.kubernetes.io/node-name": [node],
        "authentication.kubernetes.io/node-uid": [uid],
    });
    let user = json!({"username": format!("system:serviceaccount:{account}"), "extra": extra});
    let audiences = &review["spec"]["audiences"];
    Json(json!({"status": {"authenticated": true, "audiences": audiences, "user": user}}))
}

impl MockApiServer {
    pub fn start() -> MockApiServer {
        let state = SharedState::default();
        let router = Router::new()
            .route("/api/v1/nodes", get(list_nodes))
            .route("/api/v1/nodes/{name}", get(get_node))
            .route("/api/v1/pods", get(list_pods))
            .route(
                "/apis/authentication.k8s.io/v1/tokenreviews",
                post(review_token),
            )
            .with_state(state.clone());
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = (runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(async { axum::serve(listener, router).await });
        MockApiServer {
            url,
            state,
            _runtime: runtime,
        }
    }

    pub fn set_node(&self, name: &str, uid: &str) {
        self.state.lock().nodes.insert(name.into(), uid.into());
    }
}
