//! Line search: finds the keys of the newest matches, and reads only those lines.

use super::line_pages::LinePager;
use crate::engine::pass::Pass;
use crate::engine::plan::NodeScope;
use crate::operators::count_lines::{CountLines, LineCounts};
use crate::operators::find_lines::{CompactKey, FindLines, KeyPage, sort_keys};
use crate::resources::find_node;
use insitu_model::record::{LineKey, compare_results};
use insitu_protocol::statement::MAX_FIRST_KEYS;
use insitu_protocol::{NodeIndex, ResumeCursor, ToClient};
use insitu_query::Micros;
use insitu_trust::Node;
use std::collections::BTreeMap;

const EXPORT_FIRST_KEYS: u64 = 100;
/// The keys that an export buffers, shared between the nodes in proportion to their matches.
const BUFFERED_KEYS: u64 = 1 << 17;
const MIN_KEYS_PER_NODE: u64 = 64;

/// One node's keys that are found but not yet read.
struct KeyBuffer {
    /// In the order of the result.
    keys: Vec<CompactKey>,
    /// The last key found, or `None` once the node has no more.
    last_key: Option<CompactKey>,
    page_length: u32,
}

pub(super) async fn search_lines(pass: &mut Pass<'_>, context: u32) {
    let cursor = get_line_cursor(pass);
    let limit = match pass.get_remaining_count() {
        count @ ..=MAX_FIRST_KEYS => count,
        _ => EXPORT_FIRST_KEYS,
    };
    let is_reversed = pass.request.options.is_reversed;
    let operator = CountLines {
        limit: limit as u32,
        before: cursor.clone(),
        is_reversed,
    };
    let mut first = pass.scan(operator).await.output;
    accept_line_counts(pass, &first.counts);
    let lengths = pass.manifest.take_file_lengths();
    if let Some(cursor) = &cursor {
        send_preceding_lines(pass, &first.counts, cursor).await;
    } else if !lengths.is_empty() {
        pass.context.send(ToClient::FileLengths(lengths)).await;
    }
    let mut pager = LinePager::new(pass, context);
    let mut is_running = match &cursor {
        Some(cursor) if context > 0 => {
            replay_matches(pass, &first.counts, cursor, &mut pager).await
        }
        _ => true,
    };
    // Context is merged newest first. The first round has found all keys, and the client reverses the lines.
    let is_reversed_by_client = is_reversed && context > 0;
    if is_reversed_by_client {
        first.newest_keys.reverse();
    }
    is_running = is_running && pager.emit_lines(pass, &first.newest_keys).await;
    // Older lines also replace those that could not be read, as when their node was lost.
    if pass.get_remaining_count() > 0
        && first.newest_keys.len() as u64 == limit
        && !is_reversed_by_client
    {
        let (last_key, count) = (
            first.newest_keys.last().copied(),
            pass.get_remaining_count(),
        );
        let mut buffers = create_key_buffers(pass, &first.counts, last_key, count);
        while is_running
            && !buffers.is_empty()
            && pass.get_remaining_count() > 0
            && pass.may_start_page()
        {
            refill_key_buffers(pass, &mut buffers).await;
            let keys = take_ordered_keys(&mut buffers, pass.session.get_nodes(), is_reversed);
            is_running = pager.emit_lines(pass, &keys).await;
        }
    }
    pager.emit_deferred_lines(pass).await;
    if is_reversed_by_client && pass.get_remaining_count() > 0 && pass.summary.count.total > limit {
        pass.truncate(
            "some of the oldest matches could not be read, and no later ones replace them",
        );
    }
    if cursor.is_some() {
        set_resumed_total(pass);
    }
}

/// Lets the client check that it has the matches ahead of `cursor`. A node that has restarted may have lost its write
/// times, and then dates a line without a timestamp later.
async fn send_preceding_lines(pass: &mut Pass<'_>, counts: &LineCounts, cursor: &LineKey) {
    let nodes = pass.session.get_nodes();
    let mut buffers =
        create_key_buffers(pass, counts, Some(create_first_key(pass, cursor)), u64::MAX);
    buffers.retain(|&node, _| pass.manifest.lacks_file_list(node));
    while !buffers.is_empty() && pass.may_start_page() {
        let keys = find_preceding_keys(pass, &mut buffers, cursor).await;
        let keys = Vec::from_iter(keys.iter().map(|key| key.expand(nodes)));
        pass.context.send(ToClient::PrecedingLines(keys)).await;
    }
}

/// A key that precedes every line in the order of the result.
fn create_first_key(pass: &Pass<'_>, cursor: &LineKey) -> CompactKey {
    CompactKey {
        time: match pass.request.options.is_reversed {
            true => Micros::MIN,
            false => Micros::MAX,
        },
        ..CompactKey::new(0, cursor, 0)
    }
}

/// The next page of keys up to the last returned match. It clears `buffers` once it has reached that match.
async fn find_preceding_keys(
    pass: &mut Pass<'_>,
    buffers: &mut BTreeMap<NodeIndex, KeyBuffer>,
    cursor: &LineKey,
) -> Vec<CompactKey> {
    let (nodes, resume) = (pass.session.get_nodes(), &pass.session.query.resume);
    let returned = resume.as_ref().and_then(|it| it.returned_matches.as_ref());
    let last = returned.map_or(cursor, |returned| &returned.oldest);
    let is_reversed = pass.request.options.is_reversed;
    refill_key_buffers(pass, buffers).await;
    let mut keys = take_ordered_keys(buffers, nodes, is_reversed);
    let preceding_count =
        keys.partition_point(|key| compare_results(&key.expand(nodes), last, is_reversed).is_le());
    if preceding_count < keys.len() {
        keys.truncate(preceding_count);
        buffers.clear();
    }
    keys
}

/// Reads the matches that earlier coordinators have returned again. Only their context tells which lines the user has,
/// and which were deferred. Returns whether it did so in time.
async fn replay_matches(
    pass: &mut Pass<'_>,
    counts: &LineCounts,
    cursor: &LineKey,
    pager: &mut LinePager<'_>,
) -> bool {
    let resume = &pass.session.query.resume;
    let returned = resume.as_ref().and_then(|it| it.returned_matches.as_ref());
    let newest = returned.and_then(|returned| {
        let node = find_node(&pass.session.inventory, &returned.newest.node)?;
        Some(CompactKey::new(node, &returned.newest, 0))
    });
    let mut before = newest.unwrap_or(create_first_key(pass, cursor));
    before.id.offset += 1;
    let returned_count = pass.summary.returned_count;
    let mut buffers = create_key_buffers(pass, counts, Some(before), returned_count);
    let mut replayed_count = 0;
    while !buffers.is_empty() {
        let keys = find_preceding_keys(pass, &mut buffers, cursor).await;
        replayed_count += keys.len() as u64;
        if replayed_count > returned_count {
            pass.truncate("the query was resumed, and a node could not tell new matches from returned ones, so context lines may be missing");
        }
        if !pager.replay_lines(pass, &keys).await || !pass.may_start_page() {
            return false;
        }
    }
    true
}

/// These snapshots may count lines ahead of the cursor that were written after the first coordinator's, and may lack
/// lines that it has counted.
fn set_resumed_total(pass: &mut Pass<'_>) {
    let is_exhausted = pass.get_remaining_count() > 0 && pass.summary.truncation.is_none();
    // What is lost after the count stays counted, with the lines that were not returned.
    let counted = match is_exhausted && !pass.manifest.has_fetch_gaps() {
        true => 0,
        false => pass.summary.count.total,
    };
    // The count includes nothing more of a node that has no range.
    let first_total = match pass.manifest.restore_first_ranges() {
        true => pass.get_first_total(),
        false => 0,
    };
    pass.set_total(pass.summary.returned_count.max(counted).max(first_total));
}

pub(super) async fn read_context(pass: &mut Pass<'_>, key: &LineKey, context: u32) {
    let node = find_node(&pass.session.inventory, &key.node);
    let keys = Vec::from_iter(node.map(|node| CompactKey::new(node, key, 0)));
    let mut pager = LinePager::new(pass, context);
    match get_line_cursor(pass).is_some_and(|cursor| cursor <= *key) {
        true => pager.replay_lines(pass, &keys).await,
        false => pager.emit_lines(pass, &keys).await,
    };
    pager.emit_deferred_lines(pass).await;
    pass.set_total(pass.summary.returned_count);
}

/// Takes the counts of a first round as the result's, and excludes the nodes whose labels they confirm.
pub(super) fn accept_line_counts(pass: &mut Pass<'_>, counts: &LineCounts) {
    for (node, &scope) in (0..).zip(&pass.context.plan.scopes) {
        if scope == NodeScope::ExcludedUnlessMatched
            && pass.manifest.is_node_complete(node)
            && !counts.0.contains_key(&node)
        {
            pass.manifest.exclude(node);
        }
    }
    pass.manifest.freeze_count();
    pass.set_total(counts.0.values().sum());
}

pub(super) fn get_line_cursor(pass: &Pass<'_>) -> Option<LineKey> {
    match pass.get_cursor()? {
        ResumeCursor::Line(key) => Some(key.clone()),
        ResumeCursor::Trace { .. } => None,
    }
}

/// For about `key_count` keys below `last_key`.
fn create_key_buffers(
    pass: &Pass<'_>,
    counts: &LineCounts,
    last_key: Option<CompactKey>,
    key_count: u64,
) -> BTreeMap<NodeIndex, KeyBuffer> {
    let total = pass.summary.count.total.max(1);
    let buffered_count = (BUFFERED_KEYS / pass.get_page_divisor() as u64).min(key_count);
    let create_buffer = |(&node, &line_count): (&NodeIndex, &u64)| {
        let share = (line_count as f64 / total as f64 * buffered_count as f64) as u64;
        let buffer = KeyBuffer {
            keys: Vec::new(),
            last_key,
            page_length: (share + MIN_KEYS_PER_NODE) as u32,
        };
        (node, buffer)
    };
    counts.0.iter().map(create_buffer).collect()
}

async fn refill_key_buffers(pass: &mut Pass<'_>, buffers: &mut BTreeMap<NodeIndex, KeyBuffer>) {
    let mut pages = Vec::new();
    for (&node, buffer) in buffers.iter_mut() {
        if buffer.keys.len() <= buffer.page_length as usize / 2
            && let Some(last_key) = buffer.last_key.take()
        {
            let page = KeyPage {
                before: last_key.expand(pass.session.get_nodes()),
                limit: buffer.page_length,
            };
            pages.push((node, page));
        }
    }
    for (node, keys) in pass.gather(FindLines, pages).await.output {
        if let Some(buffer) = buffers.get_mut(&node) {
            buffer.last_key = keys
                .last()
                .copied()
                .filter(|_| keys.len() >= buffer.page_length as usize);
            buffer.keys.extend(keys);
        }
    }
}

/// Removes the keys that no node can still have a predecessor of, in the order of the result.
fn take_ordered_keys(
    buffers: &mut BTreeMap<NodeIndex, KeyBuffer>,
    nodes: &[Node],
    is_reversed: bool,
) -> Vec<CompactKey> {
    let bound = buffers
        .values()
        .filter_map(|buffer| Some(buffer.last_key?.get_sort_key(nodes)))
        .min_by(|left, right| compare_results(left, right, is_reversed));
    let mut keys = Vec::new();
    for buffer in buffers.values_mut() {
        let ready_count = buffer.keys.partition_point(|key| {
            bound.is_none_or(|bound| {
                compare_results(key.get_sort_key(nodes), bound, is_reversed).is_le()
            })
        });
        keys.extend(buffer.keys.drain(..ready_count));
    }
    buffers.retain(|_, buffer| buffer.last_key.is_some() || !buffer.keys.is_empty());
    sort_keys(&mut keys, nodes, is_reversed);
    keys
}
