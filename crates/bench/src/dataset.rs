//! The logs that a benchmark runs on.

use crate::model::Model;
use crate::statistics::format_bytes;
use crate::system;
use anyhow::{Context, Result};
use insitu_generator::{Fleet, FleetConfig, LogWriter, Manifest, Rotation, get_current_time};
use insitu_query::Micros;
use insitu_query::time::{HOUR, MINUTE, parse_duration};
use std::ops::Range;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A machine with this many cores gets one hour of logs by default.
pub const FULL_SIZE_CORE_COUNT: usize = 8;
/// Lifts the limit on the indexing rate, which only protects a production host.
const NODE_SETTINGS: &str = "[index]\nbackfill_per_second = 0\nmin_free_space = 0\n";

#[derive(Clone, clap::Args)]
#[command(mut_arg("node_count", |argument| argument.default_value("8")))]
pub struct DatasetArguments {
    /// Use this output of `insitu generate`. If DIR does not exist, write the logs there and keep them
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    /// Where to keep logs and indexes during the run
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub scratch: PathBuf,
    /// The length of the logs [default: 1h, or less on a small machine]
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    pub history: Option<Micros>,
    #[command(flatten)]
    pub fleet: FleetConfig,
}

/// How new logs lie on disk.
pub struct Layout {
    pub until: Micros,
    pub rotation: Rotation,
    /// The indexes of the nodes to write. `None` is all.
    pub nodes: Option<Range<usize>>,
}

impl Default for Layout {
    /// Plain files that end at the last full hour.
    fn default() -> Layout {
        Layout {
            until: get_current_time() / HOUR * HOUR,
            rotation: Rotation::default(),
            nodes: None,
        }
    }
}

impl Layout {
    /// Ends just after a rotation, so that all but a microsecond of the logs is in gzip files.
    pub fn compressed() -> Layout {
        let plain = Layout::default();
        Layout {
            until: plain.until + 1,
            rotation: Rotation {
                plain_file_count: 0,
                ..plain.rotation
            },
            ..plain
        }
    }
}

/// Dropping it deletes what it generated.
pub struct Dataset {
    pub model: Model,
    pub log_directory: PathBuf,
    /// The uncompressed size.
    pub byte_count: u64,
    pub scratch_directory: TempDir,
}

impl DatasetArguments {
    /// By default, the logs take at most a third of the free space and of the available memory.
    pub fn choose_history(&self) -> Result<Micros> {
        let budget =
            system::get_available_memory()?.min(system::get_free_space(&self.scratch)?) / 3;
        let hourly_bytes = self.fleet.node_count as f64 * self.fleet.gigabytes_per_day * 1e9 / 24.0;
        let core_share = insitu::list_cores()?.len() as f64 / FULL_SIZE_CORE_COUNT as f64;
        let hour_share = (budget as f64 / hourly_bytes).min(core_share).min(1.0);
        Ok(self
            .history
            .unwrap_or(((hour_share * 60.0) as Micros).max(1) * MINUTE))
    }

    pub fn prepare_dataset(&self, layout: &Layout) -> Result<Dataset> {
        let scratch_directory = tempfile::Builder::new()
            .prefix("insitu-bench-")
            .tempdir_in(&self.scratch);
        let scratch_directory = scratch_directory
            .with_context(|| format!("cannot write in {}", self.scratch.display()))?;
        let log_directory = self
            .logs
            .clone()
            .unwrap_or_else(|| scratch_directory.path().join("logs"));
        if !log_directory.try_exists()? {
            self.write_logs(layout, &log_directory)?;
        }
        let manifest = Manifest::load(&log_directory)?;
        let byte_count = manifest.byte_count;
        Ok(Dataset {
            model: Model::from_manifest(manifest)?,
            log_directory,
            byte_count,
            scratch_directory,
        })
    }

    fn write_logs(&self, layout: &Layout, directory: &Path) -> Result<()> {
        let history = self.choose_history()?;
        let fleet = Fleet::new(self.fleet.clone())?;
        let nodes = layout.nodes.clone().unwrap_or(0..fleet.nodes.len());
        let writer = LogWriter {
            nodes: nodes.clone(),
            rotation: layout.rotation,
            ..LogWriter::new(&fleet, directory)
        };
        let byte_count = writer.write_history(layout.until - history..layout.until)?;
        for node in &fleet.nodes[nodes] {
            std::fs::write(
                directory.join(&node.name).join("insitu.toml"),
                NODE_SETTINGS,
            )?;
        }
        eprintln!(
            "generated {} in {} min of logs",
            format_bytes(byte_count as f64),
            history / MINUTE
        );
        Ok(())
    }
}

impl Dataset {
    /// The trace ID and the order number of a checkout in the middle of the logs.
    pub fn choose_keys(&self) -> (String, String) {
        let request = self
            .model
            .find_checkout(self.model.history.start.midpoint(self.model.history.end), 0);
        (
            self.model.format_trace_id(&request),
            format!("o-{}", self.model.fleet.get_order_number(&request)),
        )
    }
}
