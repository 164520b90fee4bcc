//! Divides the bytes of a truncated timeline among its nodes.

use super::members::Members;
use crate::engine::pass::Pass;
use crate::leaf::Reply;
use crate::operators::fetch_traces::{Demand, FetchedLines};
use crate::operators::sample_trace::{ByteLimits, SampleTrace};
use insitu_protocol::NodeIndex;
use std::collections::BTreeMap;

/// A page of one trace may be this large, which holds the default of 100,000 usual events.
pub(super) const MAX_TRACE_BYTES: u64 = 80 << 20;
/// All nodes share it equally, so that one with few lines needs no second round.
const EXTRA_BYTES: u64 = 4 << 20;
/// The demands get at least this much, which the longest line fits.
const MIN_GRANTED_BYTES: u64 = 17 << 20;

/// The lines that `operator` selects, of the trace `fingerprint` with `byte_count`. Each node gets a share by its bytes. Those
/// that need more get what is left, in a second round.
pub(super) async fn gather_sample(
    pass: &mut Pass<'_>,
    mut operator: SampleTrace,
    members: &Members,
    (fingerprint, byte_count): (u64, u64),
) -> Reply<FetchedLines> {
    let mut limits = ByteLimits {
        fraction: (2.0 * operator.fraction).min(MAX_TRACE_BYTES as f64 / byte_count as f64),
        extra_bytes: EXTRA_BYTES / pass.session.get_nodes().len() as u64,
        granted_bytes: BTreeMap::new(),
    };
    operator.byte_limits = Some(limits.clone());
    let arguments = members.list_arguments(pass, &[fingerprint]);
    let mut reply = pass.gather(operator.clone(), arguments).await;
    if reply.output.demands.is_empty() {
        return reply;
    }
    let free_bytes = MAX_TRACE_BYTES.saturating_sub(reply.output.byte_count);
    limits.granted_bytes =
        grant_demands(&mut reply.output.demands, free_bytes.max(MIN_GRANTED_BYTES));
    let mut arguments = Vec::from_iter(members.list_arguments(pass, &[fingerprint]));
    arguments.retain(|(node, _)| limits.granted_bytes.contains_key(node));
    operator.byte_limits = Some(limits);
    let granted = pass.gather(operator, arguments).await;
    reply.output.merge(granted.output);
    reply.frames.extend(granted.frames);
    reply
}

/// The lines of the match come first, and then the oldest ones.
fn grant_demands(demands: &mut [Demand], mut free_bytes: u64) -> BTreeMap<NodeIndex, u64> {
    demands.sort_unstable_by_key(|demand| (!demand.has_required_line, demand.time, demand.node));
    let grant_demand = |demand: &Demand| {
        let byte_count = match demand.byte_count <= free_bytes || demand.has_required_line {
            true => demand.byte_count.min(free_bytes),
            false => 0,
        };
        free_bytes -= byte_count;
        (demand.node, byte_count)
    };
    demands.iter().map(grant_demand).collect()
}
