//! What the end-to-end tests share.

use insitu_generator::{Fleet, FleetConfig, LogWriter};
use insitu_testkit::time::{Micros, SECOND};
use insitu_testkit::{Answer, Client, LocalCluster, Query, Reference, ScriptedLogs, skip_test};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

#[global_allocator]
static ALLOCATOR: insitu::WatchedAllocator = insitu::WatchedAllocator;

pub const BINARY: &str = env!("CARGO_BIN_EXE_insitu");
pub const LONG_STALL_TIMEOUT: &str = "30s";
/// From 2000 to 2100.
pub const ALL_TIME: Range<Micros> = 946_684_800 * SECOND..4_102_444_800 * SECOND;
/// 2026-06-01T12:00:00Z.
pub const FLEET_START: Micros = 1_780_315_200 * SECOND;

/// Tests that start many processes or occupy every core run one at a time, which bounds their memory.
static MACHINE: RwLock<()> = RwLock::new(());

pub fn share_machine() -> RwLockReadGuard<'static, ()> {
    MACHINE
        .read()
        .unwrap_or_else(|poisoned| poisoned.into_inner())
}

pub fn reserve_machine() -> RwLockWriteGuard<'static, ()> {
    MACHINE
        .write()
        .unwrap_or_else(|poisoned| poisoned.into_inner())
}

pub fn read_variable<T: FromStr>(name: &str) -> Option<T> {
    let text = std::env::var(name).ok()?;
    Some(
        text.parse()
            .unwrap_or_else(|_| panic!("{name} has the invalid value {text:?}")),
    )
}

/// Returns `None`, with a message, if the samples are absent.
pub fn find_sample(name: &str) -> Option<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../../shared/samples")
        .join(name);
    path.canonicalize()
        .inspect_err(|_| skip_test("samples", &format!("{} is absent", path.display())))
        .ok()
}

/// Writes `duration` of the generated fleet's logs and returns their window.
pub fn write_fleet(directory: &Path, config: FleetConfig, duration: Micros) -> Range<Micros> {
    let window = FLEET_START..FLEET_START + duration;
    LogWriter::new(&Fleet::new(config).unwrap(), directory)
        .write_history(window.clone())
        .unwrap();
    window
}

/// A cluster for a test that is not about stalls. On an overloaded machine, a whole agent may get no CPU for the
/// default stall timeout, and the node is then rightly named as missing.
pub fn start_cluster(logs_directory: &Path) -> LocalCluster {
    let mut cluster = LocalCluster::start(BINARY, logs_directory).unwrap();
    cluster.client.stall_timeout = Some(LONG_STALL_TIMEOUT);
    cluster
}

/// Returns once `peer` has stored the list of the files of `node`.
pub fn wait_for_log_record(cluster: &LocalCluster, peer: &str, node: &str) {
    let path = (cluster.get_node_directory(peer)).join("files/log-records-v1");
    let has_record = || {
        let bytes = std::fs::read(&path).unwrap_or_default();
        Ok(bytes.windows(node.len()).any(|it| it == node.as_bytes()))
    };
    let timeout = std::time::Duration::from_secs(120);
    insitu_testkit::wait_until("the peer has the record", timeout, has_record).unwrap();
}

/// A running cluster and the reference for the same logs.
pub struct Fixture {
    pub cluster: LocalCluster,
    pub reference: Reference,
}

impl Fixture {
    pub fn start(logs_directory: &Path) -> Fixture {
        Fixture::start_with_reference(logs_directory, Reference::open(logs_directory).unwrap())
    }

    /// Writes the files of `logs` first.
    pub fn start_scripted(logs: &ScriptedLogs) -> Fixture {
        Fixture::start_with_reference(logs.get_directory(), logs.write_files().unwrap())
    }

    pub fn start_with_reference(logs_directory: &Path, reference: Reference) -> Fixture {
        Fixture {
            cluster: start_cluster(logs_directory),
            reference,
        }
    }

    /// Asserts that the answer is right for whatever coverage it claims, and returns it.
    #[track_caller]
    pub fn check_claims(&self, query: &Query) -> Answer {
        let answer = self.cluster.client.run_query(query).unwrap();
        self.reference.check_claims(query, &answer).unwrap();
        answer
    }

    /// Keeps the default stall timeout.
    pub fn start_for_stalls(logs_directory: &Path) -> Fixture {
        let mut fixture = Fixture::start(logs_directory);
        fixture.cluster.client.stall_timeout = None;
        fixture
    }

    #[track_caller]
    pub fn check_query(&self, query: &Query) -> Answer {
        check_query(&self.cluster.client, &self.reference, query)
    }
}

/// Asserts that the cluster's answer equals the reference, and returns it.
#[track_caller]
pub fn check_query(client: &Client, reference: &Reference, query: &Query) -> Answer {
    let answer = client.run_query(query).unwrap();
    reference.check(query, &answer).unwrap();
    answer
}
