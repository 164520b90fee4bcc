//! One node's application: it writes its share of the schedule in real time, and rotates its logs.

use super::journal::{Journal, TickState};
use super::schedule::{Event, LOG_NAMES, MAX_TRACE_DURATION, Schedule, TICK};
use crate::rotation::{RotatingLog, Scheme};
use crate::time::{Micros, SECOND, get_current_time, parse_duration, sleep_until};
use anyhow::Result;
use std::collections::BTreeMap;
use std::path::PathBuf;

#[derive(Clone, Debug, clap::Args)]
pub struct WriterOptions {
    /// The node's index, from 0.
    #[arg(long)]
    pub node: u32,
    /// The node's log directory.
    #[arg(long)]
    pub logs: PathBuf,
    /// Where to write NODE.journal.
    #[arg(long)]
    pub journals: PathBuf,
    #[arg(long, value_parser = parse_duration, default_value = "30s")]
    pub rotation_interval: Micros,
    /// The machine's clock has been shifted by the node's `clock-offset`. Otherwise it shows true time.
    #[arg(long)]
    pub system_clock_is_offset: bool,
}

/// Returns at the end of the schedule. After a restart it skips the events that fell due in between, so that
/// a file that lost its tail regrows with other content.
pub fn run_writer(schedule: &Schedule, options: &WriterOptions) -> Result<()> {
    let node = options.node;
    let clock_offset = if options.system_clock_is_offset {
        schedule.get_clock_offset(node)
    } else {
        0
    };
    std::fs::create_dir_all(&options.logs)?;
    let journal = Journal::open(
        &Journal::get_path(&options.journals, node),
        schedule.get_tick_count(),
    )?;
    let open_log = |index: usize| {
        RotatingLog::open(
            options.logs.join(LOG_NAMES[index]),
            Scheme::ALL[(node as usize + index) % 3],
        )
    };
    let mut logs = [open_log(0)?, open_log(1)?];
    let ticks_per_rotation = (options.rotation_interval / TICK).max(SECOND / TICK) as usize;

    let first_tick = schedule.get_tick(get_current_time() - clock_offset);
    let mut next_trace =
        schedule.get_first_trace(schedule.get_tick_end(first_tick) - TICK - MAX_TRACE_DURATION);
    let mut pending: BTreeMap<usize, Vec<Event>> = BTreeMap::new();
    for tick in first_tick..schedule.get_tick_count() {
        let tick_end = schedule.get_tick_end(tick);
        let traces = next_trace..schedule.get_first_trace(tick_end);
        next_trace = traces.end;
        for event in traces
            .flat_map(|trace| schedule.get_trace(trace))
            .filter(|event| event.node == node)
        {
            pending
                .entry(schedule.get_tick(event.true_time))
                .or_default()
                .push(event);
        }
        let batches = render_batches(schedule, pending.remove(&tick).unwrap_or_default());
        sleep_until(tick_end + clock_offset);
        // A full disk drops the tick, as it would drop an application's lines.
        if logs
            .iter()
            .zip(&batches)
            .all(|(log, batch)| log.reserve(batch.len()).is_ok())
        {
            journal.set_state(tick, TickState::Attempted)?;
            for (log, batch) in logs
                .iter_mut()
                .zip(&batches)
                .filter(|(_, batch)| !batch.is_empty())
            {
                log.append(batch.as_bytes())?;
                log.sync()?;
            }
            journal.set_state(
                tick,
                TickState::Synced {
                    lag: get_current_time() - clock_offset - tick_end,
                },
            )?;
        }
        for (index, log) in logs.iter_mut().enumerate() {
            let is_due = (tick + 7 * node as usize + 13 * index).is_multiple_of(ticks_per_rotation);
            if is_due && let Err(error) = log.rotate(tick_end / SECOND) {
                eprintln!("node {node}: rotation failed at tick {tick}: {error}");
            }
        }
    }
    Ok(())
}

/// The bytes for each of the node's two streams.
fn render_batches(schedule: &Schedule, mut events: Vec<Event>) -> [String; 2] {
    events.sort_by_key(|event| (event.true_time, event.number));
    let mut batches = [String::new(), String::new()];
    for event in events {
        let batch = &mut batches[event.get_log_index()];
        batch.extend(schedule.render_line(&event).text);
        batch.push('\n');
    }
    batches
}
