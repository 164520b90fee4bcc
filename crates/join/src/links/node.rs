//! One node's answers to the requests for links.

use super::collect::{LinkCollector, MAX_PARENT_COUNT};
use super::{Link, LinkContext, LinkReply, LinkRequest, round_to_hours};
use foldhash::HashSet;
use insitu_model::links::{LinkSnapshot, Pair};
use insitu_query::ids::{Id, IdField, Rank, RankMask};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// Reads the reply to `request` from `snapshot`.
pub fn answer_request(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    request: &LinkRequest,
) -> LinkReply {
    match request {
        LinkRequest::Parents { rank, children } => LinkReply {
            links: find_links(
                snapshot,
                context,
                *rank,
                Some(children),
                context.get_pair_window(),
            ),
            found_parents: Vec::new(),
        },
        LinkRequest::Children {
            parents,
            child_ranks,
        } => find_children(snapshot, context, parents, *child_ranks),
    }
}

/// Only 128-bit IDs with one low half give a 64-bit ID several parents, so it is never a constant.
fn is_short_trace(context: LinkContext<'_>, rank: Rank) -> bool {
    context.fields.get_field(rank) == Some(&IdField::ShortTrace)
}

/// The links of `children`, or of all IDs of `rank`, from the pairs in `window`, which is whole hours.
fn find_links(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    rank: Rank,
    children: Option<&[u64]>,
    window: Window,
) -> Vec<Link> {
    let max_parent_count = match is_short_trace(context, rank) {
        true => usize::MAX,
        false => MAX_PARENT_COUNT,
    };
    let collector = Mutex::new(LinkCollector::new(context.margin, max_parent_count));
    snapshot.visit_pairs(rank, children, window, &|pairs| {
        collector.lock().add_pairs(pairs)
    });
    collector.into_inner().finish()
}

fn find_children(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    parents: &[Id],
    child_ranks: RankMask,
) -> LinkReply {
    let parent_set: HashSet<Id> = parents.iter().copied().collect();
    let candidates = Mutex::new(LinkCollector::new(context.margin, usize::MAX));
    let found_parents = Mutex::new(BTreeMap::new());
    let pair_times = Mutex::new(None::<Window>);
    snapshot.visit_events(parents, context.get_pair_window(), &[], &|event| {
        let pairs = Pair::list_from_ids(
            context.fields,
            context.fingerprint_seed,
            event.ids,
            event.time,
        );
        let pairs = Vec::from_iter(pairs.filter(|pair| {
            child_ranks >> pair.child.rank & 1 == 1 && parent_set.contains(&pair.parent)
        }));
        if !pairs.is_empty() {
            candidates.lock().add_pairs(&pairs);
            let instant = Window {
                since: event.time,
                until: event.time.saturating_add(1),
            };
            let times = &mut *pair_times.lock();
            *times = Some(times.map_or(instant, |times| times.unite(instant)));
        }
        for logged in
            (event.ids.iter()).filter(|logged| logged.is_primary && parent_set.contains(&logged.id))
        {
            let get_text = || String::from_utf8_lossy(logged.text).into_owned();
            found_parents
                .lock()
                .entry(logged.id)
                .or_insert_with(get_text);
        }
    });
    let window = round_to_hours(pair_times.into_inner().unwrap_or(Window::ALL));
    let candidates = candidates.into_inner().finish();
    let mut links = Vec::new();
    for candidates in candidates.chunk_by(|left, right| left.child.rank == right.child.rank) {
        let rank = candidates[0].child.rank;
        if is_short_trace(context, rank) {
            links.extend(candidates);
            continue;
        }
        // Whether a child is a constant depends on its other parents.
        let children = Vec::from_iter(candidates.iter().map(|link| link.child.fingerprint));
        let all_links = find_links(snapshot, context, rank, Some(&children), window);
        links.extend((all_links.into_iter()).filter(|link| parent_set.contains(&link.parent)));
    }
    LinkReply {
        links,
        found_parents: found_parents.into_inner().into_iter().collect(),
    }
}
