//! Converts times between the monotonic clocks of peers, so that a node can estimate how long ago a query started.
//!
//! System clocks cannot tell that: a step of one looks like a delay until the next ping.

use insitu_protocol::Uptime;
use insitu_protocol::runtime::Runtime;
use insitu_query::Micros;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;

/// Two monotonic clocks drift apart by less than one part in this many.
const DRIFT_DIVISOR: Micros = 1_000;

pub(crate) struct Uptimes {
    instance_id: u64,
    runtime: Arc<dyn Runtime>,
    /// By the peer's name.
    offsets: Mutex<HashMap<String, Offset>>,
}

struct Offset {
    instance_id: u64,
    /// An upper bound of this node's uptime minus the peer's, unless the peer's machine has been paused since.
    max_offset: Micros,
    /// This node's uptime at the last pong.
    measured: Micros,
}

impl Uptimes {
    pub fn new(instance_id: u64, runtime: Arc<dyn Runtime>) -> Uptimes {
        Uptimes {
            instance_id,
            runtime,
            offsets: Mutex::default(),
        }
    }

    pub fn get_uptime(&self) -> Uptime {
        Uptime {
            instance_id: self.instance_id,
            time: self.runtime.get_monotonic_time(),
        }
    }

    /// Records a pong of `peer` that has just arrived, for a ping at the uptime `sent`. A delayed one does not replace
    /// a better measurement, unless it contradicts that.
    pub fn add_sample(&self, peer: &str, sent: Micros, peer_uptime: Uptime) {
        let now = self.get_uptime().time;
        let mut offsets = self.offsets.lock();
        let previous = offsets
            .get(peer)
            .filter(|offset| offset.instance_id == peer_uptime.instance_id);
        let previous_bound = previous
            .map(|offset| {
                (offset.max_offset).saturating_add((now - offset.measured) / DRIFT_DIVISOR)
            })
            .filter(|&bound| bound >= sent.saturating_sub(peer_uptime.time))
            .unwrap_or(Micros::MAX);
        let offset = Offset {
            instance_id: peer_uptime.instance_id,
            max_offset: now.saturating_sub(peer_uptime.time).min(previous_bound),
            measured: now,
        };
        offsets.insert(peer.into(), offset);
    }

    /// `peer_uptime` on this node's clock. `None` if that process of `peer` has answered no ping.
    pub fn convert_uptime(&self, peer: &str, peer_uptime: Uptime) -> Option<Uptime> {
        let offsets = self.offsets.lock();
        let offset = offsets.get(peer)?;
        (offset.instance_id == peer_uptime.instance_id).then(|| Uptime {
            instance_id: self.instance_id,
            time: peer_uptime.time.saturating_add(offset.max_offset),
        })
    }
}
