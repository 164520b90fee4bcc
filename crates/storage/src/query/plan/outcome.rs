//! The result of a predicate for a set of values.

/// What a predicate gives on the values of a template.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The template's field is not the predicate's target.
    Unrelated,
    False,
    True,
    /// False in a block that any of these probes of the predicate does not find.
    Unknown(u16),
    /// The template's masked choices have different outcomes.
    ByChoice {
        /// That of some choice is true.
        has_matches: bool,
        /// Those of some choices are unknown, and false in a block that any of these probes does not find.
        probe_bits: Option<u16>,
    },
}

impl From<bool> for Outcome {
    fn from(is_match: bool) -> Outcome {
        if is_match {
            Outcome::True
        } else {
            Outcome::False
        }
    }
}
