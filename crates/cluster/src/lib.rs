//! Runs one query across all agents. Knows no file format.
//!
//! A [`Client`] signs a request and sends it to any agent, which becomes the query's *coordinator*. The
//! coordinator makes a few *calls*. A call names an operator and its target nodes, travels down a tree of *relays*,
//! runs on each *leaf*, and returns as merged replies that account for every target. A result is a sequence of
//! *revisions*, each computed from the nodes and ranges that had answered by then.
//!
//! | Module | Job |
//! | --- | --- |
//! | `client` | Chooses a coordinator, and fails over to another without repeating a record |
//! | `engine` | The coordinator: plans a query, runs its rounds, cuts revisions, and tracks their coverage |
//! | `operators` | One file for each thing that a call can ask |
//! | `leaf` | One node's snapshot of a query, and its scan in slices |
//! | `timelines` | Encodes a trace's lines on the nodes, and builds its record on the client |
//! | `fanout` | One call to many nodes, through relays |
//! | `liveness` | The failure detector, hedging, and the table of timeouts |
//! | `agent` | Channels, sessions, admission, pings and clock offsets |
//! | `membership` | Spreads the inventory, and finds clones, shared files and wrong clocks |
//! | `protocol` | The messages, their tags, and the feature levels |
//!
//! The network, the log store, trust and the [`Runtime`] are traits, so `tests/simulation` runs this same code
//! on virtual time.

mod agent;
mod client;
mod config;
mod engine;
mod engine_threads;
mod fanout;
mod leaf;
mod liveness;
mod membership;
mod operators;
mod protocol;
mod runtime;
mod state_file;
mod statement;
mod timelines;

pub use agent::{UNCONFIRMED_INVENTORY_MESSAGE, run_agent, run_agent_on};
pub use client::{Client, ClientError, ClientInventory, Response};
pub use config::{AgentConfig, Limits, Metrics};
pub use membership::AgentStatus;
#[cfg(fuzzing)]
pub use protocol::decode_every_message;
pub use protocol::{FEATURE_LEVEL, FeatureLevel};
pub use runtime::{JobKind, Runtime};
