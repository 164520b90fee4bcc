//! Runs one query across all agents. Knows no file format.
//!
//! A client signs a request and sends it to any agent, which becomes the query's *coordinator*. The
//! coordinator makes a few *calls*. A call names an operator and its target nodes, travels down a tree of *relays*,
//! runs on each *leaf*, and returns as merged replies that account for every target. A result is a sequence of
//! *revisions*, each computed from the nodes and ranges that had answered by then.
//!
//! | Module | Job |
//! | --- | --- |
//! | `engine` | The coordinator: plans a query, runs its rounds, cuts revisions, and tracks their coverage |
//! | `operators` | One file for each thing that a call can ask |
//! | `leaf` | One node's snapshot of a query, and its scan in slices |
//! | `fanout` | One call to many nodes, through relays |
//! | `liveness` | The failure detector, and what a node remembers of its peers |
//! | `service` | Accepts channels, and dispatches queries, calls and pings |
//! | `session` | One node's state for one query, and the table of those |
//! | `resources` | What all queries share: memory budgets, the store, clock offsets and caches |
//! | `membership` | Spreads the inventory, and finds clones, shared files and wrong clocks |
//! | `registry` | In a fleet with registrars: agrees on the roster, spreads it, and confirms it for each query |
//!
//! The network, the log store, trust and the runtime are traits, so `tests/simulation` runs this same code
//! on virtual time.

mod call_timing;
mod config;
mod engine;
mod fanout;
#[cfg(fuzzing)]
mod fuzzing;
#[cfg(test)]
mod golden;
mod job_timing;
pub mod kubernetes;
mod leaf;
mod liveness;
mod membership;
mod operators;
mod registry;
mod resources;
mod round_durations;
mod round_timing;
mod service;
mod session;
mod shared_arguments;
mod state_file;

pub use config::{AgentConfig, Limits, Metrics};
#[cfg(fuzzing)]
pub use fuzzing::decode_every_message;
pub use membership::AgentStatus;
pub use round_durations::RoundDurations;
pub use service::{UNCONFIRMED_INVENTORY_MESSAGE, run_agent, run_agent_on, run_embedded_agent};
