//! Makes the target the owner of a hash partition of IDs: it pulls those IDs and their links, and gives each node
//! the links of its own.

use super::add_links::AddLinks;
use super::find_links::{FindLinks, collect_links, decode_link_frames};
use super::list_keyless_ids::{KeylessIds, ListKeylessIds};
use super::read_link_partition::ReadLinkPartition;
use super::read_offered_links::ReadOfferedLinks;
use crate::leaf::{
    IdPartition, NodeCall, Operator, OutputSize, OwnerOutput, PackFilter, Reply, SelectionKey,
    Senders,
};
use bytes::Bytes;
use insitu_join::IdFilter;
use insitu_join::links::{
    Link, LinkGraph, LinkReply, LinkRequest, OfferedLinks, ParentSearch, decode_ids, encode_links,
};
use insitu_join::presence::prefixes::PrefixBits;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::links::IdPresence;
use insitu_model::request::Operation;
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_protocol::{Block, NodeIndex, Target, encode, tag_struct};
use insitu_query::ids::{Id, Rank};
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
    /// Unless it is 0, the owner sends those nodes a filter of its IDs, and this many owners do that at once.
    pub filter_count: u32,
    /// Unless it is 0, those nodes first offer this many bits of their children.
    pub prefix_bits: u8,
}
tag_struct!(LinkPartition {
    1: partition,
    2: key,
    3: link_set,
    4: window,
    5: expected_id_count,
    6: id_senders,
    7: link_senders,
    8: filter_count,
    9: prefix_bits,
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

    /// One read of a node's pairs serves the listed IDs of all owners. The parents that an earlier round has found are
    /// in any partition, so each owner asks for its own.
    async fn find_links(&mut self, request: LinkRequest) -> Result<LinkReply, GapReason> {
        let LinkPartition {
            partition, window, ..
        } = *self.operator;
        let senders =
            (self.operator.link_senders.iter()).filter(|sender| request.is_for_node(sender.1));
        let targets = senders.map(|sender| sender.0.clone()).collect();
        let reply = match &request {
            &LinkRequest::Parents { rank, ref children }
                if children
                    .iter()
                    .all(|&fingerprint| partition.contains(Id { rank, fingerprint })) =>
            {
                self.pull_packs(rank, children, targets).await?
            }
            _ => {
                let is_requested = |link: &Link| request.has_child(link.child);
                let operator = FindLinks::<false> {
                    request: request.clone().compress(),
                    window,
                    link_set: None,
                    has_fallback: false,
                    max_bytes: None,
                    packed_parents: None,
                };
                let reply = self.pull(operator, targets).await?;
                decode_link_frames(reply.output, &reply.frames, is_requested)?
            }
        };
        self.output.has_constant |= (reply.constants.iter()).any(|&id| request.has_child(id));
        Ok(reply)
    }

    /// The links of `children`, which have `rank` and are in the partition.
    async fn pull_packs(
        &mut self,
        rank: Rank,
        children: &[u64],
        mut targets: Vec<Target>,
    ) -> Result<LinkReply, GapReason> {
        let is_requested = |link: &Link| children.binary_search(&link.child.fingerprint).is_ok();
        let LinkPartition {
            partition,
            window,
            filter_count,
            prefix_bits,
            ..
        } = *self.operator;
        let pack = ReadLinkPartition {
            rank,
            partition,
            window,
            filter: (filter_count > 0).then(|| PackFilter {
                children: IdFilter::encode_bloom(children).into(),
                filter_count,
            }),
        };
        let Some(bits) = PrefixBits::new(prefix_bits) else {
            let frames = self.pull(pack, targets).await?.frames;
            return decode_link_frames(LinkReply::default(), &frames, is_requested);
        };
        // The first node with a link sends it, so each owner starts at another.
        let first_index = partition.index as usize * targets.len() / partition.count as usize;
        targets.rotate_left(first_index);
        let operator = ReadOfferedLinks { pack, prefix_bits };
        let mut offered = OfferedLinks::new(children, bits);
        let no_selections = targets.iter().map(|_| Some(Vec::new())).collect();
        for (_, offer) in self
            .pull_offered(&operator, &targets, no_selections)
            .await?
        {
            offered.add_offer(&offer).map_err(|_| GapReason::Version)?;
        }
        let mut reply = LinkReply::default();
        // The second round has no checksums, and so is the last.
        loop {
            let numbers = 0..targets.len();
            let selections = Vec::from_iter(numbers.map(|it| offered.encode_selection(it)));
            if selections.iter().all(Option::is_none) {
                return Ok(reply);
            }
            let replies = self.pull_offered(&operator, &targets, selections).await?;
            let parts =
                (replies.iter()).map(|(number, bytes)| offered.decode_reply(*number, bytes));
            reply = collect_links(reply, parts, is_requested)?;
            reply.links.extend(offered.check_blocks((rank, window)));
        }
    }

    /// The index and the reply of each of `targets` that has one of `selections`, in their order.
    async fn pull_offered(
        &mut self,
        operator: &ReadOfferedLinks,
        targets: &[Target],
        selections: Vec<Option<Vec<u8>>>,
    ) -> Result<Vec<(usize, Bytes)>, GapReason> {
        let (mut indexes, mut selected) = (Vec::new(), Vec::new());
        for (index, (target, selection)) in targets.iter().zip(selections).enumerate() {
            if let Some(selection) = selection {
                indexes.push(index);
                selected.push(Target {
                    argument: encode(&Bytes::from(selection)),
                    ..target.clone()
                });
            }
        }
        let frames = self.pull(operator.clone(), selected).await?.frames;
        let mut replies =
            BTreeMap::from_iter(frames.into_iter().map(|it| (it.header.node, it.bytes)));
        let take_reply = |index: usize| {
            let reply = replies.remove(&targets[index].node);
            Ok((index, reply.ok_or(GapReason::Failed)?))
        };
        indexes.into_iter().map(take_reply).collect()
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
