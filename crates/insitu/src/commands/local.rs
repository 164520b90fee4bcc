//! `insitu local`: a real cluster on this machine.

use crate::local_cluster::LocalCluster;
use crate::{ExitStatus, host};
use std::io::Write;
use std::path::PathBuf;
use std::pin::pin;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory with one subdirectory of logs for each node. It is only read
    #[arg(long, value_name = "DIR")]
    logs: PathBuf,

    /// Where to keep the credentials, configs and indexes. A second start reuses them
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let mut stop_signal = pin!(host::watch_stop_signals()?);
    let cluster = tokio::select! {
        cluster = LocalCluster::start(&arguments.logs, &arguments.state) => cluster?,
        () = &mut stop_signal => return Ok(ExitStatus::Complete),
    };
    let (node_count, config) = (cluster.get_node_count(), cluster.client_config.display());
    writeln!(
        std::io::stdout(),
        "ready: {node_count} agents; query with --config {config}"
    )?;
    stop_signal.await;
    Ok(ExitStatus::Complete)
}
