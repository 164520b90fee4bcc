//! Lets a client check that a resumed result has skipped no trace.
//!
//! A second coordinator has other snapshots, nodes and clock offsets than the first, so a match can move ahead of the
//! cursor.

use super::timelines::{MAX_PAGE_TRACES, MAX_TIED_TRACES, measure_winners};
use crate::engine::pass::Pass;
use insitu_join::Winner;
use insitu_join::links::LinkGraph;
use insitu_protocol::{ResumeCursor, ToClient};

/// Whether so many of `winners` have the time of `cursor` that its ID does not tell which were returned. All are then
/// sent, and the client drops those that it has.
pub(super) fn has_unordered_ties(cursor: &ResumeCursor, winners: &[Winner]) -> bool {
    let is_tie = |winner: &&Winner| matches!(cursor, ResumeCursor::Trace { match_time, .. } if *match_time == winner.get_rank());
    winners.iter().filter(is_tie).count() > MAX_TIED_TRACES
}

/// Sends the client the fingerprints of the `winners` that are not behind the cursor. Returns those that are not
/// newer, whose fetch leaves out the returned ties.
pub(super) async fn skip_preceding_matches<'w>(
    pass: &mut Pass<'_>,
    winners: &'w [Winner],
    graph: &LinkGraph,
) -> &'w [Winner] {
    let Some(resume) = &pass.session.query.resume else {
        return winners;
    };
    let ResumeCursor::Trace {
        match_time,
        trace_id,
    } = &resume.cursor
    else {
        return winners;
    };
    let match_time = *match_time;
    let preceding = (winners.iter().copied()).take_while(|winner| winner.get_rank() >= match_time);
    let (mut ties, others): (Vec<_>, Vec<_>) =
        preceding.partition(|it| it.get_rank() == match_time);
    let mut fingerprints = Vec::from_iter(others.iter().map(|winner| winner.fingerprint));
    if has_unordered_ties(&resume.cursor, &ties) {
        ties.clear();
    }
    for page in ties.chunks(MAX_PAGE_TRACES) {
        let sizes = match pass.may_start_page() {
            true => measure_winners(pass, page, graph).await,
            false => Default::default(),
        };
        let is_listed = |winner: &&Winner| {
            let size = sizes.get(&winner.fingerprint);
            let options = &pass.request.options;
            size.is_some_and(|size| {
                (options.compare_traces((0, &size.trace_id), (0, trace_id))).is_le()
            })
        };
        fingerprints.extend(
            page.iter()
                .filter(is_listed)
                .map(|winner| winner.fingerprint),
        );
    }
    let fingerprints = fingerprints.into_iter().map(u64::to_le_bytes);
    let message = ToClient::PrecedingMatches(fingerprints.collect());
    pass.context.send(message).await;
    &winners[winners.partition_point(|winner| winner.get_rank() > match_time)..]
}
