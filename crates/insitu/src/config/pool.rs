//! A `[pool.NAME]` table of the inventory file: the keys of a `[[node]]` that many machines can share, and its own.

use super::values::Duration;
use super::{AgentFile, SharedSettings};
use crate::deployment::FIRST_USER;
use anyhow::{bail, ensure};
use insitu_query::Micros;
use insitu_query::time::{DAY, SECOND};
use insitu_trust::Pool;
use serde::Deserialize;

const POOL_KEYS: [&str; 4] = [
    "ephemeral",
    "retention",
    "certificate_lifetime",
    "operators",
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

#[derive(Deserialize)]
#[serde(default)]
struct PoolTable {
    ephemeral: bool,
    retention: Duration,
    certificate_lifetime: Duration,
    operators: Vec<String>,
}

impl Default for PoolTable {
    fn default() -> PoolTable {
        PoolTable {
            ephemeral: false,
            retention: Duration(7 * DAY),
            certificate_lifetime: Duration(30 * DAY),
            operators: vec![FIRST_USER.into()],
        }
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
        labels: file.labels,
        settings: toml::to_string(&table)?,
        is_ephemeral: own.ephemeral,
        retention: own.retention.0,
        certificate_lifetime: own.certificate_lifetime.0,
        operators: own.operators,
    })
}
