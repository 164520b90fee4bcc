//! Runs a plan's passes until one leaves no node pending.

use super::broad::{NextPass, WorkingNodes};
use super::calls::Calls;
use super::cut::{CutRule, LastPass};
use super::health::Health;
use super::manifest::build_refused_coverage;
use super::output::ResultWriter;
use super::pass::{Context, Pass};
use super::plan::Stage;
use super::planner::plan_query;
use super::publication::Publication;
use super::stages::run_stage;
use crate::fanout::keep_sessions_alive;
use crate::leaf::encode_task;
use crate::liveness::Contact;
use crate::operators::probe::Probe;
use crate::resources::Resources;
use crate::resources::admission::UrgentQuery;
use crate::session::table::URGENT_ACTIVITY_TIMEOUT;
use crate::session::{Refusal, Session};
use futures::future::join;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{Count, Record, Stats, Status, Summary};
use insitu_model::request::Request;
use insitu_protocol::runtime::{run_until, run_with};
use insitu_protocol::timeouts::{URGENT_PERIOD, YOUNG_QUERY_AGE};
use insitu_protocol::{BASE_LEVEL, NodeIndex, ToClient, Urgency};
use insitu_query::lazy_regex::LazyRegex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// Aggregates that reach their deadline together merge their results in turn, for this long after the last may
/// have held its memory for a repeated scan.
const LATE_MEMORY_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends the revisions of the query of `session` to `output`. Dropping the future ends the query on every node.
///
/// `contact` follows the client, which has found the `silent_nodes` silent. See
/// [`insitu_protocol::ClientHedge::may_decline`].
pub(crate) async fn run_query(
    session: &Arc<Session>,
    output: &ResultWriter,
    contact: &Arc<Contact>,
    (started, urgent_query): (Instant, UrgentQuery),
    silent_nodes: &[NodeIndex],
    may_decline: bool,
) {
    let plan = plan_query(
        session.get_request(),
        &session.leaf.statement,
        session.get_nodes(),
        session.start.parameters.started,
    );
    // `--nodes` has been evaluated without a reservation.
    (session.leaf.statement.list_regexes().into_iter()).for_each(LazyRegex::unload_program);
    let context = Context::new(session, &plan, output, contact, started, may_decline);
    // Its links are dropped after `calls`, so that they pass the end on.
    let mut keepalive;
    let mut calls = Calls::new(session, contact, &plan);
    for &node in silent_nodes {
        calls.tree.add_ineligible_node(node);
    }
    let probe = encode_task(&Probe, BASE_LEVEL);
    keepalive = Box::pin(keep_sessions_alive(
        calls.tree.clone(),
        probe,
        contact,
        &context.completion,
    ));
    let end_urgency = async {
        run_until(context.useful_answer.notified(), sleep(URGENT_PERIOD)).await;
        drop(urgent_query);
    };
    let side_effects = join(&mut keepalive, end_urgency);
    run_with(run_passes(&context, &mut calls), side_effects).await;
    // The summary leaves before the end of the query is sent to the other nodes.
    output.wait_until_empty().await;
}

async fn run_passes(context: &Context<'_>, calls: &mut Calls) {
    let plan = context.plan;
    let mut rule = if plan.has_revisions {
        CutRule::Prompt
    } else {
        CutRule::Complete
    };
    for pass_number in 1.. {
        calls.keeps_blocks = rule != CutRule::Complete;
        calls.has_unkept_replies = false;
        let mut pass = Pass::new(context, calls, rule);
        while !try_pass(&mut pass).await {
            drop(pass);
            pass = Pass::new(context, calls, rule);
        }
        while pass.aggregate_memory.is_exhausted() {
            pass = repeat_pass(pass).await;
        }
        if context.session.query.resume.is_some() {
            // That also tells the client that this coordinator has checked the resumption.
            pass.announce_losses().await;
        }
        let is_narrowed = pass.manifest.is_narrowed();
        let mut pending_nodes = pass.manifest.list_pending_nodes();
        let losses = pass.manifest.list_losses().into_iter();
        let stalled_losses = losses.filter(|loss| loss.reason == GapReason::Stalled);
        let stalled_nodes = stalled_losses.map(|loss| loss.node).collect();
        let is_repeatable = pass.is_repeatable();
        let has_full_page = matches!(plan.stage, Stage::MatchTraces { aggregate: None })
            && pass.summary.returned_count > 0
            && pass.get_remaining_count() == 0;
        let publication = pass.decide_publication();
        if publication == Publication::Sent {
            pass.record_revision();
            let summary = Record::Summary(Box::new(pass.into_summary()));
            context.send(ToClient::Records(vec![summary])).await;
            if pending_nodes.is_empty() {
                break;
            }
        } else {
            drop(pass);
        }
        pending_nodes.retain(|&node| !is_narrowed || calls.nodes.is_pending(node));
        calls.finish_pass(pending_nodes, stalled_nodes);
        if calls.nodes.get_urgency() == Urgency::Background {
            context.useful_answer.notify_one();
        }
        calls.release_sent_lines(context.output);
        calls.skips_slow_previews = has_full_page && !is_narrowed;
        let sent = &calls.sent_revision;
        let last = LastPass {
            number: pass_number,
            is_repeatable,
            is_postponed: publication == Publication::Postponed,
            revision_count: sent.number,
            substantial_count: sent.substantial_count,
            time: sent.time,
            node_count: plan.scopes.len(),
            was_mostly_empty: sent.was_mostly_empty,
            is_narrowed,
            spread_end: None,
            spread_share: context.session.query.id as f64 / u64::MAX as f64,
        };
        rule = wait_for_next_pass(context, calls, last).await;
        if calls.has_repeated_scans() {
            rule = CutRule::Complete;
        }
    }
}

/// Returns false if `pass` is void or has restarted.
async fn try_pass(pass: &mut Pass<'_>) -> bool {
    let context = pass.context;
    let run = async {
        run_stage(pass, &context.plan.stage).await;
        pass.confirm_checks().await
    };
    run_until(run, context.restart.notified()).await == Some(true)
}

/// Waits for the memory that the `exhausted` pass has lacked, and runs it again. A final pass first waits for its nodes,
/// so that it holds no memory meanwhile. Without memory soon after the deadline, the returned pass covers no node.
/// An exact count of templates waits only until the deadline, and is then replaced by the rough one.
async fn repeat_pass(exhausted: Pass<'_>) -> Pass<'_> {
    let Pass {
        context,
        calls,
        mut rule,
        aggregate_memory: mut memory,
        ..
    } = exhausted;
    memory.release_reservation();
    if calls.has_repeated_scans() {
        rule = CutRule::Complete;
    }
    let nodes = 0..context.plan.scopes.len() as NodeIndex;
    while rule == CutRule::Complete
        && !context.is_due()
        && nodes.clone().any(|node| calls.nodes.is_pending(node))
    {
        let waiting_for = nodes.clone().filter(|&node| calls.nodes.is_pending(node));
        let progress_time = context.report_progress(Round::Count, nodes.len(), waiting_for);
        run_until(
            timeout_at(progress_time, calls.receive_update()),
            context.wait_until_due(),
        )
        .await;
    }
    let is_recount = calls.recounted_nodes.is_some();
    // A node holds the memory of a reply until it has been received.
    let receive_updates = async {
        loop {
            calls.receive_update().await;
        }
    };
    let wait = run_with(memory.wait_for_memory(), receive_updates);
    let wait_until_overdue = async {
        if is_recount {
            return context.wait_until_due().await;
        }
        context.wait_for_repeated_scan_timeout().await;
        sleep(LATE_MEMORY_TIMEOUT).await;
    };
    let result = run_until(wait, wait_until_overdue).await;
    if context.is_due() {
        rule = CutRule::Complete;
    }
    calls.keeps_blocks = rule != CutRule::Complete;
    let mut pass = Pass::new(context, calls, rule);
    if is_recount && result.is_none() {
        pass.calls.recounted_nodes = None;
        pass.aggregate_memory.mark_exhausted();
    } else if result == Some(Ok(())) {
        pass.aggregate_memory = memory;
        // A restart would give the memory up again.
        pass.calls.has_unkept_replies = true;
        run_stage(&mut pass, &context.plan.stage).await;
    } else {
        for node in pass.manifest.list_live_nodes() {
            pass.manifest.remove_node(node, GapReason::Deadline);
        }
        pass.truncate("the query ended while it waited for an agent's memory budget");
    }
    pass
}

/// Returns once a pass would show something new about the pending nodes of the `last` one, with that pass's rule.
async fn wait_for_next_pass(
    context: &Context<'_>,
    calls: &mut Calls,
    mut last: LastPass,
) -> CutRule {
    let mut next_pass = NextPass::new(*context.early_revisions.lock(), last.time);
    while !context.is_due() {
        let elapsed = context.started.elapsed();
        if calls.has_unkept_replies {
            last.is_repeatable = false;
            *context.kept_join.lock() = None;
        }
        calls.nodes.is_completing =
            elapsed >= YOUNG_QUERY_AGE && calls.nodes.get_urgency() == Urgency::Background;
        let late_nodes = calls.summarize_late_nodes();
        let (next_time, rule) = match last.is_narrowed {
            true => {
                let (time, rule) =
                    next_pass.plan_pass(count_working_nodes(context, calls), elapsed);
                (Some(time), rule)
            }
            false => (
                late_nodes.plan_next_pass(&mut last, elapsed, || {
                    context.session.sessions.count_waiting_queries()
                }),
                late_nodes.choose_rule(&last, elapsed),
            ),
        };
        if next_time.is_some_and(|time| time <= elapsed) {
            // The passes of a broad pattern would be urgent for seconds.
            calls.urgency = (!last.is_narrowed).then(|| {
                match elapsed < YOUNG_QUERY_AGE && !context.session.sessions.is_busy() {
                    true => Urgency::Urgent,
                    false => calls.nodes.get_urgency(),
                }
            });
            return rule;
        }
        if calls
            .urgent_pass_end
            .is_some_and(|time| time.elapsed() < URGENT_ACTIVITY_TIMEOUT)
            && !late_nodes.is_urgent
            && context.session.sessions.is_busy()
        {
            calls.urgent_pass_end = None;
            context.completion.notify_one();
        }
        if elapsed >= URGENT_ACTIVITY_TIMEOUT && !late_nodes.is_urgent && !last.is_narrowed {
            calls.yield_replies();
        }
        let waiting_for =
            (calls.late_nodes.iter().copied()).filter(|&node| calls.nodes.is_pending(node));
        let progress_time = context.report_progress(Round::Count, last.node_count, waiting_for);
        let deadline = next_time.map_or(progress_time, |time| {
            progress_time.min(context.started + time)
        });
        tokio::select! {
            biased;
            () = context.wait_until_due() => {}
            _ = calls.receive_update() => {}
            () = sleep_until(deadline) => {}
        }
    }
    // The rounds after the deadline have little time. If they lose nodes, the client falls back on an earlier revision.
    let is_urgent = context.is_interrupted() || last.is_narrowed;
    calls.urgency = Some(
        match is_urgent || context.started.elapsed() < YOUNG_QUERY_AGE {
            true => Urgency::Urgent,
            false => calls.nodes.get_urgency(),
        },
    );
    CutRule::Complete
}

fn count_working_nodes(context: &Context<'_>, calls: &Calls) -> WorkingNodes {
    let pending = (calls.late_nodes.iter()).filter(|&&node| calls.nodes.is_pending(node));
    let waits = (pending.map(|&node| calls.nodes.get_wait(node, true)))
        .filter(|wait| wait.health < Health::Slow);
    WorkingNodes {
        count: waits.clone().count(),
        rangeless_count: waits.filter(|wait| !wait.has_frontier).count(),
        node_count: context.plan.scopes.len(),
    }
}

/// The summary of a query that was not admitted.
pub(crate) fn build_refusal(resources: &Resources, request: &Request, refusal: Refusal) -> Record {
    let inventory = resources.verifier.get_inventory();
    Record::Summary(Box::new(Summary {
        clocks: Default::default(),
        revision: 1,
        is_final: true,
        status: Status::Refused,
        reason: Some(refusal.cause),
        retry_after_ms: Some(resources.config.limits.borrow().queue_timeout_ms),
        count: Count::default(),
        returned: 0,
        notices: Vec::new(),
        step_counts: Vec::new(),
        files: Vec::new(),
        first_seen: None,
        groups: None,
        coverage: build_refused_coverage(
            &inventory,
            request.window,
            resources.runtime.get_time(),
            refusal.reason,
        ),
        stats: Stats::default(),
        plan: None,
    }))
}
