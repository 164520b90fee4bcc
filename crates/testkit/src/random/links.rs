//! The lines that tie a random request to its proxy, its batch and its background jobs, and queries about them.

use super::logs::{RandomLogs, draw_event};
use super::{GRID, choose, draw_query};
use crate::time::{HOUR, MINUTE, Micros, SECOND, format_duration};
use crate::{Grouping, Linking, Operation, Query};
use rand::prelude::*;
use serde_json::{Value, json};

/// A request ID that a misconfigured client sends with a share of all requests.
const CONSTANT_REQUEST_ID: &str = "c0c0c0c0aaaa4bbb8cccddddeeee0001";
const JOB_REGEX: &str = r"job (?<job>j[0-9a-f]+)";

#[rustfmt::skip]
const SIMPLE_PATTERNS: &[&str] = &[
    "{*}", "{level:error}", "{level:error} and not {status:404}", "{proxied} and {level>=warn}", "{picked} and not {delivered}",
    "{level:warn} then {level:error}", "{proxied} times 2", "{enqueued} then {delivered}", "{settled} and {retrying}",
    "{request_id:*} and not ({trace_id:a*} and not {proxied})",
];

pub(super) type Fields = Vec<(&'static str, Value)>;

/// The IDs of one request beside its trace ID.
#[derive(Clone, Default)]
pub(super) struct RequestIds {
    pub trace_id: String,
    pub start: Micros,
    request_id: Option<String>,
    order_id: String,
}

impl RequestIds {
    /// A retry keeps the request ID and the order of the request before it, and starts soon after it.
    pub fn draw(
        rng: &mut StdRng,
        trace_id: &str,
        start: Micros,
        previous: Option<&RequestIds>,
    ) -> RequestIds {
        let trace_id = trace_id.to_owned();
        if let Some(previous) = previous.filter(|_| rng.random_bool(0.15)) {
            let start = previous.start + rng.random_range(0..12) * GRID;
            return RequestIds {
                trace_id,
                start,
                ..previous.clone()
            };
        }
        let request_ids = [None, None, Some(CONSTANT_REQUEST_ID.into())];
        let own_id = Some(format!("{:032x}", rng.random::<u128>()));
        RequestIds {
            trace_id,
            start,
            request_id: if rng.random_bool(0.55) {
                own_id
            } else {
                choose(rng, &request_ids)
            },
            // Letter case tells two orders apart, although it would not in a trace ID.
            order_id: format!(
                "{}{:015x}",
                choose(rng, &['a', 'A']),
                rng.random_range(0..2_000)
            ),
        }
    }

    /// Adds the IDs that a span's events log beside `trace_id`, which is the first of `fields`.
    pub fn extend_span(&self, rng: &mut StdRng, fields: &mut Fields) {
        if rng.random_bool(0.05) {
            fields[0].1 = json!(self.trace_id[16..]);
        }
        if let Some(request_id) = self.request_id.as_ref().filter(|_| rng.random_bool(0.5)) {
            fields.push(("request_id", json!(request_id)));
        }
        if rng.random_bool(0.3) {
            fields.push(("order_id", json!(self.order_id)));
        }
    }
}

impl RandomLogs {
    /// Adds the events that have no span: those of a proxy, of a batch, and of a chain of jobs.
    pub(super) fn add_linked_events(
        &mut self,
        rng: &mut StdRng,
        request: &RequestIds,
        previous: Option<&RequestIds>,
    ) {
        let trace_id = ("trace_id", json!(request.trace_id));
        let request_id = request
            .request_id
            .as_ref()
            .map(|id| ("request_id", json!(id)));
        let is_constant = request.request_id.as_deref() == Some(CONSTANT_REQUEST_ID);
        let mut events: Vec<(String, Fields)> = Vec::new();
        if let Some(request_id) = request_id
            .clone()
            .filter(|_| !is_constant || rng.random_bool(0.01))
        {
            let proxy_event = ("proxied".to_owned(), vec![request_id]);
            events.extend(vec![proxy_event; rng.random_range(0..=2)]);
        }
        if let Some(previous) = previous.filter(|_| rng.random_bool(0.08)) {
            events.push((
                "settled".into(),
                vec![trace_id.clone(), ("trace_id", json!(previous.trace_id))],
            ));
        }
        if rng.random_bool(0.25) {
            let task = format!("j{:012x}", rng.random::<u64>() >> 16);
            let task_id = ("task_id", json!(task));
            let queue_id = (
                "queue_id",
                json!(format!("Q{:012X}", rng.random::<u64>() >> 16)),
            );
            let parent = request_id
                .filter(|_| !is_constant && rng.random_bool(0.3))
                .unwrap_or(trace_id);
            let chain = [
                (
                    format!("enqueued job {task}"),
                    vec![parent, task_id.clone()],
                ),
                (format!("picked job {task}"), vec![task_id.clone()]),
                ("submitted".into(), vec![task_id, queue_id.clone()]),
                ("delivered".into(), vec![queue_id]),
            ];
            events.extend(chain.into_iter().filter(|_| rng.random_bool(0.85)));
        }
        if rng.random_bool(0.1) {
            events.push((
                "shipped".into(),
                vec![("order_id", json!(request.order_id))],
            ));
        }
        let mut time = request.start;
        for (message, fields) in events {
            time += choose(
                rng,
                &[0, 1, GRID, GRID, GRID, 2 * SECOND, 3 * SECOND, MINUTE],
            );
            let mut event = draw_event(rng, time, fields);
            event.message = message;
            let stream_index = self.draw_stream_index(rng);
            self.schedule_event(rng, stream_index, 0, event);
        }
        self.linked_ids
            .extend(request.request_id.clone().filter(|_| !is_constant));
        self.linked_ids.push(request.trace_id[16..].into());
        self.order_ids.push(request.order_id.clone());
    }
}

/// A query for logs from [`RandomLogs::create_linked`].
pub fn draw_linked_query(rng: &mut StdRng, logs: &RandomLogs) -> Query {
    let mut query = draw_query(rng, logs);
    let is_lookup = matches!(query.operation, Operation::Trace { .. });
    if !is_lookup && !matches!(query.operation, Operation::Traces { .. }) {
        if query.operation.is_aggregate() && !query.grouping.by.is_empty() {
            query.extract = Some(JOB_REGEX.into());
            query.grouping.by[0] = choose(rng, &["job", "request_id"]).into();
        }
        if rng.random_bool(0.7) {
            return query;
        }
        let window = logs.window.start - 2 * HOUR..logs.window.end + 2 * HOUR;
        let lookup = Query::trace(&choose(rng, &logs.trace_ids), window);
        query = Query {
            extra_arguments: query.extra_arguments,
            ..lookup
        };
    }
    query.linking = draw_linking(rng);
    let linking = &query.linking;
    if linking
        .key
        .iter()
        .chain(&linking.link)
        .any(|field| field == "job")
    {
        query.extract = Some(JOB_REGEX.into());
    }
    match &mut query.operation {
        Operation::Trace { trace_id } => match linking.key.as_deref() {
            Some("order_id") => *trace_id = choose(rng, &logs.order_ids),
            _ if rng.random_bool(0.7) => *trace_id = choose(rng, &logs.linked_ids),
            _ => {}
        },
        Operation::Traces { pattern } => {
            // The oracle tries every choice of events, and the constant request ID is a key of very many.
            if linking.key.is_some() || rng.random() {
                *pattern = choose(rng, SIMPLE_PATTERNS).into();
            }
            if rng.random_bool(0.25) {
                let duration = format_duration(choose(rng, &[GRID, 4 * GRID, 10 * GRID, MINUTE]));
                *pattern = format!(
                    "({pattern}) and duration{}{duration}",
                    choose(rng, &["<", "<=", ">", ">="])
                );
            }
            if rng.random_bool(0.2) {
                let field = choose(
                    rng,
                    &[
                        "first_error.service",
                        "first_error.user",
                        "order_id",
                        "task_id",
                    ],
                );
                query.grouping = Grouping {
                    by: vec![field.into()],
                    ..Grouping::default()
                };
            }
        }
        _ => {}
    }
    query
}

fn draw_linking(rng: &mut StdRng) -> Linking {
    let key = choose(
        rng,
        &[
            None,
            None,
            None,
            None,
            None,
            Some("request_id"),
            Some("order_id"),
            Some("job"),
        ],
    );
    let chains: [&[&str]; 7] = [
        &[],
        &[],
        &["task_id"],
        &["task_id", "queue_id"],
        &["queue_id", "task_id"],
        &["job"],
        &["order_id"],
    ];
    let links = choose(rng, &chains)
        .iter()
        .filter(|field| Some(**field) != key);
    Linking {
        key: key.map(String::from),
        link: links.map(ToString::to_string).collect(),
        no_link: key.is_none() && rng.random_bool(0.1),
    }
}
