//! The second pass over a build's rows: moves what the chosen templates leave out to columns and tokens.
//!
//! Which values a row has is unpredictable, so its loops select without branches.

use super::collect::Collector;
use super::generalize::Mapping;
use crate::block::Block;
use crate::decimal::Decimal;
use crate::dictionary::Kind;
use crate::sectors::get_sector;
use std::hint::select_unpredictable;

/// What each occurrence of a value takes.
#[derive(Clone, Copy, Default)]
struct Task {
    number: Decimal,
    /// The collector has the occurrence's number.
    is_collected: bool,
    /// That number replaces `number`.
    keeps_collected: bool,
    has_column: bool,
    has_tokens: bool,
}

/// Adds the tokens that `mappings`, which are by value ID, took out of templates. Returns the numbers of all rows.
pub fn apply_mappings(
    collector: &mut Collector,
    blocks: &[Block],
    mappings: &[Option<&Mapping>],
) -> Vec<Decimal> {
    let Collector {
        rows,
        values,
        value_ids,
        numbers: collected_numbers,
        tokens,
        ..
    } = collector;
    let create_task = |(kind, mapping): (Kind, &Option<&Mapping>)| {
        mapping.map_or(Task::default(), |mapping| Task {
            number: mapping.number.unwrap_or_default(),
            is_collected: kind == Kind::Number,
            keeps_collected: kind == Kind::Number && mapping.kind == Kind::Number,
            has_column: mapping.kind.has_column(),
            has_tokens: !mapping.tokens.is_empty(),
        })
    };
    let tasks: Vec<Task> = values
        .iter()
        .map(|value| value.kind)
        .zip(mappings)
        .map(create_task)
        .collect();
    let has_task: Vec<bool> = tasks
        .iter()
        .map(|task| task.is_collected || task.has_column || task.has_tokens)
        .collect();
    let (mut numbers, mut selected_ids, mut last_sectors) =
        (Vec::new(), Vec::new(), vec![usize::MAX; values.len()]);
    let (mut start, mut collected_count, mut rest) = (0, 0, rows.as_slice());
    let sectors = (0..).zip(blocks).flat_map(|(block_index, block)| {
        let block_rows = rest
            .split_off(..block.row_count as usize)
            .unwrap_or_default();
        let sectors =
            block_rows.chunk_by(|row, next| get_sector(row.start) == get_sector(next.start));
        sectors.map(move |rows| (block_index, &rows[rows.len() - 1]))
    });
    for (sector_index, (block_index, last_row)) in sectors.enumerate() {
        let end = last_row.values_end as usize;
        select_ids(
            &value_ids[std::mem::replace(&mut start, end)..end],
            &has_task,
            &mut selected_ids,
        );
        let mut number_count = numbers.len();
        numbers.resize(number_count + selected_ids.len(), Decimal::NONE);
        let mut token_id_count = 0;
        for index in 0..selected_ids.len() {
            let (id, collected) = (
                selected_ids[index],
                collected_numbers.get(collected_count).copied(),
            );
            let task = tasks[id as usize];
            numbers[number_count] = select_unpredictable(
                task.keeps_collected,
                collected.unwrap_or_default(),
                task.number,
            );
            collected_count += usize::from(task.is_collected);
            number_count += usize::from(task.has_column);
            selected_ids[token_id_count] = id;
            let is_new =
                std::mem::replace(&mut last_sectors[id as usize], sector_index) != sector_index;
            token_id_count += usize::from(task.has_tokens & is_new);
        }
        numbers.truncate(number_count);
        tokens.set_position(block_index, get_sector(last_row.start));
        let mappings = selected_ids[..token_id_count]
            .iter()
            .filter_map(|&id| mappings[id as usize]);
        mappings
            .flat_map(|mapping| &mapping.tokens)
            .for_each(|&token| tokens.add(token));
    }
    numbers
}

/// Replaces `selected_ids` with those of `ids` whose entry of `is_selected` is set.
fn select_ids(ids: &[u32], is_selected: &[bool], selected_ids: &mut Vec<u32>) {
    selected_ids.resize(ids.len(), 0);
    let (slots, mut count) = (selected_ids.as_mut_slice(), 0);
    for &id in ids {
        slots[count] = id;
        count += usize::from(is_selected[id as usize]);
    }
    selected_ids.truncate(count);
}
