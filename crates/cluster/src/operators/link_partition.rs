//! Makes the target the owner of a hash partition of IDs: it pulls those IDs and their links, and gives each node
//! the links of its own.

use super::add_links::AddLinks;
use super::find_links::{FindLinks, decode_link_frames};
use super::list_keyless_ids::{KeylessIds, ListKeylessIds};
use super::read_link_partition::ReadLinkPartition;
use crate::leaf::{
    IdPartition, NodeCall, Operator, OutputSize, OwnerOutput, Reply, SelectionKey, Senders,
};
use bytes::Bytes;
use insitu_join::links::{
    Link, LinkGraph, LinkReply, LinkRequest, ParentSearch, decode_ids, encode_links,
};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::links::IdPresence;
use insitu_model::request::Operation;
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_protocol::{Block, NodeIndex, Target, encode, tag_struct};
use insitu_query::ids::Id;
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};
use std::collections::BTreeMap;

/// The memory that an owner needs for each ID, with one link.
pub(crate) const BYTES_PER_ID: u64 = 200;

#[derive(Clone)]
pub(crate) struct LinkPartition {
    pub partition: IdPartition,
    /// The selection whose tuples are linked.
    pub key: SelectionKey,
    pub link_set: u64,
    /// Contains the times of those tuples.
    pub window: Window,
    pub expected_id_count: u64,
    /// The nodes that have tuples without the key.
    pub id_senders: Senders,
    /// The nodes that have pairs.
    pub link_senders: Vec<(Target, IdPresence)>,
}
tag_struct!(LinkPartition {
    1: partition,
    2: key,
    3: link_set,
    4: window,
    5: expected_id_count,
    6: id_senders,
    7: link_senders,
});

/// The IDs that each node has listed, in ascending order.
pub(crate) struct ListedIds(BTreeMap<NodeIndex, Vec<Id>>);

impl ListedIds {
    pub fn decode(lists: &[KeylessIds]) -> Result<ListedIds, GapReason> {
        let decode_list = |list: &KeylessIds| {
            let ids = decode_ids(list.encoded.as_ref().ok_or(GapReason::Budget)?);
            Ok((list.node, ids.map_err(|_| GapReason::Version)?))
        };
        lists
            .iter()
            .map(decode_list)
            .collect::<Result<_, _>>()
            .map(ListedIds)
    }

    pub fn list_ids(&self) -> Vec<Id> {
        self.0.values().flatten().copied().collect()
    }

    /// The argument of [`AddLinks`] for each node. Also returns `graph`.
    pub async fn encode_links(
        self,
        runtime: &dyn Runtime,
        graph: LinkGraph,
    ) -> Result<(BTreeMap<NodeIndex, Bytes>, LinkGraph), GapReason> {
        run_blocking(runtime, JobKind::Compute, move || {
            let encode_node = |(node, ids): (NodeIndex, Vec<Id>)| {
                (
                    node,
                    encode_links(graph.select_links(ids.clone()), &ids).into(),
                )
            };
            (self.0.into_iter().map(encode_node).collect(), graph)
        })
        .await
    }
}

impl Operator for LinkPartition {
    const TAG: u32 = 37;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    type Argument = ();
    type Output = OwnerOutput<()>;

    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        matches!(operation, Operation::Traces { .. }) && self.partition.is_valid()
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        let memory = self.expected_id_count.saturating_mul(BYTES_PER_ID);
        let _reservation = call.session.reserve_memory(memory).await?;
        let mut owner = Owner {
            call: &call,
            operator: &self,
            output: OwnerOutput::default(),
        };
        match owner.link_ids().await {
            Ok(()) => owner.output.result = Some(()),
            Err(_) if !owner.output.lost.is_empty() => {}
            Err(reason) => return Err(reason),
        }
        Ok(call.build_block(owner.output))
    }

    /// A call has one owner.
    fn merge(&self, reply: &mut Reply<Self::Output>, other: Self::Output, _: &[Node]) {
        reply.output = other;
    }
}

struct Owner<'a> {
    call: &'a NodeCall,
    operator: &'a LinkPartition,
    /// The sum over all pulls.
    output: OwnerOutput<()>,
}

impl Owner<'_> {
    async fn link_ids(&mut self) -> Result<(), GapReason> {
        let operator = self.operator;
        let list = ListKeylessIds {
            partition: operator.partition,
            max_count: u64::MAX,
        };
        let lists = self.pull(list, operator.id_senders.targets.clone()).await?;
        let listed_ids = ListedIds::decode(&lists.output)?;
        let presences = operator.link_senders.iter().map(|sender| sender.1);
        let presence = presences.fold(IdPresence::default(), IdPresence::unite);
        let mut search = ParentSearch::new(listed_ids.list_ids(), presence.child_ranks);
        while let Some(request) = search.take_request() {
            search.add_reply(self.find_links(request).await?);
        }
        let runtime = &*self.call.session.resources.runtime;
        let (mut arguments, _) = listed_ids
            .encode_links(runtime, search.into_graph())
            .await?;
        let add_argument = |target: &Target| Target {
            argument: encode(&arguments.remove(&target.node).unwrap_or_default()),
            ..target.clone()
        };
        let targets = operator
            .id_senders
            .targets
            .iter()
            .map(add_argument)
            .collect();
        let add_links = AddLinks {
            key: operator.key,
            link_set: operator.link_set,
            partition: operator.partition,
            select: None,
            has_listed_ids: true,
        };
        self.pull(add_links, targets).await.map(drop)
    }

    /// Sending the children to every node would take more bytes than pulling all links of the partition. The
    /// parents that an earlier round has found are in any partition, so they are sent.
    async fn find_links(&mut self, request: LinkRequest) -> Result<LinkReply, GapReason> {
        let LinkPartition {
            partition, window, ..
        } = *self.operator;
        let senders =
            (self.operator.link_senders.iter()).filter(|sender| request.is_for_node(sender.1));
        let targets = senders.map(|sender| sender.0.clone()).collect();
        let (output, frames) = match &request {
            &LinkRequest::Parents { rank, ref children }
                if children
                    .iter()
                    .all(|&fingerprint| partition.contains(Id { rank, fingerprint })) =>
            {
                let operator = ReadLinkPartition {
                    rank,
                    partition,
                    window,
                };
                (
                    LinkReply::default(),
                    self.pull(operator, targets).await?.frames,
                )
            }
            _ => {
                let request = request.clone().compress();
                let operator = FindLinks::<false> {
                    request,
                    window,
                    link_set: None,
                    has_fallback: false,
                    max_bytes: None,
                };
                let reply = self.pull(operator, targets).await?;
                (reply.output, reply.frames)
            }
        };
        let is_requested = |link: &Link| request.has_child(link.child);
        let reply = decode_link_frames(output, &frames, is_requested)?;
        self.output.has_constant |= (reply.constants.iter()).any(|&id| request.has_child(id));
        Ok(reply)
    }

    /// Fails if one of `targets` is lost.
    async fn pull<O: Operator>(
        &mut self,
        operator: O,
        targets: Vec<Target>,
    ) -> Result<Reply<O::Output>, GapReason> {
        let senders = Senders {
            targets,
            ineligible_nodes: self.operator.id_senders.ineligible_nodes.clone(),
            may_skip_slow_nodes: self.operator.id_senders.may_skip_slow_nodes,
            may_skip_lost_nodes: false,
        };
        let planned_bytes = self.operator.expected_id_count.saturating_mul(BYTES_PER_ID);
        let (reply, output) = self
            .call
            .pull::<O, ()>(operator, senders, planned_bytes)
            .await;
        self.output.lost.extend(output.lost);
        self.output.reports.extend(output.reports);
        self.output.usage.add(output.usage);
        self.output.usage.sum_received_bytes();
        self.output
            .lost
            .first()
            .map_or(Ok(reply), |loss| Err(loss.1))
    }
}
