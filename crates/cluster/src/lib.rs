//! Runs one query across all agents. Knows no file format.
//!
//! A [`Client`] signs a request and sends it to any agent, which becomes the query's *coordinator*. The
//! coordinator makes a few *calls*. A call names a task and its target nodes, travels down a tree of *relays*,
//! runs on each *leaf*, and returns as one merged reply that accounts for every target.
//!
//! | Module | Job |
//! | --- | --- |
//! | `client` | Chooses a coordinator, and fails over to another without repeating a record |
//! | `coordinator` | The calls of each operation, the join plan, coverage, and the summary |
//! | `fanout` | One call to many nodes: the relay tree, stall detection, and hedging |
//! | `owner` | Pulls one hash partition of the tuples through its own tree, and joins it |
//! | `leaf` | Runs a task on this node's log store |
//! | `agent` | Sessions, admission, pings, suspects and clock offsets |
//! | `membership` | Spreads the inventory, and finds clones, shared files and wrong clocks |
//! | `protocol` | The messages, and how replies merge |
//!
//! The network, the log store, trust and the [`Runtime`] are traits, so `tests/simulation` runs this same code
//! on virtual time.

mod agent;
mod client;
mod config;
mod coordinator;
mod fanout;
mod grid;
mod leaf;
mod membership;
mod owner;
mod protocol;
mod runtime;
mod statement;
mod timing;

pub use agent::{run_agent, run_agent_on};
pub use client::{Client, ClientError, ClientInventory, Response};
pub use config::{AgentConfig, Limits, Metrics};
pub use membership::AgentStatus;
#[cfg(fuzzing)]
pub use protocol::decode_every_message;
pub use runtime::{JobKind, Runtime};
