//! The cluster's status, and the running queries.

use crate::engine::pass::Pass;
use crate::operators::get_status::GetStatus;
use crate::operators::list_queries::ListQueries;
use insitu_model::record::{NodeReport, Record};
use std::cmp::Reverse;
use std::collections::BTreeMap;

pub(super) async fn report_status(pass: &mut Pass<'_>) {
    let answers = pass.gather_from_all(GetStatus).await.output;
    let losses = pass
        .manifest
        .list_losses()
        .into_iter()
        .map(|loss| (loss.node, Err(loss.reason)));
    let mut reports = BTreeMap::from_iter(
        losses.chain(answers.into_iter().map(|(node, health)| (node, Ok(health)))),
    );
    let mut records = Vec::new();
    for (index, node) in (0..).zip(pass.session.get_nodes()) {
        let node = node.name.clone();
        records.extend(
            reports
                .remove(&index)
                .map(|health| Record::Node(NodeReport { node, health })),
        );
    }
    pass.set_total(records.len() as u64);
    pass.emit(records).await;
}

pub(super) async fn list_queries(pass: &mut Pass<'_>, cancelled_id: Option<u64>) {
    let mut queries = pass
        .gather_from_all(ListQueries { cancelled_id })
        .await
        .output;
    queries.sort_by_key(|query| Reverse((query.started, query.query_id)));
    pass.set_total(queries.len() as u64);
    pass.emit(Vec::from_iter(queries.into_iter().map(Record::Query)))
        .await;
}
