//! `insitu agent`: the daemon on each server.

use crate::ExitStatus;
use crate::agent::run_daemon;
use anyhow::ensure;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// The agent's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// Run as a child of `insitu local`: take the listening socket from stdin, and die with this process
    #[arg(long, value_name = "PID", hide = true)]
    parent: Option<i32>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let socket = arguments.parent.map(attach_to_parent).transpose()?;
    run_daemon(&arguments.config, socket, || {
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
