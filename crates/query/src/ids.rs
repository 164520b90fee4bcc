//! The fields whose values put an event into traces, and the IDs that one event has in them.
//!
//! A query's ID fields are ordered, and each has a *rank*. The first is the *key*. An event's *primary* IDs are
//! its values of the first field that it has.

use crate::extract::{Extracts, build_predicate};
use crate::filter::{Filter, SourceFields, Target, Test};
use crate::names::is_same_name;
use insitu_formats::{Event, fingerprint_trace_id, normalize_trace_id};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An index into the ID fields of a query.
pub type Rank = u8;
/// Bit `i` stands for rank `i`.
pub type RankMask = u16;

/// The rank of the field whose values name traces.
pub const KEY_RANK: Rank = 0;
/// The most `--link` fields of a query.
pub const MAX_LINK_COUNT: usize = 8;

const SHORT_ID_DIGITS: usize = 16;
const LONG_ID_DIGITS: usize = 32;
/// What loggers write for a field that has no value.
const PLACEHOLDERS: [&str; 9] = [
    "",
    "-",
    "null",
    "nil",
    "<nil>",
    "(null)",
    "none",
    "undefined",
    "n/a",
];

/// One value of an ID field. Equal trace and request IDs have equal fingerprints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub rank: Rank,
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
}

/// Whether a trace that is named by an ID of `rank` is a request ID without a parent. The other IDs that name
/// traces are keys and 64-bit trace IDs, which have the first two ranks.
#[inline]
pub fn is_unpaired_request(rank: Rank) -> bool {
    rank > KEY_RANK + 1
}

/// An ID of one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedId<'a> {
    pub id: Id,
    pub is_primary: bool,
    pub text: &'a [u8],
}

/// What the IDs of one rank are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IdField {
    /// Trace IDs other than those of 64 bits. The next rank is always [`IdField::ShortTrace`].
    Trace,
    /// Trace IDs of 64 bits. Each is a child of the 128-bit IDs that end in it.
    ShortTrace,
    Request,
    /// Any other field. Its values are compared byte by byte.
    Other(Target),
}

/// The kinds of trace and request IDs that an event, or any of a set of events, has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdKinds(pub u8);

impl IdKinds {
    /// A trace ID that does not have 64 bits.
    pub const TRACE: u8 = 1;
    pub const SHORT_TRACE: u8 = 2;
    /// A request ID, and no trace ID.
    pub const LONE_REQUEST: u8 = 4;
    /// A request ID beside a trace ID.
    pub const PAIRED_REQUEST: u8 = 8;
    /// Several trace IDs, or other readings of the IDs. Only a parse lists them.
    pub const SEVERAL_TRACES: u8 = 16;
    /// Only for a set of events: one has [`Event::has_excess_fields`], so some of its IDs and values may be unnamed.
    pub const EXCESS_FIELDS: u8 = 32;

    #[inline]
    pub fn from_event(event: &Event<'_>) -> IdKinds {
        let several = IdKinds::SEVERAL_TRACES * u8::from(event.has_undecided_ids());
        IdKinds(IdKinds::from_reading(event).0 | several)
    }

    /// Like [`Self::from_event`], but only for the IDs of the present reading.
    #[inline]
    pub fn from_reading(event: &Event<'_>) -> IdKinds {
        let Some(first) = event.trace_id.filter(|_| event.has_trace_id) else {
            return IdKinds(IdKinds::LONE_REQUEST * u8::from(event.request_id.is_some()));
        };
        let get_kind = |id| match is_short_trace_id(id) {
            true => IdKinds::SHORT_TRACE,
            false => IdKinds::TRACE,
        };
        let kinds =
            get_kind(first) | (IdKinds::PAIRED_REQUEST * u8::from(event.request_id.is_some()));
        IdKinds((event.more_trace_ids.iter()).fold(kinds, |kinds, id| {
            kinds | get_kind(id) | IdKinds::SEVERAL_TRACES
        }))
    }

    /// Whether any of `kinds` occurs.
    #[inline]
    pub fn has_any(self, kinds: u8) -> bool {
        self.0 & kinds != 0
    }
}

#[inline]
fn is_short_trace_id(id: &[u8]) -> bool {
    match id.len() {
        SHORT_ID_DIGITS => id.iter().all(u8::is_ascii_hexdigit),
        LONG_ID_DIGITS.. if !id.starts_with(b"00000000") => false,
        _ => normalize_trace_id(id).is_some_and(|key| is_hex(&key, SHORT_ID_DIGITS)),
    }
}

fn is_hex(text: &[u8], length: usize) -> bool {
    text.len() == length && text.iter().all(u8::is_ascii_hexdigit)
}

/// The ID fields of one query, by rank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdFields {
    fields: Vec<IdField>,
    /// By rank, as the user names them.
    names: Vec<String>,
    request_ranks: RankMask,
    /// An event with undecided IDs has those of all its readings.
    pub includes_candidates: bool,
}

impl Default for IdFields {
    fn default() -> IdFields {
        IdFields::new(None, &[], true, &Extracts::default()).expect("there is no link field")
    }
}

impl IdFields {
    /// The fields for `--key`, `--link` and, without `links_requests`, `--no-link`. A repeated name is ignored.
    /// If the key is the trace ID and the request ID is no field, a request ID without a trace ID is a key.
    pub fn new(
        key: Option<&str>,
        links: &[String],
        links_requests: bool,
        extracts: &Extracts,
    ) -> Result<IdFields, String> {
        if links.len() > MAX_LINK_COUNT {
            return Err(format!("a query has at most {MAX_LINK_COUNT} --link"));
        }
        let key = key.unwrap_or("trace_id");
        let second = match key {
            // As a `--link` too, the request ID is next to the trace ID, since it can name a trace.
            "trace_id" if links_requests || links.iter().any(|name| name == "request_id") => {
                Some("request_id")
            }
            "request_id" if links_requests => Some("trace_id"),
            _ => None,
        };
        let mut result = IdFields {
            fields: Vec::new(),
            names: Vec::new(),
            request_ranks: 0,
            includes_candidates: false,
        };
        let names = [key].into_iter().chain(second);
        let implied_count = names.clone().count();
        for (index, name) in names.chain(links.iter().map(String::as_str)).enumerate() {
            let fields = match extracts.find_target(name) {
                Target::TraceId => vec![IdField::Trace, IdField::ShortTrace],
                Target::RequestId => vec![IdField::Request],
                target => vec![IdField::Other(target)],
            };
            if !result.fields.contains(&fields[0]) {
                result.fields.extend(fields);
                result.names.resize(result.fields.len(), name.to_owned());
            }
            if index < implied_count {
                result.request_ranks = (1 << result.fields.len()) - 1;
            }
        }
        Ok(result)
    }

    pub fn list_ranks(&self) -> std::ops::Range<Rank> {
        0..self.fields.len() as Rank
    }

    /// The ranks that are not those of `--link` fields. Only their events count for a trace's duration.
    pub fn get_request_ranks(&self) -> RankMask {
        self.request_ranks
    }

    pub fn get_field(&self, rank: Rank) -> Option<&IdField> {
        self.fields.get(usize::from(rank))
    }

    pub fn get_name(&self, rank: Rank) -> &str {
        &self.names[usize::from(rank)]
    }

    pub fn find_rank(&self, field: &IdField) -> Option<Rank> {
        let index = self.fields.iter().position(|known| known == field)?;
        Some(index as Rank)
    }

    /// Whether traces are named by their trace IDs, so that [`Event::trace_id`] is always a primary ID.
    #[inline]
    pub fn has_trace_key(&self) -> bool {
        matches!(self.fields[0], IdField::Trace)
    }

    /// Whether the key is the trace ID, and only the request ID links to it.
    #[inline]
    pub fn is_default(&self) -> bool {
        self.has_trace_key()
            && !(self.fields.iter()).any(|field| matches!(field, IdField::Other(_)))
    }

    /// Whether an ID of `rank` that has no parent is a trace of its own.
    #[inline]
    pub fn is_root(&self, rank: Rank) -> bool {
        rank == KEY_RANK
            || self.has_trace_key()
                && matches!(
                    self.get_field(rank),
                    Some(IdField::ShortTrace | IdField::Request)
                )
    }

    /// With [`Self::has_trace_key`], the rank of [`Event::trace_id`] in an event that has one trace ID at most.
    #[inline]
    pub fn get_primary_rank(&self, kinds: IdKinds) -> Rank {
        match kinds.has_any(IdKinds::LONE_REQUEST) {
            true => self.find_rank(&IdField::Request).unwrap_or(KEY_RANK),
            false => Rank::from(kinds.has_any(IdKinds::SHORT_TRACE)),
        }
    }

    /// The ID that `text` is as a value of `rank`, or `None` if that field cannot have it.
    pub fn parse_id(&self, seed: u64, rank: Rank, text: &[u8]) -> Option<Id> {
        let fingerprint = match self.get_field(rank)? {
            IdField::ShortTrace if !is_short_trace_id(text) => return None,
            IdField::Trace | IdField::ShortTrace | IdField::Request => {
                fingerprint_trace_id(seed, text)?
            }
            IdField::Other(_) => {
                let is_equal =
                    |placeholder: &&str| text.eq_ignore_ascii_case(placeholder.as_bytes());
                if PLACEHOLDERS.iter().any(is_equal) {
                    return None;
                }
                xxh3_64_with_seed(text, seed)
            }
        };
        Some(Id { rank, fingerprint })
    }

    /// The form of a trace's name in which all its spellings are equal.
    pub fn normalize_key(&self, text: &[u8]) -> Option<Vec<u8>> {
        match self.fields[0] {
            IdField::Other(_) => Some(text.to_vec()),
            _ => normalize_trace_id(text),
        }
    }

    /// Whether a child of `child_rank` is the low half of its parents of `parent_rank`. Such a link has no margin.
    #[inline]
    pub fn is_low_half(&self, child_rank: Rank, parent_rank: Rank) -> bool {
        child_rank == parent_rank + 1 && self.get_field(parent_rank) == Some(&IdField::Trace)
    }

    /// The 64-bit ID that is the low half of `logged`, if that is a trace ID of 128 bits.
    pub fn find_low_half(&self, seed: u64, logged: &LoggedId<'_>) -> Option<Id> {
        if self.get_field(logged.id.rank) != Some(&IdField::Trace) {
            return None;
        }
        let key = normalize_trace_id(logged.text).filter(|key| is_hex(key, LONG_ID_DIGITS))?;
        self.parse_id(seed, logged.id.rank + 1, &key[SHORT_ID_DIGITS..])
    }

    /// The distinct IDs of `event`, the primary ones first.
    pub fn list_ids<'a>(
        &self,
        seed: u64,
        event: &Event<'a>,
        source: &'a SourceFields,
    ) -> Vec<LoggedId<'a>> {
        match self.includes_candidates && event.has_undecided_ids() {
            true => self.list_candidate_ids(seed, event, source),
            false => self.list_reading_ids(seed, event, source),
        }
    }

    /// The IDs of all readings of `event`. A child that some reading does not link is also primary, since it may then
    /// name a trace.
    #[cold]
    fn list_candidate_ids<'a>(
        &self,
        seed: u64,
        event: &Event<'a>,
        source: &'a SourceFields,
    ) -> Vec<LoggedId<'a>> {
        let others =
            (event.alternatives.iter()).map(|alternative| event.apply_reading(alternative.reading));
        let mut readings =
            Vec::from_iter(others.map(|other| self.list_reading_ids(seed, &other, source)));
        readings.push(self.list_reading_ids(seed, event, source));
        let mut ids = readings.concat();
        let is_always_linked = |child: &LoggedId<'_>| {
            (readings.iter()).all(|ids| {
                ids.iter()
                    .any(|logged| logged.id == child.id && !logged.is_primary)
            })
        };
        let children = readings
            .iter()
            .flatten()
            .filter(|logged| !logged.is_primary);
        ids.extend(
            (children.filter(|child| !is_always_linked(child))).map(|&child| LoggedId {
                is_primary: true,
                ..child
            }),
        );
        ids.sort_by_key(|logged| (!logged.is_primary, logged.id));
        // A fingerprint names one trace in every root rank.
        let mut keys = std::collections::BTreeSet::new();
        ids.retain(|logged| keys.insert((logged.is_primary, logged.id.fingerprint)));
        ids
    }

    /// Like [`Self::list_ids`], but only for the present reading.
    pub fn list_reading_ids<'a>(
        &self,
        seed: u64,
        event: &Event<'a>,
        source: &'a SourceFields,
    ) -> Vec<LoggedId<'a>> {
        let mut ids: Vec<LoggedId<'a>> = Vec::new();
        for (field, rank) in self.fields.iter().zip(0..) {
            let first_index = ids.len();
            let mut add_id = |rank, text| {
                ids.extend(self.parse_id(seed, rank, text).map(|id| LoggedId {
                    id,
                    is_primary: first_index == 0,
                    text,
                }));
            };
            match field {
                IdField::Trace if !event.has_trace_id && rank == KEY_RANK => {
                    let is_key = self.find_rank(&IdField::Request).is_none();
                    let text = event.request_id.filter(|_| is_key);
                    text.into_iter().for_each(|text| add_id(rank, text));
                }
                IdField::Trace => (event.trace_ids())
                    .for_each(|text| add_id(rank + Rank::from(is_short_trace_id(text)), text)),
                IdField::ShortTrace => {}
                IdField::Request => {
                    (event.request_id.into_iter()).for_each(|text| add_id(rank, text))
                }
                // Beside the exact name, another spelling is another field, as `order.id` is beside `order_id`.
                IdField::Other(Target::Named(name))
                    if (event.fields()).any(|field| {
                        field.name == name.as_bytes()
                            && !field.is_mention
                            && self.parse_id(seed, rank, field.value).is_some()
                    }) =>
                {
                    let fields = event.fields().filter(|field| {
                        field.name == name.as_bytes()
                            || field.is_mention && is_same_name(field.name, name)
                    });
                    fields.for_each(|field| add_id(rank, field.value));
                }
                IdField::Other(target) => {
                    target.find_value(event, source, |text| {
                        add_id(rank, text);
                        false
                    });
                }
            }
            if ids.len() > first_index + 1 {
                let mut values = ids.split_off(first_index);
                values.sort_by_key(|logged| logged.id);
                values.dedup_by_key(|logged| logged.id);
                ids.append(&mut values);
            }
        }
        ids
    }

    /// A filter that matches every event with an ID of one of `ranks`.
    pub fn build_presence_filter(&self, ranks: RankMask) -> Filter {
        let fields = (self.fields.iter().enumerate()).filter(|(rank, _)| ranks >> rank & 1 == 1);
        let targets = fields.map(|(_, field)| match field {
            IdField::Trace | IdField::ShortTrace => Target::TraceId,
            IdField::Request => Target::RequestId,
            IdField::Other(target) => target.clone(),
        });
        Filter::Or(Vec::from_iter(
            targets.map(|target| build_predicate(target, Test::Present)),
        ))
    }
}
