//! The inventory file that an operator writes: `[defaults]`, `[role.NAME]` and `[pool.NAME]` tables, and a `[[node]]` for each fixed server.

use super::pool::build_pool;
use super::{AgentFile, ConfigText, merge_tables};
use crate::deployment::NodeSettings;
use anyhow::{Context, ensure};
use insitu_trust::Pool;
use serde::Deserialize;
use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use toml::Spanned;

const ROLES_KEY: &str = "roles";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InventoryFile<Settings> {
    #[serde(default)]
    defaults: Settings,
    #[serde(default = "BTreeMap::new")]
    role: BTreeMap<String, Settings>,
    #[serde(default = "Vec::new")]
    node: Vec<Spanned<Settings>>,
    #[serde(default)]
    pool: BTreeMap<String, toml::Table>,
}

/// The settings that many nodes share.
pub(crate) struct SharedSettings {
    pub defaults: toml::Table,
    pub roles: BTreeMap<String, toml::Table>,
}

impl SharedSettings {
    pub fn build_node_settings(&self, node: toml::Table) -> anyhow::Result<NodeSettings> {
        NodeSettings::new(self.merge_settings(node)?)
    }

    /// Applies the defaults, then each of the node's `roles` in order, and last the node's own values.
    pub(super) fn merge_settings(&self, mut node: toml::Table) -> anyhow::Result<toml::Table> {
        let mut table = self.defaults.clone();
        let role_lists = [table.remove(ROLES_KEY), node.remove(ROLES_KEY)];
        let mut applied_roles = HashSet::new();
        for names in role_lists.into_iter().flatten() {
            for name in names.try_into::<Vec<String>>()? {
                let role = self.roles.get(&name).with_context(|| {
                    let known_names = Vec::from_iter(self.roles.keys());
                    format!("there is no [role.{name}]; the roles are {known_names:?}")
                })?;
                if applied_roles.insert(name) {
                    merge_tables(&mut table, role.clone());
                }
            }
        }
        merge_tables(&mut table, node);
        Ok(table)
    }
}

/// Returns the shared settings, and each node's and pool's settings with those applied.
pub(crate) fn read_inventory_file(
    path: &Path,
) -> anyhow::Result<(SharedSettings, Vec<NodeSettings>, BTreeMap<String, Pool>)> {
    let text = ConfigText::read(path)?;
    // The typed pass reports errors with their position; the plain tables keep each value as it was written.
    text.parse::<InventoryFile<AgentFile>>()?;
    let file: InventoryFile<toml::Table> = text.parse()?;
    ensure!(
        !file.node.is_empty(),
        "{} has no [[node]] table",
        path.display()
    );
    for (name, role) in &file.role {
        ensure!(
            !role.contains_key(ROLES_KEY),
            "{}: [role.{name}] cannot have `roles`",
            path.display()
        );
    }
    let shared = SharedSettings {
        defaults: file.defaults,
        roles: file.role,
    };

    let mut names = HashSet::new();
    let mut build_settings = |node: toml::Table| {
        let settings = shared.build_node_settings(node)?;
        ensure!(
            names.insert(settings.node.name.clone()),
            "an earlier node has the name {:?}",
            settings.node.name
        );
        Ok(settings)
    };
    let describe_node = |offset: usize| {
        let line_number = text.text[..offset].matches('\n').count() + 1;
        format!("{}: the [[node]] at line {line_number}", path.display())
    };
    let nodes = (file.node.iter())
        .map(|node| {
            build_settings(node.get_ref().clone()).with_context(|| describe_node(node.span().start))
        })
        .collect::<anyhow::Result<_>>()?;
    let mut pools = BTreeMap::new();
    for (name, table) in file.pool {
        let pool = build_pool(&shared, table);
        let pool = pool.with_context(|| format!("{}: [pool.{name}]", path.display()))?;
        pools.insert(name, pool);
    }
    Ok((shared, nodes, pools))
}
