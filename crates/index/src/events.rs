//! Parsed events and their positions in a log, as a build takes them and a block returns them.

use insitu_formats::{Aspects, Columns, Event, Format, Micros, ReadState, Reading, Resolution};
use insitu_logfiles::{ContentMark, ReadError};
use insitu_query::ids::IdKinds;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// A frame boundary from which parsing can resume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameCursor {
    pub offset: u64,
    pub state: ReadState,
}

/// The times of a set of events, which need not be in time order, the kinds of their IDs, and their marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRange {
    pub min: Micros,
    pub max: Micros,
    pub ids: IdKinds,
    /// Those in which some event is undecided.
    pub undecided: Aspects,
    /// Contains the times of their other readings.
    pub other_times: Option<Window>,
}

impl Default for TimeRange {
    fn default() -> TimeRange {
        TimeRange {
            min: Micros::MAX,
            max: Micros::MIN,
            ids: IdKinds::default(),
            undecided: Aspects::default(),
            other_times: None,
        }
    }
}

impl TimeRange {
    pub fn add_event(&mut self, event: &Event<'_>) {
        self.min = self.min.min(event.time);
        self.max = self.max.max(event.time);
        self.ids.0 |= IdKinds::from_event(event).0;
        self.ids.0 |= IdKinds::EXCESS_FIELDS * u8::from(event.has_excess_fields());
        for alternative in event.alternatives {
            self.undecided.0 |= alternative.reading.get_aspect();
            self.ids.0 |= IdKinds::from_reading(&event.apply_reading(alternative.reading)).0;
            if let Reading::Time(time) = alternative.reading {
                self.other_times = self
                    .other_times
                    .into_iter()
                    .chain([Window::at(time)])
                    .reduce(Window::unite);
            }
        }
    }

    /// The [`Aspects`] in which an event that some reading puts in `window` may be undecided.
    #[inline]
    pub fn get_undecided_aspects(self, window: Window) -> u8 {
        let has_other_time = self.other_times.is_some_and(|times| times.overlaps(window));
        (self.undecided.0 * u8::from(self.to_window().overlaps(window)))
            | (Aspects::TIME * u8::from(has_other_time))
    }

    pub fn merge(self, other: TimeRange) -> TimeRange {
        TimeRange {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
            ids: IdKinds(self.ids.0 | other.ids.0),
            undecided: Aspects(self.undecided.0 | other.undecided.0),
            other_times: (self.other_times.into_iter().chain(other.other_times))
                .reduce(Window::unite),
        }
    }

    /// The smallest window with all events. It overlaps no window if there is no event.
    pub fn to_window(self) -> Window {
        Window {
            since: self.min,
            until: self.max.saturating_add(1),
        }
    }
}

/// Where an event is, and what a parse of its frame alone cannot tell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Locator {
    /// The event's identity within its generation.
    pub offset: u64,
    /// Whole frames, one of which holds the event.
    pub frames: Range<u64>,
    /// The bytes of `frames` that the parser or the index attributes to other events, or 0. See [`Locator::estimate_length`].
    pub excess_length: u32,
    pub time: Micros,
    pub resolution: Resolution,
    /// At the start of `frames`. See [`Event::columns`].
    pub columns: Option<Arc<Columns>>,
}

impl Locator {
    /// The length of the event's text, by which a page is sized before it is read.
    pub fn estimate_length(&self) -> u64 {
        self.frames.end - self.frames.start - u64::from(self.excess_length)
    }
}

pub struct LocatedEvent<'a, 'b> {
    pub event: &'a Event<'b>,
    pub locator: Locator,
    /// The bytes that the event's ranges refer to, and their offset in the generation.
    pub buffer: &'a [u8],
    pub buffer_offset: u64,
}

/// How far an [`EventSource`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Reading,
    /// All bytes are read, and only the last frame, which more bytes could extend, is not parsed.
    LastFrame,
    Finished,
}

/// Parses a range of one generation in order, one read at a time.
pub trait EventSource {
    fn get_generation_id(&self) -> u64;

    fn get_format(&self) -> &Format;

    /// Identifies the generation's content before `offset`.
    fn create_mark(&mut self, offset: u64) -> Result<ContentMark, ReadError>;

    /// See [`insitu_formats::EventReader::prefer_skeletons`].
    fn prefer_skeletons(&mut self);

    fn start_checksum(&mut self);

    /// The CRC-32 of the bytes that were parsed since [`Self::start_checksum`].
    fn get_checksum(&self) -> u32;

    fn get_stage(&self) -> Stage;

    fn get_offset(&self) -> u64;

    /// The position after the frames that were visited.
    fn get_cursor(&self) -> FrameCursor;

    /// Visits the next events. Before it returns an error, it visits the whole lines that it has read.
    fn advance(&mut self, visit: impl FnMut(LocatedEvent<'_, '_>)) -> Result<Stage, ReadError>;
}
