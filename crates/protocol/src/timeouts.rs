//! Every duration that decides how long a query waits for a node, except the query's own `stall_timeout` and
//! `timeout`. `journal/design/revisions.md` has the measurements behind them.
//!
//! A *silence* counts from the call or from the oldest unanswered poll. The peer's measured round trip is added to
//! each limit on a silence.

use std::time::Duration;

const fn from_millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A call that takes less time costs no poll. The period then grows with the call's age.
pub const MIN_POLL_PERIOD: Duration = from_millis(10);
/// Up to this, the period is the call's whole age, and then a quarter of it.
pub const MAX_EARLY_POLL_PERIOD: Duration = from_millis(60);
pub const MAX_POLL_PERIOD: Duration = from_millis(100);
/// A node that calls no other is polled less often in a call that takes many seconds, since it may have a hundred.
/// This adds to its stall timeout.
pub const MAX_LEAF_POLL_PERIOD: Duration = from_millis(200);
/// From this age on, a call relies on the lease on its callee.
pub const MIN_LEASED_CALL_AGE: Duration = from_millis(300);
/// The time between two polls of a lease.
pub const LEASE_PERIOD: Duration = from_millis(150);
/// A call under a lease still polls this often, since its channel may be on another connection.
pub const MAX_LEASED_POLL_PERIOD: Duration = Duration::from_secs(4);
/// How often a call looks at the silence of a node that has stalled.
pub const STALLED_TICK_PERIOD: Duration = Duration::from_secs(1);
/// Without a poll for this long, an agent may itself be cut off, and finds no node stalled.
pub const CONTACT_TIMEOUT: Duration = from_millis(250);
/// A longer ping measures a pause, not the network.
pub const MAX_ROUND_TRIP: Duration = from_millis(400);

/// The silence that makes a node, or its disk, `Silent`.
pub const SILENCE_TIMEOUT: Duration = from_millis(50);
/// How long a suspect or a slow node has to show that it has recovered.
pub const SUSPECT_TIMEOUT: Duration = from_millis(20);
/// A node is slow after a call has waited this long for its disk.
pub const SLOW_DISK_WAIT: Duration = from_millis(50);
/// The most by which the wait for a silent coordinator shortens the `stall_timeout` on the next one.
pub const MAX_STALL_CREDIT: Duration = from_millis(200);
/// An agent forgets that a node has stalled once no query and no ping has confirmed it for this long.
pub const STALL_EXPIRY: Duration = Duration::from_secs(30);
/// The least `stall_timeout`.
pub const MIN_STALL_TIMEOUT: Duration = from_millis(20);

/// The silence of a connection attempt after which the client dials another coordinator.
pub const CONNECT_HEDGE_DELAY: Duration = from_millis(20);
/// The silence after which another node gets the same role.
pub const COORDINATOR_HEDGE_DELAY: Duration = from_millis(50);
pub const RELAY_HEDGE_DELAY: Duration = from_millis(35);
/// Longer, since each further owner of a partition makes every sender send it again.
pub const OWNER_HEDGE_DELAY: Duration = from_millis(150);
/// A hedge repeats work, so its delay grows with the time that was spent, up to this.
pub const MAX_HEDGE_DELAY: Duration = from_millis(700);

/// The silence after which other routes to a node are tried. A saturated host is often silent for less.
pub const ROUTE_HEDGE_DELAY: Duration = from_millis(150);
/// A peer is *erratic* for [`ERRATIC_PERIOD`] after a ping has taken this much longer than usual.
/// `journal/design/slow-hosts.md` has the measurements.
pub const ERRATIC_PING_DELAY: Duration = from_millis(80);
pub const ERRATIC_PERIOD: Duration = Duration::from_secs(60);
/// Replaces [`ROUTE_HEDGE_DELAY`] for an erratic peer, whose host each check would delay further. A few routes are
/// still checked before the stall timeout.
pub const ERRATIC_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// After a route has passed its check, a preferred one gets as long as that took, and at least this.
pub const ROUTE_PREFERENCE_DELAY: Duration = from_millis(5);
/// How long the first routes to a silent node are checked before all peers are, where that makes connections.
pub const WIDE_SEARCH_DELAY: Duration = from_millis(300);
/// The node's silence must also have reached this, so that a host that pauses for half a second gets no such connections.
pub const WIDE_SEARCH_SILENCE: Duration = from_millis(600);
/// The time that checks on new connections get before their node has stalled. It adds at most [`ROUTE_HEDGE_DELAY`] to
/// the stall timeout.
pub const NEW_ROUTE_TIMEOUT: Duration = from_millis(200);
/// How long a node that has refused one route is awaited on the others.
pub const REFUSAL_TIMEOUT: Duration = from_millis(400);
pub const ROUTE_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two searches that check all peers as forwarders to one node, without success. It bounds
/// how long a node stays missing once one of them reaches it.
pub const WIDE_SEARCH_PERIOD: Duration = Duration::from_secs(7);
/// The time between two batches of the nodes that got no such search in a mass failure.
pub const ROUTE_SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// A link is slow if its round trip exceeds that of most others by this.
pub const SLOW_LINK_DELAY: Duration = from_millis(30);
/// After this long, the usual route is tried again.
pub const DETOUR_EXPIRY: Duration = Duration::from_secs(60);

/// A relay holds a reply this long for those of its other nodes. The time grows with the call's age.
pub const MIN_HOLD_DURATION: Duration = from_millis(10);
pub const MAX_HOLD_DURATION: Duration = from_millis(100);
/// How long a relay waits for the client to acknowledge its lines, before it sends them to the coordinator.
pub const DELIVERY_TIMEOUT: Duration = from_millis(100);
/// A client takes lines from relays only if its coordinator has once answered within this. On a new connection, a delivery
/// takes up to four round trips.
pub const MAX_DELIVERY_ROUND_TRIP: Duration = from_millis(15);
/// After this long, the lines of a query's later revisions go through the coordinator.
pub const MAX_SUBSCRIPTION_DURATION: Duration = Duration::from_secs(60);

/// How long a round of an early revision waits for a responsive node.
pub const ROUND_TIMEOUT: Duration = from_millis(300);
/// That grows up to this with the time that half of the nodes took for the first round.
pub const MAX_ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// A later pass waits at least this long for a healthy node whose first round it has.
pub const LATER_PASS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a round on a sample waits for a responsive node, once half of its nodes have answered.
pub const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Until the query is this old, the pass for a late node is as prompt as the first.
pub const EARLY_REVISION_PERIOD: Duration = from_millis(700);
/// A query's work gives way to that of new queries this long after its start, or after its last urgent call.
pub const URGENT_PERIOD: Duration = from_millis(1_500);
/// Until this age, a query adds a slow node as promptly as a healthy one, since a healthy node can look slow for a moment.
pub const YOUNG_QUERY_AGE: Duration = Duration::from_secs(3);
/// A node that answers after this silence is not needed for a useful answer.
pub const RECOVERY_SILENCE: Duration = Duration::from_secs(2);
/// The passes that add such a node or a slow one are spread over at most this time.
pub const MAX_RECOVERY_SPREAD: Duration = Duration::from_secs(8);
/// The longest time between a late reply and the revision that includes it.
pub const MAX_REVISION_DELAY: Duration = Duration::from_secs(10);
/// After the deadline or an interrupt, each remaining round gets this long.
pub const LATE_ROUND_TIMEOUT: Duration = from_millis(500);
/// The same for all rounds of a join together, which each loss of a node may repeat.
pub const LATE_JOIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Once a query has waited this long for a silent node or for its owners, it probes the other nodes, and repeats that.
pub const PROBE_PERIOD: Duration = from_millis(120);

/// How long a session outlives a link that closed without an end, so that a new relay finds the snapshot. A longer stall
/// timeout extends it, unless the coordinator is known to be dead.
pub const LINGER_DURATION: Duration = Duration::from_secs(10);
/// A coordinator calls its nodes this often, which is twice within [`LINGER_DURATION`].
pub const KEEPALIVE_PERIOD: Duration = Duration::from_secs(4);
/// An owner that has had no poll for this long gives its memory to the queries that wait for it.
pub const ABANDONED_OWNER_TIMEOUT: Duration = Duration::from_secs(2);
/// So does a coordinator whose client has not taken a message for this long.
pub const BLOCKED_WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// After the deadline or an interrupt, a node has this long to repeat a finished scan whose reply nobody could keep.
pub const REPEATED_SCAN_TIMEOUT: Duration = Duration::from_secs(5);
/// A large reply that has not advanced for this long gives its memory to the next, so a stalled sender blocks no other.
pub const IDLE_TRANSFER_TIMEOUT: Duration = from_millis(500);
