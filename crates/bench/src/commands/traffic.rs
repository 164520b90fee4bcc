//! `insitu-bench traffic`: the kernel's side of the byte counts that queries report.

use crate::system::count_received_bytes;
use anyhow::Result;
use rustix::process::Pid;

#[derive(clap::Args)]
pub struct Arguments {
    /// The agents on this machine. Run it before and after a load, and subtract
    #[arg(value_name = "PID", required = true, value_parser = clap::value_parser!(i32).range(1..))]
    pids: Vec<i32>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let pids: Vec<Pid> = arguments
        .pids
        .into_iter()
        .filter_map(Pid::from_raw)
        .collect();
    println!("{}", count_received_bytes(&pids)?);
    Ok(())
}
