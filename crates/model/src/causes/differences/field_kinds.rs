//! Tells the fields that may be a cause from those that restate a query or describe an outcome.

use insitu_query::filter::{Filter, Predicate, Target, Test};
use insitu_query::names::is_same_name;

/// A name that contains one of these, in lower case and without separators, is a symptom.
const SYMPTOM_STEMS: [&str; 20] = [
    "status",
    "error",
    "exception",
    "stacktrace",
    "failure",
    "duration",
    "elapsed",
    "latency",
    "responsetime",
    "requesttime",
    "timetaken",
    "attempt",
    "retry",
    "retries",
    "backoff",
    "bytessent",
    "responsesize",
    "responsebytes",
    "contentlengthsent",
    "logger",
];
/// A name is a symptom if one of its dotted parts is one of these: an outcome, or the source code that logs it.
const SYMPTOM_NAMES: [&str; 25] = [
    "level", "severity", "err", "stack", "code", "reason", "result", "outcome", "success", "ok",
    "took", "rt", "urt", "uct", "res", "response", "bytes", "stream", "caller", "file", "line",
    "lineno", "func", "function", "class",
];
/// The numbers of a field whose name ends in one of these words are identities or times.
const UNORDERED_WORDS: [&str; 10] = [
    "id",
    "pid",
    "tid",
    "port",
    "seq",
    "sequence",
    "offset",
    "ts",
    "timestamp",
    "at",
];
/// A shorter value may be equal in two fields by chance.
const MIN_RESTATED_BYTES: usize = 3;

pub(super) fn is_symptom(name: &str) -> bool {
    let name = name.to_ascii_lowercase().replace(['_', '-'], "");
    SYMPTOM_STEMS.iter().any(|stem| name.contains(stem))
        || name.split('.').any(|part| SYMPTOM_NAMES.contains(&part))
}

/// False for counters and times, whose ranges only say when the matches happened.
pub(in crate::causes) fn has_meaningful_order(name: &str) -> bool {
    let is_camel_case = name.contains(char::is_lowercase);
    let find_start = |character: char| {
        !character.is_alphanumeric() || (is_camel_case && character.is_uppercase())
    };
    let last_word = name[name.rfind(find_start).unwrap_or(0)..].trim_matches(['_', '-', '.']);
    !name.ends_with("ID")
        && name != ".time"
        && !(UNORDERED_WORDS.iter()).any(|word| word.eq_ignore_ascii_case(last_word))
}

/// What a query itself demands of its matches.
pub(super) struct Restatements<'a> {
    /// In lower case.
    query: String,
    predicates: Vec<&'a Predicate>,
}

fn is_target(target: &Target, name: &str) -> bool {
    match (target, Target::from_name(name)) {
        (Target::Named(queried), Target::Named(name)) => is_same_name(name.as_bytes(), queried),
        (Target::Extracted(field), target) => field.logged == target,
        (queried, target) => *queried == target,
    }
}

impl<'a> Restatements<'a> {
    pub fn new(query: &str, filters: &[&'a Filter]) -> Restatements<'a> {
        let predicates = filters.iter().flat_map(|filter| filter.get_predicates());
        Restatements {
            query: query.to_lowercase(),
            predicates: predicates
                .filter(|predicate| !matches!(predicate.test, Test::Present))
                .collect(),
        }
    }

    /// Whether the query selects by the order of the field's values, or by the field as an outcome.
    pub fn has_field(&self, name: &str) -> bool {
        self.predicates.iter().any(|Predicate { target, test }| {
            is_target(target, name) && (matches!(test, Test::Compare(_)) || is_symptom(name))
        })
    }

    /// Whether the query spells `value` out, or searches for a text that it has.
    pub fn has_value(&self, name: &str, value: &str) -> bool {
        let is_spelled = self.query.contains(&value.to_lowercase());
        self.predicates.iter().any(|Predicate { target, test }| {
            let is_text_search = matches!(target, Target::AnyValue | Target::Raw)
                && !matches!(name, "node" | "service");
            let is_restated = is_target(target, name) || value.len() >= MIN_RESTATED_BYTES;
            (is_text_search || (is_spelled && is_restated)) && test.matches(value.as_bytes())
        })
    }
}
