//! Whether the events or the pairs that a lookup by ID finds depend on the reading of an event.

use super::Question;
use super::marked_ranges::MarkSearch;
use crate::query::node_snapshot::NodeSnapshot;
use foldhash::HashSet;
use insitu_formats::{Aspects, Event, Level};
use insitu_model::links::Pair;
use insitu_query::filter::SourceFields;
use insitu_query::ids::{Id, IdField, IdFields, LoggedId, Rank};
use insitu_query::time::Window;

pub(super) struct Lookup<'a> {
    pub fields: &'a IdFields,
    pub fingerprint_seed: u64,
    /// `None` stands for any ID.
    pub fingerprints: Option<HashSet<u64>>,
    pub window: Window,
}

impl Lookup<'_> {
    /// Empty for an event outside the window.
    fn list_ids<'a>(&self, event: &Event<'a>, source: &'a SourceFields) -> Vec<LoggedId<'a>> {
        match self.window.contains(event.time) {
            true => self
                .fields
                .list_reading_ids(self.fingerprint_seed, event, source),
            false => Vec::new(),
        }
    }

    fn includes(&self, id: Id) -> bool {
        (self.fingerprints.as_ref()).is_none_or(|known| known.contains(&id.fingerprint))
    }
}

/// For the events that have one of the IDs as a primary ID.
pub(super) struct EventQuestion<'a>(pub Lookup<'a>);

impl Question for EventQuestion<'_> {
    /// Whether the lookup finds it.
    type Host = bool;

    /// A timeline depends on the order of its events, on their other IDs, and on which of them are errors.
    fn has_different_answers(&self, readings: [&Event<'_>; 2], source: &SourceFields) -> bool {
        let [first, second] = readings.map(|event| {
            self.describe_host(event, source).then(|| {
                let ids = Vec::from_iter(
                    self.0
                        .list_ids(event, source)
                        .iter()
                        .map(|logged| logged.id),
                );
                (ids, event.time, event.level >= Some(Level::Error))
            })
        });
        first != second
    }

    fn describe_host(&self, event: &Event<'_>, source: &SourceFields) -> bool {
        (self.0.list_ids(event, source).iter())
            .any(|logged| logged.is_primary && self.0.includes(logged.id))
    }

    fn depends_on_boundary(
        &self,
        host: Option<&bool>,
        event: &Event<'_>,
        source: &SourceFields,
    ) -> bool {
        host != Some(&false) || self.describe_host(event, source)
    }

    fn is_lookup(&self) -> bool {
        true
    }
}

/// For the pairs whose child has the rank, and is one of the IDs.
struct PairQuestion<'a>(Lookup<'a>, Rank);

impl PairQuestion<'_> {
    fn list_pairs(&self, event: &Event<'_>, source: &SourceFields) -> Vec<Pair> {
        let ids = self.0.list_ids(event, source);
        Pair::list_from_ids(self.0.fields, self.0.fingerprint_seed, &ids, event.time)
            .filter(|pair| pair.child.rank == self.1 && self.0.includes(pair.child))
            .collect()
    }
}

impl Question for PairQuestion<'_> {
    type Host = ();

    fn has_different_answers(&self, readings: [&Event<'_>; 2], source: &SourceFields) -> bool {
        self.list_pairs(readings[0], source) != self.list_pairs(readings[1], source)
    }

    fn describe_host(&self, _: &Event<'_>, _: &SourceFields) {}

    fn depends_on_boundary(
        &self,
        _: Option<&()>,
        event: &Event<'_>,
        source: &SourceFields,
    ) -> bool {
        !self.list_pairs(event, source).is_empty()
    }

    fn is_lookup(&self) -> bool {
        true
    }
}

impl NodeSnapshot {
    fn find_unreported_aspects(&self, window: Window) -> u8 {
        let reported = Aspects::IDS * u8::from(self.findings.lock().has_candidate_step);
        self.find_undecided_aspects(window) & !reported
    }

    fn create_lookup(&self, fingerprints: Option<&[u64]>, window: Window) -> Lookup<'_> {
        Lookup {
            fields: &self.get_fields().ids,
            fingerprint_seed: self.shared.fingerprint_seed,
            fingerprints: fingerprints.map(|fingerprints| fingerprints.iter().copied().collect()),
            window,
        }
    }

    /// Call it after a lookup of the events with `ids`.
    pub(in crate::query) fn report_undecided_members(&self, ids: &[Id], window: Window) {
        self.report_excess_ids(ids, window);
        let aspects = self.find_unreported_aspects(window) & !Aspects::SERVICE;
        if aspects != 0 && !ids.is_empty() {
            let fingerprints = Vec::from_iter(ids.iter().map(|id| id.fingerprint));
            let lookup = self.create_lookup(Some(&fingerprints), window);
            let is_indexed =
                |id: &Id| !matches!(lookup.fields.get_field(id.rank), Some(IdField::Other(_)));
            let fingerprints = ids.iter().all(is_indexed).then_some(&fingerprints[..]);
            let ranges = self.list_marked_ranges(MarkSearch {
                aspects,
                window,
                fingerprints,
                filter: None,
            });
            self.scan_readings(&EventQuestion(lookup), aspects, ranges);
        }
    }

    /// Call it after a lookup of the pairs of `children`, which have `rank`.
    pub(in crate::query) fn report_undecided_pairs(
        &self,
        rank: Rank,
        children: Option<&[u64]>,
        window: Window,
    ) {
        let aspects = self.find_unreported_aspects(window) & !(Aspects::LEVEL | Aspects::SERVICE);
        if aspects != 0 {
            let lookup = self.create_lookup(children, window);
            let fingerprints =
                children.filter(|_| lookup.fields.get_field(rank) == Some(&IdField::Request));
            let ranges = self.list_marked_ranges(MarkSearch {
                aspects,
                window,
                fingerprints,
                filter: None,
            });
            self.scan_readings(&PairQuestion(lookup, rank), aspects, ranges);
        }
    }
}
