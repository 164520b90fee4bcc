//! A small random cluster's logs, which can be written in stages while agents run.

use super::render::{LoggedEvent, Logger};
use super::{GRID, choose};
use crate::rotation::{RotatingLog, Scheme};
use crate::time::{HOUR, MINUTE, Micros, SECOND};
use anyhow::Result;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::fs;
use std::ops::Range;
use std::path::Path;

/// 2026-03-01T23:59:00Z, so that the logs cross an hour and a day.
const START: Micros = 1_772_409_540 * SECOND;
pub(super) const SERVICES: [&str; 4] = ["payment", "checkout", "gateway", "pay-later"];
pub(super) const ROUTES: [&str; 4] = [
    "/v2/checkout",
    "/v2/Checkout/confirm",
    "/health",
    "/search results",
];
/// `#` stands for a number and `@` for a name.
const MESSAGES: [&str; 12] = [
    "retrying charge, attempt #",
    "Retrying after timeout of #ms",
    "not_retrying order-#",
    "connection reset by peer 10.0.0.#",
    "connection  reset",
    "request completed",
    "request completed for @",
    "timeouts exceeded in pool#",
    "user @ said \"card declined\" at C:\\temp",
    "NullPointerException in @Handler",
    "Größe # überschritten, 5µs",
    "cache miss for key #",
];
pub(super) const NAMES: [&str; 6] = ["alice", "Bob", "ÉLODIE", "timeout", "a1b2c3d4e5f6", "error"];

pub struct RandomLogs {
    pub node_names: Vec<String>,
    pub trace_ids: Vec<String>,
    /// The range in which traces start.
    pub window: Range<Micros>,
    streams: Vec<Stream>,
}

struct Stream {
    log: RotatingLog,
    logger: Logger,
    service: &'static str,
    /// The longest delay between an event's timestamp and its write, which puts timestamps out of order.
    max_delay: Micros,
    /// By the time of the write. `None` is a rotation.
    pending: VecDeque<(Micros, Option<LoggedEvent>)>,
}

impl RandomLogs {
    /// Creates the nodes' directories with empty log files.
    pub fn create(rng: &mut StdRng, directory: &Path) -> Result<RandomLogs> {
        let mut logs = RandomLogs {
            node_names: (1..=choose(rng, &[1, 2, 3, 5, 8, 12]))
                .map(|number| format!("host-{number}"))
                .collect(),
            trace_ids: Vec::new(),
            window: START..START + choose(rng, &[2 * MINUTE, 10 * MINUTE, 3 * HOUR]),
            streams: Vec::new(),
        };
        for node in logs.node_names.clone() {
            logs.add_node(rng, &directory.join(node))?;
        }
        for _ in 0..choose(rng, &[40, 400, 2_000]) {
            logs.add_trace(rng);
        }
        for stream in &mut logs.streams {
            stream
                .pending
                .make_contiguous()
                .sort_by_key(|(write_time, _)| *write_time);
        }
        Ok(logs)
    }

    fn add_node(&mut self, rng: &mut StdRng, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        let region = choose(rng, &["eu-west", "us-east"]);
        let config =
            format!("[labels]\nregion = \"{region}\"\n\n[[source]]\npaths = [\"*.log\"]\n");
        fs::write(directory.join("insitu.toml"), config)?;
        let stream_count = rng.random_range(1..=3);
        for service in SERVICES.sample(rng, stream_count).collect::<Vec<_>>() {
            let file_count = rng.random_range(1..=5);
            let interval = (self.window.end - self.window.start) / file_count;
            self.streams.push(Stream {
                log: RotatingLog::open(
                    directory.join(format!("{service}.log")),
                    choose(rng, &Scheme::ALL),
                )?,
                logger: choose(rng, &Logger::ALL),
                service,
                max_delay: choose(rng, &[0, 0, 2 * SECOND]),
                pending: (1..file_count)
                    .map(|index| (START + index * interval, None))
                    .collect(),
            });
        }
        Ok(())
    }

    /// Adds a tree of spans whose clocks disagree, and a few events without a trace.
    fn add_trace(&mut self, rng: &mut StdRng) {
        let trace_id = format!("{:032x}", rng.random::<u128>());
        let start = rng.random_range(self.window.clone()) / GRID * GRID;
        let grid_steps = choose(rng, &[1, 4, 12, 12, 400]);
        let span_ids: Vec<String> = (0..rng.random_range(1..=6))
            .map(|_| format!("{:016x}", rng.random::<u64>()))
            .collect();
        for (index, span_id) in span_ids.iter().enumerate() {
            let mut ids = vec![("trace_id", json!(trace_id)), ("span_id", json!(span_id))];
            if index > 0 && rng.random_bool(0.9) {
                ids.push(("parent_span_id", json!(choose(rng, &span_ids[..index]))));
            }
            let stream_index = rng.random_range(0..self.streams.len());
            let stream = &mut self.streams[stream_index];
            for _ in 0..rng.random_range(1..=4) {
                let time = start
                    + rng.random_range(0..grid_steps) * GRID
                    + choose(rng, &[0, 0, 0, 1, -1, 999, 1_000]);
                let ids = if rng.random_bool(0.9) {
                    ids.clone()
                } else {
                    Vec::new()
                };
                let event = (
                    time + rng.random_range(0..=stream.max_delay),
                    Some(draw_event(rng, time, ids)),
                );
                stream.pending.extend(std::iter::repeat_n(
                    event,
                    if rng.random_bool(0.03) { 2 } else { 1 },
                ));
            }
        }
        self.trace_ids.push(trace_id);
    }

    /// Performs the writes and rotations that come before `time`.
    pub fn write_until(&mut self, time: Micros) -> Result<()> {
        for stream in &mut self.streams {
            while let Some((write_time, event)) = stream
                .pending
                .pop_front_if(|(write_time, _)| *write_time < time)
            {
                match event {
                    Some(event) => stream
                        .log
                        .append(&stream.logger.render(&event, stream.service))?,
                    None => stream.log.rotate(write_time / SECOND)?,
                }
            }
        }
        Ok(())
    }
}

fn draw_event(
    rng: &mut StdRng,
    time: Micros,
    mut fields: Vec<(&'static str, Value)>,
) -> LoggedEvent {
    let number_limit = choose(rng, &[4, 300, 100_000]);
    let number = rng.random_range(0..number_limit);
    let message = choose(rng, &MESSAGES)
        .replace('#', &number.to_string())
        .replace('@', choose(rng, &NAMES));
    let optional_fields = [
        (
            "status",
            choose(
                rng,
                &[
                    json!(200),
                    json!(200.0),
                    json!(404),
                    json!(500),
                    json!("503"),
                    json!("none"),
                ],
            ),
        ),
        (
            "duration_ms",
            choose(
                rng,
                &[json!(number), json!(f64::from(number) / 8.0), json!(-1)],
            ),
        ),
        ("route", json!(choose(rng, &ROUTES))),
        ("user", json!(choose(rng, &NAMES))),
        ("http.method", json!(choose(rng, &["GET", "POST"]))),
        ("order", json!(format!("o-{number}"))),
    ];
    fields.extend(optional_fields.into_iter().filter(|_| rng.random_bool(0.4)));
    if rng.random_bool(0.03) {
        fields.push(("region", json!("ap-south")));
    }
    LoggedEvent {
        time,
        level: rng.random_range(0..4),
        message,
        fields,
        has_stack_trace: rng.random_bool(0.05),
    }
}
