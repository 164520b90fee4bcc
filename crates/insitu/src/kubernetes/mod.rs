//! The agent's use of a Kubernetes API server. An agent that needs none opens no file and no connection for it.

mod client;
mod nodes;
mod pods;
mod watch;

pub use client::ApiClient;
pub use pods::start_pod_watch;
