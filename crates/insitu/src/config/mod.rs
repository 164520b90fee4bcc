//! The TOML config files. An unknown key or an invalid value is an error with its line and column, and a relative
//! path starts at the file's directory.

mod agent;
mod client;
mod inventory;
mod limits;
mod pool;
mod source;
mod values;

use anyhow::Context;
use serde::de::DeserializeOwned;
use std::path::{Path, PathBuf};

pub use agent::{AgentFile, KubernetesTable, NODE_SETTINGS_FILE_NAME, read_node_sources};
pub use client::{ClientSetup, find_default_config, load_client};
pub(crate) use inventory::{SharedSettings, read_inventory_file};
pub use limits::LimitsTable;
pub use source::SourceTable;
pub use values::{Address, Name};

/// The text of a config file.
pub(crate) struct ConfigText {
    path: PathBuf,
    text: String,
}

impl ConfigText {
    pub(crate) fn read(path: &Path) -> anyhow::Result<ConfigText> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Ok(ConfigText {
            path: path.to_owned(),
            text,
        })
    }

    pub(crate) fn parse<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        toml::from_str(&self.text).with_context(|| self.path.display().to_string())
    }

    /// The absolute directory that relative paths in the file start at.
    pub(crate) fn get_directory(&self) -> anyhow::Result<PathBuf> {
        let mut path = std::path::absolute(&self.path)?;
        path.pop();
        Ok(path)
    }
}

/// Adds `overrides` to `base`: tables merge, `[[source]]` arrays are joined, and other values are replaced.
pub(crate) fn merge_tables(base: &mut toml::Table, overrides: toml::Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(toml::Value::Table(base)), toml::Value::Table(overrides)) => {
                merge_tables(base, overrides)
            }
            (Some(toml::Value::Array(base)), toml::Value::Array(additions)) if key == "source" => {
                base.extend(additions)
            }
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
