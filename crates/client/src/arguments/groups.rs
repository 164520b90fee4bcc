//! The flag with which the web UI opens or excludes a group of traces.

use super::ArgumentError;
use insitu_model::aggregate::GroupFilter;
use insitu_model::request::{Operation, Request};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct GroupArguments {
    /// Keep only the traces that `--by FIELD` counts for this value, or with `!` the others
    #[arg(long, value_name = "[!][N:]FIELD[=VALUE]", hide = true)]
    pub group: Vec<String>,
}

impl GroupArguments {
    pub(super) fn apply_to(&self, request: &mut Request) -> Result<(), ArgumentError> {
        for text in &self.group {
            GroupFilter::parse(text).map_err(ArgumentError::Invalid)?;
            if !matches!(request.operation, Operation::Traces { .. }) {
                return Err(ArgumentError::Invalid("--group needs a pattern".to_owned()));
            }
        }
        request.options.group_filters.clone_from(&self.group);
        Ok(())
    }
}
