//! Assigns lines to the calls of a service that logs only its callers' span IDs, and those only in some lines.

use super::{OutlineEvent, SpanKey};
use foldhash::{HashMap, HashSet};

fn get_caller(line: &OutlineEvent) -> Option<SpanKey> {
    line.parent.filter(|_| line.span.is_none())
}

/// By line of one node, the caller of a line without a span ID. If it names none, that is the caller of its service's
/// previous or next line that does, whichever is nearer in time. Empty if no such line names a caller.
pub(super) fn guess_calls(lines: &[OutlineEvent]) -> Vec<Option<SpanKey>> {
    if !lines.iter().any(|line| get_caller(line).is_some()) {
        return Vec::new();
    }
    let mut nearest: Vec<Option<&OutlineEvent>> = vec![None; lines.len()];
    let mut scan = |indexes: &mut dyn Iterator<Item = usize>| {
        let mut named_lines = HashMap::default();
        for index in indexes.filter(|index| lines[*index].span.is_none()) {
            let line = &lines[index];
            if line.parent.is_some() {
                named_lines.insert(line.service, line);
            }
            let choices = nearest[index]
                .into_iter()
                .chain(named_lines.get(&line.service).copied());
            nearest[index] = choices.min_by_key(|other| other.time.abs_diff(line.time));
        }
    };
    scan(&mut (0..lines.len()));
    scan(&mut (0..lines.len()).rev());
    nearest.into_iter().map(|line| line?.parent).collect()
}

/// The services of one node's `lines` that name several callers, and have a line with neither a span nor a caller.
pub(super) fn list_services_with_guessed_lines(lines: &[OutlineEvent]) -> HashSet<u64> {
    let mut first_callers = HashMap::default();
    let mut has_other_caller = |line: &&OutlineEvent| {
        get_caller(line).is_some_and(|it| *first_callers.entry(line.service).or_insert(it) != it)
    };
    let services = HashSet::from_iter(
        lines
            .iter()
            .filter(&mut has_other_caller)
            .map(|it| it.service),
    );
    let unnamed = lines
        .iter()
        .filter(|line| line.span.or(line.parent).is_none());
    (unnamed
        .map(|line| line.service)
        .filter(|service| services.contains(service)))
    .collect()
}
