//! What linking IDs asks of one node's logs. [`insitu_query::ids`] defines ranks and primary IDs.

use crate::facts::FactSpec;
use crate::record::{Columns, Line};
use crate::store::{ParsedEvent, StepScan, Tuple, TupleRun};
use insitu_formats::Event;
use insitu_query::Micros;
use insitu_query::extract::Extracts;
use insitu_query::filter::{SourceFields, Target};
use insitu_query::ids::{Id, IdFields, KEY_RANK, LoggedId, Rank, RankMask};
use insitu_query::time::Window;
use std::ops::ControlFlow;
use std::sync::Arc;

const MAX_COLUMNS: usize = 64;

/// The options that define fields, and how events form traces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FieldOptions {
    /// The field whose values name traces. `None` is the trace ID.
    pub key: Option<String>,
    /// The further fields that link events to a trace, from the key outwards.
    pub links: Vec<String>,
    /// Request IDs and trace IDs do not link to each other.
    pub no_link: bool,
    /// Regexes whose named groups are fields.
    pub extracts: Vec<String>,
    /// The fields whose values each line of a search has in [`Line::columns`].
    pub columns: Vec<String>,
}

/// The parsed form of [`FieldOptions`].
#[derive(Clone, Debug, Default)]
pub struct QueryFields {
    pub ids: IdFields,
    pub extracts: Extracts,
    columns: Vec<(String, Target)>,
}

impl QueryFields {
    /// The error names the option and its fault.
    pub fn parse(options: &FieldOptions) -> Result<QueryFields, String> {
        let extracts = Extracts::parse(&options.extracts)?;
        let key = options.key.as_deref();
        let ids = IdFields::new(key, &options.links, !options.no_link, &extracts)?;
        if options.columns.len() > MAX_COLUMNS {
            return Err(format!("--fields takes at most {MAX_COLUMNS} field names"));
        }
        let columns =
            (options.columns.iter()).map(|name| (name.clone(), extracts.find_target(name)));
        let columns = columns.collect();
        Ok(QueryFields {
            ids,
            extracts,
            columns,
        })
    }

    /// The [`Line::columns`] of `event`.
    pub fn list_columns(&self, event: &Event<'_>, source: &SourceFields) -> Columns {
        let list_values = |target: &Target| {
            let values = target.list_elements(event, source);
            Vec::from_iter(values.map(|value| String::from_utf8_lossy(value).into_owned()))
        };
        (self.columns.iter())
            .map(|(name, target)| (name.clone(), list_values(target)))
            .collect()
    }
}

/// The part of [`crate::store::Snapshot`] that is about IDs. Visitors run on several threads and in any order.
pub trait LinkSnapshot {
    /// Sets the fields for all calls on the snapshot. Without this call, or after another, they are the defaults.
    fn bind_fields(&self, fields: Arc<QueryFields>);

    /// The ranks that may occur in `window`. It reads no log, so content that no scan has read may have any.
    fn get_id_presence(&self, window: Window) -> IdPresence;

    /// Whether the index or a scan has seen an event with undecided IDs in `window`.
    fn has_undecided_ids(&self, _window: Window) -> bool {
        false
    }

    /// Like [`crate::store::Snapshot::read_tuples`], with the groups that `spec` describes. A tuple that
    /// `is_needed` rejects may be left out, which saves a read of its event.
    fn read_fact_tuples(
        &self,
        steps: &[StepScan],
        spec: &FactSpec,
        is_needed: &(dyn Fn(&Tuple) -> bool + Sync),
        emit: &(dyn Fn(&TupleRun) -> ControlFlow<()> + Sync),
    );

    /// Visits the pairs in `window` whose child has `rank` and is one of `children`, or any if that is `None`.
    /// A pair may be visited twice.
    fn visit_pairs(
        &self,
        rank: Rank,
        children: Option<&[u64]>,
        window: Window,
        visit: &(dyn Fn(&[Pair]) + Sync),
    );

    /// Visits the pairs in `window` whose child is a request ID, and whose parent's fingerprint is one of `parents`. Unlike
    /// [`Self::visit_linking_events`], it reports no undecided event. Returns false if only that can find those pairs.
    fn visit_request_pairs(
        &self,
        _parents: &[u64],
        _window: Window,
        _visit: &(dyn Fn(&[Pair]) + Sync),
    ) -> bool {
        false
    }

    /// Visits each event in `window` that has a primary ID among `ids`, once, and stops soon after `visit` breaks.
    /// [`Line::steps`] is set from `steps`.
    fn visit_events(
        &self,
        ids: &[Id],
        window: Window,
        steps: &[StepScan],
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    );

    /// Like [`Self::visit_events`], but may leave out the events that have no pair with a child of `child_ranks`,
    /// and whose primary IDs are of the key field.
    fn visit_linking_events(
        &self,
        ids: &[Id],
        _child_ranks: RankMask,
        window: Window,
        visit: &(dyn Fn(&FoundEvent<'_>) -> ControlFlow<()> + Sync),
    ) {
        self.visit_events(ids, window, &[], visit);
    }
}

/// The ranks that occur in a set of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IdPresence {
    /// Those of primary IDs.
    pub primary_ranks: RankMask,
    /// Those of the children of pairs.
    pub child_ranks: RankMask,
}

impl IdPresence {
    /// The ranks whose events a pair may link. Without any, linking changes nothing.
    pub fn get_linked_ranks(self) -> RankMask {
        self.primary_ranks & self.child_ranks
    }

    /// Whether some event needs a pair to be in the trace of a key, even if no node that has answered has one.
    pub fn has_keyless_events(self) -> bool {
        self.primary_ranks & !(1 << KEY_RANK) != 0
    }

    /// The presence in both sets of events.
    pub fn unite(self, other: IdPresence) -> IdPresence {
        IdPresence {
            primary_ranks: self.primary_ranks | other.primary_ranks,
            child_ranks: self.child_ranks | other.child_ranks,
        }
    }
}

/// A primary ID of an event, and an ID of a later field or the low half of one of its 128-bit trace IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pair {
    pub child: Id,
    pub parent: Id,
    pub time: Micros,
}

impl Pair {
    /// The pairs of an event at `time` with `ids`. `seed` is that of their fingerprints.
    pub fn list_from_ids(
        fields: &IdFields,
        seed: u64,
        ids: &[LoggedId<'_>],
        time: Micros,
    ) -> impl Iterator<Item = Pair> {
        let (parents, children) = ids.split_at(ids.partition_point(|logged| logged.is_primary));
        let find_low_half = move |logged| fields.find_low_half(seed, logged);
        let children = (children.iter().map(|logged| logged.id))
            .chain(children.iter().filter_map(find_low_half));
        parents.iter().flat_map(move |parent| {
            (children.clone().chain(find_low_half(parent))).filter_map(move |child| {
                let parent = match parent.id {
                    // The link of an undecided event may not exist, so its child also stays a trace of its own.
                    id if id == child => Id {
                        rank: KEY_RANK,
                        ..id
                    },
                    id => Some(id).filter(|id| id.rank < child.rank)?,
                };
                Some(Pair {
                    child,
                    parent,
                    time,
                })
            })
        })
    }
}

/// An event that [`LinkSnapshot::visit_events`] has found.
pub struct FoundEvent<'a> {
    pub time: Micros,
    /// As [`IdFields::list_ids`] gives them.
    pub ids: &'a [LoggedId<'a>],
    pub create_line: &'a dyn Fn() -> Line,
    /// `None` in a store whose events have no fields.
    pub parsed: Option<ParsedEvent<'a>>,
}

/// What a tuple's fingerprint is, before it is resolved to a trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TupleOrigin {
    pub rank: Rank,
    /// The previous tuple of the run is of the same event, which has several IDs.
    pub is_same_event: bool,
}
