//! The requests of a flow, and their attributes.

use crate::flow::{Flow, Line, Schedule, Tracing};
use crate::random::{mix_hash, scale_to_range, scale_to_signed_unit};
use crate::{Micros, SECOND};
use std::sync::LazyLock;

/// Tenants are named `t-1` to `t-1000`, in descending order of traffic.
pub const TENANT_COUNT: u16 = 1_000;

const MINUTE_VARIATION: f64 = 0.3;
const SECOND_VARIATION: f64 = 0.15;
/// A request's processing time is its flow's nominal one times `slowdown / SLOWDOWN_UNIT`.
const SLOWDOWN_UNIT: i64 = 256;
const MAX_SLOWDOWN: i64 = 10 * SLOWDOWN_UNIT;
const MIN_BACKOFF: Micros = 200_000;
const MAX_BACKOFF: Micros = 3_200_000;
const MAX_JITTER: Micros = 700;

/// The inverse of the Zipf distribution function, sampled at 65,536 points.
static TENANT_QUANTILES: LazyLock<Vec<u16>> = LazyLock::new(|| {
    let total_weight: f64 = (1..=TENANT_COUNT).map(|rank| 1.0 / f64::from(rank)).sum();
    let mut quantiles = Vec::new();
    let mut share = 0.0;
    for rank in 1..=TENANT_COUNT {
        share += 1.0 / f64::from(rank) / total_weight;
        quantiles.resize((share * 65_536.0).round() as usize, rank);
    }
    quantiles
});

/// Keeps the attributes that derive from one request key independent.
#[derive(Clone, Copy)]
pub(crate) enum Attribute {
    TraceHigh,
    TraceLow,
    Arrival,
    Slowdown,
    Backoff,
    Tenant,
    User,
    Provider,
    Span,
    Line,
    Content,
}

/// The requests of one flow that start in one second.
#[derive(Clone, Copy)]
pub(crate) struct Batch {
    flow: u32,
    flow_key: u64,
    second: i64,
    key: u64,
    pub request_count: u32,
}

impl Batch {
    pub fn new(seed: u64, flow: usize, schedule: Schedule, second: i64) -> Batch {
        let flow_key = mix_hash(mix_hash(seed, 0), flow as u64);
        let key = mix_hash(flow_key, second as u64);
        let vary = |per_second: f64| {
            let by_minute = scale_to_signed_unit(mix_hash(!flow_key, second.div_euclid(60) as u64));
            let by_second = scale_to_signed_unit(mix_hash(!key, 0));
            let mean = per_second
                * (1.0 + MINUTE_VARIATION * by_minute)
                * (1.0 + SECOND_VARIATION * by_second);
            (mean + 0.5 + 0.5 * scale_to_signed_unit(mix_hash(!key, 1))) as u32
        };
        let request_count = match schedule {
            Schedule::Steady { per_second } => vary(per_second),
            Schedule::Since {
                per_second,
                start_second,
            } if second >= start_second => vary(per_second),
            Schedule::Hourly {
                per_second,
                active_seconds,
            } if (-1 - second).rem_euclid(3_600) < active_seconds => vary(per_second),
            Schedule::Once { second: scheduled } => u32::from(second == scheduled),
            Schedule::Since { .. } | Schedule::Hourly { .. } => 0,
        };
        Batch {
            flow: flow as u32,
            flow_key,
            second,
            key,
            request_count,
        }
    }

    pub fn get_assignment_key(&self, span: usize) -> u64 {
        mix_hash(!self.key, 2 + span as u64)
    }

    pub fn get_request(&self, index: u32) -> Request {
        Request {
            flow: self.flow,
            second: self.second,
            index,
            batch_size: self.request_count,
            key: mix_hash(self.key, u64::from(index)),
            flow_key: self.flow_key,
        }
    }
}

impl Schedule {
    pub(crate) fn get_max_batch_size(self) -> u64 {
        match self {
            Schedule::Steady { per_second }
            | Schedule::Since { per_second, .. }
            | Schedule::Hourly { per_second, .. } => {
                (per_second * (1.0 + MINUTE_VARIATION) * (1.0 + SECOND_VARIATION)) as u64 + 2
            }
            Schedule::Once { .. } => 1,
        }
    }
}

impl Flow {
    /// An upper bound on the time from a request's start to its last line.
    pub fn get_max_duration(&self) -> Micros {
        let get_max_offset = |line: &Line| {
            line.work * MAX_SLOWDOWN / SLOWDOWN_UNIT + line.backoff_count * MAX_BACKOFF
        };
        self.lines.iter().map(get_max_offset).max().unwrap_or(0) + MAX_JITTER
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request {
    pub(crate) flow: u32,
    pub(crate) second: i64,
    pub(crate) index: u32,
    batch_size: u32,
    key: u64,
    flow_key: u64,
}

/// The parameters of one request's schedule.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    start: Micros,
    slowdown: i64,
    backoff: Micros,
    line_key: u64,
}

impl Request {
    pub(crate) fn draw(&self, attribute: Attribute) -> u64 {
        mix_hash(self.key, attribute as u64)
    }

    /// The number in the tenant's name.
    pub fn get_tenant(&self) -> u16 {
        TENANT_QUANTILES[(self.draw(Attribute::Tenant) >> 48) as usize]
    }

    /// A uniform bit length approximates a Zipf distribution over 4 million users.
    pub(crate) fn get_user(&self) -> u64 {
        let hash = self.draw(Attribute::User);
        1_000_000 + (hash >> (42 + hash % 16))
    }

    pub(crate) fn get_trace_id(&self, tracing: Tracing) -> Option<u128> {
        let key = match tracing {
            Tracing::PerRequest => self.key,
            Tracing::Shared => self.flow_key.rotate_left(32),
            Tracing::Untraced => return None,
        };
        Some(
            u128::from(mix_hash(key, Attribute::TraceHigh as u64)) << 64
                | u128::from(mix_hash(key, Attribute::TraceLow as u64)),
        )
    }

    pub(crate) fn get_span_id(&self, span: usize) -> u64 {
        mix_hash(self.draw(Attribute::Span), span as u64)
    }

    /// One request in 64 has a heavy-tailed processing time.
    pub(crate) fn get_timing(&self) -> Timing {
        let arrival = u64::from(self.index) * SECOND as u64
            + scale_to_range(self.draw(Attribute::Arrival), SECOND as u64);
        let hash = self.draw(Attribute::Slowdown);
        let min_slowdown = SLOWDOWN_UNIT / 2;
        let spread = if hash.is_multiple_of(64) {
            MAX_SLOWDOWN - min_slowdown
        } else {
            SLOWDOWN_UNIT
        };
        Timing {
            start: self.second * SECOND + (arrival / u64::from(self.batch_size)) as Micros,
            slowdown: min_slowdown + scale_to_range(hash, spread as u64) as i64,
            backoff: MIN_BACKOFF
                + scale_to_range(
                    self.draw(Attribute::Backoff),
                    (MAX_BACKOFF - MIN_BACKOFF) as u64,
                ) as Micros,
            line_key: self.draw(Attribute::Line),
        }
    }
}

impl Timing {
    /// The time of one line by a clock without offset.
    pub fn get_true_time(&self, flow: &Flow, line_index: usize) -> Micros {
        let line = &flow.lines[line_index];
        let jitter = scale_to_range(
            mix_hash(!self.line_key, line_index as u64),
            MAX_JITTER as u64,
        ) as Micros;
        self.start
            + line.work * self.slowdown / SLOWDOWN_UNIT
            + line.backoff_count * self.backoff
            + jitter
    }
}
