//! What tuples carry for the questions about a whole trace: its group, its first error and its duration.
//!
//! Those depend on events that match no step. One *auxiliary step*, after the pattern's own, selects them.

use crate::aggregate::{AggregateSpec, GroupBy};
use crate::links::QueryFields;
use crate::record::trim_span_id;
use crate::timeline::{LoggedDuration, find_duration_readings, find_logged_duration, is_proxy};
use insitu_formats::Event;
use insitu_query::extract::build_predicate;
use insitu_query::filter::{Filter, SourceFields, Test};
use insitu_query::pattern::{MAX_STEPS, Pattern};
use insitu_query::syntax::parse_filter;
use insitu_query::{Level, Micros};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// `--by` with this prefix groups traces by a field of their first error.
pub const FIRST_ERROR_PREFIX: &str = "first_error.";

/// The facts that one pattern query needs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FactSpec {
    /// The field that groups traces.
    pub field: Option<String>,
    /// A trace's group is the value of its first error.
    pub needs_errors: bool,
    pub needs_durations: bool,
    /// The durations at which a test of the pattern changes its result.
    pub duration_bounds: Vec<Micros>,
}

impl FactSpec {
    pub fn new(pattern: &Pattern, aggregate: Option<&AggregateSpec>) -> FactSpec {
        let name = match aggregate.map(|spec| &spec.by) {
            Some(GroupBy::Fields(names)) => names.first().map(String::as_str),
            _ => None,
        };
        let error_field = name.and_then(|name| name.strip_prefix(FIRST_ERROR_PREFIX));
        FactSpec {
            field: error_field.or(name).map(Into::into),
            needs_errors: error_field.is_some(),
            needs_durations: pattern.root.has_duration(),
            duration_bounds: pattern.root.list_duration_bounds(),
        }
    }

    /// Fails if the auxiliary step may be needed, and `pattern` leaves no room for it.
    pub fn check_step_count(&self, pattern: &Pattern) -> Result<(), String> {
        match !self.is_empty() && pattern.steps.len() == MAX_STEPS {
            true => Err(format!(
                "with `duration` or --by, a pattern has at most {} steps",
                MAX_STEPS - 1
            )),
            false => Ok(()),
        }
    }

    /// Whether tuples carry nothing.
    pub fn is_empty(&self) -> bool {
        *self == FactSpec::default()
    }

    /// Whether a tuple's group is encoded [`EventFacts`]. Otherwise it is the value of `field`.
    pub fn is_encoded(&self) -> bool {
        self.needs_errors || self.needs_durations
    }

    /// The filter of the auxiliary step, or `None` if there is none. `needs_other_values` says that a trace may
    /// have no matching event with `field`.
    pub fn build_filter(&self, fields: &QueryFields, needs_other_values: bool) -> Option<Filter> {
        let mut filters = Vec::new();
        if self.needs_durations {
            filters.push(
                fields
                    .ids
                    .build_presence_filter(fields.ids.get_request_ranks()),
            );
        }
        if self.needs_errors {
            filters.push(parse_filter("level>=error").expect("the filter is valid"));
        } else if let Some(name) = self.field.as_ref().filter(|_| needs_other_values) {
            filters.push(build_predicate(
                fields.extracts.find_target(name),
                Test::Present,
            ));
        }
        (!filters.is_empty()).then_some(Filter::Or(filters))
    }

    /// Whether an event with `level` may have encoded facts.
    pub fn may_have_facts(&self, level: Option<Level>) -> bool {
        self.needs_durations || level >= Some(Level::Error)
    }

    /// The group of a tuple of `event`, if [`Self::is_encoded`]. `value` is that of `field`. `is_of_request` is
    /// false if the event is in its trace through a `--link` field.
    pub fn encode_facts(
        &self,
        (event, source): (&Event<'_>, &SourceFields),
        value: Option<&[u8]>,
        is_of_request: bool,
    ) -> Option<Vec<u8>> {
        let is_error = self.needs_errors && event.level >= Some(Level::Error);
        let get_duration = || {
            encode_stated_duration(match find_duration_readings(event) {
                Some([shorter, _]) => Some(shorter).filter(|length| *length > 0),
                None => find_logged_duration(event).map(|duration| duration.length),
            })
        };
        let facts = EventFacts {
            value: value.filter(|_| is_error || !self.needs_errors),
            error: is_error.then(|| ErrorSpans {
                span: event.span_id.map(trim_span_id).map(xxh3_64),
                parent: event.parent_span_id.map(trim_span_id).map(xxh3_64),
                duration: find_logged_duration(event).map(|duration| {
                    let service =
                        String::from_utf8_lossy(event.service.unwrap_or(source.service.as_bytes()));
                    LoggedDuration {
                        is_from_proxy: event.span_id.is_none() && is_proxy(duration, &service),
                        ..duration
                    }
                }),
            }),
            duration: (self.needs_durations && is_of_request).then(get_duration),
            lacks_dating: false,
        };
        self.may_have_facts(event.level).then(|| facts.encode())
    }

    /// The facts in the group of a tuple. A malformed group has none.
    pub fn decode_facts<'a>(&self, group: Option<&'a [u8]>) -> EventFacts<'a> {
        match group {
            Some(bytes) if self.is_encoded() => postcard::take_from_bytes(bytes).map_or_else(
                |_| EventFacts::default(),
                |(facts, rest): (EventFacts<'a>, _)| EventFacts {
                    lacks_dating: rest.is_empty(),
                    ..facts
                },
            ),
            value => EventFacts {
                value,
                ..EventFacts::default()
            },
        }
    }
}

/// The [`EventFacts::duration`] of an event that states none.
pub const NO_STATED_DURATION: Micros = 0;

/// A stated `length` of 0 is -1. Release 0.4.0 sends 0 for it, and reads both as no time.
pub fn encode_stated_duration(length: Option<Micros>) -> Micros {
    length.map_or(
        NO_STATED_DURATION,
        |length| if length == 0 { -1 } else { length },
    )
}

/// What a tuple says of its event besides its time and steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventFacts<'a> {
    /// Of [`FactSpec::field`].
    pub value: Option<&'a [u8]>,
    /// Set if the event is an error.
    pub error: Option<ErrorSpans>,
    /// By [`encode_stated_duration`]. `None` if the event does not count for its trace's duration.
    pub duration: Option<Micros>,
    /// The tuple is from a node of 0.4.0, whose resolutions have no [`insitu_query::RequestTiming`].
    #[serde(skip)]
    pub lacks_dating: bool,
}

impl EventFacts<'_> {
    /// Unless it `lacks_dating`, one byte follows the fields, which 0.4.0 ignores.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_vec(self).expect("a vector can grow");
        bytes.extend((!self.lacks_dating).then_some(0));
        bytes
    }
}

/// The hashes of an error's span ID and parent span ID. Only an owner of release 0.3.0 reads the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorSpans {
    pub span: Option<u64>,
    pub parent: Option<u64>,
    /// The duration that the event states. Its `is_from_proxy` also follows the name of the service.
    pub duration: Option<LoggedDuration>,
}
