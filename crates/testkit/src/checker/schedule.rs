//! Every event of a run, as a pure function of the seed.

use crate::answer::Line;
use crate::time::{MILLISECOND, Micros, SECOND, format_time, parse_duration, parse_time};
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Writers append once per tick.
pub const TICK: Micros = 100 * MILLISECOND;
pub const MAX_TRACE_DURATION: Micros = 8 * SECOND;
pub const MAX_EVENTS_PER_TRACE: u64 = 100;
/// The files of each node's two streams.
pub const LOG_NAMES: [&str; 2] = ["app.log", "worker.log"];
/// Two nodes' clocks differ by at most twice this, which is the default skew bound.
const MAX_CLOCK_OFFSET: Micros = 250 * MILLISECOND;
const REQUEST_ID_BIT: u64 = 1 << 63;

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Schedule {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// When the writers and the load start, in RFC 3339.
    #[arg(long, value_parser = parse_time)]
    pub start: Micros,
    #[arg(long, value_parser = parse_duration)]
    pub duration: Micros,
    #[arg(long)]
    pub node_count: u32,
    /// In the whole cluster. A trace has about 8 events.
    #[arg(long, default_value_t = 500)]
    pub traces_per_second: i64,
    /// Adds lines that only a request ID or a task ID ties to their trace, and lines of two traces.
    #[arg(long)]
    pub linked_ids: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Received,
    Validated,
    Retrying,
    Failed,
    Completed,
    /// The only kind in a node's second stream, which is logfmt with whole seconds.
    Work,
    /// Has only the request ID, which `Received` has beside the trace ID.
    Proxied,
    /// Has only the task ID, which `Validated` has beside the trace ID.
    Executed,
    /// Also has the ID of the trace before its own.
    Settled,
}

#[derive(Clone, Copy, Debug)]
pub struct Event {
    /// The trace's number times [`MAX_EVENTS_PER_TRACE`], plus the event's index.
    pub number: u64,
    pub kind: Kind,
    pub node: u32,
    /// 0 for none.
    pub span: u32,
    /// 0 for the root.
    pub parent_span: u32,
    pub true_time: Micros,
    /// Unique in the stream, and ascending in file order.
    pub position: u64,
    /// The timestamp in the log.
    pub time: Micros,
}

impl Event {
    pub fn get_trace_number(&self) -> u64 {
        self.number / MAX_EVENTS_PER_TRACE
    }

    /// An index into [`LOG_NAMES`].
    pub fn get_log_index(&self) -> usize {
        usize::from(self.kind == Kind::Work)
    }

    pub fn get_resolution(&self) -> Micros {
        if self.kind == Kind::Work { SECOND } else { 1 }
    }

    /// Unique in the cluster.
    pub fn get_stream(&self) -> u32 {
        2 * self.node + self.get_log_index() as u32
    }
}

impl Schedule {
    pub fn get_node_name(node: u32) -> String {
        format!("host-{node}")
    }

    /// The node's clock minus true time, in whole milliseconds.
    pub fn get_clock_offset(&self, node: u32) -> Micros {
        let hash = xxh3_64_with_seed(&node.to_le_bytes(), self.seed);
        (hash % (2 * MAX_CLOCK_OFFSET / MILLISECOND + 1) as u64) as Micros * MILLISECOND
            - MAX_CLOCK_OFFSET
    }

    pub fn get_tick_count(&self) -> usize {
        (self.duration / TICK) as usize
    }

    pub fn get_tick(&self, true_time: Micros) -> usize {
        ((true_time - self.start).max(0) / TICK) as usize
    }

    pub fn get_tick_end(&self, tick: usize) -> Micros {
        self.start + (tick as Micros + 1) * TICK
    }

    /// The number of the first trace that starts at or after `true_time`.
    pub fn get_first_trace(&self, true_time: Micros) -> u64 {
        (((true_time - self.start).clamp(0, self.duration) * self.traces_per_second) as u64)
            .div_ceil(SECOND as u64)
    }

    /// Includes every trace that has a timestamp in `window`.
    pub fn get_traces_near(&self, window: &Range<Micros>) -> Range<u64> {
        self.get_first_trace(window.start - MAX_TRACE_DURATION - SECOND)
            ..self.get_first_trace(window.end + 2 * SECOND)
    }

    pub fn get_trace_id(&self, trace: u64) -> String {
        format!(
            "{:016x}{trace:016x}",
            xxh3_64_with_seed(&trace.to_le_bytes(), self.seed)
        )
    }

    /// Every seventh trace is a retry, with the request ID of the one before it.
    pub fn get_request_id(&self, trace: u64) -> String {
        self.get_trace_id(REQUEST_ID_BIT | (trace - u64::from(trace % 7 == 1)))
    }

    /// The number of the first trace with the trace ID or request ID `id`.
    pub fn parse_id(&self, id: &str) -> Option<u64> {
        let number = u64::from_str_radix(id.get(16..)?, 16).ok()?;
        (self.get_trace_id(number) == id).then_some(number & !REQUEST_ID_BIT)
    }

    /// The IDs that `event` logs, each with its field.
    pub fn list_ids(&self, event: &Event) -> Vec<(&'static str, String)> {
        let trace = event.get_trace_number();
        let trace_id = ("trace_id", self.get_trace_id(trace));
        let get_request_id = || ("request_id", self.get_request_id(trace));
        let get_task_id = || ("task_id", format!("task{trace}"));
        match event.kind {
            Kind::Received if self.linked_ids => vec![trace_id, get_request_id()],
            Kind::Validated if self.linked_ids => vec![trace_id, get_task_id()],
            Kind::Proxied => vec![get_request_id()],
            Kind::Executed => vec![get_task_id()],
            Kind::Settled => vec![trace_id, ("trace_id", self.get_trace_id(trace - 1))],
            _ => vec![trace_id],
        }
    }

    /// A checkout with payment retries on several nodes. Some fail just after the last retry and some just
    /// before it, by less than the clocks differ.
    pub fn get_trace(&self, trace: u64) -> Vec<Event> {
        let rng = &mut SmallRng::seed_from_u64(xxh3_64_with_seed(&trace.to_le_bytes(), !self.seed));
        let mut draw = |choices: &[Micros]| choices[rng.random_range(0..choices.len())];
        // Kind, span, parent span and milliseconds since the start.
        let mut steps = vec![(Kind::Received, 1, 0, 0), (Kind::Validated, 2, 1, 3)];
        let (mut span, mut elapsed) = (2, 250);
        for _ in 0..draw(&[0, 0, 0, 0, 0, 0, 1, 2, 2, 3]) {
            (span, elapsed) = (span + 1, elapsed + draw(&[20, 300, 1_200, 1_800, 2_200]));
            steps.push((Kind::Retrying, span, 2, elapsed));
        }
        if span > 2 && draw(&[0, 1]) == 1 {
            steps.push((Kind::Failed, 2, 1, elapsed + draw(&[10, 40, 200, -200])));
        }
        for _ in 0..if trace.is_multiple_of(101) {
            40
        } else {
            draw(&[0, 1, 2, 3])
        } {
            let (parent, start) = (draw(&[2, span]), draw(&[5, 100, elapsed]));
            span += 1;
            steps.extend([
                (Kind::Work, span, parent, start),
                (Kind::Work, span, parent, start + 90),
            ]);
        }
        if !trace.is_multiple_of(23) {
            steps.push((Kind::Completed, 1, 0, elapsed + 210));
        }
        if self.linked_ids {
            steps.extend([
                (Kind::Proxied, 0, 0, elapsed + 215),
                (Kind::Executed, 0, 0, elapsed + 400),
            ]);
            steps.extend((trace % 11 == 1).then_some((Kind::Settled, 0, 0, elapsed + 300)));
        }
        let nodes: Vec<u32> = (0..=span)
            .map(|_| rng.random_range(0..self.node_count))
            .collect();
        let start = self.start + trace as Micros * SECOND / self.traces_per_second;
        let create_event =
            |((kind, span, parent_span, elapsed), index): ((Kind, i64, i64, Micros), u64)| {
                let node = nodes[span as usize];
                let true_time = start + elapsed * MILLISECOND + index as Micros;
                let time = true_time + self.get_clock_offset(node);
                Event {
                    number: trace * MAX_EVENTS_PER_TRACE + index,
                    kind,
                    node,
                    span: span as u32,
                    parent_span: parent_span as u32,
                    true_time,
                    // Events with one time are written in the order of their traces.
                    position: (((true_time - self.start) as u64) << 28) + trace,
                    time: if kind == Kind::Work {
                        time / SECOND * SECOND
                    } else {
                        time
                    },
                }
            };
        steps.into_iter().zip(0..).map(create_event).collect()
    }

    pub fn get_event(&self, number: u64) -> Option<Event> {
        self.get_trace(number / MAX_EVENTS_PER_TRACE)
            .get((number % MAX_EVENTS_PER_TRACE) as usize)
            .copied()
    }

    /// The event as a result shows it, without its position on disk.
    pub fn render_line(&self, event: &Event) -> Line {
        let (service, level, message) = match event.kind {
            Kind::Received => (
                "gateway",
                "info",
                format!("received order o{}", event.get_trace_number()),
            ),
            Kind::Validated => ("checkout", "debug", "cart validated".into()),
            Kind::Retrying => ("payment", "warn", "retrying the charge".into()),
            Kind::Failed => ("checkout", "error", "checkout failed".into()),
            Kind::Completed => ("gateway", "info", "request completed".into()),
            Kind::Work => ("worker", "info", "job progressed".into()),
            Kind::Proxied => ("proxy", "info", "request proxied".into()),
            Kind::Executed => ("mailer", "info", "task executed".into()),
            Kind::Settled => ("billing", "info", "batch settled".into()),
        };
        let ids = self.list_ids(event);
        let trace_id = ids
            .first()
            .filter(|(field, _)| *field != "task_id")
            .map(|(_, id)| id.clone());
        let format_span_id = |span: u32| format!("{:012x}{span:04x}", event.get_trace_number());
        let span_id = (event.span > 0).then(|| format_span_id(event.span));
        let parent = (event.parent_span > 0).then(|| format_span_id(event.parent_span));
        let (time, number) = (format_time(event.time), event.number);
        let text = if event.kind == Kind::Work {
            let [trace_id, span_id, parent] =
                [&trace_id, &span_id, &parent].map(|id| id.as_deref().unwrap_or_default());
            format!(
                "time={}Z level={level} msg=\"{message}\" trace_id={trace_id} span_id={span_id} \
                 parent_span_id={parent} note=#{number}#",
                &time[..19]
            )
        } else {
            let id_members = ids
                .chunk_by(|left, right| left.0 == right.0)
                .map(|ids| match ids {
                    [(field, id)] => format!("\"{field}\":\"{id}\","),
                    _ => format!(
                        "\"{}\":{},",
                        ids[0].0,
                        json!(Vec::from_iter(ids.iter().map(|(_, id)| id)))
                    ),
                });
            format!(
                "{{\"ts\":\"{time}\",\"level\":\"{level}\",\"service\":\"{service}\",\"msg\":\"{message}\",\
                 {}\"span_id\":{},\"parent_span_id\":{},\"note\":\"#{number}#\"}}",
                String::from_iter(id_members),
                json!(span_id),
                json!(parent)
            )
        };
        Line {
            node: Schedule::get_node_name(event.node),
            service: service.into(),
            time: event.time,
            level: Some(level.into()),
            trace_id,
            span_id,
            parent_span_id: parent,
            text: Some(text),
            ..Line::default()
        }
    }

    /// The event that `line` equals in its bytes, node and parsed fields.
    pub fn identify_line(&self, line: &Line) -> Option<Event> {
        let number = line.text.as_ref()?.split('#').nth(1)?.parse().ok()?;
        let event = self.get_event(number)?;
        let expected = Line {
            path: line.path.clone(),
            offset: line.offset,
            ..self.render_line(&event)
        };
        line.is_same_event(&expected).then_some(event)
    }
}
