//! A `[pool.NAME]` table of the inventory file: the keys of a `[[node]]` that many machines can share, and its own.

use super::values::Duration;
use super::{AgentFile, SharedSettings};
use crate::deployment::FIRST_USER;
use anyhow::{bail, ensure};
use insitu_query::Micros;
use insitu_query::time::{DAY, MINUTE, SECOND};
use insitu_trust::{KubernetesPool, Pool};
use serde::Deserialize;
use std::collections::BTreeMap;

const POOL_KEYS: [&str; 7] = [
    "ephemeral",
    "retention",
    "certificate_lifetime",
    "operators",
    "service_account",
    "node_selector",
    "join_timeout",
];
/// A pool's node has these from its command line or in its state directory. `[defaults]` may set them for other nodes.
const NODE_KEYS: [&str; 5] = [
    "name",
    "address",
    "state_directory",
    "credential",
    "inventory",
];
const MIN_CERTIFICATE_LIFETIME: Micros = 5 * SECOND;
/// Covers a new Node's start and the download of the image.
const DEFAULT_JOIN_TIMEOUT: Micros = 2 * MINUTE;

#[derive(Deserialize)]
#[serde(default)]
struct PoolTable {
    ephemeral: bool,
    retention: Duration,
    certificate_lifetime: Duration,
    operators: Vec<String>,
    service_account: Option<String>,
    node_selector: Option<BTreeMap<String, String>>,
    join_timeout: Option<Duration>,
}

impl Default for PoolTable {
    fn default() -> PoolTable {
        PoolTable {
            ephemeral: false,
            retention: Duration(7 * DAY),
            certificate_lifetime: Duration(30 * DAY),
            operators: vec![FIRST_USER.into()],
            service_account: None,
            node_selector: None,
            join_timeout: None,
        }
    }
}

impl PoolTable {
    fn build_kubernetes_pool(&self) -> anyhow::Result<Option<KubernetesPool>> {
        let Some(service_account) = self.service_account.clone() else {
            ensure!(
                self.node_selector.is_none() && self.join_timeout.is_none(),
                "`node_selector` and `join_timeout` need a `service_account`"
            );
            return Ok(None);
        };
        let parts = Vec::from_iter(service_account.split('/'));
        ensure!(
            parts.len() == 2 && !parts.contains(&""),
            "invalid `service_account` {service_account:?}: expected NAMESPACE/NAME"
        );
        ensure!(
            self.ephemeral,
            "a pool with a `service_account` needs `ephemeral = true`, since a deleted Node's name can be used again"
        );
        let select_linux = || BTreeMap::from([("kubernetes.io/os".into(), "linux".into())]);
        Ok(Some(KubernetesPool {
            service_account,
            node_selector: self.node_selector.clone().unwrap_or_else(select_linux),
            join_timeout: self.join_timeout.map_or(DEFAULT_JOIN_TIMEOUT, |it| it.0),
        }))
    }
}

pub(super) fn build_pool(shared: &SharedSettings, mut table: toml::Table) -> anyhow::Result<Pool> {
    let own: PoolTable = table.clone().try_into()?;
    ensure!(
        own.certificate_lifetime.0 >= MIN_CERTIFICATE_LIFETIME,
        "`certificate_lifetime` must be at least 5s"
    );
    if let Some(key) = NODE_KEYS.iter().find(|key| table.contains_key(**key)) {
        bail!("a pool cannot have `{key}`");
    }
    table.retain(|key, _| !POOL_KEYS.contains(&key));
    let mut table = shared.merge_settings(table)?;
    let file: AgentFile = table.clone().try_into()?;
    ensure!(!file.registrar, "a pool's nodes cannot be registrars");
    table.retain(|key, _| !NODE_KEYS.contains(&key) && !["labels", "registrar"].contains(&key));
    Ok(Pool {
        kubernetes: own.build_kubernetes_pool()?,
        labels: file.labels,
        settings: toml::to_string(&table)?,
        is_ephemeral: own.ephemeral,
        retention: own.retention.0,
        certificate_lifetime: own.certificate_lifetime.0,
        operators: own.operators,
    })
}
