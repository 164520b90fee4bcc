//! The groups in which a match counts once a node is lost, as far as its timeline shows them.

use insitu_model::aggregate::GroupFilter;
use insitu_model::record::{Line, Trace};
use insitu_query::Level;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Target {
    /// The timeline shows this value of `by`.
    Value(Option<String>),
    /// The timeline shows a value that passes the rule's `group`, which the present one does not.
    Selected,
    /// Timelines do not have the field, and the node may be the only one that has logged it.
    MaybeAbsent,
    /// Timelines do not have the field, and the node has the event that decides it.
    Unknown,
}

/// The fields that decide whether and where a pattern's match counts.
#[derive(Default)]
pub(super) struct Grouping {
    /// Only its field is used.
    pub by: Option<GroupFilter>,
    pub filters: Vec<GroupFilter>,
}

impl Grouping {
    /// `has_pair`: `node` has a pair of IDs that joins the parts of `trace`.
    pub fn list_targets(&self, trace: &Trace, node: &str, has_pair: bool) -> BTreeSet<Target> {
        let mut targets = BTreeSet::new();
        if let Some(by) = &self.by {
            targets = list_new_values(trace, by, node, has_pair).1;
        }
        for filter in &self.filters {
            let accepts =
                |value: &Option<String>| filter.accepts(value.as_deref().map(str::as_bytes));
            let (value, new_values) = list_new_values(trace, filter, node, has_pair);
            if value.as_ref().is_some_and(accepts) {
                continue;
            }
            targets.extend(new_values.into_iter().filter_map(|target| match target {
                Target::Value(value) => accepts(&value).then_some(Target::Selected),
                Target::MaybeAbsent => accepts(&None).then_some(Target::Unknown),
                // Taking every such match for a selected one would hide the matches of the nodes that answer.
                Target::Unknown => None,
                target => Some(target),
            }));
        }
        targets
    }
}

/// The value of the field of `filter` if timelines have it, and the other values that it may have without `node`.
fn list_new_values(
    trace: &Trace,
    filter: &GroupFilter,
    node: &str,
    has_pair: bool,
) -> (Option<Option<String>>, BTreeSet<Target>) {
    let is_candidate = |line: &&Line| match filter.is_of_first_error {
        true => {
            let is_marked = line.placement.is_first_error || line.placement.may_be_first_error;
            is_marked || line.steps != 0 || line.level >= Some(Level::Error)
        }
        false => line.steps & filter.steps != 0,
    };
    let candidates = || trace.events.iter().filter(is_candidate);
    let deciding_line = match filter.is_of_first_error {
        true => trace.get_first_error(),
        false => candidates().max_by_key(|line| line.key.time),
    };
    let Some(deciding_line) = deciding_line else {
        return (Some(None), BTreeSet::new());
    };
    let is_deciding = has_pair || *deciding_line.key.node == *node;
    let Some(value) = get_value(deciding_line, &filter.field) else {
        let target = match is_deciding {
            true => Some(Target::Unknown),
            false => (!filter.is_of_first_error).then_some(Target::MaybeAbsent),
        };
        return (None, target.into_iter().collect());
    };
    let other_lines = candidates().filter(|line| is_deciding && *line.key.node != *node);
    let mut values = BTreeSet::from_iter(other_lines.filter_map(|it| get_value(it, &filter.field)));
    // The remaining events may have no error.
    values.extend((is_deciding && filter.is_of_first_error).then_some(None));
    values.remove(&value);
    (Some(value), values.into_iter().map(Target::Value).collect())
}

/// `None` if timelines do not have `field`.
fn get_value(line: &Line, field: &str) -> Option<Option<String>> {
    let value = match field {
        "service" => line.content.get_service(),
        "node" => &line.key.node,
        "path" => line.content.get_path(),
        "level" => line.level.map_or("", Level::as_str),
        _ => return None,
    };
    Some((!value.is_empty()).then(|| value.to_owned()))
}
