//! Judges the parse of records whose meaning is known, and compares the outcomes with the committed ones.

use crate::golden::{compare_file, read_file};
use crate::parsed::{ParsedEvent, Values, parse_file};
use insitu_formats::Micros;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

const RIGHT: &str = "right";
const FLAGGED: &str = "flagged";

/// The text of one record, with its final newline, and its ground truth.
#[derive(Clone)]
pub struct Record {
    pub text: String,
    /// The name of its line in `outcomes/`. A record without one is ordinary, and must be right.
    pub name: Option<String>,
    pub times: RangeInclusive<Micros>,
    pub level: Option<String>,
    /// Each of these is right.
    pub services: &'static [Option<&'static str>],
    /// Its trace ID or, if it has none, its request ID.
    pub id: Option<String>,
}

type Check = fn(&Record, &Values) -> bool;

const CHECKS: [(&str, Check); 4] = [
    ("wrong-time", |record, values| {
        record.times.contains(&values.time)
    }),
    ("wrong-level", |record, values| {
        record.level.as_deref() == values.level
    }),
    ("wrong-service", |record, values| {
        record.services.contains(&values.service.as_deref())
    }),
    ("wrong-id", |record, values| match values.trace_ids[..] {
        [] => record.id == values.request_id,
        _ => record.id.as_slice() == values.trace_ids,
    }),
];

/// `events` start inside `record`, which is at `offset`. A mark covers a wrong value only if another reading is right.
fn judge_record(record: &Record, offset: usize, events: &[ParsedEvent]) -> &'static str {
    let may_continue =
        |event: &ParsedEvent| (event.alternatives.iter()).any(|(values, _)| values.is_continuation);
    let [first, rest @ ..] = events else {
        return "wrong-boundary";
    };
    let end = rest.last().unwrap_or(first).range.end + 1;
    if (first.range.start..end) != (offset..offset + record.text.len())
        || !rest.iter().all(may_continue)
    {
        return "wrong-boundary";
    }
    let readings = || (first.alternatives.iter().map(|(values, _)| values)).chain([&first.values]);
    let failed = (CHECKS.iter()).find(|(_, check)| !readings().any(|values| check(record, values)));
    match failed {
        // The rest of a split record may have the value.
        Some((outcome, _)) if rest.is_empty() => outcome,
        _ if rest.is_empty() && first.alternatives.is_empty() => RIGHT,
        _ => FLAGGED,
    }
}

fn get_severity(outcome: &str) -> usize {
    let index = [RIGHT, FLAGGED].iter().position(|name| *name == outcome);
    index.unwrap_or(2)
}

/// The outcomes of one file of `outcomes/`.
#[derive(Default)]
pub struct Outcomes {
    /// By record name and by what precedes the record: the worst outcome, and the text of the record that has it.
    worst: BTreeMap<String, BTreeMap<&'static str, (&'static str, String)>>,
    failures: Vec<String>,
}

impl Outcomes {
    /// Judges the log file that consists of `records`. `start` says how it starts.
    pub fn add_file(&mut self, start: &'static str, records: &[Record]) {
        let content: String = records.iter().map(|record| &record.text[..]).collect();
        let modified = records.iter().map(|record| *record.times.end()).max();
        let events = parse_file(content.as_bytes(), modified.unwrap());
        let find_index = |offset| events.partition_point(|event| event.range.start < offset);
        let mut offset = 0;
        for record in records {
            let end = offset + record.text.len();
            let events = &events[find_index(offset)..find_index(end)];
            let outcome = judge_record(record, offset, events);
            let describe = || format!("{}  {events:?}", record.text);
            match &record.name {
                Some(name) => {
                    let by_start = self.worst.entry(name.clone()).or_default();
                    let worst = by_start.entry(start).or_insert((RIGHT, String::new()));
                    if get_severity(outcome) > get_severity(worst.0) {
                        *worst = (outcome, describe());
                    }
                }
                None if outcome == RIGHT => {}
                None => (self.failures).push(format!(
                    "an ordinary record is {outcome} after {start}: {}",
                    describe()
                )),
            }
            offset = end;
        }
    }

    /// The wrong or flagged ordinary records, the regressions, and any other difference from the file of `group`.
    pub fn list_failures(mut self, group: &str) -> Vec<String> {
        let file_name = format!("outcomes/{group}.txt");
        for line in read_file(&file_name).lines() {
            let (name, columns) = line.split_once(": ").unwrap_or_default();
            for (start, old) in columns
                .split(' ')
                .filter_map(|column| column.split_once('='))
            {
                if let Some((new, details)) = self.worst.get(name).and_then(|row| row.get(start))
                    && get_severity(old) <= get_severity(FLAGGED)
                    && get_severity(new) > get_severity(FLAGGED)
                {
                    (self.failures).push(format!(
                        "{group}: {name}: {start} was {old} and is {new}: {details}"
                    ));
                }
            }
        }
        if self.failures.is_empty() {
            let lines = self.worst.iter().map(|(name, row)| {
                let columns = row
                    .iter()
                    .map(|(start, (outcome, _))| format!(" {start}={outcome}"));
                format!("{name}:{}\n", columns.collect::<String>())
            });
            self.failures
                .extend(compare_file(&file_name, &lines.collect::<String>()));
        }
        self.failures
    }
}
