//! The arguments of `graph`.

use super::{ArgumentError, BuildQuery, CommonArguments, GroupArguments, LinkArguments};
use crate::Query;
use insitu_model::causes::Analysis;
use insitu_model::request::Operation;
use insitu_query::syntax::parse_pattern;
use jiff::ZonedDateTime;

/// The most with which a query still has revisions.
const DEFAULT_EDGE_COUNT: u64 = 10_000;

#[derive(Clone, Debug, clap::Args)]
pub struct GraphArguments {
    /// The traces whose calls to count, as in '{level:error}' [default: all]
    #[arg(value_name = "PATTERN")]
    pub query: Vec<String>,
    #[command(flatten)]
    pub common: CommonArguments,
    #[command(flatten)]
    pub links: LinkArguments,
    #[command(flatten)]
    pub groups: GroupArguments,
}

impl BuildQuery for GraphArguments {
    fn build_query(&self, now: &ZonedDateTime) -> Result<Query, ArgumentError> {
        let text = self.query.join(" ");
        let pattern = match text.trim() {
            "" => "{*}".to_owned(),
            _ => text,
        };
        parse_pattern(&pattern).map_err(|error| ArgumentError::Syntax {
            text: pattern.clone(),
            error,
        })?;
        let operation = Operation::Traces {
            pattern,
            aggregate: None,
        };
        let mut request = self.common.build_request(operation, now)?;
        self.links.apply_to(&mut request)?;
        self.groups.apply_to(&mut request)?;
        if self.common.limit.is_none() {
            request.options.limit = Some(DEFAULT_EDGE_COUNT);
        }
        request.options.analysis = Some(Analysis::Graph);
        Ok(Query {
            request,
            extension: None,
        })
    }
}
