//! The agents' share of a fleet with registrars. `docs/internals/protocol.md` has the rules.
//!
//! | Module | Job |
//! | --- | --- |
//! | `acceptor`, `proposer` | On a registrar: one instance of Paxos for each change of the roster |
//! | `recovery` | On a starting registrar: learns from the others what its disk may have lost |
//! | `clock` | On a registrar: the median of the registrars' clocks |
//! | `confirmation` | On a coordinator: asks a majority whether its roster is current |
//! | `updates` | Announces each change along the grid, and pulls those that a node lacks |
//! | `member` | Joins, returns after a termination, and renews the certificate |
//! | `kubernetes` | On a registrar: checks pods' tokens and Nodes with the API server |
//! | `server` | Checks who may ask what |
//! | `state` | What those keep in memory |

mod acceptor;
mod clock;
mod confirmation;
mod kubernetes;
mod member;
mod proposer;
mod recovery;
mod server;
mod state;
mod updates;

pub(crate) use confirmation::{QueryCheck, start_query_check};
pub(crate) use server::serve_registry_request;
pub(crate) use state::RegistryState;

use crate::resources::Resources;
use futures::future::{BoxFuture, join5};
use futures::stream::FuturesUnordered;
use insitu_protocol::WireError;
use insitu_protocol::registry::{RegistryRequest, RegistryResponse, send_registry_request};
use insitu_protocol::runtime::{JobKind, run_blocking, run_until};
use insitu_trust::{FIRST_ROSTER_SERIAL, Inventory, TrustError, TrustStore, Verifier};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The votes of one majority must all arrive within this time. A starting registrar relies on that.
const PHASE_TIMEOUT: Duration = Duration::from_secs(2);

/// An agent with a [`TrustStore`].
#[derive(Clone)]
struct Context(Arc<Resources>);

/// `None` stands for a node that was not reached.
type Responses<'a> = FuturesUnordered<BoxFuture<'a, (String, Option<RegistryResponse>)>>;

/// Runs for as long as the agent does, and is idle in a fleet without registrars.
pub(crate) async fn run_registry_tasks(resources: &Arc<Resources>) {
    let Some(context) = Context::new(resources) else {
        return resources.config.status.admitted.cancel();
    };
    let agent_start = Instant::now();
    let changes = context.get_state().changes.clone();
    (context.get_store()).add_inventory_listener(move || changes.send_replace(()));
    if !context.has_registrars() {
        resources.config.status.admitted.cancel();
    }
    let run_roles = async {
        context.wait_until(|| context.has_registrars()).await;
        let run_registrar = async {
            context.load_ballot_state().await;
            loop {
                context.wait_until(|| context.is_registrar()).await;
                let recovery_start = &context.get_state().acceptor.recovery_start;
                *recovery_start.lock() = Some(Instant::now());
                context.recover(agent_start).await;
                *recovery_start.lock() = None;
                run_until(context.propose_changes(), context.retry_failed_writes()).await;
            }
        };
        let member = context.maintain_membership();
        let probes = context.probe_silent_registrars();
        let kubernetes = Box::pin(context.reconcile_kubernetes_pools());
        let confirmations = context.serve_confirmation_requests();
        join5(run_registrar, member, probes, confirmations, kubernetes).await;
    };
    futures::future::join(run_roles, context.pull_requested_updates()).await;
}

impl Context {
    fn new(resources: &Arc<Resources>) -> Option<Context> {
        resources.verifier.get_store()?;
        Some(Context(resources.clone()))
    }

    fn get_store(&self) -> &TrustStore {
        (self.0.verifier.get_store()).expect("`Context::new` has checked it")
    }

    fn get_state(&self) -> &RegistryState {
        &self.0.membership.registry
    }

    fn get_name(&self) -> &str {
        &self.0.config.node
    }

    fn get_inventory(&self) -> Arc<Inventory> {
        self.get_store().get_inventory()
    }

    fn get_serial(&self) -> u64 {
        self.get_inventory().serial
    }

    /// That of the roster that the registrars decide next.
    fn get_next_serial(&self) -> u64 {
        (self.get_serial() + 1).max(FIRST_ROSTER_SERIAL)
    }

    fn has_registrars(&self) -> bool {
        self.get_inventory().registry.is_some()
    }

    fn is_registrar(&self) -> bool {
        self.get_inventory().is_registrar(self.get_name())
    }

    fn build_unavailable(&self) -> RegistryResponse {
        let serial = self.get_serial();
        RegistryResponse::Unavailable { serial }
    }

    /// Tests `condition` after each change of the inventory.
    async fn wait_until(&self, condition: impl Fn() -> bool) {
        let mut changes = self.get_state().changes.subscribe();
        while !condition() && changes.changed().await.is_ok() {}
    }

    /// Runs `job` off the network threads.
    async fn run_job<T: Send + 'static>(
        &self,
        kind: JobKind,
        job: impl FnOnce(&TrustStore) -> Result<T, TrustError> + Send + 'static,
    ) -> Result<T, TrustError> {
        let context = self.clone();
        let result = run_blocking(&*self.0.runtime, kind, move || job(context.get_store())).await;
        result.unwrap_or_else(|_| Err(TrustError("a thread has failed".into())))
    }

    async fn call_node(&self, node: &str, request: RegistryRequest) -> Option<RegistryResponse> {
        let log_error = |error: &_| tracing::debug!(node, %error, "a registry request failed");
        self.try_call_node(node, request)
            .await
            .inspect_err(log_error)
            .ok()
    }

    /// Sends `request` to `node`, which may be this one. It has no timeout.
    fn try_call_node<'a>(
        &'a self,
        node: &'a str,
        request: RegistryRequest,
    ) -> BoxFuture<'a, Result<RegistryResponse, WireError>> {
        Box::pin(async move {
            if node == self.get_name() {
                return Ok(self.answer_node(node, request).await);
            }
            // A registrar that has moved must be reached before a roster can have its new address.
            let find_address = |it: &Inventory| Some(it.find_node(node)?.address.clone());
            let address = find_address(&self.get_store().get_charter().inventory)
                .or_else(|| find_address(&self.get_inventory()))
                .ok_or(WireError::Closed)?;
            send_registry_request(&*self.0.network, (node, &address), &request).await
        })
    }

    fn call_nodes<'a>(
        &'a self,
        nodes: impl IntoIterator<Item = &'a String>,
        request: &RegistryRequest,
    ) -> Responses<'a> {
        let call = |node: &'a String| {
            let response = self.call_node(node, request.clone());
            Box::pin(async move { (node.clone(), response.await) }) as BoxFuture<'a, _>
        };
        nodes.into_iter().map(call).collect()
    }
}
