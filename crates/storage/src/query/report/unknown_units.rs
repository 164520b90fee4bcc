//! Adds a gap for each event whose plain number a filter compares with a duration, if its unit can change the answer.

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::Selection;
use insitu_query::filter::{Filter, Predicate};
use insitu_query::ids::{IdFields, RankMask};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

/// For each field that `filter` compares with a duration: the filter of the events whose result depends on its unit, and
/// the detail of their gap. With `ids`, only the events that have one count.
pub fn list_unit_dependences(filter: &Filter, ids: Option<&IdFields>) -> Vec<(Filter, String)> {
    let predicates = filter.get_predicates().into_iter();
    let names = BTreeSet::from_iter(predicates.filter_map(Predicate::get_name_without_unit));
    let build_dependence = |name: &str| {
        let mut conditions = vec![filter.build_unit_dependence_filter(name)];
        conditions.extend(ids.map(|ids| ids.build_presence_filter(RankMask::MAX)));
        let detail = format!(
            "`{name}` has numbers without a unit: compare it with a plain number, or state the unit \
                 in the source, as in fields = {{ {name}_ms = \"{name}\" }} if it is milliseconds, \
                 and else with `_seconds`, `_us` or `_ns`"
        );
        (Filter::And(conditions), detail)
    };
    names.into_iter().map(build_dependence).collect()
}

impl NodeSnapshot {
    /// `filter` and `window` are those of a step of `selection`.
    pub(super) fn report_unknown_units(
        &self,
        selection: &Selection<'_>,
        filter: &Filter,
        window: Window,
    ) {
        for (undecided, detail) in list_unit_dependences(filter, selection.ids) {
            self.check_once(format!("{undecided:?}"), window, || {
                // By path, since threads visit the files in any order: the times, and whether the result has an event.
                let found = Mutex::new(BTreeMap::new());
                self.visit_matches(&undecided, 0, window, &|file, located| {
                    let (fields, time) = (file.get_fields(), Window::at(located.locator.time));
                    let is_match = filter.matches(located.event, fields);
                    let mut found = found.lock();
                    let (times, has_match) =
                        found.entry(fields.path.clone()).or_insert((time, false));
                    (*times, *has_match) = (time.unite(*times), *has_match | is_match);
                });
                for (path, (times, has_match)) in found.into_inner() {
                    (self.findings.lock()).add_value_gap(path, times, detail.clone(), has_match);
                }
            });
        }
    }
}
