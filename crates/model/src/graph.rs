//! Which services call which: the edges of `insitu graph`.

use crate::aggregate::{Sketch, ValueSummary};
use crate::timeline::OutlineSpan;
use insitu_query::Micros;
use insitu_query::time::MILLISECOND;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A graph of more traces is estimated from a sample.
pub const MAX_EXACT_TRACES: u64 = 100_000;

/// The calls from one service to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edge {
    pub caller: String,
    pub callee: String,
    /// The callee's spans whose parent is one of the caller's.
    pub count: u64,
    /// Those with an event of level `error` or higher, or with a status of 5xx.
    pub error_count: u64,
    /// Those whose parent is inferred from timestamps.
    pub inferred_count: u64,
    /// Of the durations that are known, in milliseconds.
    pub value: Option<ValueSummary>,
    /// The counts and the sum are extrapolated from a sample of the traces.
    #[serde(default, rename = "estimated")]
    pub is_estimated: bool,
}

/// The mergeable form of an [`Edge`]'s numbers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EdgeCounts {
    pub count: u64,
    pub error_count: u64,
    pub inferred_count: u64,
    pub durations: Option<Sketch>,
}

/// By caller and callee.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Edges(pub BTreeMap<(String, String), EdgeCounts>);

/// The unit of durations in rows and edges.
pub fn to_milliseconds(duration: Micros) -> f64 {
    duration as f64 / MILLISECOND as f64
}

impl EdgeCounts {
    /// Adds a span of the callee, `weight` times.
    pub fn add_span(&mut self, span: &OutlineSpan, weight: u64) {
        self.count += weight;
        self.error_count += weight * u64::from(span.has_error);
        self.inferred_count += weight * u64::from(span.is_inferred);
        if let Some(duration) = span.duration {
            (self.durations.get_or_insert_default()).add(to_milliseconds(duration), weight);
        }
    }
}

impl Edges {
    pub fn merge(&mut self, other: Edges) {
        for (services, other) in other.0 {
            let counts = self.0.entry(services).or_default();
            counts.count = counts.count.saturating_add(other.count);
            counts.error_count = counts.error_count.saturating_add(other.error_count);
            counts.inferred_count = counts.inferred_count.saturating_add(other.inferred_count);
            if let Some(durations) = &other.durations {
                counts.durations.get_or_insert_default().merge(durations);
            }
        }
    }

    /// The most frequent first, and then by caller and callee.
    pub fn into_edges(self, is_estimated: bool) -> Vec<Edge> {
        let mut edges = Vec::from_iter(self.0.into_iter().map(|((caller, callee), counts)| Edge {
            caller,
            callee,
            count: counts.count,
            error_count: counts.error_count,
            inferred_count: counts.inferred_count,
            value: counts.durations.as_ref().map(Sketch::summarize),
            is_estimated,
        }));
        edges.sort_by_key(|edge| Reverse(edge.count));
        edges
    }
}
