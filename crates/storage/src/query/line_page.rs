//! Reads as many of a search's lines as fit a number of bytes, which it decides before it reads any.

use super::NodeSnapshot;
use super::lines::Position;
use super::locate::LocatorFinder;
use crate::content::Locator;
use insitu_model::record::{Line, LineKey};
use insitu_model::store::LinePage;

/// Besides its text, a line holds its path, service and IDs.
const LINE_OVERHEAD_BYTES: u64 = size_of::<Line>() as u64 + 128;

fn measure_line(locator: &Locator) -> u64 {
    LINE_OVERHEAD_BYTES + locator.frames.end - locator.frames.start
}

impl NodeSnapshot {
    pub(super) fn read_page(&self, keys: &[LineKey], context: usize, max_bytes: u64) -> LinePage {
        let search = self.last_search.lock().clone().filter(|_| context == 0);
        let find_position = self.index_positions();
        let mut finder = LocatorFinder::new(self);
        let mut byte_count = 0;
        let fits = |key: &&LineKey| {
            byte_count += match search
                .as_ref()
                .and_then(|search| search.find_locator(key.id))
            {
                Some(locator) => measure_line(locator),
                None => measure_neighbours(&mut finder, find_position(key), context),
            };
            byte_count <= max_bytes
        };
        let key_count = keys.iter().take_while(fits).count();
        let (key_count, context) = match keys.first() {
            Some(key) if key_count == 0 => {
                let position = find_position(key);
                (
                    1,
                    self.reduce_context(&mut finder, position, context, max_bytes),
                )
            }
            _ => (key_count, context),
        };
        LinePage {
            lines: self.read_keyed_lines(&keys[..key_count], context),
            key_count,
        }
    }

    /// Halves `context` until the neighbours of `position` fit `max_bytes`, with a notice if any is left out.
    fn reduce_context(
        &self,
        finder: &mut LocatorFinder<'_>,
        position: Option<Position>,
        mut context: usize,
        max_bytes: u64,
    ) -> usize {
        let own_bytes = measure_neighbours(finder, position, 0);
        while context > 0 && measure_neighbours(finder, position, context) - own_bytes > max_bytes {
            context /= 2;
            self.findings.lock().add_notice(
                "some lines have fewer context lines than requested, because those are very long",
            );
        }
        context
    }
}

/// The size of the line at `position` with up to `context` lines on either side. 0 if it no longer exists.
fn measure_neighbours(
    finder: &mut LocatorFinder<'_>,
    position: Option<Position>,
    context: usize,
) -> u64 {
    let neighbours = position.map(|position| finder.find_neighbours(position, context));
    let locators = neighbours.iter().flatten().map(|(_, locator)| locator);
    locators.map(measure_line).sum()
}
