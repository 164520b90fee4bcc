//! Names targets and predicates in diagnostics.

use super::{CANONICAL_FIELDS, Predicate, Target, Test};
use std::fmt::{Display, Formatter, Result};

/// The field's name, which is empty for the targets of bare words and of a bare regex.
impl Display for Target {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        formatter.write_str(match self {
            Target::Named(name) => name,
            Target::Extracted(field) => &field.name,
            Target::Label(label) => label.get_display_name(),
            _ => (CANONICAL_FIELDS.iter())
                .find(|(_, target)| target == self)
                .map_or("", |(name, _)| name),
        })
    }
}

/// Close to the query's text, but case-folded and without the bounds of a range.
impl Display for Predicate {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Predicate { target, test } = self;
        let colon = if matches!(target, Target::AnyValue | Target::Raw) {
            ""
        } else {
            ":"
        };
        match test {
            Test::Present => write!(formatter, "{target}:*"),
            Test::Phrase(phrase) => write!(formatter, "{target}{colon}\"{}\"", phrase.segments),
            Test::Equals(equals) => write!(formatter, "{target}:\"{equals}\""),
            Test::Compare(_) => write!(formatter, "the range of {target}"),
            Test::Subnet(_) => write!(formatter, "the subnet of {target}"),
            Test::Regex(regex) => write!(formatter, "{target}~\"{regex}\""),
            Test::VerbatimRegex(regex) => write!(formatter, "~~\"{regex}\""),
            Test::LoggedMessage(regex) => write!(formatter, "message~\"{regex}\""),
            Test::SameTraceId(id) => write!(formatter, "{target}:{}", id.id),
            Test::Label(_) => write!(formatter, "the key of a parsed label"),
        }
    }
}
