//! Where the events of a search are, for the call that reads their lines.

use insitu_index::events::Locator;
use insitu_memory::Reservation;
use insitu_model::record::EventId;
use insitu_query::Micros;
use insitu_query::filter::Filter;

pub struct FoundEvent {
    pub generation: u64,
    pub locator: Locator,
}

impl FoundEvent {
    pub fn get_id(&self) -> EventId {
        EventId {
            generation: self.generation,
            offset: self.locator.offset,
        }
    }

    #[inline]
    pub fn get_sort_key(&self) -> (Micros, EventId) {
        (self.locator.time, self.get_id())
    }
}

/// What a snapshot keeps of its last search.
pub struct LastSearch {
    /// The lines that are then read must still match it.
    pub filter: Filter,
    /// By ID.
    pub events: Vec<FoundEvent>,
    /// For `events`, if they are many.
    pub _reservation: Option<Reservation>,
}

impl LastSearch {
    pub fn find_locator(&self, id: EventId) -> Option<&Locator> {
        let index = self
            .events
            .binary_search_by_key(&id, FoundEvent::get_id)
            .ok()?;
        Some(&self.events[index].locator)
    }
}
