//! Lets a client check that a resumed result has skipped no trace.
//!
//! A second coordinator has other snapshots, nodes and clock offsets than the first, so a match can move ahead of the
//! cursor.

use crate::engine::pass::Pass;
use crate::protocol::{Cursor, ToClient};
use insitu_join::Winner;

/// Sends the client the fingerprints of the `winners` that are not older than the cursor. Returns those that are not
/// newer, since the IDs of its ties are known only after a fetch.
pub(super) async fn skip_preceding_matches<'w>(
    pass: &mut Pass<'_>,
    winners: &'w [Winner],
) -> &'w [Winner] {
    let Some(&Cursor::Trace { match_time, .. }) = pass.get_cursor() else {
        return winners;
    };
    let preceding = (winners.iter()).take_while(|winner| winner.match_time >= match_time);
    let fingerprints = preceding.map(|winner| winner.fingerprint.to_le_bytes());
    let message = ToClient::PrecedingMatches(fingerprints.collect());
    pass.context.send(message).await;
    &winners[winners.partition_point(|winner| winner.match_time > match_time)..]
}
