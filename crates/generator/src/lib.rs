//! The seeded synthetic fleet of a freight company.
//!
//! Every log line is a pure function of a [`FleetConfig`] and the time. So each machine can write its own
//! node's share alone, history and live traffic are one sequence, and a benchmark can compute a query's
//! answer without reading a log.
//!
//! - `catalog` holds the services and their call graph, and `workload` turns them into [`Flow`]s: kinds of
//!   request, each with a fixed tree of spans and a fixed list of lines.
//! - `topology` places the services on [`Node`]s. Each replica writes one [`Stream`].
//! - `request` derives the [`Request`]s of each flow and second. `pool` assigns their spans to replicas with
//!   an invertible permutation, so that a replica can list its own spans and no others.
//! - `cursor` sorts a stream's [`Event`]s by time, `render` formats them, and `files` writes and rotates them.
//! - `realistic` adds wide events, free text and sidecar logs to the flows.
//!
//! ```
//! use insitu_generator::{Fleet, FleetConfig, StreamCursor};
//!
//! let fleet = Fleet::new(FleetConfig { node_count: 8, ..FleetConfig::default() })?;
//! let mut log = Vec::new();
//! StreamCursor::new(&fleet, 0, 0).append_until(1_000_000, &mut log);
//! assert!(log.ends_with(b"\n"));
//! # Ok::<(), insitu_generator::GeneratorError>(())
//! ```

mod catalog;
mod checkout;
mod config;
mod cursor;
mod files;
mod fleet;
mod flow;
mod pool;
mod random;
mod realistic;
mod render;
mod request;
mod template;
mod topology;
mod values;
mod workload;

pub use checkout::{INCIDENT_ORDER, INCIDENT_PROVIDER};
pub use config::{FleetConfig, Manifest, Variant};
pub use cursor::StreamCursor;
pub use files::{LogWriter, Rotation, get_current_time};
pub use fleet::{Event, Fleet};
pub use flow::{Flow, Line, ProxyRole, Span};
pub use render::{Renderer, get_request_id};
pub use request::{Request, TENANT_COUNT};
pub use template::{Level, Template, Value};
pub use topology::{LogFormat, Node, Stream};

/// Microseconds, since the Unix epoch if a point in time.
pub type Micros = i64;

pub const SECOND: Micros = 1_000_000;

/// Two payment retries in quick succession, then a failed checkout.
pub const FLAGSHIP_PATTERN: &str =
    "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}";

#[derive(Debug, thiserror::Error)]
pub enum GeneratorError {
    #[error("{0}")]
    InvalidConfig(String),
    #[error("{}: {cause}", path.display())]
    Io {
        path: std::path::PathBuf,
        cause: std::io::Error,
    },
}

impl GeneratorError {
    fn with_path(path: &std::path::Path) -> impl Fn(std::io::Error) -> GeneratorError {
        move |cause| GeneratorError::Io {
            path: path.to_owned(),
            cause,
        }
    }
}
