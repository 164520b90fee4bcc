//! LogQL's text to a tree, by recursive descent.

mod cursor;
mod log_query;
mod metric_query;

pub use insitu_query::label::{Comparison, Format, Parser, Quantity};

use crate::{Error, Result};
use cursor::Cursor;
use insitu_query::Micros;

#[derive(Clone, Debug, PartialEq)]
pub enum Query {
    Log(LogQuery),
    Metric(Expression),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct LogQuery {
    pub selector: Vec<Matcher>,
    pub stages: Vec<Stage>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Matcher {
    pub label: String,
    pub is_negated: bool,
    pub pattern: TextPattern,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TextPattern {
    Literal(String),
    /// In the syntax of RE2.
    Regex(String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Stage {
    /// Keeps the lines that contain one of `patterns`, or none.
    LineFilter {
        is_negated: bool,
        patterns: Vec<TextPattern>,
    },
    Parser(Parser),
    LabelFilter(LabelFilter),
    LineFormat(Vec<TemplatePart>),
    Drop(Vec<String>),
    Keep(Vec<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum TemplatePart {
    Text(String),
    Label(String),
    Line,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LabelFilter {
    Text(Matcher),
    /// The `bound` of a duration is in nanoseconds.
    Comparison {
        label: String,
        operator: Comparison,
        quantity: Quantity,
        bound: f64,
    },
    And(Vec<LabelFilter>),
    Or(Vec<LabelFilter>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Expression {
    Scalar(f64),
    /// `vector(N)`
    Constant(f64),
    Range(Box<RangeAggregation>),
    Aggregation(Aggregator, Grouping, Box<Expression>),
    Binary(Box<Expression>, BinaryOperation, Box<Expression>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct RangeAggregation {
    pub function: RangeFunction,
    pub query: LogQuery,
    pub unwrap: Option<Unwrap>,
    pub range: Micros,
    pub offset: Micros,
    pub grouping: Grouping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeFunction {
    Count,
    Rate,
    Sum,
    Average,
    Min,
    Max,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Unwrap {
    pub label: String,
    pub quantity: Quantity,
    /// Those after it.
    pub filters: Vec<LabelFilter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregator {
    Sum,
    Average,
    Count,
    Min,
    Max,
    Top(usize),
    Bottom(usize),
    Sort { is_descending: bool },
}

/// The labels that tell series apart. `on` and `ignoring` are the same as `by` and `without`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grouping {
    By(Vec<String>),
    Without(Vec<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct BinaryOperation {
    pub operator: Operator,
    /// A comparison gives 0 or 1, instead of filtering.
    pub returns_bool: bool,
    pub matching: Grouping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Or,
    And,
    Unless,
    Compare(Comparison),
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Power,
}

pub fn parse_query(text: &str) -> Result<Query> {
    let mut cursor = Cursor::new(text)?;
    let query = match cursor.is_at_selector() {
        true => Query::Log(log_query::parse_log_query(&mut cursor)?),
        false => Query::Metric(metric_query::parse_expression(&mut cursor, 0)?),
    };
    cursor.expect_end()?;
    Ok(query)
}

pub fn parse_log_query(text: &str) -> Result<LogQuery> {
    match parse_query(text)? {
        Query::Log(query) => Ok(query),
        Query::Metric(_) => Err(Error::Invalid(
            "expected a log query, found a metric query".into(),
        )),
    }
}
