//! `insitu mcp`: the query commands as an assistant's tools.

use super::serve::start_client;
use crate::ExitStatus;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The client config, whose credential every query uses [default: $INSITU_CONFIG, or the user's]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,

    /// Query the events of a result that was saved with --output ndjson, without a cluster
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let client = start_client(arguments.config, arguments.from.as_deref())?;
    insitu_server::serve_mcp(client).await?;
    Ok(ExitStatus::Complete)
}
