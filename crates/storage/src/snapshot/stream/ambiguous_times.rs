//! The times of a file that have two readings, such as either pass of a repeated hour.

use insitu_formats::Micros;
use insitu_index::events::Locator;
use insitu_query::time::Window;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct AmbiguousTimes {
    /// Contains the events in doubt, as they are dated.
    assumed: Window,
    /// They start before this offset.
    end_offset: u64,
    /// The least and the greatest distance from an event's time to its other reading.
    shifts: (Micros, Micros),
    /// Contains both readings of all those events.
    pub window: Window,
    /// The cause, and the setting that decides it.
    pub detail: Arc<str>,
}

impl AmbiguousTimes {
    /// The events in `assumed` may be `shift` later.
    pub fn from_shift(assumed: Window, shift: Micros, detail: &str) -> AmbiguousTimes {
        AmbiguousTimes {
            assumed,
            end_offset: u64::MAX,
            shifts: (shift, shift),
            window: assumed.unite(assumed.widen(-shift, shift)),
            detail: detail.into(),
        }
    }

    /// The events before `end_offset` may be anywhere in `window`.
    pub fn from_window(window: Window, end_offset: u64, detail: &str) -> AmbiguousTimes {
        let length = window.until - window.since;
        AmbiguousTimes {
            assumed: window,
            end_offset,
            shifts: (-length, length),
            window,
            detail: detail.into(),
        }
    }

    pub fn contains(&self, locator: &Locator) -> bool {
        locator.offset < self.end_offset && self.assumed.contains(locator.time)
    }

    /// The assumed times of the events in doubt that lie in `window` by either reading.
    pub fn list_affected_times(&self, window: Window) -> impl Iterator<Item = Window> {
        let (min_shift, max_shift) = self.shifts;
        [window, window.widen(max_shift, -min_shift)]
            .into_iter()
            .filter(move |times| self.window.overlaps(window) && self.assumed.overlaps(*times))
            .map(|times| self.assumed.intersect(times))
    }
}
