//! Compares insitu's answer with a peer's.

use super::cases::Case;
use crate::commands::peers::engines::PeerResult;
use anyhow::{Result, ensure};
use insitu_model::aggregate::GroupBy;
use insitu_model::record::{Record, Summary};
use insitu_model::request::Operation;

/// The fields that only one tool has, or that it names in its own way.
const TOOL_SPECIFIC_FIELDS: [&str; 11] = [
    "_msg",
    "_stream",
    "_stream_id",
    "_time",
    "message",
    "msg",
    "path",
    "time",
    "ts",
    "level",
    "service",
];

/// A timeline's line has its node and time, and a search's line its time alone, since the limit may split equal
/// times. A row has its group and count.
type ResultKey = (String, i64);

fn list_keys(records: &[Record]) -> Vec<ResultKey> {
    let mut keys = Vec::new();
    for record in records {
        match record {
            Record::Line(line) if !line.is_context => keys.push((String::new(), line.key.time)),
            Record::Trace(trace) => {
                keys.extend(
                    trace
                        .events
                        .iter()
                        .map(|line| (line.key.node.to_string(), line.key.time)),
                );
            }
            Record::Row(row) => {
                let values = row
                    .group
                    .iter()
                    .map(|value| value.clone().unwrap_or_default());
                let labels = Vec::from_iter(row.time.iter().map(i64::to_string).chain(values));
                keys.push((labels.join(" "), row.count as i64));
            }
            _ => {}
        }
    }
    keys
}

/// Removes from `keys` what may differ between right answers, and sorts them.
fn normalize_keys(operation: &Operation, mut keys: Vec<ResultKey>) -> Vec<ResultKey> {
    if let Some(aggregate) = operation.get_aggregate() {
        keys.retain(|(_, count)| *count > 0);
        if aggregate.by == GroupBy::FieldName {
            keys.retain(|(name, _)| !TOOL_SPECIFIC_FIELDS.contains(&name.as_str()));
            // VictoriaLogs counts every line of a block that has the field.
            keys.iter_mut().for_each(|(_, count)| *count = 0);
        }
        // Any of the groups that tie with the last of the top may be returned.
        let min_count = keys
            .iter()
            .map(|key| key.1)
            .min()
            .filter(|_| aggregate.top.is_some());
        for (name, count) in &mut keys {
            let length = if Some(*count) == min_count {
                0
            } else {
                name.trim_end().len()
            };
            name.truncate(length);
        }
    }
    keys.sort_unstable();
    keys
}

pub fn check_agreement(
    case: &Case,
    records: &[Record],
    summary: &Summary,
    result: &PeerResult,
) -> Result<()> {
    let peer = &result.peer;
    let keys = normalize_keys(&case.operation, list_keys(records));
    let count = match result.lines {
        // Ripgrep counts the lines of a timeline.
        None if case.kind == "trace" => keys.len() as u64,
        _ => summary.count.total,
    };
    ensure!(
        result.count == count || case.kind == "rows",
        "{peer} counts {}, and insitu {count}",
        result.count
    );
    if let Some(peer_keys) = result.lines.clone() {
        let peer_keys = normalize_keys(&case.operation, peer_keys);
        let find_extra = |keys: &[ResultKey], other_keys: &[ResultKey]| {
            keys.iter()
                .find(|key| other_keys.binary_search(key).is_err())
                .cloned()
        };
        ensure!(
            peer_keys == keys,
            "{peer} has {} results, with {:?}, and insitu {}, with {:?}",
            peer_keys.len(),
            find_extra(&peer_keys, &keys),
            keys.len(),
            find_extra(&keys, &peer_keys)
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::aggregate::AggregateSpec;

    #[test]
    fn only_the_groups_that_tie_with_the_last_of_a_top_may_differ() {
        let normalize = |top, rows: [(&str, i64); 3]| {
            let operation = Operation::Stats {
                filter: "*".to_owned(),
                aggregate: AggregateSpec {
                    top,
                    ..AggregateSpec::default()
                },
            };
            normalize_keys(
                &operation,
                rows.map(|(group, count)| (group.to_owned(), count))
                    .to_vec(),
            )
        };
        let rows = [("a", 9), ("b", 4), ("c", 4)];
        let other_tie = [("d", 4), ("a", 9), ("b", 4)];
        assert_eq!(normalize(Some(3), rows), normalize(Some(3), other_tie));
        assert_ne!(normalize(None, rows), normalize(None, other_tie));
        assert_ne!(
            normalize(Some(3), rows),
            normalize(Some(3), [("d", 9), ("b", 4), ("c", 4)])
        );
        assert_ne!(
            normalize(Some(3), rows),
            normalize(Some(3), [("a", 9), ("b", 3), ("c", 3)])
        );
    }
}
