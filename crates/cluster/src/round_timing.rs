//! Times each round that this agent coordinates, for its tracing span and the latency histogram.

use crate::round_durations::{RoundDurations, get_round_name};
use crate::session::Session;
use insitu_model::coverage::Round;
use insitu_protocol::NodeIndex;
use std::fmt::Debug;
use std::time::Duration;
use tokio::time::Instant;

const MAX_RECORDED_NODES: usize = 16;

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
