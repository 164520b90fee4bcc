//! Remembers what a coordinator needs to resume a search with context, whose lines are not all on one side of the cursor.

use crate::protocol::RecentLines;
use insitu_model::record::{Line, LineKey};

/// The signed query carries each list to every node.
const MAX_KEY_COUNT: usize = 1_024;

/// Adds `lines`, which the user has got, to `recent`.
pub(super) fn add_recent_lines<'a>(
    recent: &mut RecentLines,
    lines: impl Iterator<Item = &'a Line>,
) {
    for line in lines {
        recent.keys.push(line.key.clone());
        (recent.last_matches).extend((!line.is_context).then(|| line.key.clone()));
    }
    let excess_count = recent.keys.len().saturating_sub(MAX_KEY_COUNT);
    let evicted = recent.keys.drain(..excess_count);
    recent.min_evicted_key = evicted.chain(recent.min_evicted_key.take()).min();
    let mut files = foldhash::HashSet::default();
    let is_oldest = |key: &LineKey| files.insert((key.node.clone(), key.id.generation));
    recent.last_matches.sort();
    recent.last_matches.retain(is_oldest);
    recent.last_matches.truncate(MAX_KEY_COUNT);
}
