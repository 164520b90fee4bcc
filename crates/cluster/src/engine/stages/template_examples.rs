//! Emits the rows of `insitu patterns` with their examples, in pages of bounded size.

use super::line_pages::read_all_lines;
use crate::engine::pass::Pass;
use crate::operators::find_lines::{CompactKey, sort_keys};
use crate::operators::read_lines::{COPIES_PER_LINE, LineKeys, MAX_PAGE_BYTES, ReadLines};
use crate::resources::find_node;
use insitu_model::causes::templates::TemplateRow;
use insitu_model::record::{Line, LineKey, Record};
use insitu_protocol::NodeIndex;
use std::collections::BTreeMap;

/// Emits `rows`, each with the line of its key as its example. Those that are too late lack it, and truncate the result.
pub(super) async fn emit_with_examples(pass: &mut Pass<'_>, rows: Vec<(TemplateRow, &LineKey)>) {
    let page_bytes = MAX_PAGE_BYTES / pass.get_page_divisor() as u64;
    let keys = rows.iter().map(|(_, key)| *key);
    let (mut examples, unread_keys) = read_short_examples(pass, keys, page_bytes).await;
    let get_size = |key: &LineKey| {
        unread_keys
            .get(key)
            .map_or(0, |key| u64::from(key.text_bytes))
    };
    let mut rows = rows.into_iter().peekable();
    let mut is_first_page = true;
    while let Some(first) = rows.next() {
        let mut byte_count = get_size(first.1);
        let mut page = vec![first];
        while let Some(row) = rows.next_if(|(_, key)| byte_count + get_size(key) <= page_bytes) {
            byte_count += get_size(row.1);
            page.push(row);
        }
        let mut keys = Vec::from_iter(
            page.iter()
                .filter_map(|(_, key)| unread_keys.get(*key).copied()),
        );
        if !keys.is_empty() && !std::mem::take(&mut is_first_page) && !pass.may_start_page() {
            keys.clear();
        }
        let mut reservation = None;
        if !keys.is_empty() && byte_count > page_bytes {
            match pass.reserve_memory(byte_count * COPIES_PER_LINE).await {
                Ok(reserved) => reservation = Some(reserved),
                Err(reason) => {
                    pass.truncate_for(reason);
                    keys.clear();
                }
            }
        }
        sort_keys(&mut keys, pass.session.get_nodes(), false);
        examples.extend(index_lines(read_all_lines(pass, keys, false).await));
        let build_record = |(row, key): (TemplateRow, &LineKey)| {
            let example = examples.remove(key);
            Record::Template(Box::new(TemplateRow { example, ..row }))
        };
        pass.emit(Vec::from_iter(page.into_iter().map(build_record)))
            .await;
        if reservation.is_some() {
            pass.context.flush().await;
        }
    }
}

/// The lines of `keys` on the nodes that keep to their share of `max_bytes`. Also returns the other keys, with their sizes.
async fn read_short_examples<'k>(
    pass: &mut Pass<'_>,
    keys: impl Iterator<Item = &'k LineKey>,
    max_bytes: u64,
) -> (BTreeMap<LineKey, Line>, BTreeMap<LineKey, CompactKey>) {
    let nodes = pass.session.get_nodes();
    let mut keys = Vec::from_iter(keys.filter_map(|key| {
        let node = find_node(&pass.session.inventory, &key.node)?;
        Some(CompactKey::new(node, key, 0))
    }));
    sort_keys(&mut keys, nodes, false);
    let mut arguments: BTreeMap<NodeIndex, LineKeys> = BTreeMap::new();
    for key in &keys {
        let argument = arguments.entry(key.node).or_default();
        argument.keys.push(*key);
        argument.max_bytes += max_bytes / keys.len() as u64;
        argument.is_unmeasured = true;
    }
    let operator = ReadLines {
        context: 0,
        is_context: false,
    };
    let output = pass.gather(operator, arguments).await.output;
    let examples = BTreeMap::from_iter(index_lines(output.lines));
    // An agent of 0.4.0 measures nothing, and names only the first key that it has not read.
    keys.retain(|key| {
        output
            .unread_keys
            .iter()
            .any(|unread| unread.node == key.node)
    });
    let unread_keys = (keys.into_iter().chain(output.unread_keys))
        .map(|key| (key.expand(nodes), key))
        .filter(|(key, _)| !examples.contains_key(key));
    let mut sized_keys = BTreeMap::new();
    sized_keys.extend(unread_keys);
    (examples, sized_keys)
}

fn index_lines(lines: Vec<Line>) -> impl Iterator<Item = (LineKey, Line)> {
    lines.into_iter().map(|line| (line.key.clone(), line))
}
