//! The agent's config file. docs/guide/operations.md describes each key.

use super::limits::LimitsTable;
use super::values::{Address, Duration, LogLevel, Name};
use super::{ConfigText, SourceTable};
use anyhow::{bail, ensure};
use bytesize::ByteSize;
use insitu_query::Micros;
use insitu_query::time::MILLISECOND;
use insitu_storage::{IndexConfig, SourceConfig};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// The optional file in a node's log directory from which `insitu local` takes that node's settings.
pub const NODE_SETTINGS_FILE_NAME: &str = "insitu.toml";

/// The keys of `agent.toml`. The same keys make up a node's `insitu.toml`, and the `[defaults]` and each
/// `[[node]]` of an inventory file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentFile {
    pub name: Option<Name>,
    /// Where peers reach the node.
    pub address: Option<Address>,
    /// `None` means the port of the node's address on all interfaces.
    pub listen: Option<SocketAddr>,
    pub metrics_listen: Option<SocketAddr>,
    pub credential: PathBuf,
    pub inventory: PathBuf,
    pub state_directory: PathBuf,
    /// Where relative globs start, and what is read if no source has `paths`.
    pub log_directory: Option<PathBuf>,
    /// Without a `[[source]]`, the systemd journals below `log_directory` are read too. `insitu local` sets it.
    pub log_directory_has_journals: bool,
    /// False for a node without any source, such as a registrar in a pod.
    pub has_logs: bool,
    /// For the diagnostics on stderr.
    pub log_level: LogLevel,
    pub clock_skew: Duration,
    /// Added to the agent's clock, for demonstrations and tests on one machine.
    pub simulated_clock_offset: Option<Duration<true>>,
    /// Replaces this release's feature level, for tests of an upgrade.
    pub simulated_feature_level: Option<u32>,
    /// Only in an inventory file.
    pub roles: Vec<String>,
    /// Only in an inventory file.
    pub registrar: bool,
    pub labels: BTreeMap<String, String>,
    pub source: Vec<SourceTable>,
    pub index: IndexTable,
    pub limits: LimitsTable,
    pub kubernetes: KubernetesTable,
    /// The same keys as [`AgentFile::load`] read them, for a reload to compare.
    #[serde(skip)]
    pub table: toml::Table,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IndexTable {
    pub enabled: bool,
    /// `None` means `index` in the state directory.
    pub directory: Option<PathBuf>,
    pub max_size: ByteSize,
    pub min_free_space: ByteSize,
    /// 0 means no limit.
    pub backfill_per_second: ByteSize,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KubernetesTable {
    /// Asks the API server for the labels of the pods on the Node that has this agent's name.
    pub pod_labels: bool,
    /// A URL. `None` is the one in a pod's environment.
    pub api_server: Option<String>,
    /// Has the files `token` and `ca.crt`.
    pub credential_directory: PathBuf,
    /// The directory of `insitu keep-pod-logs`. The sources below it also read what that has kept.
    pub kept_pod_logs: Option<PathBuf>,
}

const DEFAULT_CLOCK_SKEW: Micros = 500 * MILLISECOND;

impl Default for AgentFile {
    fn default() -> AgentFile {
        AgentFile {
            name: None,
            address: None,
            listen: None,
            metrics_listen: None,
            credential: crate::deployment::CREDENTIAL_FILE_NAME.into(),
            inventory: crate::deployment::INVENTORY_FILE_NAME.into(),
            state_directory: "/var/lib/insitu".into(),
            log_directory: None,
            log_directory_has_journals: false,
            has_logs: true,
            log_level: LogLevel(tracing::Level::INFO.into()),
            clock_skew: Duration(DEFAULT_CLOCK_SKEW),
            simulated_clock_offset: None,
            simulated_feature_level: None,
            roles: Vec::new(),
            registrar: false,
            labels: BTreeMap::new(),
            source: Vec::new(),
            index: IndexTable::default(),
            limits: LimitsTable::default(),
            kubernetes: KubernetesTable::default(),
            table: toml::Table::new(),
        }
    }
}

impl Default for IndexTable {
    fn default() -> IndexTable {
        IndexTable {
            enabled: true,
            directory: None,
            max_size: ByteSize::gib(24),
            min_free_space: ByteSize::gib(1),
            backfill_per_second: ByteSize::mib(100),
        }
    }
}

impl Default for KubernetesTable {
    fn default() -> KubernetesTable {
        KubernetesTable {
            pod_labels: false,
            api_server: None,
            kept_pod_logs: None,
            credential_directory: "/var/run/secrets/kubernetes.io/serviceaccount".into(),
        }
    }
}

impl AgentFile {
    /// Reads `path` and makes its paths absolute.
    pub fn load(path: &Path) -> anyhow::Result<AgentFile> {
        AgentFile::parse_text(&ConfigText::read(path)?)
    }

    /// Like [`AgentFile::load`], if the file at `path` held `text`.
    pub fn parse_as_file(path: &Path, text: String) -> anyhow::Result<AgentFile> {
        let path = path.to_owned();
        AgentFile::parse_text(&ConfigText { path, text })
    }

    fn parse_text(text: &ConfigText) -> anyhow::Result<AgentFile> {
        let path = &text.path;
        let (mut file, directory): (AgentFile, _) = (text.parse()?, text.get_directory()?);
        file.table = text.parse()?;
        file.check_sources()
            .map_err(|error| error.context(path.display().to_string()))?;
        let log_directory = file.log_directory.get_or_insert_default();
        let paths = [
            &mut file.credential,
            &mut file.inventory,
            &mut file.state_directory,
            &mut file.kubernetes.credential_directory,
            log_directory,
        ];
        let optional_paths = [
            &mut file.index.directory,
            &mut file.kubernetes.kept_pod_logs,
        ];
        for path in paths
            .into_iter()
            .chain(optional_paths.into_iter().flatten())
        {
            *path = directory.join(&path).components().collect();
        }
        Ok(file)
    }

    /// An agent without a source would answer every query with no matches, so that is an error.
    pub fn check_sources(&self) -> anyhow::Result<()> {
        ensure!(
            self.roles.is_empty(),
            "`roles` applies only in an inventory file"
        );
        ensure!(
            !self.registrar,
            "`registrar` applies only in an inventory file"
        );
        if !self.has_logs {
            ensure!(
                self.source.is_empty() && self.log_directory.is_none(),
                "a node with `has_logs = false` can have no [[source]] and no `log_directory`"
            );
        } else if self.log_directory.is_none() {
            ensure!(
                !self.source.is_empty(),
                "no logs to read: add a [[source]] with `paths`, or set `log_directory`"
            );
            if let Some(index) = self.source.iter().position(|source| source.paths.is_none()) {
                bail!(
                    "[[source]] number {} needs `paths`, since `log_directory` is not set",
                    index + 1
                );
            }
        }
        Ok(())
    }

    /// `log_directory`, if it is set and no glob of a source can match a path below it.
    pub fn find_unused_log_directory(&self) -> Option<&Path> {
        let directory =
            (self.log_directory.as_deref()).filter(|path| path.iter().all(|name| name != ".."))?;
        let is_outside = |glob: &String| {
            let mut literal_path = PathBuf::new();
            for component in directory.join(glob).components() {
                match component.as_os_str().to_string_lossy() {
                    name if name.contains(['*', '?', '[', '{', '\\']) => break,
                    name if name == ".." => _ = literal_path.pop(),
                    _ => literal_path.push(component),
                }
            }
            !literal_path.starts_with(directory) && !directory.starts_with(&literal_path)
        };
        let is_external = |source: &SourceTable| {
            (source.paths.as_ref()).is_some_and(|globs| globs.iter().all(is_outside))
        };
        (!self.source.is_empty() && self.source.iter().all(is_external)).then_some(directory)
    }

    /// The sources with absolute paths. Without a `[[source]]`, every log file below `log_directory` is one.
    pub fn resolve_sources(&self, log_directory: &Path) -> anyhow::Result<Vec<SourceConfig>> {
        if self.source.is_empty() && self.has_logs {
            let mut source = SourceTable::default().resolve(log_directory)?;
            source.identity.reads_all_journals = self.log_directory_has_journals;
            return Ok(vec![source]);
        }
        (self.source.iter())
            .map(|source| source.resolve(log_directory))
            .collect()
    }

    pub fn get_audit_directory(&self) -> PathBuf {
        self.state_directory.join("audit")
    }

    pub fn get_index_config(&self) -> Option<IndexConfig> {
        let IndexTable {
            enabled,
            directory,
            max_size,
            min_free_space,
            backfill_per_second,
        } = &self.index;
        enabled.then(|| IndexConfig {
            directory: directory
                .clone()
                .unwrap_or_else(|| self.state_directory.join("index")),
            max_bytes: max_size.as_u64(),
            min_free_bytes: min_free_space.as_u64(),
            backfill_bytes_per_second: Some(backfill_per_second.as_u64()).filter(|&rate| rate > 0),
        })
    }
}

/// The sources that `insitu local` gives the node whose logs are in `log_directory`.
pub fn read_node_sources(log_directory: &Path) -> anyhow::Result<Vec<SourceConfig>> {
    let path = log_directory.join(NODE_SETTINGS_FILE_NAME);
    let mut file = if path.try_exists()? {
        ConfigText::read(&path)?.parse()?
    } else {
        AgentFile::default()
    };
    file.log_directory_has_journals = true;
    file.resolve_sources(&std::path::absolute(log_directory)?)
}
