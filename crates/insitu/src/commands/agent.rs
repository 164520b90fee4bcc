//! `insitu agent`: the daemon on each server.

use crate::ExitStatus;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The agent's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    todo!("{}", arguments.config.display())
}
