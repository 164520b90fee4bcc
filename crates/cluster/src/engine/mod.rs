//! The coordinator of one query.
//!
//! The `planner` makes a `plan`, and the `executor` runs it once per revision, or more often, see `publication`. Each such `pass` makes its rounds with
//! the code of one of the `stages`, and records in a `manifest` which range of each node it stands for. The `cut` rule
//! says how long a round's `collector` waits for a node of a given `health`.
//! All passes share one table of `calls`, so a pass asks only for the replies
//! that no earlier one has asked for.

mod broad;
mod budget;
mod calls;
mod checks;
mod collector;
mod cut;
mod executor;
mod health;
mod kept_join;
mod manifest;
mod node_map;
mod output;
mod owner_placement;
mod owners;
mod pass;
mod plan;
mod planner;
mod prefetch;
mod presence;
mod publication;
mod rounds;
mod sharing;
mod stages;
mod usage;

pub(crate) use executor::{build_refusal, run_query};
pub(crate) use output::ResultWriter;
