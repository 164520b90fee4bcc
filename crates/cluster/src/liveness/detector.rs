//! The failure detector: a state machine without a clock or I/O, for a node's network and for its disk.

use insitu_protocol::Liveness;
use insitu_protocol::timeouts::{
    CONTACT_TIMEOUT, MIN_POLL_PERIOD, SILENCE_TIMEOUT, SUSPECT_TIMEOUT,
};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Follows one node during one call.
pub(crate) struct Detector {
    stall_timeout: Duration,
    round_trip: Duration,
    silence: Duration,
    /// The part of `silence` during which the observer was in contact with its own caller.
    confirmed_silence: Duration,
    liveness: Liveness,
}

/// The state of a silence. The default is a sign of life.
#[derive(Clone, Copy, Default)]
pub(crate) struct Observation {
    /// The time since the call or the oldest unanswered poll, or since the disk last made progress.
    pub silence: Duration,
    /// The longest silence that other calls have seen since the node's last sign of life.
    pub known_silence: Duration,
    /// Whether the observer's own network is known to work. If not, it blames nobody.
    pub is_confirmed: bool,
}

impl Detector {
    pub fn new(stall_timeout: Duration, round_trip: Duration) -> Detector {
        Detector {
            stall_timeout,
            round_trip,
            silence: Duration::ZERO,
            confirmed_silence: Duration::ZERO,
            liveness: Liveness::Responsive,
        }
    }

    /// Returns the liveness if it has changed.
    pub fn observe(&mut self, observation: Observation) -> Option<Liveness> {
        match observation.silence.checked_sub(self.silence) {
            Some(elapsed) if observation.is_confirmed => self.confirmed_silence += elapsed,
            Some(_) => {}
            None => self.confirmed_silence = Duration::ZERO,
        }
        self.silence = observation.silence;
        let suspect_timeout = SUSPECT_TIMEOUT.max(MIN_POLL_PERIOD + 2 * self.round_trip);
        let known_silence =
            match observation.is_confirmed && self.confirmed_silence >= suspect_timeout {
                true => observation.known_silence,
                false => Duration::ZERO,
            };
        let liveness =
            if self.confirmed_silence.max(known_silence) >= self.stall_timeout + self.round_trip {
                Liveness::Stalled
            } else if self.silence.max(known_silence) >= SILENCE_TIMEOUT + self.round_trip {
                Liveness::Silent
            } else {
                Liveness::Responsive
            };
        (std::mem::replace(&mut self.liveness, liveness) != liveness).then_some(liveness)
    }

    pub fn get_liveness(&self) -> Liveness {
        self.liveness
    }

    pub fn get_silence(&self) -> Duration {
        self.silence
    }
}

/// When an agent last had a call or a poll from its caller.
pub(crate) struct Contact {
    time: Mutex<Instant>,
    /// See [`super::Leases::get_contact`].
    lease: Option<Arc<Contact>>,
}

impl Contact {
    pub fn new() -> Contact {
        Contact::with_lease(None)
    }

    /// The polls of `lease` count too.
    pub fn with_lease(lease: Option<Arc<Contact>>) -> Contact {
        Contact {
            time: Mutex::new(Instant::now()),
            lease,
        }
    }

    pub fn renew(&self) {
        *self.time.lock() = Instant::now();
    }

    /// See [`Observation::is_confirmed`].
    pub fn is_confirmed(&self) -> bool {
        self.time.lock().elapsed() <= CONTACT_TIMEOUT
            || (self.lease.as_ref()).is_some_and(|lease| lease.is_confirmed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change within one second of silence, with its time in milliseconds.
    fn list_changes(
        detector: &mut Detector,
        known_silence_ms: u64,
        confirmed_until_ms: u64,
    ) -> Vec<(u64, Liveness)> {
        let observe = |silence_ms| {
            let change = detector.observe(Observation {
                silence: Duration::from_millis(silence_ms),
                known_silence: Duration::from_millis(known_silence_ms),
                is_confirmed: silence_ms <= confirmed_until_ms,
            });
            Some((silence_ms, change?))
        };
        (0..1_000).step_by(10).filter_map(observe).collect()
    }

    fn create_detector(round_trip_ms: u64) -> Detector {
        Detector::new(
            Duration::from_millis(700),
            Duration::from_millis(round_trip_ms),
        )
    }

    #[test]
    fn sign_of_life_restarts_both_timeouts() {
        let mut detector = create_detector(30);
        let expected = [(80, Liveness::Silent), (730, Liveness::Stalled)];
        assert_eq!(list_changes(&mut detector, 0, 1_000), expected);
        assert_eq!(
            detector.observe(Observation::default()),
            Some(Liveness::Responsive)
        );
        assert_eq!(list_changes(&mut detector, 0, 1_000), expected);
    }

    #[test]
    fn node_that_has_stalled_before_gets_only_the_suspect_timeout() {
        assert_eq!(
            list_changes(&mut create_detector(0), 700, 1_000),
            [(20, Liveness::Stalled)]
        );
    }

    #[test]
    fn observer_that_is_cut_off_finds_no_node_stalled() {
        assert_eq!(
            list_changes(&mut create_detector(0), 0, 250),
            [(50, Liveness::Silent)]
        );
    }
}
