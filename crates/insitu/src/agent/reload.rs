//! Applies a changed config on SIGHUP, and the labels and the pool's settings of a newer inventory, while queries go on.

use super::logging::Logger;
use super::{PoolConfig, build_store_config};
use crate::config::{AgentFile, LimitsTable};
use anyhow::ensure;
use insitu_cluster::Limits;
use insitu_model::store::{DeferredCheck, LogStore, Snapshot, SnapshotBounds, StoreStatus, Work};
use insitu_storage::{AgentDirectories, PodLabels, Scheduler, Store, StoreConfig, start_wait};
use insitu_trust::{Node, TrustStore, Verifier};
use parking_lot::RwLock;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::signal::unix::Signal;
use tokio::sync::{Notify, watch};

/// The keys that the store is opened with. A key stands for all keys of its table too.
const STORE_KEYS: [&str; 7] = [
    "source",
    "labels",
    "log_directory",
    "log_directory_has_journals",
    "has_logs",
    "index",
    "limits.scan_threads",
];
/// The keys that apply without a new store.
const QUERY_KEYS: [&str; 1] = ["limits"];
/// The exceptions: the runtime's threads are fixed, and an unprivileged thread cannot lower its nice value.
const THREAD_KEYS: [&str; 3] = [
    "limits.network_threads",
    "limits.network_cores",
    "limits.nice",
];
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(5);
const LABEL_POLL_PERIOD: Duration = Duration::from_millis(2);

/// The current store. A snapshot of an earlier one stays valid.
#[derive(Clone)]
pub struct ReloadableStore {
    current: Arc<RwLock<OpenedStore>>,
    trust: Arc<TrustStore>,
    /// Only on a pool's node. It has the settings that the current store was opened with.
    pool_config: Option<Arc<RwLock<PoolConfig>>>,
    /// The access groups that this view of the store is limited to.
    groups: Option<Vec<String>>,
}

struct OpenedStore {
    store: Arc<Store>,
    /// The inventory's entry whose labels `store` has.
    node: Node,
}

impl ReloadableStore {
    fn get_store(&self) -> Arc<dyn LogStore> {
        let store = self.current.read().store.clone();
        match &self.groups {
            Some(groups) => store.limit_to_groups(groups),
            None => store,
        }
    }

    /// The settings of this node's pool in the newest inventory, unless the store has them.
    fn find_new_pool_settings(&self) -> Option<String> {
        let (config, charter) = (self.pool_config.as_ref()?.read(), self.trust.get_charter());
        let settings = charter.inventory.find_pool_settings(&config.pool)?;
        (config.settings.as_ref() != Some(settings)).then(|| settings.clone())
    }

    /// Waits until the store has the labels and the pool's settings of the current inventory, which the query of `work` may
    /// just have brought.
    fn wait_for_inventory(&self, work: &Work) {
        let is_outdated = || {
            let has_new_settings = self.find_new_pool_settings().is_some();
            let (inventory, current) = (self.trust.get_inventory(), self.current.read());
            has_new_settings
                || (inventory.find_node(&current.node.name))
                    .is_some_and(|node| node.labels != current.node.labels)
        };
        if is_outdated() {
            let _wait = start_wait();
            while is_outdated() && !work.is_cancelled.load(Relaxed) {
                std::thread::sleep(LABEL_POLL_PERIOD);
            }
        }
    }

    /// Stores the files' IDs, write times and access groups before an exit. A hung disk does not prevent that exit.
    pub async fn save_state(&self) {
        let store = self.current.read().store.clone();
        let save = tokio::task::spawn_blocking(move || store.save_state());
        if tokio::time::timeout(SAVE_TIMEOUT, save).await.is_err() {
            tracing::warn!("the state of the log files was not stored within {SAVE_TIMEOUT:?}");
        }
    }

    /// The old store answers until the new one is ready.
    fn reopen(
        &self,
        config: StoreConfig,
        directories: AgentDirectories,
        node: Node,
    ) -> anyhow::Result<()> {
        let old_store = self.current.read().store.clone();
        let store = Arc::new(old_store.reopen(config, directories)?);
        *self.current.write() = OpenedStore { store, node };
        Ok(())
    }
}

#[deny(clippy::missing_trait_methods)]
impl LogStore for ReloadableStore {
    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        self.wait_for_inventory(&work);
        self.get_store().open_snapshot(work)
    }

    fn open_early_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        self.wait_for_inventory(&work);
        self.get_store().open_early_snapshot(work)
    }

    fn open_unchecked_snapshot(
        &self,
        work: Arc<Work>,
    ) -> (Arc<dyn Snapshot>, Option<DeferredCheck>) {
        self.wait_for_inventory(&work);
        self.get_store().open_unchecked_snapshot(work)
    }

    fn reopen_snapshot(&self, work: Arc<Work>, bounds: &SnapshotBounds) -> Arc<dyn Snapshot> {
        self.wait_for_inventory(&work);
        self.get_store().reopen_snapshot(work, bounds)
    }

    fn get_status(&self) -> StoreStatus {
        let mut status = self.get_store().get_status();
        let error = (self.find_new_pool_settings())
            .and_then(|_| self.pool_config.as_ref()?.read().error.clone());
        status.notices.extend(error.map(|error| {
            format!("the node answers no query, since it cannot apply its pool's settings: {error}")
        }));
        status
    }

    fn limit_to_groups(&self, groups: &[String]) -> Arc<dyn LogStore> {
        Arc::new(ReloadableStore {
            groups: Some(groups.to_vec()),
            ..self.clone()
        })
    }

    fn list_services(&self) -> BTreeSet<String> {
        self.get_store().list_services()
    }

    fn encode_group_backup(&self) -> Vec<u8> {
        self.get_store().encode_group_backup()
    }

    fn count_file_changes(&self) -> u64 {
        self.get_store().count_file_changes()
    }

    fn needs_group_backup(&self) -> bool {
        self.get_store().needs_group_backup()
    }

    fn restore_groups(&self, backup: &[u8]) {
        self.get_store().restore_groups(backup);
    }

    fn get_saved_clock(&self) -> Option<&insitu_model::record::SavedClock> {
        None
    }

    fn list_unsaved_gaps(
        &self,
        _window: insitu_query::time::Window,
    ) -> Vec<insitu_model::coverage::Gap> {
        Vec::new()
    }

    fn list_stream_identities(&self) -> Vec<(u64, String)> {
        self.get_store().list_stream_identities()
    }
}

/// The parts of the agent that `[limits]` sizes.
pub struct LimitedParts {
    pub scheduler: Scheduler,
    pub query_limits: watch::Sender<Limits>,
    pub logger: Logger,
}

impl LimitedParts {
    fn apply_limits(&self, limits: &LimitsTable) {
        self.scheduler.set_slot_count(limits.scan_threads.get());
        self.query_limits.send_replace(limits.get_query_limits());
        (self.logger.max_audit_bytes).store(limits.audit_log_size.as_u64(), Relaxed);
    }
}

/// What a reload compares with, and what it changes.
pub struct Reloader {
    pub store: Arc<ReloadableStore>,
    path: PathBuf,
    /// The values in effect, by dotted key.
    values: BTreeMap<String, toml::Value>,
    node: Node,
    /// The config that the store was opened with.
    applied_config: AgentFile,
    trust: Arc<TrustStore>,
    parts: LimitedParts,
    pod_labels: Option<Arc<PodLabels>>,
}

impl Reloader {
    /// Opens the store of `config`, which was read from `path`.
    pub fn open(
        path: &Path,
        config: &AgentFile,
        node: &Node,
        trust: Arc<TrustStore>,
        parts: LimitedParts,
        pod_labels: Option<Arc<PodLabels>>,
        pool_config: Option<PoolConfig>,
    ) -> anyhow::Result<Reloader> {
        let seed = trust.get_inventory().fingerprint_seed;
        let store_config = build_store_config(config, node, seed, parts.scheduler.clone())?;
        let store = Store::open(store_config, get_directories(config, &pod_labels))?;
        Ok(Reloader {
            store: Arc::new(ReloadableStore {
                current: Arc::new(RwLock::new(OpenedStore {
                    store: Arc::new(store),
                    node: node.clone(),
                })),
                trust: trust.clone(),
                pool_config: pool_config.map(|config| Arc::new(RwLock::new(config))),
                groups: None,
            }),
            path: path.to_owned(),
            values: flatten_values(config),
            node: node.clone(),
            applied_config: config.clone(),
            trust,
            parts,
            pod_labels,
        })
    }

    /// Reloads once for each of `signals`, and applies each newer inventory.
    pub async fn run(mut self, mut signals: Signal) -> Result<(), tokio::task::JoinError> {
        let inventory_changed = Arc::new(Notify::new());
        let notifier = inventory_changed.clone();
        self.trust
            .add_inventory_listener(move || notifier.notify_one());
        // An inventory may have arrived since the store was opened.
        inventory_changed.notify_one();
        loop {
            let update = tokio::select! {
                Some(()) = signals.recv() => Reloader::reload,
                () = inventory_changed.notified() => Reloader::apply_inventory,
            };
            let reload = move || {
                if let Err(error) = update(&mut self) {
                    tracing::error!(error = format!("{error:#}"), "the config is not reloaded");
                }
                self
            };
            self = tokio::task::spawn_blocking(reload).await?;
        }
    }

    fn apply_inventory(&mut self) -> anyhow::Result<()> {
        let pool_config = self.store.pool_config.clone();
        if let Some((pool_config, settings)) = pool_config.zip(self.store.find_new_pool_settings())
        {
            let config = pool_config.read().create_config(&settings);
            let result = config.and_then(|config| self.apply_config(config));
            pool_config.write().error = result.as_ref().err().map(|error| format!("{error:#}"));
            result?;
            pool_config.write().settings = Some(settings);
        }
        let inventory = self.trust.get_inventory();
        if let Some(node) = inventory.find_node(&self.node.name)
            && node.labels != self.node.labels
        {
            let (config, scheduler) = (&self.applied_config, self.parts.scheduler.clone());
            let store_config =
                build_store_config(config, node, inventory.fingerprint_seed, scheduler)?;
            self.store.reopen(
                store_config,
                get_directories(config, &self.pod_labels),
                node.clone(),
            )?;
            self.node = node.clone();
            tracing::info!("applied the inventory's labels");
        }
        Ok(())
    }

    fn reload(&mut self) -> anyhow::Result<()> {
        // A pool's file is outdated if the disk was full when its settings came.
        let pool_config = (self.store.pool_config.as_ref()).and_then(|pool_config| {
            let pool_config = pool_config.read();
            Some(pool_config.create_config(pool_config.settings.as_ref()?))
        });
        let config = pool_config.unwrap_or_else(|| AgentFile::load(&self.path))?;
        self.trust.reload_inventory()?;
        self.wait_for_roster();
        self.apply_config(config)?;
        self.apply_inventory()
    }

    /// The store takes its labels from the roster, so a reload is not done before the registrars have adopted new ones.
    fn wait_for_roster(&self) {
        let deadline = Instant::now() + ADOPTION_TIMEOUT;
        while self.trust.has_pending_entry() {
            if Instant::now() >= deadline {
                return tracing::warn!(
                    "the node's new labels or address apply only once the registrars adopt its inventory"
                );
            }
            std::thread::sleep(LABEL_POLL_PERIOD);
        }
    }

    fn apply_config(&mut self, mut config: AgentFile) -> anyhow::Result<()> {
        let values = flatten_values(&config);
        let inventory = self.trust.get_inventory();
        // The roster lacks a pool's node until it is admitted.
        let node = &inventory
            .find_node(&self.node.name)
            .unwrap_or(&self.node)
            .clone();
        ensure!(
            config.name.as_ref().is_none_or(|name| name.0 == node.name),
            "the config is not for node {:?}",
            node.name
        );
        let mut changed_keys = Vec::from_iter(self.values.keys().chain(values.keys()).cloned());
        changed_keys.retain(|key| self.values.get(key) != values.get(key));
        changed_keys.sort();
        changed_keys.dedup();
        let (applied_keys, restart_keys): (Vec<_>, Vec<_>) =
            changed_keys.into_iter().partition(|key| {
                is_listed(key, &STORE_KEYS)
                    || is_listed(key, &QUERY_KEYS) && !is_listed(key, &THREAD_KEYS)
            });
        config.state_directory = self.applied_config.state_directory.clone();
        let scheduler = self.parts.scheduler.clone();
        let store_config =
            build_store_config(&config, node, inventory.fingerprint_seed, scheduler)?;
        // The new indexer takes its thread count from the scheduler.
        self.parts.apply_limits(&config.limits);
        if applied_keys.iter().any(|key| is_listed(key, &STORE_KEYS))
            || node.labels != self.node.labels
        {
            self.store.reopen(
                store_config,
                get_directories(&config, &self.pod_labels),
                node.clone(),
            )?;
            self.node = node.clone();
            self.applied_config = config;
        }
        for key in &applied_keys {
            self.values.remove(key);
            self.values
                .extend(values.get(key).map(|value| (key.clone(), value.clone())));
        }
        tracing::info!(changed = applied_keys.join(", "), "reloaded the config");
        if !restart_keys.is_empty() {
            tracing::warn!(
                keys = restart_keys.join(", "),
                "these changes need a restart"
            );
        }
        Ok(())
    }
}

fn get_directories(config: &AgentFile, pod_labels: &Option<Arc<PodLabels>>) -> AgentDirectories {
    AgentDirectories {
        private: Some(config.get_audit_directory()),
        file_state: Some(config.state_directory.join("files")),
        pod_labels: pod_labels.clone(),
    }
}

/// Whether `keys` has `key` or its table.
fn is_listed(key: &str, keys: &[&str]) -> bool {
    keys.contains(&key)
        || key
            .split_once('.')
            .is_some_and(|(table, _)| keys.contains(&table))
}

/// The values of `config`, with those of its tables under dotted keys.
fn flatten_values(config: &AgentFile) -> BTreeMap<String, toml::Value> {
    let mut values = BTreeMap::new();
    for (key, value) in config.table.clone() {
        match value {
            toml::Value::Table(table) => {
                values.extend(
                    table
                        .into_iter()
                        .map(|(name, value)| (format!("{key}.{name}"), value)),
                );
            }
            value => drop(values.insert(key, value)),
        }
    }
    values
}
