//! Runs one query across all agents. Knows no file format.

use insitu_query::Micros;
use insitu_query::record::Record;
use insitu_query::request::Request;
use insitu_query::store::LogStore;
use insitu_transport::{Incoming, Network};
use insitu_trust::{Signer, Verifier};
use std::sync::Arc;
use tokio::sync::mpsc;

pub struct AgentConfig {
    pub node: String,
    /// The bound on the difference between two nodes' clocks.
    pub clock_skew: Micros,
    /// Added to the system clock, so that one machine can run agents with skewed clocks.
    pub simulated_clock_offset: Micros,
    /// Where the history of clock offsets is kept.
    pub state_directory: Option<std::path::PathBuf>,
    pub limits: Limits,
}

#[derive(Clone, Debug, Default)]
pub struct Limits {}

/// Serves `incoming` until it closes.
pub async fn run_agent(
    _config: AgentConfig,
    _store: Arc<dyn LogStore>,
    _verifier: Arc<dyn Verifier>,
    _network: Arc<dyn Network>,
    _incoming: mpsc::Receiver<Incoming>,
) {
    todo!()
}

/// Keeps its connections open, and fails over between coordinators.
#[derive(Clone)]
pub struct Client {}

impl Client {
    /// `coordinators` holds the name and address of each agent that may be used.
    pub fn new(
        _network: Arc<dyn Network>,
        _signer: Arc<dyn Signer>,
        _coordinators: Vec<(String, String)>,
    ) -> Client {
        todo!()
    }

    /// Starts `request`. Dropping the response cancels the query on every node.
    pub fn run(&self, _request: Request) -> Response {
        todo!()
    }
}

pub struct Response {}

impl Response {
    /// The next record, or `None` after the summary. Safe to cancel.
    pub async fn next_record(&mut self) -> Result<Option<Record>, ClientError> {
        todo!()
    }

    /// Ends the query early: the remaining records hold what is covered so far, with status `truncated`.
    pub fn interrupt(&mut self) {
        todo!()
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct ClientError(pub String);
