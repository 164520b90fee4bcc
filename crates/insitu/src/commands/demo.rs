//! `insitu demo`: a live synthetic fleet on this machine, in a temporary directory.

use crate::config::NODE_SETTINGS_FILE_NAME;
use crate::local_cluster::LocalCluster;
use crate::{ExitStatus, host, load_client};
use anyhow::{Context, bail};
use insitu_generator::{
    FLAGSHIP_PATTERN, Fleet, FleetConfig, GeneratorError, LogWriter, Rotation, get_current_time,
};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use insitu_server::{Server, ServerConfig};
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::task::JoinHandle;

const HISTORY_MINUTES: i64 = 15;
/// The tutorial's incidents start this long before the demo does.
const INCIDENT_AGE: Micros = 300 * SECOND;
/// For the whole fleet, so that any number of nodes starts in seconds. It gives about 250 MB of history.
const FLEET_GIGABYTES_PER_DAY: f64 = 24.0;
/// Short, so that the history has rotated and compressed files.
const ROTATION_INTERVAL_SECONDS: u32 = 300;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of agent processes
    #[arg(long, value_name = "N", default_value_t = 24, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,

    /// Exit after the query
    #[arg(long)]
    once: bool,
}

/// The fleet's logs, shared with the thread that appends to them.
struct DemoLogs {
    fleet: Fleet,
    directory: PathBuf,
    history_end: Micros,
    is_stopped: AtomicBool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let mut stop_signal = pin!(host::watch_stop_signals()?);
    host::raise_descriptor_limit()?;
    let directory = tempfile::Builder::new().prefix("insitu-demo-").tempdir()?;
    eprintln!(
        "Writing {HISTORY_MINUTES} minutes of logs for {} nodes to {}",
        arguments.nodes,
        directory.path().display()
    );
    let logs = Arc::new(DemoLogs::write_history(
        arguments.nodes,
        directory.path().join("logs"),
    )?);
    let mut writer = logs.clone().start_live_writer();
    let state_directory = directory.path().join("state");
    let result = tokio::select! {
        result = run_cluster(&logs.directory, &state_directory, arguments.once) => result,
        () = &mut stop_signal => Ok(ExitStatus::Complete),
        result = &mut writer => return result?.map(|()| ExitStatus::Failure).context("the log writer failed"),
    };
    // The writer must end before the directory is removed, or a rotation could create a file in it again.
    logs.is_stopped.store(true, Ordering::Relaxed);
    writer.await??;
    result
}

impl DemoLogs {
    fn write_history(node_count: u16, directory: PathBuf) -> anyhow::Result<DemoLogs> {
        let history_end = get_current_time() / SECOND * SECOND;
        let fleet = Fleet::new(FleetConfig {
            node_count: node_count.into(),
            gigabytes_per_day: FLEET_GIGABYTES_PER_DAY / f64::from(node_count),
            incident_start: Some(history_end - INCIDENT_AGE),
            ..FleetConfig::default()
        })?;
        let logs = DemoLogs {
            fleet,
            directory,
            history_end,
            is_stopped: AtomicBool::new(false),
        };
        logs.create_writer()
            .write_history(history_end - HISTORY_MINUTES * 60 * SECOND..history_end)?;
        // On a real server, the agent and the log writers read the same skewed clock.
        for node in &logs.fleet.nodes {
            let settings = format!(
                "simulated_clock_offset = \"{}ms\"\n",
                node.clock_offset as f64 / 1e3
            );
            std::fs::write(
                logs.directory
                    .join(&node.name)
                    .join(NODE_SETTINGS_FILE_NAME),
                settings,
            )?;
        }
        Ok(logs)
    }

    fn create_writer(&self) -> LogWriter<'_> {
        let rotation = Rotation {
            interval_seconds: ROTATION_INTERVAL_SECONDS,
            ..Rotation::default()
        };
        LogWriter {
            rotation,
            ..LogWriter::new(&self.fleet, &self.directory)
        }
    }

    fn start_live_writer(self: Arc<Self>) -> JoinHandle<Result<(), GeneratorError>> {
        tokio::task::spawn_blocking(move || {
            self.create_writer()
                .write_live(self.history_end, &self.is_stopped)
        })
    }
}

async fn run_cluster(
    logs_directory: &Path,
    state_directory: &Path,
    is_once: bool,
) -> anyhow::Result<ExitStatus> {
    let cluster = LocalCluster::start(logs_directory, state_directory).await?;
    eprintln!(
        "Started {} agent processes, each reading its own node's logs\n",
        cluster.get_node_count()
    );
    let exit_status = run_flagship(&cluster.client_config).await?;
    if is_once {
        return Ok(exit_status);
    }
    let client = load_client(Some(&cluster.client_config))?;
    let server = Server::bind(ServerConfig::default(), client).await?;
    writeln!(stdout(), "\nWeb UI: {}", server.get_url())?;
    writeln!(
        stdout(),
        "To query from another terminal:\n  export INSITU_CONFIG={}",
        cluster.client_config.display()
    )?;
    writeln!(
        stdout(),
        "The logs keep growing. Ctrl-C stops the agents and removes all files."
    )?;
    server.run().await?;
    Ok(ExitStatus::Complete)
}

/// Runs the command that it prints, as a process of its own like a user's.
async fn run_flagship(client_config: &Path) -> anyhow::Result<ExitStatus> {
    let flags = "--since 10m --limit 2";
    writeln!(stdout(), "$ insitu traces {flags} '{FLAGSHIP_PATTERN}'\n")?;
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    command
        .arg("traces")
        .args(flags.split(' '))
        .arg(FLAGSHIP_PATTERN)
        .env("INSITU_CONFIG", client_config);
    let status = command.kill_on_drop(true).status().await?;
    let is_actual = |expected: &ExitStatus| status.code() == Some(*expected as i32);
    match [ExitStatus::Complete, ExitStatus::Partial]
        .into_iter()
        .find(is_actual)
    {
        Some(exit_status) => Ok(exit_status),
        None => bail!("the query ended with {status}"),
    }
}
