//! The requests of one evaluation: the counts and, while the alert fires, the nodes that have its matches.

use insitu_client::saved_queries::{Condition, SavedQuery};
use insitu_client::{Client, add_default_links};
use insitu_model::aggregate::{AggregateSpec, GroupBy, Row};
use insitu_model::coverage::{NodeCoverage, NodeStatus};
use insitu_model::record::{Record, Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_protocol::statement::Statement;
use insitu_query::time::{Window, to_timestamp};
use jiff::ZonedDateTime;
use std::collections::{BTreeMap, BTreeSet};

/// The values of the fields of `by`.
pub(crate) type Group = Vec<Option<String>>;

#[derive(Default)]
pub(crate) struct Observation {
    pub since: insitu_query::Micros,
    pub until: insitu_query::Micros,
    pub group_names: Vec<String>,
    pub total: u64,
    /// A group without matches may be absent.
    pub counts: BTreeMap<Group, u64>,
    /// Empty, or the counts with the absences that rest on a gap.
    pub undecided_counts: BTreeMap<Group, u64>,
    /// No node that can match is missing.
    pub is_exact: bool,
    pub truncation: Option<String>,
    pub searched_node_count: usize,
    pub failed_nodes: BTreeMap<String, NodeStatus>,
    /// The nodes that may have each group's matches, or under the empty group those of any. `None` if that is unknown.
    pub matching_nodes: Option<BTreeMap<Group, BTreeSet<String>>>,
}

/// The error says why the query has no result.
pub(super) async fn observe_query(
    client: &Client,
    query: &SavedQuery,
    condition: Condition,
) -> Result<Observation, String> {
    let (request, statement) = build_request(client, query)?;
    let (rows, summary) = run_request(client, &request).await?;
    let mut observation = Observation {
        since: request.window.since,
        until: (summary.coverage.get_end()).unwrap_or_else(insitu_query::time::get_current_time),
        group_names: request.operation.get_group_names(),
        is_exact: true,
        ..Observation::default()
    };
    observation.add_result(rows, &summary);
    let has_gap = |node: &NodeCoverage| {
        (node.status != NodeStatus::Complete && !node.is_retired())
            || node.status.is_failed()
            || !node.deleted.is_empty()
    };
    if statement.has_absence()
        && summary.count.possible > 0
        && summary.coverage.nodes.iter().any(has_gap)
    {
        let mut certain_request = request.clone();
        certain_request.options.only_certain = true;
        let (rows, summary) = run_request(client, &certain_request).await?;
        observation.undecided_counts = std::mem::take(&mut observation.counts);
        observation.add_result(rows, &summary);
    }
    if let Condition::Above(bound) = condition
        && observation.counts.values().any(|count| *count > bound)
    {
        observation.matching_nodes =
            find_matching_nodes(client, &request, &statement, &observation).await;
    }
    Ok(observation)
}

/// The window of a pattern with an absence ends `--settle` ago, since a younger request may still be running.
fn build_request(client: &Client, query: &SavedQuery) -> Result<(Request, Statement), String> {
    let build_at = |now: &ZonedDateTime| {
        query
            .build_count_query(now)
            .map_err(|error| error.to_string())
    };
    let now = ZonedDateTime::now();
    let mut request = build_at(&now)?.request;
    let statement = Statement::parse(&request).map_err(|error| error.to_string())?;
    if statement.has_absence() {
        let end = (now.timestamp().as_microsecond()).saturating_sub(request.options.settle);
        request = build_at(&to_timestamp(end).to_zoned_datetime(now.time_zone().clone()))?.request;
        request.window.until = request.window.until.min(end);
    }
    request.options.is_scheduled = true;
    add_default_links(client, &mut request);
    Ok((request, statement))
}

async fn run_request(client: &Client, request: &Request) -> Result<(Vec<Row>, Summary), String> {
    let (mut response, mut rows) = (client.run(request.clone()), Vec::new());
    loop {
        match response
            .next_record()
            .await
            .map_err(|error| error.to_string())?
        {
            Some(Record::Row(row)) => rows.push(row),
            Some(Record::Summary(summary)) if summary.status == Status::Refused => {
                return Err(format!("refused: {}", summary.reason.unwrap_or_default()));
            }
            Some(Record::Summary(summary)) => return Ok((rows, *summary)),
            Some(_) => {}
            None => return Err("the result has no summary".into()),
        }
    }
}

impl Observation {
    /// Takes the counts of a result, and adds its failures.
    fn add_result(&mut self, rows: Vec<Row>, summary: &Summary) {
        self.total = summary.count.total;
        self.counts = match self.group_names.is_empty() {
            true => BTreeMap::from([(Group::new(), self.total)]),
            false => rows.into_iter().map(|row| (row.group, row.count)).collect(),
        };
        self.is_exact &= summary.count.exact;
        if summary.status == Status::Truncated {
            self.truncation = Some(summary.reason.clone().unwrap_or_default());
        }
        let nodes = summary.coverage.nodes.iter();
        let failed_nodes = nodes.clone().filter(|node| node.status.is_failed());
        (self.failed_nodes).extend(failed_nodes.map(|node| (node.node.clone(), node.status)));
        let is_searched =
            |node: &&NodeCoverage| node.status == NodeStatus::Complete || node.status.is_failed();
        self.searched_node_count = nodes.filter(is_searched).count();
    }
}

/// For a pattern, these are the nodes that have an event of any step that is not negated.
async fn find_matching_nodes(
    client: &Client,
    request: &Request,
    statement: &Statement,
    observation: &Observation,
) -> Option<BTreeMap<Group, BTreeSet<String>>> {
    let (filter, mut names, window): (String, Vec<String>, Window) = match &request.operation {
        Operation::Stats { filter, .. } => (
            filter.clone(),
            observation.group_names.clone(),
            request.window,
        ),
        _ => {
            let steps = (statement.get_pattern()?.steps.iter()).filter(|step| !step.is_negated);
            let filters = Vec::from_iter(steps.map(|step| format!("({})", step.text)));
            (
                filters.join(" or "),
                Vec::new(),
                request.window.widen(request.options.lookback, 0),
            )
        }
    };
    names.push("node".to_owned());
    let aggregate = AggregateSpec {
        by: GroupBy::Fields(names),
        ..AggregateSpec::default()
    };
    let request = Request {
        operation: Operation::Stats { filter, aggregate },
        window,
        options: Options {
            limit: Options::default().limit,
            only_certain: false,
            ..request.options.clone()
        },
    };
    let (rows, summary) = run_request(client, &request).await.ok()?;
    // A node that has failed since the count may have had any of its matches.
    let mut failed_nodes = summary.coverage.list_failed_nodes().into_iter();
    if summary.status == Status::Truncated
        || failed_nodes.any(|node| observation.failed_nodes.get(&node.node) != Some(&node.status))
    {
        return None;
    }
    let mut nodes = BTreeMap::<Group, BTreeSet<String>>::new();
    for mut row in rows {
        let node = row.group.pop()??;
        nodes.entry(row.group).or_default().insert(node);
    }
    Some(nodes)
}
