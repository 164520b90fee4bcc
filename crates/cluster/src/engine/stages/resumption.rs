//! Lets a client check that a resumed result has skipped no trace.
//!
//! A second coordinator has other snapshots, nodes and clock offsets than the first, so a match can move ahead of the
//! cursor.

use super::timelines::{MAX_PAGE_TRACES, measure_winners};
use crate::engine::pass::Pass;
use crate::protocol::{Cursor, Resume, ToClient};
use insitu_join::Winner;
use insitu_join::links::LinkGraph;

/// Sends the client the fingerprints of the `winners` that are not older than the cursor. Returns those that are not
/// newer, since the IDs of its ties are known only after a fetch.
pub(super) async fn skip_preceding_matches<'w>(
    pass: &mut Pass<'_>,
    winners: &'w [Winner],
    graph: &LinkGraph,
) -> &'w [Winner] {
    let Some(&Cursor::Trace { match_time, .. }) = pass.get_cursor() else {
        return winners;
    };
    let preceding = &winners[..winners.partition_point(|winner| winner.match_time >= match_time)];
    let started = pass
        .session
        .query
        .resume
        .as_ref()
        .map_or(0, |resume| resume.started);
    let recent_time = Resume::get_recent_time(started).max(match_time.saturating_add(1));
    let (recent, older) =
        preceding.split_at(preceding.partition_point(|it| it.match_time >= recent_time));
    let mut fingerprints = Vec::from_iter(older.iter().map(|winner| winner.fingerprint));
    // A recent trace without an event behind the cursor was either returned, or written after the first snapshots.
    for page in recent.chunks(MAX_PAGE_TRACES) {
        let sizes = match pass.may_start_page() {
            true => measure_winners(pass, page, graph).await,
            false => Default::default(),
        };
        let may_have_moved = |fingerprint: &u64| {
            sizes.get(fingerprint).and_then(|size| size.first_time) <= Some(match_time)
        };
        fingerprints.extend(
            page.iter()
                .map(|winner| winner.fingerprint)
                .filter(may_have_moved),
        );
    }
    let fingerprints = fingerprints.into_iter().map(u64::to_le_bytes);
    let message = ToClient::PrecedingMatches(fingerprints.collect());
    pass.context.send(message).await;
    &winners[winners.partition_point(|winner| winner.match_time > match_time)..]
}
