//! The inventory file that an operator writes: `[defaults]`, and a `[[node]]` table for each server.

use super::{AgentFile, ConfigText, merge_tables};
use crate::deployment::NodeSettings;
use anyhow::{Context, ensure};
use serde::Deserialize;
use std::collections::HashSet;
use std::path::Path;
use toml::Spanned;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InventoryFile<Settings> {
    #[serde(default)]
    defaults: Settings,
    #[serde(default = "Vec::new")]
    node: Vec<Spanned<Settings>>,
}

/// Returns the defaults, and each node's settings with the defaults applied.
pub(crate) fn read_inventory_file(path: &Path) -> anyhow::Result<(toml::Table, Vec<NodeSettings>)> {
    let text = ConfigText::read(path)?;
    // The typed pass reports errors with their position; the plain tables keep each value as it was written.
    text.parse::<InventoryFile<AgentFile>>()?;
    let file: InventoryFile<toml::Table> = text.parse()?;
    ensure!(
        !file.node.is_empty(),
        "{} has no [[node]] table",
        path.display()
    );

    let mut names = HashSet::new();
    let mut build_settings = |node: toml::Table| {
        let mut table = file.defaults.clone();
        merge_tables(&mut table, node);
        let settings = NodeSettings::new(table)?;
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
    Ok((file.defaults, nodes))
}
