//! Applies a changed config on SIGHUP, while queries go on.

use super::build_store_config;
use crate::config::{AgentFile, ConfigText};
use anyhow::{Context, ensure};
use insitu_model::store::{LogStore, Snapshot, StoreStatus, Work};
use insitu_storage::{Scheduler, StoreConfig, open_store};
use insitu_trust::{Node, TrustStore, Verifier};
use parking_lot::RwLock;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::signal::unix::Signal;

/// The keys that the store is opened with. A key stands for all keys of its table too.
const STORE_KEYS: [&str; 4] = ["source", "labels", "log_directory", "index"];
/// The keys that apply without a new store. The inventory has `address`.
const QUERY_KEYS: [&str; 1] = ["address"];
/// How long a reload waits for the calls that are listing the old sources.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const DRAIN_POLL_PERIOD: Duration = Duration::from_millis(1);

/// The current store. A snapshot of an earlier one stays valid.
pub struct ReloadableStore(RwLock<Arc<dyn LogStore>>);

impl ReloadableStore {
    fn get_store(&self) -> Arc<dyn LogStore> {
        self.0.read().clone()
    }

    /// Stops the old indexer before the new one starts, since they share a directory.
    fn reopen(&self, config: StoreConfig) -> anyhow::Result<()> {
        let scanning_store = open_store(StoreConfig {
            index: None,
            ..config.clone()
        })?;
        let old_store = std::mem::replace(&mut *self.0.write(), scanning_store);
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while Arc::strong_count(&old_store) > 1 && Instant::now() < deadline {
            std::thread::sleep(DRAIN_POLL_PERIOD);
        }
        if Arc::strong_count(&old_store) > 1 {
            *self.0.write() = old_store;
            anyhow::bail!("the log files could not be listed within {DRAIN_TIMEOUT:?}");
        }
        drop(old_store);
        *self.0.write() = open_store(config)?;
        Ok(())
    }
}

#[deny(clippy::missing_trait_methods)]
impl LogStore for ReloadableStore {
    fn open_snapshot(&self, work: Arc<Work>) -> Arc<dyn Snapshot> {
        self.get_store().open_snapshot(work)
    }

    fn get_status(&self) -> StoreStatus {
        self.get_store().get_status()
    }

    fn limit_to_groups(&self, groups: &[String]) -> Arc<dyn LogStore> {
        self.get_store().limit_to_groups(groups)
    }

    fn list_services(&self) -> BTreeSet<String> {
        self.get_store().list_services()
    }

    fn list_stream_identities(&self) -> Vec<(u64, String)> {
        self.get_store().list_stream_identities()
    }
}

/// What a reload compares with, and what it changes.
pub struct Reloader {
    pub store: Arc<ReloadableStore>,
    path: PathBuf,
    /// The values in effect, by dotted key.
    values: BTreeMap<String, toml::Value>,
    node: Node,
    state_directory: PathBuf,
    trust: Arc<TrustStore>,
    scheduler: Scheduler,
}

impl Reloader {
    /// Opens the store of `config`, which was read from `path`.
    pub fn open(
        path: &Path,
        config: &AgentFile,
        node: &Node,
        trust: Arc<TrustStore>,
        scheduler: Scheduler,
    ) -> anyhow::Result<Reloader> {
        let seed = trust.get_inventory().fingerprint_seed;
        let store = open_store(build_store_config(config, node, seed, scheduler.clone())?)?;
        Ok(Reloader {
            store: Arc::new(ReloadableStore(RwLock::new(store))),
            path: path.to_owned(),
            values: read_values(path)?,
            node: node.clone(),
            state_directory: config.state_directory.clone(),
            trust,
            scheduler,
        })
    }

    /// Reloads once for each of `signals`.
    pub async fn run(mut self, mut signals: Signal) -> Result<(), tokio::task::JoinError> {
        while signals.recv().await.is_some() {
            let reload = move || {
                if let Err(error) = self.reload() {
                    tracing::error!(error = format!("{error:#}"), "the config is not reloaded");
                }
                self
            };
            self = tokio::task::spawn_blocking(reload).await?;
        }
        Ok(())
    }

    fn reload(&mut self) -> anyhow::Result<()> {
        let mut config = AgentFile::load(&self.path)?;
        let values = read_values(&self.path)?;
        self.trust.reload_inventory()?;
        let inventory = self.trust.get_inventory();
        let node = inventory
            .find_node(&self.node.name)
            .context("the inventory lacks this node")?;
        ensure!(
            config.name.as_ref().is_none_or(|name| name.0 == node.name),
            "the config is not for node {:?}",
            node.name
        );
        let mut changed_keys = Vec::from_iter(self.values.keys().chain(values.keys()).cloned());
        changed_keys.retain(|key| self.values.get(key) != values.get(key));
        changed_keys.sort();
        changed_keys.dedup();
        let is_store_key =
            |key: &String| STORE_KEYS.contains(&key.split('.').next().unwrap_or(key));
        let (applied_keys, restart_keys): (Vec<_>, Vec<_>) = (changed_keys.into_iter())
            .partition(|key| is_store_key(key) || QUERY_KEYS.contains(&key.as_str()));
        if applied_keys.iter().any(is_store_key) || node.labels != self.node.labels {
            config.state_directory = self.state_directory.clone();
            let seed = inventory.fingerprint_seed;
            self.store.reopen(build_store_config(
                &config,
                node,
                seed,
                self.scheduler.clone(),
            )?)?;
            self.node = node.clone();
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

/// The values of the config at `path`, with those of its tables under dotted keys.
fn read_values(path: &Path) -> anyhow::Result<BTreeMap<String, toml::Value>> {
    let mut values = BTreeMap::new();
    for (key, value) in ConfigText::read(path)?.parse::<toml::Table>()? {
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
    Ok(values)
}
