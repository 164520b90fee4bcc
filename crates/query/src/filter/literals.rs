//! Byte strings that the raw bytes of a matching event must contain, so that a scan can skip the rest.

use super::{Filter, Predicate, SourceFields, Target, Test};
use regex_syntax::hir::{Class, Hir, HirKind};

/// At least one of these lower-case strings occurs, ignoring ASCII letter case.
pub type Alternatives = Vec<Vec<u8>>;

const MAX_ALTERNATIVES: usize = 64;

impl Filter {
    /// Conditions that all hold for the raw bytes of each matching event of `source`, the most selective
    /// first. Empty if nothing is known.
    ///
    /// They assume that the log spells letters, digits and ` _-.:,=` as themselves. So the caller must still
    /// parse an event that has a `\u` or `\x` escape or a color code, or that a container runtime split into
    /// pieces. An `i` may also stand for the letters of [`has_non_ascii_i`](crate::words::has_non_ascii_i).
    pub fn get_required_literals(&self, source: &SourceFields) -> Vec<Alternatives> {
        let conditions = match self {
            Filter::And(operands) => operands
                .iter()
                .flat_map(|operand| operand.get_required_literals(source))
                .collect(),
            Filter::Or(operands) => unite_conditions(
                operands
                    .iter()
                    .map(|operand| operand.get_required_literals(source)),
            ),
            Filter::Not(_) => Vec::new(),
            Filter::Predicate(predicate) => get_predicate_literals(predicate, source),
        };
        sort_by_selectivity(conditions)
    }
}

fn sort_by_selectivity(mut conditions: Vec<Alternatives>) -> Vec<Alternatives> {
    conditions.sort_by_key(|literals| std::cmp::Reverse(literals.iter().map(Vec::len).min()));
    conditions
}

/// The condition that holds if any of `branches` holds.
fn unite_conditions(branches: impl Iterator<Item = Vec<Alternatives>>) -> Vec<Alternatives> {
    let best: Option<Vec<Alternatives>> = branches
        .map(|conditions| sort_by_selectivity(conditions).into_iter().next())
        .collect();
    let union = best.map(|best| best.concat());
    union
        .filter(|union| (1..=MAX_ALTERNATIVES).contains(&union.len()))
        .into_iter()
        .collect()
}

fn get_predicate_literals(
    Predicate { target, test }: &Predicate,
    source: &SourceFields,
) -> Vec<Alternatives> {
    let is_rewritten = matches!(
        target,
        Target::Time
            | Target::Level
            | Target::TraceId
            | Target::RequestId
            | Target::Node
            | Target::Path
    ) || matches!(target, Target::Label(label) if !label.is_logged_text());
    if is_rewritten
        || target
            .get_source_value(source)
            .is_some_and(|value| test.matches(value))
    {
        return Vec::new();
    }
    if matches!(target, Target::SpanId | Target::ParentSpanId) {
        return Vec::from_iter(list_span_id_spellings(test));
    }
    match test {
        Test::Phrase(super::Phrase { segments, .. })
        | Test::Equals(super::Equals { segments, .. }) => {
            segments.iter().flat_map(split_verbatim).collect()
        }
        Test::Regex(regex) | Test::VerbatimRegex(regex) => {
            let hir = regex_syntax::ParserBuilder::new()
                .utf8(false)
                .build()
                .parse(regex.as_str());
            hir.map_or(Vec::new(), |hir| get_regex_literals(&hir))
        }
        Test::Subnet(subnet) => split_verbatim(subnet.get_fixed_prefix().as_bytes()),
        Test::Present
        | Test::Compare(_)
        | Test::LoggedMessage(_)
        | Test::SameTraceId(_)
        | Test::Label(_) => Vec::new(),
    }
}

/// A span ID in hex may be logged in decimal or base64. So only a whole ID has known spellings.
fn list_span_id_spellings(test: &Test) -> Option<Alternatives> {
    let Test::Equals(equals) = test else {
        return None;
    };
    let id = equals
        .as_exact()
        .filter(|id| (1..32).contains(&id.len()) && id.iter().all(u8::is_ascii_alphanumeric))?;
    let number = u64::from_str_radix(str::from_utf8(id).ok()?, 16).ok();
    Some(
        std::iter::once(id.to_vec())
            .chain(
                number
                    .into_iter()
                    .flat_map(insitu_formats::list_id_literals),
            )
            .collect(),
    )
}

/// One condition for each run of `text` that no log format escapes.
fn split_verbatim(text: &[u8]) -> Vec<Alternatives> {
    text.split(|byte| !(byte.is_ascii_alphanumeric() || b" _-.:,=".contains(byte)))
        .filter(|run| !run.is_empty())
        .map(|run| vec![run.to_ascii_lowercase()])
        .collect()
}

/// The only text that `hir` matches, up to ASCII letter case.
fn get_fixed_text(hir: &Hir) -> Option<Vec<u8>> {
    let class = match hir.kind() {
        HirKind::Literal(literal) => return Some(literal.0.to_vec()),
        HirKind::Class(Class::Bytes(class)) => class.clone(),
        HirKind::Class(Class::Unicode(class)) => class.to_byte_class()?,
        _ => return None,
    };
    let mut bytes = class.iter().flat_map(|range| range.start()..=range.end());
    let first = bytes.next()?;
    bytes
        .all(|byte| byte.eq_ignore_ascii_case(&first))
        .then(|| vec![first])
}

/// The regex parser's nesting limit bounds the recursion.
fn get_regex_literals(hir: &Hir) -> Vec<Alternatives> {
    match hir.kind() {
        HirKind::Capture(capture) => get_regex_literals(&capture.sub),
        HirKind::Repetition(repetition) if repetition.min > 0 => {
            get_regex_literals(&repetition.sub)
        }
        HirKind::Alternation(branches) => unite_conditions(branches.iter().map(get_regex_literals)),
        HirKind::Concat(items) => {
            let (mut conditions, mut run) = (Vec::new(), Vec::new());
            for item in items {
                if let Some(text) = get_fixed_text(item) {
                    run.extend(text);
                } else {
                    conditions.extend(split_verbatim(&std::mem::take(&mut run)));
                    conditions.extend(get_regex_literals(item));
                }
            }
            conditions.extend(split_verbatim(&run));
            conditions
        }
        _ => get_fixed_text(hir).map_or(Vec::new(), |text| split_verbatim(&text)),
    }
}
