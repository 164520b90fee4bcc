//! Admits the agents of a Kubernetes pool by their service account tokens, and keeps the pool equal to the cluster's Nodes.

use super::Context;
use crate::kubernetes::{KubernetesApi, KubernetesNode, PodIdentity};
use futures::StreamExt;
use insitu_protocol::registry::{PodApplication, RegistryRequest, RegistryResponse};
use insitu_protocol::runtime::run_with;
use insitu_query::Micros;
use insitu_trust::{
    Application, Attestation, Inventory, KubernetesPool, NodeClaim, NodeFact, Proposal, TrustError,
    format_reused_name, strip_reused_name,
};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Of the first registrar. Each further one waits longer, so that it usually finds nothing to do.
const COMPARISON_PERIOD: Duration = Duration::from_secs(1);
/// Each waiting agent repeats its request several times a second.
const WARNING_PERIOD: Duration = Duration::from_secs(10);
/// Leaves an attestation half of the time of its phase.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CLAIMS: usize = 32;

enum ClaimError {
    Refused(String),
    /// A later attempt may succeed.
    Unavailable(String),
}

impl From<TrustError> for ClaimError {
    fn from(error: TrustError) -> ClaimError {
        ClaimError::Refused(error.0)
    }
}

fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), ClaimError> {
    (condition.then_some(())).ok_or_else(|| ClaimError::Refused(describe()))
}

fn is_selected(node: &KubernetesNode, pool: &KubernetesPool) -> bool {
    (pool.node_selector.iter()).all(|(name, value)| node.labels.get(name) == Some(value))
}

fn list_kubernetes_pools(
    inventory: &Inventory,
) -> impl Iterator<Item = (&String, &KubernetesPool)> {
    let pools = inventory.registry.iter().flat_map(|it| &it.pools);
    pools.filter_map(|(name, pool)| Some((name, pool.kubernetes.as_ref()?)))
}

/// A change that the watch suggests. For a Node within its `join_timeout`, it comes with [`KubernetesNode::version`].
type Suggestion = (NodeClaim, Option<String>);

/// The changes that `nodes` suggest for `inventory` at `now`.
fn list_claims(
    inventory: &Inventory,
    nodes: &BTreeMap<String, KubernetesNode>,
    now: Micros,
) -> Vec<Suggestion> {
    let deleted = inventory.list_active_nodes().filter_map(|member| {
        let node_uid = member.get_node_uid()?;
        let is_deleted =
            (nodes.get(member.get_machine_name())).is_none_or(|node| node.uid != *node_uid);
        let claim = NodeClaim {
            pool: (member.enrolment.as_ref().filter(|_| is_deleted)?.pool).clone(),
            name: member.name.clone(),
            node_uid: node_uid.clone(),
            fact: NodeFact::IsDeleted,
        };
        Some((claim, None))
    });
    let unlisted = nodes.iter().filter_map(|(name, node)| {
        let name = match inventory.find_node(name) {
            None => name.clone(),
            Some(entry) if entry.retired.is_some() && entry.get_node_uid() != Some(&node.uid) => {
                Some(format_reused_name(name)).filter(|it| inventory.find_node(it).is_none())?
            }
            Some(_) => return None,
        };
        let pools = list_kubernetes_pools(inventory).filter(|(_, pool)| is_selected(node, pool));
        let (pool, settings) = pools.min_by_key(|(_, pool)| pool.join_timeout)?;
        let is_young = now.saturating_sub(node.creation_time) < settings.join_timeout;
        let claim = NodeClaim {
            pool: pool.clone(),
            name,
            node_uid: node.uid.clone(),
            fact: NodeFact::Exists,
        };
        Some((claim, is_young.then(|| node.version.clone())))
    });
    deleted.chain(unlisted).collect()
}

impl Context {
    fn get_api(&self) -> Result<&dyn KubernetesApi, ClaimError> {
        let api = self.0.config.kubernetes.as_deref();
        let api = api.filter(|_| self.is_active());
        api.ok_or_else(|| ClaimError::Unavailable("this node is not an active registrar".into()))
    }

    fn convert_error(&self, error: ClaimError) -> RegistryResponse {
        match error {
            ClaimError::Refused(cause) => RegistryResponse::Refused(cause),
            ClaimError::Unavailable(cause) => {
                let mut last_warning = self.get_state().last_api_warning.lock();
                if self.is_active() && last_warning.is_none_or(|it| it.elapsed() >= WARNING_PERIOD)
                {
                    *last_warning = Some(Instant::now());
                    tracing::warn!(cause, "cannot confirm a Kubernetes Node");
                }
                self.build_unavailable()
            }
        }
    }

    async fn review_token(&self, token: &str) -> Result<PodIdentity, ClaimError> {
        let review = self.get_api()?.review_token(token).await;
        review.map_err(ClaimError::Unavailable)?.map_err(|cause| {
            ClaimError::Refused(format!(
                "the API server refuses the service account token: {cause}"
            ))
        })
    }

    /// Asks the API server whether `claim` is true. An application needs its `token`.
    async fn check_claim(&self, claim: &NodeClaim, token: &str) -> Result<(), ClaimError> {
        let (inventory, name) = (self.get_inventory(), &claim.name);
        let pool = inventory.find_pool(&claim.pool);
        let pool = pool.and_then(|it| it.kubernetes.as_ref()).ok_or_else(|| {
            ClaimError::Refused(format!("pool {:?} has no `service_account`", claim.pool))
        })?;
        if matches!(claim.fact, NodeFact::HasAgent(_)) {
            let pod = self.review_token(token).await?;
            require(pod.service_account == pool.service_account, || {
                let (found, expected) = (&pod.service_account, &pool.service_account);
                format!("the token is of service account {found}, and the pool needs {expected}")
            })?;
            require(pod.node_name == *name, || {
                let found = &pod.node_name;
                format!("the token is of a pod on Node {found:?}, so it cannot join as {name:?}")
            })?;
            require(pod.node_uid == claim.node_uid, || {
                format!("the token is of another Node {name:?}")
            })?;
        }
        let node = match claim.fact {
            NodeFact::Exists => self.fetch_or_recall_node(strip_reused_name(name)).await?,
            _ => (self.get_api()?.fetch_node(strip_reused_name(name)).await)
                .map_err(ClaimError::Unavailable)?,
        };
        let node = node.filter(|it| it.uid == claim.node_uid);
        if claim.fact == NodeFact::IsDeleted {
            return require(node.is_none(), || format!("Node {name:?} exists"));
        }
        let node = node.ok_or_else(|| ClaimError::Refused(format!("Node {name:?} is deleted")))?;
        require(is_selected(&node, pool), || {
            format!("Node {name:?} lacks a label of the pool's `node_selector`")
        })?;
        match &claim.fact {
            NodeFact::HasAgent(application) => check_address(application, &node),
            NodeFact::Exists | NodeFact::IsDeleted => Ok(()),
        }
    }

    /// While the API server fails, the watch's last report stands. It can only make a Node `missing`.
    async fn fetch_or_recall_node(&self, name: &str) -> Result<Option<KubernetesNode>, ClaimError> {
        let fetch = timeout(CHECK_TIMEOUT, self.get_api()?.fetch_node(name)).await;
        let result = fetch.unwrap_or_else(|_| Err("the API server is silent".into()));
        result.or_else(|cause| {
            let nodes = self.get_state().kubernetes_nodes.borrow();
            let node = nodes.as_ref().and_then(|nodes| nodes.get(name).cloned());
            node.map(Some).ok_or(ClaimError::Unavailable(cause))
        })
    }

    pub(super) async fn attest_claim(&self, claim: &NodeClaim, token: &str) -> RegistryResponse {
        let attest = async {
            self.check_claim(claim, token).await?;
            let attestation = Attestation::sign(claim, &self.get_store().get_credential())?;
            Ok(RegistryResponse::Attested(attestation))
        };
        (attest.await).unwrap_or_else(|error| self.convert_error(error))
    }

    /// A refusal by this registrar is final, and one by another is not, since it may have an older inventory.
    async fn gather_attestations(
        &self,
        claim: NodeClaim,
        token: String,
    ) -> Result<Proposal, ClaimError> {
        let (credential, mut own_refusal) = (self.get_store().get_credential(), None);
        let read_attestation = |name: &str, response| match response {
            RegistryResponse::Attested(attestation) => {
                let signer = attestation.find_signer(&claim, &credential)?;
                (signer == name).then_some(attestation)
            }
            RegistryResponse::Refused(cause) if name == self.get_name() => {
                own_refusal = Some(ClaimError::Refused(cause));
                None
            }
            _ => None,
        };
        let request = RegistryRequest::Attest {
            claim: claim.clone(),
            token,
        };
        let inventory = self.get_inventory();
        match (self.gather_majority(&inventory, request, read_attestation)).await {
            Some(attestations) => Ok(Proposal::Attested {
                claim,
                attestations,
            }),
            None => Err(own_refusal.unwrap_or_else(|| {
                let name = claim.name;
                ClaimError::Unavailable(format!("no majority has confirmed Node {name:?}"))
            })),
        }
    }

    /// The proposal that admits the applicant, or else the response to it.
    pub(super) async fn review_application(
        &self,
        pod: PodApplication,
    ) -> Result<Proposal, RegistryResponse> {
        let review = async {
            let name = pod.application.verify_applicant()?.0.name;
            let node_uid = self.review_token(&pod.token).await?.node_uid;
            let claim = NodeClaim {
                pool: pod.pool,
                name,
                node_uid,
                fact: NodeFact::HasAgent(pod.application),
            };
            let entry = self.get_inventory().find_node(&claim.name).cloned();
            let proposal = self.gather_attestations(claim.clone(), pod.token).await?;
            // The member that has the name is about to be terminated.
            match entry.filter(|node| node.retired.is_none()) {
                Some(node) if node.get_node_uid().is_some_and(|it| *it != claim.node_uid) => Err(
                    ClaimError::Unavailable(format!("an earlier Node {:?} is a member", node.name)),
                ),
                _ => Ok(proposal),
            }
        };
        review.await.map_err(|error| self.convert_error(error))
    }

    /// Runs on every agent, and is idle except on a registrar of a fleet with a Kubernetes pool.
    pub(super) async fn reconcile_kubernetes_pools(&self) {
        let Some(api) = &self.0.config.kubernetes else {
            return;
        };
        let find_registrar_index = || {
            let inventory = self.get_inventory();
            list_kubernetes_pools(&inventory).next()?;
            (inventory.list_registrars().iter()).position(|name| name == self.get_name())
        };
        loop {
            self.wait_until(|| find_registrar_index().is_some()).await;
            let nodes = &self.get_state().kubernetes_nodes;
            let compare_periodically = async {
                let mut unready_nodes = Vec::new();
                while let Some(index) = find_registrar_index() {
                    sleep(COMPARISON_PERIOD * (1 + 3 * index as u32)).await;
                    let now = self.0.runtime.get_time();
                    let claims = (nodes.borrow().as_ref())
                        .filter(|_| self.is_active() && self.get_store().get_roster().is_some())
                        .map(|nodes| list_claims(&self.get_inventory(), nodes, now));
                    let results = futures::stream::iter(claims.unwrap_or_default())
                        .map(|suggestion| self.apply_suggestion(suggestion, &unready_nodes))
                        .buffer_unordered(MAX_CONCURRENT_CLAIMS);
                    unready_nodes = results.filter_map(std::future::ready).collect().await;
                }
            };
            run_with(compare_periodically, api.watch_nodes(nodes)).await;
            nodes.send_replace(None);
        }
    }

    /// A new Node's agent usually joins before the Node is ready for other pods, and until then the Node is not listed.
    /// Returns the `suggestion` of such a Node. `unready_nodes` has the earlier ones, which need no new request.
    async fn apply_suggestion(
        &self,
        suggestion: Suggestion,
        unready_nodes: &[Suggestion],
    ) -> Option<Suggestion> {
        let (claim, version) = &suggestion;
        if unready_nodes.contains(&suggestion)
            || version.is_some()
                && (self
                    .fetch_or_recall_node(strip_reused_name(&claim.name))
                    .await)
                    .is_ok_and(|node| node.is_some_and(|node| node.is_unready))
        {
            return Some(suggestion);
        }
        self.submit_claim(suggestion.0).await;
        None
    }

    /// The next comparison repeats a claim that fails.
    async fn submit_claim(&self, claim: NodeClaim) {
        let node = claim.name.clone();
        let fact = match claim.fact {
            NodeFact::HasAgent(_) => "HasAgent",
            NodeFact::Exists => "Exists",
            NodeFact::IsDeleted => "IsDeleted",
        };
        if let Ok(proposal) = self.gather_attestations(claim, String::new()).await
            && let RegistryResponse::Committed { .. } = self.answer_submission(proposal).await
        {
            tracing::info!(target: "audit", node, fact, "applied the state of a Kubernetes Node");
        }
    }
}

/// With this, a stolen token is of no use off its own Node.
fn check_address(application: &Application, node: &KubernetesNode) -> Result<(), ClaimError> {
    let (applicant, _) = application.verify_applicant()?;
    let host = (applicant.address.rsplit_once(':')).map_or("", |(host, _)| host);
    let host = host.trim_matches(['[', ']']);
    require(node.addresses.iter().any(|it| it == host), || {
        let (name, addresses) = (&applicant.name, &node.addresses);
        format!("{host} is not an address of Node {name:?}, which has {addresses:?}")
    })
}
