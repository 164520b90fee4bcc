//! Lists the other queries that each node coordinates, or cancels one.

use crate::leaf::{NodeCall, Operator, OutputSize, Reply};
use crate::session::Session;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::RunningQuery;
use insitu_model::request::Operation;
use insitu_protocol::statement::describe_request;
use insitu_protocol::{Block, tag_struct};
use insitu_trust::{Inventory, Node};

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ListQueries {
    /// If set, only this query and its hedges are listed, and they are interrupted.
    pub cancelled_id: Option<u64>,
}
tag_struct!(ListQueries { 1: cancelled_id });

impl Operator for ListQueries {
    const TAG: u32 = 3;
    const ROUND: Round = Round::Count;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = ();
    type Output = Vec<RunningQuery>;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        match self.cancelled_id {
            Some(query_id) => *operation == Operation::Cancel { query_id },
            None => *operation == Operation::ListQueries,
        }
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        let resources = &call.session.resources;
        let mut queries = Vec::new();
        let sessions = call.session.sessions.list_sessions();
        // While a coordinator is silent, its client also resumes the query on others.
        let cancelled = sessions
            .iter()
            .find(|it| Some(it.query.id) == self.cancelled_id);
        let cancelled_ids = [
            self.cancelled_id,
            cancelled.and_then(|it| get_previous_id(it)),
        ];
        let is_cancelled = |other: &Session| {
            let mut ids = [Some(other.query.id), get_previous_id(other)].into_iter();
            ids.any(|id| id.is_some() && cancelled_ids.contains(&id))
                && cancelled.is_none_or(|cancelled| cancelled.user == other.user)
        };
        for other in &sessions {
            let query_id = other.query.id;
            let is_limited = call.session.leaf.statement.groups.is_some();
            if query_id == call.session.query.id
                || (is_limited && other.user != call.session.user)
                || (self.cancelled_id.is_some() && !is_cancelled(other))
            {
                continue;
            }
            if self.cancelled_id.is_some() {
                resources.cancelled_queries.insert(query_id);
                get_previous_id(other)
                    .into_iter()
                    .for_each(|id| resources.cancelled_queries.insert(id));
            }
            let Some(interrupt) = &other.interrupt else {
                continue;
            };
            if self.cancelled_id.is_some() {
                interrupt.cancel();
            }
            queries.push(RunningQuery {
                query_id,
                user: other.user.clone(),
                coordinator: resources.config.node.clone(),
                started: other.start.parameters.started,
                text: describe_request(other.get_request()),
            });
        }
        Ok(call.build_block(queries))
    }

    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output.extend(other);
    }
}

/// The ID of the query that `session` resumes.
fn get_previous_id(session: &Session) -> Option<u64> {
    let resume = session.query.resume.as_ref()?;
    Some(resume.lost.query_id).filter(|&id| id != 0)
}
