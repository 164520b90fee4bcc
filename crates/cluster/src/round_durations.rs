//! The latency histogram of the rounds that this agent coordinates.

use insitu_model::coverage::Round;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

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

pub(crate) fn get_round_name(round: Round) -> &'static str {
    match round {
        Round::Count => "count",
        Round::Join => "join",
        Round::Fetch => "fetch",
    }
}
