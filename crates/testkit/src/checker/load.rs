//! Concurrent users who send random requests and record every answer.

use super::{Record, Request, Schedule};
use crate::Client;
use crate::time::{MINUTE, Micros, SECOND, get_current_time, parse_duration, sleep_until};
use anyhow::Result;
use rand::prelude::*;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::mpsc;

const COMPRESSION_LEVEL: i32 = 7;
const BURST_DURATION: Micros = 2 * SECOND;

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// The file to write.
    #[arg(long)]
    pub records: PathBuf,
    #[arg(long, default_value_t = 6)]
    pub user_count: u64,
    /// Further users, who send requests without a pause for the first 2 s of each minute.
    #[arg(long, default_value_t = 0)]
    pub burst_user_count: u64,
    /// The shortest time between the starts of one user's requests.
    #[arg(long, value_parser = parse_duration, default_value = "500ms")]
    pub interval: Micros,
    /// Asks for every revision in two of three requests.
    #[arg(long)]
    pub revisions: bool,
}

/// Returns at the end of the schedule. This machine's clock must show true time.
pub fn run_load(schedule: &Schedule, client: &Client, options: &LoadOptions) -> Result<()> {
    let mut output = zstd::Encoder::new(File::create(&options.records)?, COMPRESSION_LEVEL)?;
    writeln!(output, "{}", serde_json::to_string(schedule)?)?;
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(16);
        for user in 0..options.user_count + options.burst_user_count {
            let sender = sender.clone();
            scope.spawn(move || run_user(schedule, client, options, user, &sender));
        }
        drop(sender);
        for record in receiver {
            writeln!(output, "{}", serde_json::to_string(&record)?)?;
            output.flush()?;
        }
        output.finish()?;
        Ok(())
    })
}

fn run_user(
    schedule: &Schedule,
    client: &Client,
    options: &LoadOptions,
    user: u64,
    records: &mpsc::SyncSender<Record>,
) {
    let rng = &mut StdRng::seed_from_u64(schedule.seed << 16 | user);
    sleep_until(schedule.start + rng.random_range(0..=options.interval));
    while get_current_time() < schedule.start + schedule.duration {
        let start = get_current_time();
        let mut request = Request::draw(rng, schedule, start);
        request.revisions = options.revisions && rng.random_ratio(2, 3);
        let output = client.run(&request.to_query(schedule).to_ndjson_arguments());
        let period = start..get_current_time();
        if records
            .send(Record::new(
                schedule,
                request,
                period,
                output.and_then(|output| output.parse_answer()),
            ))
            .is_err()
        {
            return;
        }
        let elapsed = get_current_time() - schedule.start;
        if user < options.user_count {
            sleep_until(start + options.interval);
        } else if elapsed % MINUTE > BURST_DURATION {
            sleep_until(schedule.start + schedule.duration.min((elapsed / MINUTE + 1) * MINUTE));
        }
    }
}
