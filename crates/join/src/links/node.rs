//! One node's answers to the requests for links.

use super::collect::LinkCollector;
use super::{Link, LinkContext, LinkReply, LinkRequest, round_to_hours};
use crate::IdFilter;
use foldhash::HashSet;
use insitu_model::links::{LinkSnapshot, Pair};
use insitu_model::sample::TraceSample;
use insitu_query::ids::{Id, IdField, KEY_RANK, Rank, RankMask};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

/// The most links in one node's reply, at 48 bytes each.
const MAX_REPLY_LINKS: usize = 1 << 19;
pub(super) const LOWEST_ID: Id = Id {
    rank: KEY_RANK,
    fingerprint: 0,
};

/// The links of a request exceed their memory limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many links")]
pub struct TooManyLinks;

/// The children whose links are needed.
#[derive(Clone, Copy)]
pub(super) enum Children<'a> {
    Listed(&'a [u64]),
    /// By their fingerprints.
    Filtered(&'a (dyn Fn(u64) -> bool + Sync)),
}

/// Reads the reply to `request` from `snapshot`.
pub fn answer_request(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    request: &LinkRequest,
) -> Result<LinkReply, TooManyLinks> {
    let find_parents = |rank, children: Children<'_>| {
        let window = context.get_pair_window();
        find_links(snapshot, context, (rank, children), window, |_| true)
    };
    match request {
        LinkRequest::Parents { rank, children } => find_parents(*rank, Children::Listed(children)),
        // A malformed filter excludes no child.
        LinkRequest::FilteredParents { rank, children } => {
            let filter = IdFilter::decode(children).ok();
            let is_needed = |child| filter.as_ref().is_none_or(|it| it.contains(child));
            find_parents(*rank, Children::Filtered(&is_needed))
        }
        LinkRequest::Children {
            parents,
            child_ranks,
        } => find_children(snapshot, context, (parents, *child_ranks), true),
        &LinkRequest::SampledParents { rank, sample } => {
            let children = list_sampled_children(snapshot, context, rank, sample)?;
            let is_needed = |child| children.contains(&child);
            find_parents(rank, Children::Filtered(&is_needed))
        }
    }
}

/// See [`LinkRequest::SampledParents`]. Whether such a child is a constant depends on its other pairs, which take a second read.
fn list_sampled_children(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    rank: Rank,
    sample: TraceSample,
) -> Result<HashSet<u64>, TooManyLinks> {
    let is_sampled = |pair: &&Pair| {
        sample.contains(pair.child.fingerprint) || sample.contains(pair.parent.fingerprint)
    };
    let children = Mutex::new(HashSet::default());
    snapshot.visit_pairs(rank, None, context.get_pair_window(), &|pairs| {
        let mut children = children.lock();
        if children.len() <= MAX_REPLY_LINKS {
            children.extend(
                pairs
                    .iter()
                    .filter(is_sampled)
                    .map(|it| it.child.fingerprint),
            );
        }
    });
    Some(children.into_inner())
        .filter(|children| children.len() <= MAX_REPLY_LINKS)
        .ok_or(TooManyLinks)
}

/// A 64-bit ID whose only parents are the 128-bit IDs that end in it is never a constant.
pub(super) fn is_short_key(context: LinkContext<'_>, rank: Rank) -> bool {
    context.fields.is_low_half(rank, KEY_RANK)
}

/// The links of `children`, which have `rank`, that pass `is_needed`, from the pairs in `window`, which is whole hours.
fn find_links(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    (rank, children): (Rank, Children<'_>),
    window: Window,
    is_needed: impl Fn(&Link) -> bool,
) -> Result<LinkReply, TooManyLinks> {
    let mut links = Vec::new();
    let constants = visit_links(snapshot, context, (rank, children), window, |part| {
        links.extend(part.into_iter().filter(&is_needed));
        links.len() <= MAX_REPLY_LINKS
    })?;
    Ok(LinkReply {
        links,
        found_parents: Vec::new(),
        constants,
    })
}

/// Passes the links of [`find_links`] to `accept` in parts of a bounded size, each from one read of the pairs. Fails
/// if that returns false. Returns the constants.
pub(super) fn visit_links(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    (rank, children): (Rank, Children<'_>),
    window: Window,
    mut accept: impl FnMut(Vec<Link>) -> bool,
) -> Result<Vec<Id>, TooManyLinks> {
    let drops_constants = !is_short_key(context, rank);
    let mut constants = Vec::new();
    let (listed, filter) = match children {
        Children::Listed(fingerprints) => (Some(fingerprints), None),
        Children::Filtered(filter) => (None, Some(filter)),
    };
    let is_needed = |pair: &Pair| filter.is_none_or(|filter| filter(pair.child.fingerprint));
    let mut next_child = Some(LOWEST_ID);
    while let Some(first_child) = next_child {
        let collector = Mutex::new(LinkCollector::new(context, drops_constants, first_child));
        snapshot.visit_pairs(rank, listed, window, &|pairs| {
            (collector.lock()).add_pairs(pairs.iter().copied().filter(is_needed))
        });
        let collected = collector.into_inner().finish()?;
        next_child = collected.next_child;
        constants.extend(collected.constants);
        if !accept(collected.links) {
            return Err(TooManyLinks);
        }
    }
    Ok(constants)
}

/// The reply to [`LinkRequest::Children`]. Without `needs_names`, its [`LinkReply::found_parents`] may lack the IDs of the
/// key, so that the index gives the links of request IDs without a read of their lines.
pub fn find_children(
    snapshot: &dyn LinkSnapshot,
    context: LinkContext<'_>,
    (parents, child_ranks): (&[Id], RankMask),
    needs_names: bool,
) -> Result<LinkReply, TooManyLinks> {
    let parent_set: HashSet<Id> = parents.iter().copied().collect();
    let candidates = Mutex::new(LinkCollector::new(context, false, LOWEST_ID));
    let found_parents = Mutex::new(BTreeMap::new());
    let pair_times = Mutex::new(None::<Window>);
    let add_pairs = |pairs: &mut dyn Iterator<Item = Pair>| {
        let pairs = Vec::from_iter(pairs.filter(|pair| {
            child_ranks >> pair.child.rank & 1 == 1 && parent_set.contains(&pair.parent)
        }));
        if let Some(all) = (pairs.iter().map(|it| Window::at(it.time))).reduce(Window::unite) {
            candidates.lock().add_pairs(pairs.into_iter());
            let times = &mut *pair_times.lock();
            *times = Some(times.map_or(all, |times| times.unite(all)));
        }
    };
    let (fields, window) = (context.fields, context.get_pair_window());
    let request_rank = fields.find_rank(&IdField::Request);
    let has_all_pairs = !needs_names
        && request_rank.is_some_and(|rank| child_ranks == 1 << rank)
        && snapshot.visit_request_pairs(
            &Vec::from_iter(
                (parents.iter().filter(|id| Some(id.rank) < request_rank)).map(|id| id.fingerprint),
            ),
            window,
            &|pairs| add_pairs(&mut pairs.iter().copied()),
        );
    let read_ranks = if has_all_pairs { 0 } else { child_ranks };
    snapshot.visit_linking_events(parents, read_ranks, window, &|event| {
        let seed = context.fingerprint_seed;
        add_pairs(&mut Pair::list_from_ids(
            fields, seed, event.ids, event.time,
        ));
        for logged in
            (event.ids.iter()).filter(|logged| logged.is_primary && parent_set.contains(&logged.id))
        {
            let get_text = || String::from_utf8_lossy(logged.text).into_owned();
            found_parents
                .lock()
                .entry(logged.id)
                .or_insert_with(get_text);
        }
        ControlFlow::Continue(())
    });
    let window = round_to_hours(pair_times.into_inner().unwrap_or(Window::ALL));
    let candidates = candidates.into_inner().finish()?;
    if candidates.next_child.is_some() {
        return Err(TooManyLinks);
    }
    let mut reply = LinkReply {
        found_parents: found_parents.into_inner().into_iter().collect(),
        ..LinkReply::default()
    };
    for candidates in candidates
        .links
        .chunk_by(|left, right| left.child.rank == right.child.rank)
    {
        let rank = candidates[0].child.rank;
        if is_short_key(context, rank) {
            reply.links.extend(candidates);
            continue;
        }
        // Whether a child is a constant depends on its other parents.
        let children = Vec::from_iter(candidates.iter().map(|link| link.child.fingerprint));
        let children = (rank, Children::Listed(&children));
        let is_needed = |link: &Link| parent_set.contains(&link.parent);
        reply.merge(find_links(snapshot, context, children, window, is_needed)?);
    }
    Ok(reply)
}
