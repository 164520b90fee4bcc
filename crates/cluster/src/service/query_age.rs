//! Establishes when a query started, on the monotonic clock of a node that it reaches.
//!
//! A node leaves out the lines from `clock_skew` after that time on. An estimate from earlier pings, or from the system
//! clocks, can be wrong by any amount, since a paused machine's clocks stand still. So an estimate counts only if that
//! cut lies after the query's arrival. Otherwise the caller states the query's age, which transit can only increase.

use crate::resources::Resources;
use insitu_protocol::{QUERY_AGE_LEVEL, Start, ToCallee, ToCaller, Uptime, Wire, WireError};
use insitu_query::Micros;

/// Replaces the times in `start`, whose `start_uptime` is on this node's clock, with those that this node can rely on.
pub(super) async fn confirm_start(
    resources: &Resources,
    start: &mut Start,
    wire: &mut Wire,
) -> Result<(), WireError> {
    let arrival = resources.uptimes.get_uptime();
    let has_level = resources.config.feature_level >= QUERY_AGE_LEVEL;
    let caller_states_age = start.latest_start.is_some();
    start.latest_start = has_level.then_some(arrival.time);
    if !has_level
        || !start.parameters.excludes_late_lines
        || resources.estimate_query_age(start) <= resources.config.clock_skew
    {
        return Ok(());
    }
    if !caller_states_age {
        // The node and its callees then keep their late lines, and report them as a gap.
        (start.start_uptime, start.parameters.excludes_late_lines) = (None, false);
        return Ok(());
    }
    let age = request_age(wire).await?;
    let time = (resources.uptimes.get_uptime().time.saturating_sub(age)).min(arrival.time);
    (start.start_uptime, start.latest_start) = (Some(Uptime { time, ..arrival }), Some(time));
    Ok(())
}

async fn request_age(wire: &mut Wire) -> Result<Micros, WireError> {
    wire.writer.send(&ToCaller::NeedAge).await?;
    match receive_answer(wire).await? {
        ToCallee::Age(age) => Ok(age),
        _ => Err(WireError::Closed),
    }
}

/// Returns the caller's next message that is not a poll, and answers the polls before it.
pub(super) async fn receive_answer(wire: &mut Wire) -> Result<ToCallee, WireError> {
    loop {
        match wire.reader.receive().await? {
            ToCallee::Poll => wire.writer.send(&ToCaller::Heartbeat).await?,
            message => return Ok(message),
        }
    }
}
