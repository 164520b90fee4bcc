//! The user's end of a query.

mod attempt;
mod best_revision;
mod candidates;
mod failover;
mod inventory;
mod received_lines;
mod records;
mod returned_lines;
mod returned_traces;
mod subscriptions;
mod summary;
mod timelines;
mod versions;

pub use inventory::ClientInventory;

use crate::SavedScope;
use candidates::Preferences;
use failover::Failover;
use insitu_model::record::Record;
use insitu_model::request::Request;
use insitu_protocol::InventoryVersion;
use insitu_protocol::runtime::run_until;
use insitu_protocol::runtime::{Runtime, SystemRuntime};
use insitu_transport::Network;
use insitu_trust::{Delegate, Inventory, Signer};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Keeps its connections open, and fails over between coordinators.
#[derive(Clone)]
pub struct Client {
    state: Arc<Mutex<Arc<ClientState>>>,
    /// Signs the queries in place of the state's own.
    signer: Option<Arc<dyn Signer>>,
}

/// It is replaced when the inventory changes, and a query keeps the one that it started with.
struct ClientState {
    runtime: Arc<dyn Runtime>,
    network: Arc<dyn Network>,
    signer: Arc<dyn Signer>,
    coordinators: Vec<(String, String)>,
    preferences: Preferences,
    /// The usual time that a coordinator takes to answer a poll.
    response_time: Mutex<Duration>,
    /// The indexes of the coordinators that have answered within [`insitu_protocol::timeouts::MAX_DELIVERY_ROUND_TRIP`].
    near_coordinators: Mutex<BTreeSet<usize>>,
    /// No query subscribes to relays before this time, since their deliveries were late.
    subscription_resume_time: Mutex<Option<Instant>>,
    inventory: Option<PinnedInventory>,
    saved_scope: OnceLock<Arc<SavedScope>>,
}

/// The inventory that `ClientState::coordinators` come from.
struct PinnedInventory {
    store: Arc<dyn ClientInventory>,
    content: Arc<Inventory>,
    version: InventoryVersion,
}

type Batches = mpsc::Receiver<Result<Vec<Record>, ClientError>>;

pub struct Response {
    client: Arc<ClientState>,
    batches: Batches,
    /// Present until the first batch, since only a query without results can start over.
    retry: Option<(Client, Request)>,
    current_batch: std::vec::IntoIter<Record>,
    interrupt: CancellationToken,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The request may succeed once a coordinator is back.
    #[error("no coordinator is available: {0}")]
    Outage(String),
    #[error("{0}")]
    Failed(String),
}

impl ClientError {
    pub fn is_outage(&self) -> bool {
        matches!(self, ClientError::Outage(_))
    }
}

impl Client {
    /// `coordinators` holds the name and address of each agent that may be used.
    pub fn new(
        network: Arc<dyn Network>,
        signer: Arc<dyn Signer>,
        coordinators: Vec<(String, String)>,
    ) -> Client {
        Client::with_runtime(
            Arc::new(SystemRuntime {
                clock_offset: 0,
                scheduler: None,
                engine_threads: None,
            }),
            network,
            signer,
            coordinators,
        )
    }

    /// [`Client::new`] with another clock and randomness than the system's.
    pub fn with_runtime(
        runtime: Arc<dyn Runtime>,
        network: Arc<dyn Network>,
        signer: Arc<dyn Signer>,
        coordinators: Vec<(String, String)>,
    ) -> Client {
        let preferred = runtime.get_random() as usize % coordinators.len().max(1);
        let preferences = Preferences::new(&coordinators, None, preferred);
        let state = Arc::new(ClientState {
            runtime,
            network,
            signer,
            coordinators,
            preferences,
            response_time: Mutex::default(),
            near_coordinators: Mutex::default(),
            subscription_resume_time: Mutex::default(),
            inventory: None,
            saved_scope: OnceLock::new(),
        });
        Client {
            state: Arc::new(Mutex::new(state)),
            signer: None,
        }
    }

    /// Takes the coordinators from `store` from now on, and keeps its inventory up to date.
    #[must_use]
    pub fn with_inventory(self, store: Arc<dyn ClientInventory>) -> Client {
        let state = self.state.lock().pin_inventory(store);
        Client {
            state: Arc::new(Mutex::new(state)),
            signer: self.signer,
        }
    }

    /// Shares this client's connections and inventory, but its queries are those of `signer`.
    #[must_use]
    pub fn with_signer(self, signer: Arc<dyn Signer>) -> Client {
        Client {
            signer: Some(signer),
            ..self
        }
    }

    /// Present if this client may sign for people.
    pub fn get_delegate(&self) -> Option<Arc<Delegate>> {
        self.get_signer(&self.state.lock()).get_delegate()
    }

    fn get_signer(&self, state: &ClientState) -> Arc<dyn Signer> {
        self.signer.as_ref().unwrap_or(&state.signer).clone()
    }

    /// For a client whose agents hold the events of saved results.
    #[must_use]
    pub fn with_saved_scope(self, scope: SavedScope) -> Client {
        self.state
            .lock()
            .saved_scope
            .get_or_init(|| Arc::new(scope));
        self
    }

    pub fn get_saved_scope(&self) -> Option<Arc<SavedScope>> {
        self.state.lock().saved_scope.get().cloned()
    }

    /// Makes this client and its clones start their further queries as `other` does.
    pub fn replace_with(&self, other: &Client) {
        let state = other.state.lock().clone();
        *self.state.lock() = state;
    }

    /// The fields that link events to traces in a query that names none.
    pub fn list_default_links(&self) -> Vec<String> {
        let state = self.state.lock();
        (state.inventory.iter())
            .flat_map(|pinned| pinned.store.list_default_links())
            .collect()
    }

    /// Whether the newest inventory that a coordinator has sent revokes any credential of `user`.
    pub fn has_revocation(&self, user: &str) -> bool {
        let state = self.state.lock();
        (state.inventory.iter()).any(|pinned| pinned.store.has_revocation(user))
    }

    /// The names of the labels that the inventory gives its nodes.
    pub fn list_label_names(&self) -> BTreeSet<String> {
        let state = self.get_current_state();
        let nodes = (state.inventory.iter()).flat_map(|pinned| &pinned.content.nodes);
        let names = BTreeSet::from_iter(nodes.flat_map(|node| node.labels.keys()));
        names.into_iter().cloned().collect()
    }

    fn get_current_state(&self) -> Arc<ClientState> {
        let mut state = self.state.lock();
        if let Some(pinned) = &state.inventory
            && pinned.store.get_inventory().serial != pinned.version.serial
        {
            *state = state.pin_inventory(pinned.store.clone());
        }
        state.clone()
    }

    /// Starts `request`. Dropping the response cancels the query on every node.
    pub fn run(&self, request: Request) -> Response {
        let state = self.get_current_state();
        let interrupt = CancellationToken::new();
        let failover = Failover::new(
            state.clone(),
            self.get_signer(&state),
            request.clone(),
            interrupt.clone(),
        );
        Response {
            batches: state.spawn_query(async { Ok(failover) }),
            retry: state.inventory.is_some().then(|| (self.clone(), request)),
            client: state,
            current_batch: Vec::new().into_iter(),
            interrupt,
        }
    }

    /// Runs `request` again if the coordinators of `failed`, with which it ended in `error`, are outdated.
    fn retry_after_refresh(
        self,
        failed: &Arc<ClientState>,
        request: Request,
        interrupt: CancellationToken,
        error: ClientError,
    ) -> Batches {
        let previous = failed.clone();
        failed.spawn_query(async move {
            if let Some(pinned) = &previous.inventory {
                run_until(pinned.store.refresh_inventory(), interrupt.cancelled()).await;
            }
            let state = self.get_current_state();
            if state.coordinators == previous.coordinators {
                return Err(error);
            }
            let signer = self.get_signer(&state);
            Ok(Failover::new(state, signer, request, interrupt))
        })
    }
}

impl ClientState {
    /// Runs the query that `start` yields, until the returned receiver is dropped.
    fn spawn_query(
        &self,
        start: impl Future<Output = Result<Failover, ClientError>> + Send + 'static,
    ) -> Batches {
        let (sender, batches) = mpsc::channel(1);
        self.runtime.spawn(Box::pin(async move {
            let run = async { start.await?.run(&sender).await };
            if let Some(Err(error)) = run_until(run, sender.closed()).await {
                sender.send(Err(error)).await.ok();
            }
        }));
        batches
    }

    /// A copy with the coordinators of the current inventory of `store`, which prefers the same one if it can.
    fn pin_inventory(&self, store: Arc<dyn ClientInventory>) -> Arc<ClientState> {
        let content = store.get_inventory();
        let coordinators = store.list_coordinators(&content);
        let preferences =
            self.preferences
                .renew(&self.coordinators, &coordinators, &content, &*self.runtime);
        Arc::new(ClientState {
            runtime: self.runtime.clone(),
            network: self.network.clone(),
            signer: self.signer.clone(),
            coordinators,
            preferences,
            response_time: Mutex::new(*self.response_time.lock()),
            near_coordinators: Mutex::default(),
            subscription_resume_time: Mutex::new(*self.subscription_resume_time.lock()),
            saved_scope: self.saved_scope.clone(),
            inventory: Some(PinnedInventory {
                store,
                version: InventoryVersion::new(&content),
                content,
            }),
        })
    }
}

impl Response {
    /// The next record, or `None` after the final summary. Safe to cancel.
    pub async fn next_record(&mut self) -> Result<Option<Record>, ClientError> {
        loop {
            if let Some(mut record) = self.current_batch.next() {
                if let (Record::Summary(summary), Some(pinned)) =
                    (&mut record, &self.client.inventory)
                {
                    inventory::add_unlisted_nodes(summary, &pinned.content);
                    summary.notices.extend(pinned.store.list_notices());
                }
                if let Some(scope) = self.client.saved_scope.get() {
                    scope.amend_record(&mut record);
                }
                return Ok(Some(record));
            }
            let Some(batch) = self.batches.recv().await else {
                return Ok(None);
            };
            match (batch, self.retry.take()) {
                (Err(error), Some((client, request))) => {
                    let interrupt = self.interrupt.clone();
                    self.batches =
                        client.retry_after_refresh(&self.client, request, interrupt, error);
                }
                (batch, _) => self.current_batch = batch?.into_iter(),
            }
        }
    }

    /// Ends the query early: the remaining records hold what is covered so far, with status `truncated`.
    pub fn interrupt(&mut self) {
        self.interrupt.cancel();
    }
}
