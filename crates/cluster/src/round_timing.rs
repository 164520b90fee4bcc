//! The latency histogram and the tracing span of each round that this agent coordinates.

use crate::session::Session;
use insitu_model::coverage::Round;
use insitu_protocol::NodeIndex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use std::fmt::Debug;
use std::time::Duration;
use tokio::time::Instant;

const MAX_RECORDED_NODES: usize = 16;
const FIRST_BUCKET_SECONDS: f64 = 0.001;
/// Each bucket is twice as wide as the last, so the bounds end at 65.536 s.
const BUCKET_COUNT: u16 = 17;

/// In seconds, with the label `round`.
#[derive(Debug)]
pub struct RoundDurations(pub Family<[(&'static str, &'static str); 1], Histogram>);

impl Default for RoundDurations {
    fn default() -> RoundDurations {
        let durations = RoundDurations(Family::new_with_constructor(|| {
            Histogram::new(exponential_buckets(FIRST_BUCKET_SECONDS, 2.0, BUCKET_COUNT))
        }));
        // A series that first appears with an observation loses it in a rate.
        for round in [Round::Count, Round::Join, Round::Fetch] {
            drop(
                durations
                    .0
                    .get_or_create(&[("round", get_round_name(round))]),
            );
        }
        durations
    }
}

fn get_round_name(round: Round) -> &'static str {
    match round {
        Round::Count => "count",
        Round::Join => "join",
        Round::Fetch => "fetch",
    }
}

/// Its span closes when it is dropped. The span of a cancelled round has no `elapsed_ms`.
pub(crate) struct RoundTimer {
    round: Round,
    pub started: Instant,
    span: tracing::Span,
    /// For each reply, its time in microseconds since `started`, and its nodes. Empty unless `span` is enabled.
    replies: Vec<(u64, Vec<NodeIndex>)>,
}

impl RoundTimer {
    pub fn start(session: &Session, round: Round) -> RoundTimer {
        RoundTimer {
            round,
            started: Instant::now(),
            span: tracing::debug_span!(
                "round",
                query_id = format_args!("{:016x}", session.query.id),
                user = session.user,
                round = get_round_name(round),
                operator = tracing::field::Empty,
                last_node = tracing::field::Empty,
                unanswered = tracing::field::Empty,
                replies = tracing::field::Empty,
                elapsed_ms = tracing::field::Empty
            ),
            replies: Vec::new(),
        }
    }

    /// Records that the reply of `nodes` has just arrived.
    pub fn record_reply(&mut self, nodes: &[NodeIndex]) {
        if !self.span.is_disabled() {
            let elapsed_micros = self.started.elapsed().as_micros() as u64;
            self.replies.push((elapsed_micros, nodes.to_vec()));
        }
    }

    /// Adds the tag of the round's operator, the node that it has awaited last, and those that gave no reply.
    pub fn record_waits(
        &self,
        operator_tag: u32,
        last_node: Option<NodeIndex>,
        unanswered: impl Iterator<Item = impl Debug>,
    ) {
        if !self.span.is_disabled() {
            let unanswered = Vec::from_iter(unanswered.take(MAX_RECORDED_NODES));
            self.span.record("operator", operator_tag);
            self.span.record("last_node", last_node);
            self.span
                .record("replies", tracing::field::debug(&self.replies));
            self.span
                .record("unanswered", tracing::field::debug(unanswered));
        }
    }

    /// Records and returns the round's duration.
    pub fn finish(self, session: &Session) -> Duration {
        let elapsed = self.started.elapsed();
        self.span.record("elapsed_ms", elapsed.as_secs_f64() * 1e3);
        let RoundDurations(histograms) = &session.resources.config.metrics.round_durations;
        histograms
            .get_or_create(&[("round", get_round_name(self.round))])
            .observe(elapsed.as_secs_f64());
        elapsed
    }
}
