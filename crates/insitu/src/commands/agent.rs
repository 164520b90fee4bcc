//! `insitu agent`: the daemon on each server.

use crate::ExitStatus;
use crate::agent::{PoolNode, run_daemon};
use crate::config::{Address, Name};
use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The agent's config file
    #[arg(long, value_name = "FILE", required_unless_present = "join_token_file")]
    config: Option<PathBuf>,

    /// Join a pool with the line of `insitu pool token` in this file, and take the pool's settings
    #[arg(long, value_name = "FILE", conflicts_with = "config", requires_all = ["name", "address", "state_directory"])]
    join_token_file: Option<PathBuf>,

    /// The pod's token for audience "insitu", which a pool with a `service_account` needs too
    #[arg(long, value_name = "FILE", conflicts_with = "config")]
    service_account_token_file: Option<PathBuf>,

    /// The name of this node of a pool
    #[arg(long, conflicts_with = "config")]
    name: Option<Name>,

    /// Where other nodes and clients reach this node of a pool
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "config", value_parser = |text: &str| Address::try_from(text.to_owned()))]
    address: Option<Address>,

    /// Where this node of a pool keeps its credential, its settings and its index
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    state_directory: Option<PathBuf>,

    /// Replaces the pool's `log_directory`
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    log_directory: Option<PathBuf>,

    /// Sets the pool's `kubernetes.kept_pod_logs`
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    kept_pod_logs: Option<PathBuf>,

    /// Run as a child of `insitu local`: take the listening socket from stdin, and die with this process
    #[arg(long, value_name = "PID", hide = true)]
    parent: Option<i32>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let socket = arguments.parent.map(attach_to_parent).transpose()?;
    let (config_path, pool_setup) = match arguments {
        Arguments {
            join_token_file: Some(token_path),
            name: Some(name),
            address: Some(address),
            state_directory: Some(state_directory),
            log_directory,
            service_account_token_file,
            kept_pod_logs,
            ..
        } => {
            let node = PoolNode {
                token_path,
                service_account_token_path: service_account_token_file,
                name,
                address,
                state_directory,
                log_directory,
                kept_pod_logs,
            };
            let (config_path, setup) = super::block_on(node.prepare())?;
            (config_path, Some(setup))
        }
        Arguments { config, .. } => (config.context("--config is missing")?, None),
    };
    run_daemon(&config_path, socket, pool_setup, || {
        // Whoever started the agent need not read its stdout.
        let _ = writeln!(std::io::stdout(), "ready");
    })?;
    Ok(ExitStatus::Complete)
}

fn attach_to_parent(parent_id: i32) -> anyhow::Result<TcpListener> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(
        Pid::as_raw(getppid()) == parent_id,
        "the parent process {parent_id} has ended"
    );
    Ok(std::io::stdin().as_fd().try_clone_to_owned()?.into())
}
