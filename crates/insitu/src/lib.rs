//! The commands, config files and output of the `insitu` binary.
//!
//! [`run_command_line`] parses the arguments and runs one module of `commands`. [`config`] reads the agent's
//! and the client's config files. [`load_client`] turns a client config into a client of the cluster, for the
//! commands, the tests and the benchmarks alike. `agent` assembles the daemon, `deployment` maintains the operator's
//! directory of keys and configs, `fleet` compares it with the running agents, and `local_cluster` runs such a
//! deployment on one machine.

mod agent;
mod allocator;
mod commands;
pub mod config;
mod deployment;
mod exit_status;
mod fleet;
mod host;
mod inventory_sample;
mod kubernetes;
mod local_cluster;
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
mod name_service;
mod negations;
mod output;
mod registrars;
mod registry_client;
mod saved_cluster;

use clap::{CommandFactory, Parser};

pub use allocator::WatchedAllocator;
pub use config::load_client;
pub use exit_status::ExitStatus;
pub use host::list_cores;

/// Searches logs on the servers where they are written.
#[derive(Parser)]
#[command(name = "insitu", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

/// Runs the command in the process's arguments, and prints its error on stderr if it fails.
pub fn run_command_line() -> ExitStatus {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    name_service::select_built_in_modules();
    #[cfg(target_env = "gnu")]
    allocator::set_mmap_threshold();
    let arguments =
        negations::protect_negations(std::env::args_os().collect(), CommandLine::command);
    CommandLine::parse_from(arguments)
        .command
        .run()
        .unwrap_or_else(|error| {
            output::print_error(&format_args!("{error:#}"));
            ExitStatus::Failure
        })
}
