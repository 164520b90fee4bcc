//! Gives a role to further nodes while all that have it are silent. The first reply wins.

use super::{CallControl, Link};
use crate::agent::session::Session;
use crate::protocol::{Call, NodeIndex, Reply};
use crate::runtime::to_micros;
use crate::timing::{Silence, Ticker, Timing};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use insitu_model::coverage::GapReason;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The links that produced a reply, which later calls should use.
pub(crate) enum Links {
    /// Another node took the role.
    Delegate(Link),
    Leaves(Vec<Link>),
}

pub(crate) type Attempt<'a> = BoxFuture<'a, Result<(Reply, Links), GapReason>>;

struct Candidate {
    node: NodeIndex,
    is_forwarded: bool,
    silence: Arc<Silence>,
    has_failed: bool,
}

impl Candidate {
    fn add_silence(&self, session: &Session, control: &CallControl, elapsed: Duration) {
        self.silence.add(elapsed);
        let silence = self.silence.get_duration();
        if !self.has_failed && silence >= session.timing.hedge_delay && session.is_heard() {
            control.report_silence(self.node, silence);
            if !self.is_forwarded {
                session
                    .agent
                    .peers
                    .add_silence(self.node, session.timing.hedge_delay);
            }
        }
    }
}

/// Makes `call` on each of `links` in turn. The last resort is `run_locally`, where this node takes the role.
pub(crate) async fn race_attempts<'a>(
    session: &Session,
    mut call: Call,
    control: &'a CallControl,
    mut links: impl Iterator<Item = Link>,
    run_locally: impl FnOnce(Call) -> Attempt<'a>,
) -> Result<(Reply, Links), GapReason> {
    let mut run_locally = Some(run_locally);
    let mut candidates: Vec<Candidate> = Vec::new();
    let mut attempts = FuturesUnordered::new();
    let poll_period = session.timing.get_delegate_poll_period();
    let mut ticker = Ticker::new(session.timing.tick_period);
    let (mut time_since_stop, mut local_result) = (Duration::ZERO, None);
    let mut active_time = Duration::ZERO;
    loop {
        let hedge_delay = get_hedge_delay(session.timing, call.is_delayed, active_time);
        let are_all_silent = |delay| {
            candidates
                .iter()
                .all(|candidate| candidate.has_failed || candidate.silence.get_duration() >= delay)
        };
        if run_locally.is_some() && are_all_silent(hedge_delay) {
            session
                .agent
                .config
                .metrics
                .hedge_count
                .fetch_add(u64::from(!candidates.is_empty()), Relaxed);
            let silent = candidates.iter().filter(|candidate| !candidate.has_failed);
            call.silences
                .extend(silent.map(|candidate| {
                    (candidate.node, to_micros(candidate.silence.get_duration()))
                }));
            call.is_delayed |= !call.silences.is_empty();
            let attempt = match links.next() {
                Some(link) => {
                    let silence = Arc::new(Silence::default());
                    candidates.push(Candidate {
                        node: link.node,
                        is_forwarded: link.forwarder.is_some(),
                        silence: silence.clone(),
                        has_failed: false,
                    });
                    Some((
                        Some(candidates.len() - 1),
                        call_link(link, call.clone(), control, silence, poll_period),
                    ))
                }
                None => run_locally.take().map(|run| (None, run(call.clone()))),
            };
            attempts
                .extend(attempt.map(|(index, attempt)| attempt.map(move |result| (index, result))));
        } else if let Some(reason) =
            local_result.filter(|_| are_all_silent(session.timing.stall_timeout))
        {
            return Err(reason);
        }
        tokio::select! {
            biased;
            Some((index, result)) = attempts.next() => match (result, index) {
                (Ok(output), _) => return Ok(output),
                (Err(_), Some(index)) => candidates[index].has_failed = true,
                (Err(reason), None) => local_result = Some(reason),
            },
            elapsed = ticker.tick() => {
                candidates.iter().for_each(|candidate| candidate.add_silence(session, control, elapsed));
                let is_active = candidates.iter().any(|candidate| candidate.silence.get_duration() <= 2 * poll_period);
                active_time += if is_active { elapsed } else { Duration::ZERO };
                time_since_stop += if control.stop.is_cancelled() { elapsed } else { Duration::ZERO };
                if time_since_stop > session.timing.hedge_delay {
                    return Err(GapReason::Deadline);
                }
            }
        }
    }
}

/// After one silent node, another is rarely silent by chance. But a hedge repeats the work of `active_time`, which
/// would slow a busy node down further.
fn get_hedge_delay(timing: Timing, is_delayed: bool, active_time: Duration) -> Duration {
    (active_time / 2).clamp(
        timing.hedge_delay / if is_delayed { 2 } else { 1 },
        timing.stall_timeout,
    )
}

fn call_link(
    mut link: Link,
    call: Call,
    control: &CallControl,
    silence: Arc<Silence>,
    poll_period: Duration,
) -> Attempt<'_> {
    Box::pin(async move {
        Ok((
            link.call(call, control, &silence, poll_period).await?,
            Links::Delegate(link),
        ))
    })
}
