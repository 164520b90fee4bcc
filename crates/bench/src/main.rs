//! Benchmarks of insitu in which every answer is checked.
//!
//! The logs come from `insitu-generator`, and `model` computes each query's true answer from the generator's
//! parameters. `connection` times a query and keeps an `observation` of its answer, which is checked after
//! the timing. `dataset` generates logs, and `testbed` runs `insitu local` on them. Each benchmark is in
//! `commands`.

mod commands;
mod connection;
mod dataset;
mod model;
mod observation;
mod processes;
mod statistics;
mod system;
mod testbed;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: insitu::WatchedAllocator = insitu::WatchedAllocator;

/// Benchmarks of insitu in which every answer is checked.
#[derive(Parser)]
#[command(name = "insitu-bench")]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> anyhow::Result<()> {
    CommandLine::parse().command.run()
}
