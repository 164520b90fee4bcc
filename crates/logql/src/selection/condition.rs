//! Filters in insitu's syntax, with constants folded. A filter has few regexes, so known ones are not repeated.

use crate::{Result, refuse};
use insitu_query::syntax::{MAX_QUERY_BYTES, MAX_REGEX_COUNT};
use std::fmt::{self, Display, Formatter};
use std::ops::{BitAnd, BitOr, Not};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    /// The text of one predicate.
    Test(String),
    /// Likewise, with a regex.
    Regex(String),
    Not(Box<Condition>),
    And(Vec<Condition>),
    Or(Vec<Condition>),
}

impl Condition {
    pub const TRUE: Condition = Condition::And(Vec::new());
    pub const FALSE: Condition = Condition::Or(Vec::new());

    /// This condition, for the events that pass `known`.
    pub fn assume(self, known: &Condition) -> Condition {
        match known {
            Condition::And(operands) => operands.iter().fold(self, Condition::assume),
            Condition::Not(negated) => self.replace(negated, false),
            _ => self.replace(known, true),
        }
    }

    fn replace(self, target: &Condition, value: bool) -> Condition {
        let replace = |operand: Condition| operand.replace(target, value);
        match self {
            _ if self == *target => value.into(),
            Condition::Test(_) | Condition::Regex(_) => self,
            Condition::Not(operand) => !replace(*operand),
            Condition::And(operands) => Condition::all(operands.into_iter().map(replace)),
            Condition::Or(operands) => Condition::any(operands.into_iter().map(replace)),
        }
    }

    /// Simplifies each operand of a conjunction by the others.
    pub fn simplify(self) -> Condition {
        let Condition::And(mut operands) = self else {
            return self;
        };
        for index in (0..operands.len()).rev() {
            let operand = std::mem::replace(&mut operands[index], Condition::TRUE);
            operands[index] = operands.iter().fold(operand, Condition::assume);
        }
        Condition::all(operands)
    }

    /// The text of the filter, if it is within the limits of one.
    pub fn format_filter(&self) -> Result<String> {
        let text = self.to_string();
        let limit = match (
            self.count_regexes() > MAX_REGEX_COUNT,
            text.len() > MAX_QUERY_BYTES,
        ) {
            (false, false) => return Ok(text),
            (true, _) => format!("{MAX_REGEX_COUNT} regexes"),
            (_, true) => format!("{MAX_QUERY_BYTES} bytes"),
        };
        refuse(format!(
            "this query, since its filter exceeds a limit: it has at most {limit}"
        ))
    }

    fn count_regexes(&self) -> usize {
        match self {
            Condition::Test(_) => 0,
            Condition::Regex(_) => 1,
            Condition::Not(operand) => operand.count_regexes(),
            Condition::And(operands) | Condition::Or(operands) => {
                operands.iter().map(Condition::count_regexes).sum()
            }
        }
    }

    /// The conditions that all hold.
    fn into_conjuncts(self) -> Vec<Condition> {
        match self {
            Condition::And(operands) => operands,
            operand => vec![operand],
        }
    }

    pub fn all(operands: impl IntoIterator<Item = Condition>) -> Condition {
        operands.into_iter().fold(Condition::TRUE, BitAnd::bitand)
    }

    pub fn any(operands: impl IntoIterator<Item = Condition>) -> Condition {
        operands.into_iter().fold(Condition::FALSE, BitOr::bitor)
    }

    pub fn negate_if(self, is_negated: bool) -> Condition {
        if is_negated { !self } else { self }
    }
}

impl From<bool> for Condition {
    fn from(value: bool) -> Condition {
        if value {
            Condition::TRUE
        } else {
            Condition::FALSE
        }
    }
}

impl Not for Condition {
    type Output = Condition;

    fn not(self) -> Condition {
        match self {
            Condition::Test(_) | Condition::Regex(_) => Condition::Not(Box::new(self)),
            Condition::Not(operand) => *operand,
            Condition::And(operands) => Condition::any(operands.into_iter().map(Not::not)),
            Condition::Or(operands) => Condition::all(operands.into_iter().map(Not::not)),
        }
    }
}

impl BitAnd for Condition {
    type Output = Condition;

    fn bitand(self, other: Condition) -> Condition {
        if self == Condition::FALSE || other == Condition::FALSE {
            return Condition::FALSE;
        }
        join_operands(
            self.into_conjuncts(),
            other.into_conjuncts(),
            Condition::And,
        )
    }
}

impl BitOr for Condition {
    type Output = Condition;

    fn bitor(self, other: Condition) -> Condition {
        if self == Condition::TRUE || other == Condition::TRUE {
            return Condition::TRUE;
        }
        let split = |condition| match condition {
            Condition::Or(operands) => operands,
            operand => vec![operand],
        };
        join_operands(split(self), split(other), Condition::Or)
    }
}

fn join_operands(
    mut operands: Vec<Condition>,
    others: Vec<Condition>,
    operator: fn(Vec<Condition>) -> Condition,
) -> Condition {
    operands.extend(others);
    match operands.len() {
        1 => operands.remove(0),
        _ => operator(operands),
    }
}

impl Display for Condition {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let join = |operands: &[Condition], separator| {
            Vec::from_iter(operands.iter().map(Condition::to_string)).join(separator)
        };
        match self {
            Condition::Test(text) | Condition::Regex(text) => formatter.write_str(text),
            Condition::Not(operand) => write!(formatter, "not {operand}"),
            Condition::And(operands) if operands.is_empty() => formatter.write_str("*"),
            Condition::Or(operands) if operands.is_empty() => formatter.write_str("not *"),
            Condition::And(operands) => write!(formatter, "({})", join(operands, " and ")),
            Condition::Or(operands) => write!(formatter, "({})", join(operands, " or ")),
        }
    }
}
