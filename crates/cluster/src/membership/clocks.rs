//! This node's clock against those of its peers, right now.
//!
//! A peer's time is advanced by the monotonic clock, so a step of this node's wall clock shows before the next ping.

use super::REPORT_VALIDITY;
use insitu_protocol::runtime::to_micros;
use insitu_query::Micros;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// The last measurement of each peer.
#[derive(Default)]
pub(super) struct PeerClocks(BTreeMap<String, Sample>);

/// The peer's clock showed `peer_time` between `sent` and `received`.
struct Sample {
    sent: Instant,
    peer_time: Micros,
    received: Instant,
}

impl PeerClocks {
    /// Records that the clock of `peer` showed `peer_time` between `sent` and now.
    pub fn add_sample(&mut self, peer: &str, sent: Instant, peer_time: Micros) {
        let sample = Sample {
            sent,
            peer_time,
            received: Instant::now(),
        };
        self.0.insert(peer.into(), sample);
    }

    /// How far `own_time` is at least ahead of (positive) or behind (negative) the clocks of most peers. So a
    /// node does not take a peer's wrong clock for its own, unless that is its only peer.
    pub fn get_offset(&self, own_time: Micros) -> Micros {
        let now = Instant::now();
        let get_least_offset = |sample: &Sample| {
            let offset = own_time.saturating_sub(sample.peer_time);
            let low = offset.saturating_sub(to_micros(now - sample.sent));
            let high = offset.saturating_sub(to_micros(now - sample.received));
            0.max(low).min(high)
        };
        let samples = self
            .0
            .values()
            .filter(|sample| now - sample.received < REPORT_VALIDITY);
        let mut offsets = Vec::from_iter(samples.map(get_least_offset));
        if offsets.is_empty() {
            return 0;
        }
        offsets.sort_unstable();
        0.clamp(offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn offset_needs_a_majority_of_the_peers() {
        let cases: [(&[Micros], Micros); 6] = [
            (&[], 0),
            (&[900], -900),
            (&[0, 900], 0),
            (&[-900, 900], 0),
            (&[700, 900], -700),
            (&[-900, -800, 0], 800),
        ];
        for (peer_times, expected) in cases {
            let mut clocks = PeerClocks::default();
            for (index, &time) in peer_times.iter().enumerate() {
                clocks.add_sample(&index.to_string(), Instant::now(), time);
            }
            assert_eq!(clocks.get_offset(0), expected, "{peer_times:?}");
        }
    }
}
