//! What one query knows of each node: the calls that it has yet to answer, and its health. No I/O.

use insitu_model::coverage::GapReason;
use insitu_protocol::timeouts::{
    MAX_ROUND_TIMEOUT, RECOVERY_SILENCE, ROUND_TIMEOUT, ROUTE_HEDGE_DELAY,
};
use insitu_protocol::{Liveness, NodeIndex, Urgency};
use smallvec::SmallVec;
use std::time::Duration;
use tokio::time::Instant;

/// If more than one node in this many is slow, the query is the cause.
const NODES_PER_SLOW_NODE: usize = 4;
/// A node behind a slow link replies promptly in every round, and each retry can cost a pass.
const MAX_RETRIES: u8 = 2;
/// Among hundreds of busy hosts, the slowest healthy one takes up to this many times the median.
const MAX_HEALTHY_LATENCY_FACTOR: u32 = 10;
/// A silence that ends within this many times the median is usual on such hosts.
const USUAL_SILENCE_FACTOR: u32 = 4;

/// In decreasing order of how long a query waits for the node. Only `Lost` can be permanent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// The query is urgent until a revision covers all such nodes.
    #[default]
    Healthy,
    /// It answers after a silence of [`RECOVERY_SILENCE`], so many queries have waited for it.
    Recovered,
    /// It is one of few that wait for a slow disk or for their index, or that are behind a slow link.
    Slow,
    /// See [`Liveness::Silent`].
    Silent,
    /// See [`Liveness::Stalled`].
    Stalled,
    /// It cannot answer any more, or an owner has lost it in this pass.
    Lost,
}

/// What is known of a node that owes a reply.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeWait {
    pub health: Health,
    /// Since its oldest unanswered request of this kind of round.
    pub duration: Duration,
    /// It has announced that its first round will take long.
    pub has_frontier: bool,
    /// It says that it is slow, but counts as healthy. See [`NodeState::is_retried`].
    pub is_doubted: bool,
    /// It has been slow or has recovered in this query.
    pub was_sick: bool,
    /// Some pass has left it pending.
    pub was_late: bool,
    /// It has fallen silent more than once, as behind a slow link that no ping has measured yet.
    pub is_often_silent: bool,
}

/// By node index.
pub(super) struct NodeTable {
    nodes: Vec<NodeState>,
    /// Of the nodes that were reported as slow.
    slow_count: usize,
    /// With more slow nodes, none counts as slow.
    max_slow_count: usize,
    /// For each pass, the nodes that it has left pending.
    pending_by_pass: Vec<Vec<NodeIndex>>,
    /// The query stays in its completion, even if a sick node counts as healthy again.
    pub is_completing: bool,
    /// The time until half of the nodes had answered the first round.
    pub median_latency: Option<Duration>,
}

#[derive(Clone, Default)]
struct NodeState {
    loss: Option<GapReason>,
    /// `loss` ends with the current pass.
    is_loss_temporary: bool,
    /// A silence of [`ROUTE_HEDGE_DELAY`] has ended.
    has_paused: bool,
    /// Oldest first.
    outstanding: SmallVec<[OutstandingCall; 1]>,
    /// It has answered or advanced since [`NodeTable::clear_progress`].
    has_progressed: bool,
    /// The next such call has no effect. See [`NodeTable::mark_unanswered`].
    keeps_progress: bool,
    has_answered: bool,
    /// See [`insitu_protocol::Update::slow`].
    is_slow: bool,
    /// How often it has stopped being slow after a prompt reply.
    retry_count: u8,
    /// Some pass has left it pending.
    was_late: bool,
    /// How often it has stopped being responsive.
    silence_count: u32,
    /// See [`Health::Recovered`].
    has_recovered: bool,
}

#[derive(Clone, Copy)]
struct OutstandingCall {
    call_number: u32,
    is_first_round: bool,
    /// When the reply would arrive from a node that answers at once, so that its region's distance does not count as waiting.
    due: Instant,
    liveness: Liveness,
    /// When `liveness` last stopped being responsive.
    silent_since: Instant,
    has_frontier: bool,
    /// The node has said in this call that it is slow, and will not say so again.
    is_slow: bool,
}

impl NodeTable {
    /// In a long window, the few nodes with matches wait for their disks although they are healthy, so none is slow.
    pub fn new(node_count: usize, has_long_window: bool) -> NodeTable {
        NodeTable {
            nodes: vec![NodeState::default(); node_count],
            slow_count: 0,
            pending_by_pass: Vec::new(),
            is_completing: false,
            median_latency: None,
            max_slow_count: match has_long_window {
                true => 0,
                false => node_count.div_ceil(NODES_PER_SLOW_NODE).min(node_count / 2),
            },
        }
    }

    /// How long a healthy node may take for a call.
    pub fn get_round_timeout(&self) -> Duration {
        let latency = self.median_latency.unwrap_or_default();
        (MAX_HEALTHY_LATENCY_FACTOR * latency).clamp(ROUND_TIMEOUT, MAX_ROUND_TIMEOUT)
    }

    /// How long a round of the first pass waits for a silent node.
    pub fn get_silent_timeout(&self) -> Duration {
        (USUAL_SILENCE_FACTOR * self.median_latency.unwrap_or_default()).min(ROUND_TIMEOUT)
    }

    /// Records that `node` owes a reply to the call `call_number`, which could arrive at `due`.
    pub fn add_call(
        &mut self,
        node: NodeIndex,
        call_number: u32,
        is_first_round: bool,
        due: Instant,
    ) {
        self.nodes[node as usize].outstanding.push(OutstandingCall {
            call_number,
            is_first_round,
            due,
            liveness: Liveness::Responsive,
            silent_since: due,
            has_frontier: false,
            is_slow: false,
        });
    }

    pub fn set_liveness(&mut self, node: NodeIndex, call_number: u32, liveness: Liveness) {
        let state = &mut self.nodes[node as usize];
        let is_new_silence =
            liveness > Liveness::Responsive && state.get_liveness() == Liveness::Responsive;
        state.silence_count = state.silence_count.saturating_add(is_new_silence.into());
        let Some(call) = state.find_call(call_number) else {
            return;
        };
        match std::mem::replace(&mut call.liveness, liveness) {
            Liveness::Responsive => call.silent_since = Instant::now(),
            _ => {
                let silence = call.silent_since.elapsed();
                state.has_recovered |= silence >= RECOVERY_SILENCE;
                state.has_paused |= silence >= ROUTE_HEDGE_DELAY;
            }
        }
    }

    pub fn mark_slow(&mut self, node: NodeIndex, call_number: u32) {
        let state = &mut self.nodes[node as usize];
        if let Some(call) = state.find_call(call_number) {
            call.is_slow = true;
        }
        if !state.is_slow && !state.is_retried() {
            state.is_slow = true;
            self.slow_count += 1;
        }
    }

    /// See [`insitu_protocol::Update::advanced`].
    pub fn mark_advanced(&mut self, node: NodeIndex, call_number: u32) {
        let state = &mut self.nodes[node as usize];
        state.has_progressed = true;
        if let Some(call) = state.find_call(call_number) {
            call.has_frontier = true;
        }
    }

    /// `None` unless `node` has owed a reply to the call `call_number`. Only a reply that `is_reusable` counts for
    /// [`NodeTable::has_answered`], and a preview is no progress.
    pub fn finish_call(
        &mut self,
        node: NodeIndex,
        call_number: u32,
        is_preview: bool,
        is_reusable: bool,
    ) -> Option<()> {
        let timeout = self.get_round_timeout();
        let state = &mut self.nodes[node as usize];
        let call = *state.find_call(call_number)?;
        let is_prompt = call.due.elapsed() < timeout;
        if call.is_slow && !is_prompt && state.is_retried() {
            state.retry_count = MAX_RETRIES;
            state.is_slow = true;
            self.slow_count += 1;
        }
        (state.outstanding).retain(|call| call.call_number != call_number);
        let has_slow_call = state.outstanding.iter().any(|call| call.is_slow);
        // One slow read of a healthy node must not leave it to the passes that wait for all slow nodes.
        if is_prompt && state.is_slow && !has_slow_call && state.retry_count < MAX_RETRIES {
            state.retry_count += 1;
            state.is_slow = false;
            self.slow_count -= 1;
        }
        state.has_progressed |= !is_preview;
        state.has_answered |= is_reusable;
        Some(())
    }

    pub fn add_loss(&mut self, node: NodeIndex, reason: GapReason) {
        let state = &mut self.nodes[node as usize];
        if std::mem::take(&mut state.is_loss_temporary) || state.loss.is_none() {
            state.loss = Some(reason);
        }
    }

    /// Like [`NodeTable::add_loss`], until [`NodeTable::add_pass`].
    pub fn add_temporary_loss(&mut self, node: NodeIndex, reason: GapReason) {
        let state = &mut self.nodes[node as usize];
        if state.loss.is_none() {
            (state.loss, state.is_loss_temporary) = (Some(reason), true);
        }
    }

    pub fn get_loss(&self, node: NodeIndex) -> Option<GapReason> {
        self.nodes[node as usize].loss
    }

    pub fn get_health(&self, node: NodeIndex) -> Health {
        let state = &self.nodes[node as usize];
        match state.get_liveness() {
            _ if state.loss.is_some() => Health::Lost,
            Liveness::Stalled => Health::Stalled,
            Liveness::Silent => Health::Silent,
            _ if state.is_slow && self.slow_count <= self.max_slow_count => Health::Slow,
            _ if state.has_overdue_retry(self.get_round_timeout())
                && self.slow_count < self.max_slow_count =>
            {
                Health::Slow
            }
            _ if state.has_recovered => Health::Recovered,
            Liveness::Responsive => Health::Healthy,
        }
    }

    pub fn add_pass(&mut self, pending_nodes: Vec<NodeIndex>) {
        for state in (self.nodes.iter_mut()).filter(|state| state.is_loss_temporary) {
            (state.loss, state.is_loss_temporary) = (None, false);
        }
        for &node in &pending_nodes {
            self.nodes[node as usize].was_late = true;
        }
        self.pending_by_pass.push(pending_nodes);
    }

    /// That of the next pass. A healthy node that misses a pass of the completion does not make the query urgent again.
    pub fn get_urgency(&self) -> Urgency {
        let lacks_healthy_node = |nodes: &Vec<NodeIndex>| {
            (nodes.iter()).any(|&node| self.get_health(node) == Health::Healthy)
        };
        match !self.is_completing && self.pending_by_pass.iter().all(lacks_healthy_node) {
            true => Urgency::Urgent,
            false => Urgency::Background,
        }
    }

    /// A first round that still runs does not count towards the wait of a later one.
    pub fn get_wait(&self, node: NodeIndex, is_first_round: bool) -> NodeWait {
        let state = &self.nodes[node as usize];
        let calls = &state.outstanding;
        let oldest = (calls.iter()).find(|call| call.is_first_round == is_first_round);
        NodeWait {
            health: self.get_health(node),
            duration: oldest.map_or(Duration::ZERO, |call| call.due.elapsed()),
            has_frontier: calls.iter().any(|call| call.has_frontier),
            was_sick: state.is_slow || state.retry_count > 0 || state.has_recovered,
            was_late: state.was_late,
            is_often_silent: state.silence_count > 1,
            is_doubted: state.is_retried() && calls.iter().any(|call| call.is_slow),
        }
    }

    /// Since `node` was reported as silent. Zero if it is responsive.
    pub fn get_silence(&self, node: NodeIndex) -> Duration {
        let calls = self.nodes[node as usize].outstanding.iter();
        let silent = calls.filter(|call| call.liveness > Liveness::Responsive);
        (silent.map(|call| call.silent_since.elapsed()).max()).unwrap_or_default()
    }

    /// The numbers of the calls that `node` has yet to answer.
    pub fn list_outstanding(&self, node: NodeIndex) -> impl Iterator<Item = u32> {
        (self.nodes[node as usize].outstanding.iter()).map(|call| call.call_number)
    }

    /// Whether `node` owes a reply, and the query still waits for it.
    pub fn is_pending(&self, node: NodeIndex) -> bool {
        self.list_outstanding(node).next().is_some() && self.get_health(node) < Health::Stalled
    }

    /// Whether `node` is slow, and still works on the first round.
    pub fn is_slow_scan(&self, node: NodeIndex) -> bool {
        let calls = &self.nodes[node as usize].outstanding;
        self.get_health(node) == Health::Slow && calls.iter().any(|call| call.is_first_round)
    }

    /// Whether `node` is healthy, and has never been slow.
    pub fn is_undoubted(&self, node: NodeIndex) -> bool {
        self.get_health(node) == Health::Healthy && self.nodes[node as usize].retry_count == 0
    }

    /// See [`Health::Recovered`], which a worse health hides.
    pub fn has_recovered(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].has_recovered
    }

    /// Whether `node` has answered after a silence that is long enough to start a route search.
    pub fn has_paused(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].has_paused
    }

    /// Whether `node` has stalled, also if it was lost for that.
    pub fn is_stalled(&self, node: NodeIndex) -> bool {
        let state = &self.nodes[node as usize];
        state.loss == Some(GapReason::Stalled) || state.get_liveness() == Liveness::Stalled
    }

    /// Whether `node` has finished a call of any pass.
    pub fn has_answered(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].has_answered
    }

    pub fn has_progressed(&self, node: NodeIndex) -> bool {
        self.nodes[node as usize].has_progressed
    }

    /// Call it for a node whose reply a round lacks. If the node owes none, since it has answered an earlier request
    /// meanwhile, no update will start the pass that adds it.
    pub fn mark_unanswered(&mut self, node: NodeIndex) {
        let state = &mut self.nodes[node as usize];
        state.keeps_progress = state.outstanding.is_empty() && state.loss.is_none();
    }

    pub fn clear_progress(&mut self, node: NodeIndex) {
        let state = &mut self.nodes[node as usize];
        state.has_progressed &= std::mem::take(&mut state.keeps_progress);
    }
}

impl NodeState {
    /// It was left out as slow, and has then replied promptly. A healthy node with a cold cache does that in every round,
    /// so from now on it is slow only once a call exceeds the round timeout.
    fn is_retried(&self) -> bool {
        self.was_late && self.retry_count > 0 && !self.is_slow
    }

    fn has_overdue_retry(&self, timeout: Duration) -> bool {
        let is_overdue = |call: &OutstandingCall| call.is_slow && call.due.elapsed() >= timeout;
        self.is_retried() && self.outstanding.iter().any(is_overdue)
    }

    fn get_liveness(&self) -> Liveness {
        let values = self.outstanding.iter().map(|call| call.liveness);
        values.max().unwrap_or_default()
    }

    fn find_call(&mut self, call_number: u32) -> Option<&mut OutstandingCall> {
        (self.outstanding.iter_mut()).find(|call| call.call_number == call_number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn completion_stays_one_after_the_prompt_reply_of_a_slow_node() {
        for (is_completing, expected) in [(false, Urgency::Urgent), (true, Urgency::Background)] {
            let mut nodes = NodeTable::new(8, false);
            nodes.add_call(7, 1, true, Instant::now() + Duration::from_secs(600));
            nodes.mark_slow(7, 1);
            nodes.add_pass(vec![7]);
            assert_eq!(nodes.get_urgency(), Urgency::Background);
            nodes.is_completing = is_completing;
            nodes.finish_call(7, 1, false, true);
            assert_eq!(nodes.get_urgency(), expected);
        }
    }

    #[test]
    fn prompt_reply_leaves_a_node_slow_beside_its_other_slow_call() {
        let mut nodes = NodeTable::new(8, false);
        for call_number in [1, 2] {
            nodes.add_call(
                7,
                call_number,
                false,
                Instant::now() + Duration::from_secs(600),
            );
            nodes.mark_slow(7, call_number);
        }
        for (call_number, expected) in [(1, Health::Slow), (2, Health::Healthy)] {
            nodes.finish_call(7, call_number, false, true);
            assert_eq!(nodes.get_health(7), expected);
        }
    }

    #[test]
    fn query_is_urgent_until_one_revision_covers_all_healthy_nodes() {
        let mut nodes = NodeTable::new(8, false);
        nodes.mark_slow(7, 0);
        for (pending_nodes, expected) in [
            (vec![1, 7], Urgency::Urgent),
            (vec![2, 7], Urgency::Urgent),
            (vec![7], Urgency::Background),
            (vec![1], Urgency::Background),
        ] {
            nodes.add_pass(pending_nodes);
            assert_eq!(nodes.get_urgency(), expected);
        }
    }
}
