//! The user's end of a query.

mod attempt;
mod failover;
mod summary;

use crate::runtime::{Runtime, SystemRuntime};
use crate::timing::run_until;
use failover::Failover;
use insitu_model::record::Record;
use insitu_model::request::Request;
use insitu_transport::Network;
use insitu_trust::Signer;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

/// Keeps its connections open, and fails over between coordinators.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    runtime: Arc<dyn Runtime>,
    network: Arc<dyn Network>,
    signer: Arc<dyn Signer>,
    coordinators: Vec<(String, String)>,
    /// The index of the coordinator that answered last, which is tried first.
    preferred_coordinator: AtomicUsize,
}

pub struct Response {
    batches: mpsc::Receiver<Result<Vec<Record>, ClientError>>,
    current_batch: std::vec::IntoIter<Record>,
    interrupt: CancellationToken,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct ClientError(pub String);

impl Client {
    /// `coordinators` holds the name and address of each agent that may be used.
    pub fn new(
        network: Arc<dyn Network>,
        signer: Arc<dyn Signer>,
        coordinators: Vec<(String, String)>,
    ) -> Client {
        Client::with_runtime(
            Arc::new(SystemRuntime { clock_offset: 0 }),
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
        let preferred_coordinator =
            AtomicUsize::new(runtime.get_random() as usize % coordinators.len().max(1));
        Client(Arc::new(ClientState {
            runtime,
            network,
            signer,
            coordinators,
            preferred_coordinator,
        }))
    }

    /// Starts `request`. Dropping the response cancels the query on every node.
    pub fn run(&self, request: Request) -> Response {
        let (sender, batches) = mpsc::channel(1);
        let interrupt = CancellationToken::new();
        let failover = Failover::new(self.0.clone(), request, interrupt.clone());
        self.0.runtime.spawn(Box::pin(async move {
            if let Some(Err(error)) = run_until(failover.run(&sender), sender.closed()).await {
                sender.send(Err(error)).await.ok();
            }
        }));
        Response {
            batches,
            current_batch: Vec::new().into_iter(),
            interrupt,
        }
    }
}

impl Response {
    /// The next record, or `None` after the summary. Safe to cancel.
    pub async fn next_record(&mut self) -> Result<Option<Record>, ClientError> {
        loop {
            if let Some(record) = self.current_batch.next() {
                return Ok(Some(record));
            }
            let Some(batch) = self.batches.recv().await else {
                return Ok(None);
            };
            self.current_batch = batch?.into_iter();
        }
    }

    /// Ends the query early: the remaining records hold what is covered so far, with status `truncated`.
    pub fn interrupt(&mut self) {
        self.interrupt.cancel();
    }
}
