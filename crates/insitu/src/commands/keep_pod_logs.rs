//! `insitu keep-pod-logs`: the chart's sidecar. It needs no credential and no network.

use crate::kubernetes::{Budget, KeptLogs};
use crate::{ExitStatus, host};
use anyhow::Context;
use bytesize::ByteSize;
use insitu_query::Micros;
use insitu_query::time::{get_current_time, parse_duration};
use std::path::PathBuf;
use std::time::Duration;

/// The kubelet rotates a log at most every 10 s by default, and deletes it some seconds after its last line.
const SYNCHRONIZATION_PERIOD: Duration = Duration::from_millis(500);
/// The synchronizations for each check of the budget, which reads the size of every kept file.
const BUDGET_CHECK_INTERVAL: u64 = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// The kubelet's directory, whose parent must be writable and on the same mount
    #[arg(default_value = "/var/log/pods")]
    directory: PathBuf,

    /// How long a log is kept after the kubelet has deleted it
    #[arg(long, value_name = "D", default_value = "1d", value_parser = parse_duration)]
    max_age: Micros,

    /// Of all kept logs
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    max_size: ByteSize,

    /// Kept logs are deleted while less of the disk is free. Keep it above the kubelet's eviction thresholds
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u8).range(..=100))]
    min_free_percent: u8,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let mut stop_signal = std::pin::pin!(host::watch_stop_signals()?);
    let logs = KeptLogs::new(std::path::absolute(&arguments.directory)?);
    let budget = Budget {
        max_age: arguments.max_age,
        max_bytes: arguments.max_size.as_u64(),
        min_free_percent: arguments.min_free_percent,
    };
    let mut printed_error = String::new();
    for round in 0u64.. {
        // First, since a new link needs space.
        let budget_result = match round % BUDGET_CHECK_INTERVAL {
            0 => logs.enforce_budget(&budget, get_current_time()),
            _ => Ok(()),
        };
        let result = (logs.synchronize_links().and(budget_result))
            .with_context(|| format!("cannot keep the logs of {}", arguments.directory.display()));
        match result {
            // A wrong setup must show in the pod's status.
            Err(error) if round == 0 => return Err(error),
            Err(error) if format!("{error:#}") != printed_error => {
                printed_error = format!("{error:#}");
                eprintln!("warning: {printed_error}");
            }
            _ => {}
        }
        if (tokio::time::timeout(SYNCHRONIZATION_PERIOD, &mut stop_signal).await).is_ok() {
            break;
        }
    }
    Ok(ExitStatus::Complete)
}
