//! A small random cluster's logs, which can be written in stages while agents run.

use super::links::RequestIds;
use super::render::{LoggedEvent, Logger};
use super::{GRID, choose};
use crate::reference::{Reference, WrittenEvent, WrittenFile, WrittenNode};
use crate::rotation::{RotatingLog, Scheme};
use crate::time::{HOUR, MINUTE, Micros, SECOND};
use anyhow::Result;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::Write;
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
const MESSAGES: [&str; 15] = [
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
    "@支付失败#次timeout",
    "注文#の支払いに失敗",
    "Gro\u{308}ße # in İzmir",
];
pub(super) const NAMES: [&str; 6] = ["alice", "Bob", "ÉLODIE", "timeout", "a1b2c3d4e5f6", "error"];

pub struct RandomLogs {
    pub node_names: Vec<String>,
    pub trace_ids: Vec<String>,
    /// The request IDs and the 64-bit trace IDs of linked logs.
    pub(super) linked_ids: Vec<String>,
    pub(super) order_ids: Vec<String>,
    /// The range in which traces start.
    pub window: Range<Micros>,
    streams: Vec<Stream>,
}

struct Stream {
    node: String,
    region: &'static str,
    log: RotatingLog,
    logger: Logger,
    service: &'static str,
    /// The longest delay between an event's timestamp and its write, which puts timestamps out of order.
    max_delay: Micros,
    /// The processes that append to the file. All but the first flush their lines once a second.
    writer_count: usize,
    /// How long after a rotation all writers but the first still append to the renamed file.
    reopen_delay: Micros,
    /// By the time of the write. An event has its writer's index, and `None` is a rotation.
    pending: VecDeque<(Micros, Option<(usize, LoggedEvent)>)>,
    /// Oldest first, each with the epoch seconds of its rotation.
    rotated_files: Vec<(i64, Vec<WrittenEvent>)>,
    live_events: Vec<WrittenEvent>,
}

impl RandomLogs {
    /// Creates the nodes' directories with empty log files.
    pub fn create(rng: &mut StdRng, directory: &Path) -> Result<RandomLogs> {
        RandomLogs::draw(rng, directory, false)
    }

    /// The same with request IDs, 64-bit IDs, lines of several traces, and chains of jobs.
    pub fn create_linked(rng: &mut StdRng, directory: &Path) -> Result<RandomLogs> {
        RandomLogs::draw(rng, directory, true)
    }

    /// Logs whose first node also has two handlers, which write some events to files whose names differ only in a number.
    pub fn create_with_handlers(rng: &mut StdRng, directory: &Path) -> Result<RandomLogs> {
        let mut logs = RandomLogs::create(rng, directory)?;
        let first = logs.streams.remove(0);
        let is_copied = |entry: &(Micros, Option<_>)| entry.1.is_some() && rng.random_bool(0.7);
        let mut copied = first.pending.clone();
        copied.retain(is_copied);
        for (service, pending) in [("s3-sink", first.pending), ("s4-sink", copied)] {
            let path = directory.join(&first.node).join(format!("{service}.log"));
            let handler = Stream {
                node: first.node.clone(),
                log: RotatingLog::open(path, Scheme::Numbered)?,
                logger: choose(rng, &[Logger::Pino, Logger::Logrus]),
                service,
                pending,
                rotated_files: Vec::new(),
                live_events: Vec::new(),
                ..first
            };
            logs.streams.insert(0, handler);
        }
        Ok(logs)
    }

    fn draw(rng: &mut StdRng, directory: &Path, is_linked: bool) -> Result<RandomLogs> {
        let mut logs = RandomLogs {
            node_names: (1..=choose(rng, &[1, 2, 3, 5, 8, 12]))
                .map(|number| format!("host-{number}"))
                .collect(),
            trace_ids: Vec::new(),
            linked_ids: Vec::new(),
            order_ids: Vec::new(),
            window: START..START + choose(rng, &[2 * MINUTE, 10 * MINUTE, 3 * HOUR]),
            streams: Vec::new(),
        };
        for node in logs.node_names.clone() {
            logs.add_node(rng, &node, &directory.join(&node))?;
        }
        let mut previous = None;
        for _ in 0..choose(rng, &[40, 400, 2_000]) {
            let trace_id = format!("{:032x}", rng.random::<u128>());
            let start = rng.random_range(logs.window.clone()) / GRID * GRID;
            let request =
                is_linked.then(|| RequestIds::draw(rng, &trace_id, start, previous.as_ref()));
            logs.add_trace(rng, trace_id, start, request.as_ref());
            if let Some(request) = &request {
                logs.add_linked_events(rng, request, previous.as_ref());
            }
            previous = request;
        }
        for stream in &mut logs.streams {
            stream
                .pending
                .make_contiguous()
                .sort_by_key(|(write_time, _)| *write_time);
        }
        Ok(logs)
    }

    fn add_node(&mut self, rng: &mut StdRng, node: &str, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        let region = choose(rng, &["eu-west", "us-east"]);
        let config =
            format!("[labels]\nregion = \"{region}\"\n\n[[source]]\npaths = [\"*.log\"]\n");
        fs::write(directory.join("insitu.toml"), config)?;
        let stream_count = rng.random_range(1..=3);
        for service in SERVICES.sample(rng, stream_count).collect::<Vec<_>>() {
            let file_count = rng.random_range(1..=5);
            let interval = (self.window.end - self.window.start) / file_count;
            let scheme = choose(rng, &Scheme::ALL);
            self.streams.push(Stream {
                node: node.into(),
                region,
                rotated_files: Vec::new(),
                live_events: Vec::new(),
                log: RotatingLog::open(directory.join(format!("{service}.log")), scheme)?,
                logger: choose(rng, &Logger::ALL),
                service,
                max_delay: choose(rng, &[0, 0, 2 * SECOND]),
                writer_count: choose(rng, &[1, 1, 3]),
                // The other schemes leave no uncompressed, renamed file.
                reopen_delay: if scheme == Scheme::Numbered {
                    choose(rng, &[0, 5 * SECOND])
                } else {
                    0
                },
                pending: (1..file_count)
                    .map(|index| (START + index * interval, None))
                    .collect(),
            });
        }
        Ok(())
    }

    /// Adds a tree of spans whose clocks disagree, and a few events without a trace.
    fn add_trace(
        &mut self,
        rng: &mut StdRng,
        trace_id: String,
        start: Micros,
        request: Option<&RequestIds>,
    ) {
        let start = request.map_or(start, |request| request.start);
        let grid_steps = choose(rng, &[1, 4, 12, 12, 400]);
        let span_ids: Vec<String> = (0..rng.random_range(1..=6))
            .map(|_| format!("{:016x}", rng.random::<u64>()))
            .collect();
        for (index, span_id) in span_ids.iter().enumerate() {
            let mut ids = vec![("trace_id", json!(trace_id)), ("span_id", json!(span_id))];
            if index > 0 && rng.random_bool(0.9) {
                ids.push(("parent_span_id", json!(choose(rng, &span_ids[..index]))));
            }
            if let Some(request) = request {
                request.extend_span(rng, &mut ids);
            }
            let stream_index = self.draw_stream_index(rng);
            let writer = rng.random_range(0..self.streams[stream_index].writer_count);
            for _ in 0..rng.random_range(1..=4) {
                let time = start
                    + rng.random_range(0..grid_steps) * GRID
                    + choose(rng, &[0, 0, 0, 1, -1, 999, 1_000]);
                let ids = if rng.random_bool(0.9) {
                    ids.clone()
                } else {
                    Vec::new()
                };
                let event = draw_event(rng, time, ids);
                self.schedule_event(rng, stream_index, writer, event);
            }
        }
        self.trace_ids.push(trace_id);
    }

    /// The first streams get the most events.
    pub(super) fn draw_stream_index(&self, rng: &mut StdRng) -> usize {
        (rng.random::<f64>().powi(3) * self.streams.len() as f64) as usize
    }

    /// A few events are written twice.
    pub(super) fn schedule_event(
        &mut self,
        rng: &mut StdRng,
        stream_index: usize,
        writer: usize,
        event: LoggedEvent,
    ) {
        let stream = &mut self.streams[stream_index];
        let mut write_time = event.time + rng.random_range(0..=stream.max_delay);
        if writer > 0 {
            write_time += SECOND - write_time % SECOND;
        }
        let copy_count = if rng.random_bool(0.03) { 2 } else { 1 };
        stream.pending.extend(std::iter::repeat_n(
            (write_time, Some((writer, event))),
            copy_count,
        ));
    }

    /// Performs the writes and rotations that come before `time`.
    pub fn write_until(&mut self, time: Micros) -> Result<()> {
        for stream in &mut self.streams {
            while let Some((write_time, event)) = stream
                .pending
                .pop_front_if(|(write_time, _)| *write_time < time)
            {
                match event {
                    Some((writer, event)) => stream.append_event(writer, write_time, &event)?,
                    None => stream.rotate_file(write_time / SECOND)?,
                }
            }
        }
        Ok(())
    }

    /// What has been written so far, from the writers' own record.
    pub fn create_reference(&self) -> Result<Reference> {
        let create_node = |streams: &[Stream]| WrittenNode {
            name: streams[0].node.clone(),
            labels: [("region".into(), streams[0].region.into())].into(),
            streams: streams.iter().map(Stream::list_files).collect(),
        };
        let nodes = self.streams.chunk_by(|left, right| left.node == right.node);
        Reference::from_written(nodes.map(create_node).collect())
    }

    /// The timestamp of a random event that has been written, as logged.
    pub fn draw_event_time(&self, rng: &mut StdRng) -> Option<Micros> {
        let stream = self.streams.choose(rng)?;
        let rotated = stream.rotated_files.iter().map(|(_, events)| events);
        let events = rotated.chain([&stream.live_events]).choose(rng)?;
        // The first and the last time of a file are also the bounds of its blocks in the index.
        let times = events.iter().map(|event| event.time);
        match rng.random_range(0..4) {
            0 => times.min(),
            1 => times.max(),
            _ => times.choose(rng),
        }
    }
}

impl Stream {
    fn append_event(
        &mut self,
        writer: usize,
        write_time: Micros,
        event: &LoggedEvent,
    ) -> Result<()> {
        let (path, events) = match self.rotated_files.last_mut() {
            Some((seconds, events))
                if writer > 0 && write_time < *seconds * SECOND + self.reopen_delay =>
            {
                (self.log.get_rotated_path(*seconds, 0), events)
            }
            _ => (self.log.get_path().into(), &mut self.live_events),
        };
        let offset = events
            .last()
            .map_or(0, |last| last.offset + last.bytes.len() as u64);
        let event = self.logger.write_event(event, self.service, offset);
        File::options()
            .append(true)
            .open(path)?
            .write_all(&event.bytes)?;
        events.push(event);
        Ok(())
    }

    fn rotate_file(&mut self, epoch_seconds: i64) -> Result<()> {
        if !self.live_events.is_empty() {
            self.log.rotate(epoch_seconds)?;
            let events = std::mem::take(&mut self.live_events);
            self.rotated_files.push((epoch_seconds, events));
        }
        Ok(())
    }

    /// Oldest first.
    fn list_files(&self) -> Vec<WrittenFile> {
        let later_counts = (0..self.rotated_files.len()).rev();
        let rotated = self.rotated_files.iter().zip(later_counts).map(
            |((epoch_seconds, events), later_count)| {
                (
                    self.log.get_rotated_path(*epoch_seconds, later_count),
                    events,
                )
            },
        );
        let files = rotated.chain([(self.log.get_path().into(), &self.live_events)]);
        let create_file = |(path, events): (_, &Vec<_>)| WrittenFile {
            path,
            service: self.service.into(),
            events: events.clone(),
        };
        files.map(create_file).collect()
    }
}

pub(super) fn draw_event(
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
        (
            choose(rng, &["retry_count", "retryCount"]),
            json!(number % 4),
        ),
        (
            "took",
            json!(format!("{number}{}", choose(rng, &["ms", ".5s", "µs", ""]))),
        ),
        (
            "upstream",
            json!(choose(rng, &["200", "504, 200", "-", "404 : 600", ""])),
        ),
        (
            "tags",
            json!(choose(rng, &[&[1, 20][..], &[20, 3, 20], &[3]])),
        ),
    ];
    fields.extend(optional_fields.into_iter().filter(|_| rng.random_bool(0.4)));
    // A plain number alone would make each comparison with a duration ambiguous.
    if fields.contains(&("took", json!(number.to_string()))) {
        fields.push(("took_ms", json!(number)));
    }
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
