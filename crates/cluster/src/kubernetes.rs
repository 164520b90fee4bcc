//! What a registrar asks the API server of a Kubernetes cluster.

use futures::future::BoxFuture;
use insitu_query::Micros;
use std::collections::BTreeMap;
use tokio::sync::watch;

/// An error means that the API server has given no answer, which is evidence of nothing.
pub trait KubernetesApi: Send + Sync {
    /// The inner error is the API server's reason for refusing `token`.
    fn review_token<'a>(
        &'a self,
        token: &'a str,
    ) -> BoxFuture<'a, Result<Result<PodIdentity, String>, String>>;

    /// A consistent read. `None` if the API server states that there is no such Node.
    fn fetch_node<'a>(
        &'a self,
        name: &'a str,
    ) -> BoxFuture<'a, Result<Option<KubernetesNode>, String>>;

    /// Keeps `nodes` current, without their status, and never returns. It may lag, so it only shows what to fetch.
    fn watch_nodes<'a>(&'a self, nodes: &'a watch::Sender<KubernetesNodes>) -> BoxFuture<'a, ()>;
}

/// By name. `None` before the first list.
pub type KubernetesNodes = Option<BTreeMap<String, KubernetesNode>>;

/// Whom a service account token stands for.
#[derive(Clone, Debug)]
pub struct PodIdentity {
    /// `NAMESPACE/NAME`
    pub service_account: String,
    pub node_name: String,
    pub node_uid: String,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct KubernetesNode {
    pub uid: String,
    pub labels: BTreeMap<String, String>,
    pub creation_time: Micros,
    /// Changes with every part of the Node, its status included.
    pub version: String,
    /// Its condition `Ready` is not true, so the scheduler gives it no ordinary pod.
    pub is_unready: bool,
    /// IP addresses and host names.
    pub addresses: Vec<String>,
}
