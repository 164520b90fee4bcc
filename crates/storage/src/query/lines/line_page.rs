//! Reads as many of a search's lines as fit a number of bytes, which it decides before it reads any.

use super::Position;
use super::locate::LocatorFinder;
use crate::query::lines::last_search::LastSearch;
use crate::query::node_snapshot::NodeSnapshot;
use insitu_index::events::Locator;
use insitu_model::record::{Line, LineKey};
use insitu_model::store::LinePage;

/// Besides its text, a line holds its path, service and IDs.
const LINE_OVERHEAD_BYTES: u64 = size_of::<Line>() as u64 + 128;

fn measure_line(locator: &Locator) -> u64 {
    LINE_OVERHEAD_BYTES + locator.estimate_length()
}

impl NodeSnapshot {
    pub fn measure_keyed_lines(&self, keys: &[LineKey]) -> Vec<u32> {
        let find_position = self.index_positions(keys);
        let positions = keys.iter().map(find_position);
        let mut finder = LocatorFinder::new(self);
        let sizes = measure_positions(positions, |_, position| {
            measure_neighbours(&mut finder, position, 0)
        });
        Vec::from_iter(
            sizes
                .into_iter()
                .map(|size| u32::try_from(size).unwrap_or(u32::MAX)),
        )
    }

    pub fn read_page(
        &self,
        keys: &[LineKey],
        context: usize,
        max_bytes: u64,
        search: Option<&LastSearch>,
    ) -> LinePage {
        let find_position = self.index_positions(keys);
        let mut finder = LocatorFinder::new(self);
        let measure_batch = |keys: &[LineKey]| {
            measure_positions(
                keys.iter().map(&find_position),
                |index, position| match search
                    .filter(|_| context == 0)
                    .and_then(|search| search.find_locator(keys[index].id))
                {
                    Some(locator) => measure_line(locator),
                    None => measure_neighbours(&mut finder, position, context),
                },
            )
        };
        // No more keys fit if each has all its context.
        let batch_length = (max_bytes / LINE_OVERHEAD_BYTES) as usize / (2 * context + 1) + 1;
        let mut byte_count = 0;
        let fits = |size: &u64| {
            byte_count += size;
            byte_count <= max_bytes
        };
        let sizes = keys.chunks(batch_length).flat_map(measure_batch);
        let key_count = sizes.take_while(fits).count();
        let Some(first_key) = keys.first().filter(|_| key_count == 0) else {
            let lines = self.read_keyed_lines(&keys[..key_count], context, search);
            return LinePage { lines, key_count };
        };
        let reduced = reduce_context(&mut finder, find_position(first_key), context, max_bytes);
        LinePage {
            lines: self.read_keyed_lines(&keys[..1], reduced, search),
            key_count: usize::from(reduced == context),
        }
    }
}

/// The result of `measure` for each of `positions` and its index.
fn measure_positions(
    positions: impl Iterator<Item = Option<Position>>,
    mut measure: impl FnMut(usize, Option<Position>) -> u64,
) -> Vec<u64> {
    // In the order of time, keys alternate between more files than a finder stores units of.
    let mut positions = Vec::from_iter(positions.zip(0..));
    positions.sort_unstable();
    let mut sizes = vec![0; positions.len()];
    for (position, index) in positions {
        sizes[index] = measure(index, position);
    }
    sizes
}

/// Halves `context` until the neighbours of `position` fit `max_bytes`.
fn reduce_context(
    finder: &mut LocatorFinder<'_>,
    position: Option<Position>,
    mut context: usize,
    max_bytes: u64,
) -> usize {
    let own_bytes = measure_neighbours(finder, position, 0);
    while context > 0 && measure_neighbours(finder, position, context) - own_bytes > max_bytes {
        context /= 2;
    }
    context
}

/// The size of the line at `position` with up to `context` lines on either side. 0 if it no longer exists.
fn measure_neighbours(
    finder: &mut LocatorFinder<'_>,
    position: Option<Position>,
    context: usize,
) -> u64 {
    let Some(position) = position else {
        return 0;
    };
    // Where events share their frames, only the start of the next one tells an event's length.
    let neighbours = finder.find_neighbours(position, context + 1);
    let index = neighbours
        .iter()
        .position(|(file_index, locator)| (*file_index, locator.offset) == position);
    let Some(index) = index else {
        return 0;
    };
    let measure_neighbour = |index: usize| {
        let (file_index, locator) = &neighbours[index];
        let next = neighbours
            .get(index + 1)
            .filter(|next| next.0 == *file_index);
        let end = next.map_or(locator.frames.end, |next| {
            next.1.offset.min(locator.frames.end)
        });
        LINE_OVERHEAD_BYTES + end.saturating_sub(locator.offset)
    };
    (index.saturating_sub(context)..neighbours.len().min(index + context + 1))
        .map(measure_neighbour)
        .sum()
}
