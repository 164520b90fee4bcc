//! Answers the questions about a trace's span tree, from its *outline*: all its events, without their text.
//!
//! Each node's [`OutlineWriter`] encodes its events of a page of traces. [`evaluate_outlines`] builds the tree that each
//! trace's timeline would show, and tests the pattern on it.

mod codec;
mod evaluation;
mod reader;
mod writer;

pub use evaluation::{
    MAX_OUTLINE_BYTES, OutlineRequest, OutlineResults, TraceResult, UndecidedTimes,
    evaluate_outlines, find_outline_match,
};
pub use writer::OutlineWriter;

use insitu_model::aggregate::GroupFilter;
use insitu_model::causes::Analysis;
use insitu_model::facts::FactSpec;
use insitu_model::request::Request;
use insitu_query::filter::Target;
use insitu_query::pattern::Pattern;

/// What one pattern query needs of the outlines.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OutlineSpec {
    /// The outline decides whether a trace matches: the pattern has `>`, `>>` or `span_duration`, or the query has
    /// `group_filters`.
    pub tests_spans: bool,
    /// For `--value duration` or `--sort duration`.
    pub needs_duration: bool,
    /// For `insitu graph`.
    pub needs_edges: bool,
    /// See [`FactSpec::field`].
    pub field: Option<String>,
    /// See [`FactSpec::needs_errors`].
    pub needs_first_error: bool,
    /// Each with the target of its field.
    pub group_filters: Vec<(GroupFilter, Target)>,
}

impl OutlineSpec {
    /// The caller adds `group_filters`, whose targets depend on `--extract`.
    pub fn new(pattern: &Pattern, request: &Request) -> OutlineSpec {
        let aggregate = request.operation.get_aggregate();
        let facts = FactSpec::new(pattern, aggregate);
        OutlineSpec {
            tests_spans: pattern.root.has_spans() || !request.options.group_filters.is_empty(),
            needs_duration: request.options.sorts_by_duration
                || aggregate.is_some_and(|spec| spec.value.is_some()),
            needs_edges: request.options.analysis == Some(Analysis::Graph),
            field: facts.field,
            needs_first_error: facts.needs_errors,
            group_filters: Vec::new(),
        }
    }

    /// Whether the join only lists candidates, and the outline of each gives its verdict, group and value. Otherwise at
    /// most the matches whose first error is in doubt need theirs.
    pub fn covers_all_matches(&self) -> bool {
        self.tests_spans || self.needs_duration || self.needs_edges
    }

    /// Whether the group or a filter on groups depends on the first error.
    pub fn reads_first_error(&self) -> bool {
        self.needs_first_error || (self.group_filters.iter()).any(|(it, _)| it.is_of_first_error)
    }

    /// Whether the events must have their steps.
    pub fn needs_steps(&self) -> bool {
        self.tests_spans || (self.field.is_some() && !self.needs_first_error)
    }
}
