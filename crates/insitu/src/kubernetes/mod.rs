//! The client of a Kubernetes API server, and the kept logs of deleted pods. An agent that needs neither opens no file
//! and no connection for them.

mod client;
mod kept_logs;
mod kept_sources;
mod nodes;
mod pods;
mod watch;

pub use client::ApiClient;
pub use kept_logs::{Budget, KeptLogs};
pub use kept_sources::add_kept_paths;
pub use pods::start_pod_watch;
