//! The requests about a fleet's roster. Each has a channel of its own, and one response.
//!
//! They are encoded with postcard, like the signed values in them, so a release can only append variants.

use crate::{Hello, Wire, WireError};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_transport::Network;
use insitu_trust::{
    Application, Attestation, Ballot, Batch, CertificateChain, LogRange, NodeClaim, Proposal,
    TrustError, Vote,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;
use tokio::time::timeout;

/// From this level on, an agent can read a roster.
pub const ROSTER_LEVEL: crate::FeatureLevel = 3;
/// Above the usual time of a change.
const HEDGE_DELAY: Duration = Duration::from_millis(1_500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A shorter attempt has found the registrars down or unavailable, and not overloaded.
const MIN_SLOW_ATTEMPT: Duration = Duration::from_secs(1);

/// The delays between requests to the registrars. At a fixed rate, the retries of many joining machines can keep
/// slow registrars too busy for any vote to end in time.
#[derive(Default)]
pub struct Backoff {
    /// The duration of the earlier slow attempts and of their delays. Each quick attempt halves it.
    slow_duration: Duration,
}

impl Backoff {
    /// The delay after a failed attempt of `attempt_duration`. `random` spreads the retries of different machines.
    pub fn draw_delay(&mut self, attempt_duration: Duration, random: u64) -> Duration {
        let max_delay = self.slow_duration.min(MAX_RETRY_DELAY);
        if attempt_duration < MIN_SLOW_ATTEMPT {
            self.slow_duration /= 2;
        }
        let delay = MIN_RETRY_DELAY + max_delay.mul_f64((random % 1_024) as f64 / 1_024.0);
        if attempt_duration >= MIN_SLOW_ATTEMPT {
            self.slow_duration += attempt_duration + delay;
        }
        delay
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegistryRequest {
    /// From a node to a registrar: which roster must a `complete` result have?
    GetRequiredSerial,
    /// Between nodes: the changes after inventory `serial`.
    GetUpdate { serial: u64 },
    /// Between nodes: the change to roster `serial`, which the receiver passes on to the nodes with the indexes `targets`.
    Announce {
        serial: u64,
        update: Bytes,
        targets: Vec<u32>,
    },
    /// A snapshot, with `is_confirmed` one that a majority has confirmed. A user's request shows that it is not revoked.
    GetRoster {
        signed_request: Vec<u8>,
        is_confirmed: bool,
    },
    /// Answered once every later `complete` result has the change.
    Submit(Proposal),
    /// From the holder of a token: a certificate for the applicant of this join, which does not admit it yet.
    Enrol(Proposal),
    /// From a pool's node: a new certificate for its key.
    Renew,
    /// From `node leave` to its own agent.
    GetLogRange,
    /// Between registrars: the first phase of Paxos for roster `serial`.
    Prepare { serial: u64, ballot: Ballot },
    /// The second phase.
    Accept {
        serial: u64,
        ballot: Ballot,
        batch: Batch,
    },
    /// Between registrars: store roster `serial`, and require it from now on.
    Require { serial: u64 },
    /// From a starting registrar, which cannot trust its disk.
    GetBallotState,
    /// Like `Enrol`, in a Kubernetes pool.
    EnrolPod(PodApplication),
    /// Like `Submit`, for a join, a return or a move in a Kubernetes pool.
    SubmitPod(PodApplication),
    /// Between registrars: sign `claim` if the API server confirms it. Only an application has a `token`.
    Attest { claim: NodeClaim, token: String },
    /// Between registrars: `Done` if the receiver can decode [`Proposal::Level4Rules`]. Release 0.4.0 refuses it.
    CheckLevel4Rules,
    /// From a node to a registrar: what does its clock read? Release 0.4.0 refuses it.
    GetTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PodApplication {
    pub pool: String,
    pub application: Application,
    /// The pod's service account token. No registrar stores it.
    pub token: String,
}

impl PodApplication {
    /// Reads the token from `token_path`.
    pub fn load(
        pool: &str,
        application: Application,
        token_path: &Path,
    ) -> Result<PodApplication, TrustError> {
        let token = std::fs::read_to_string(token_path).map_err(|error| {
            TrustError(format!("cannot read {}: {error}", token_path.display()))
        })?;
        Ok(PodApplication {
            pool: pool.to_owned(),
            application,
            token: token.trim().to_owned(),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegistryResponse {
    Done,
    Refused(String),
    /// The node cannot act as a registrar now. It has inventory `serial`.
    Unavailable {
        serial: u64,
    },
    RequiredSerial(u64),
    Update(Bytes),
    Committed {
        serial: u64,
    },
    Enrolled {
        chain: CertificateChain,
        snapshot: Bytes,
    },
    Renewed(CertificateChain),
    LogRange(LogRange),
    Promised {
        accepted: Option<(Ballot, Batch)>,
    },
    Accepted(Vote),
    /// The registrar has promised this higher ballot.
    Preempted(Ballot),
    BallotState {
        state: BallotState,
        serial: u64,
        is_active: bool,
    },
    Attested(Attestation),
    Time(i64),
}

/// What a registrar has promised and accepted for roster `serial`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BallotState {
    pub serial: u64,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Batch)>,
}

pub fn encode_registry_message(message: &impl Serialize) -> Bytes {
    let bytes = postcard::to_vec(message).expect("a Vec has a known length");
    bytes.into()
}

pub fn decode_registry_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, WireError> {
    postcard::from_bytes(bytes).map_err(|_| WireError::Malformed)
}

/// Has no timeout.
pub async fn send_registry_request(
    network: &dyn Network,
    (node, address): (&str, &str),
    request: &RegistryRequest,
) -> Result<RegistryResponse, WireError> {
    let mut wire = Wire::new(network.open(node, address).await?);
    let hello = Hello::Registry(encode_registry_message(request));
    wire.writer.send(&hello).await?;
    decode_registry_message(&wire.reader.receive::<Bytes>().await?)
}

/// Makes `call` with the index of one registrar after the other, until one is available. A silent one is hedged, since
/// every request to a registrar can be repeated. Returns that registrar's index and its response.
pub async fn ask_registrars<Call: Future<Output = Option<RegistryResponse>>>(
    registrar_count: usize,
    call: impl Fn(usize) -> Call,
) -> Option<(usize, RegistryResponse)> {
    let (mut indexes, mut calls) = (0..registrar_count, FuturesUnordered::new());
    loop {
        let start_call = |index| timeout(REQUEST_TIMEOUT, call(index)).map(move |it| (index, it));
        calls.extend(indexes.next().map(start_call));
        match timeout(HEDGE_DELAY, calls.next()).await {
            Ok(Some((_, Ok(Some(RegistryResponse::Unavailable { .. }) | None) | Err(_))))
            | Err(_) => {}
            Ok(Some((index, Ok(Some(response))))) => return Some((index, response)),
            Ok(None) => return None,
        }
    }
}
