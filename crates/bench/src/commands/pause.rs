//! `insitu-bench pause`: stops and continues a process on a schedule.

use anyhow::{Context, Result, ensure};
use insitu_query::Micros;
use insitu_query::time::parse_duration;
use rustix::process::{Pid, Signal, kill_process};
use std::thread::sleep;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Arguments {
    /// An agent or, to hang a disk, the FUSE process that serves its logs
    #[arg(long, value_name = "PID", value_parser = clap::value_parser!(i32).range(2..))]
    pid: i32,
    /// The length of each pause
    #[arg(long, value_name = "D", default_value = "20s", value_parser = parse_duration)]
    length: Micros,
    /// The time from the start of one pause to that of the next
    #[arg(long, value_name = "D", default_value = "30s", value_parser = parse_duration)]
    interval: Micros,
    /// The number of pauses. The process runs again after the last
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u32,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        pid,
        length,
        interval,
        count,
    } = arguments;
    ensure!(
        (0..=interval).contains(&length) || count == 1,
        "--length must be at most --interval"
    );
    let send_signal = |signal| {
        kill_process(Pid::from_raw(pid).expect("--pid is positive"), signal)
            .with_context(|| format!("cannot signal process {pid}"))
    };
    for index in 0..count {
        if index > 0 {
            sleep(Duration::from_micros((interval - length) as u64));
        }
        send_signal(Signal::STOP)?;
        sleep(Duration::from_micros(length as u64));
        send_signal(Signal::CONT)?;
    }
    Ok(())
}
