//! The further rounds of an owner that has pulled [prefix sets](insitu_join::presence::prefixes).

use super::read_partition::{ReadPartition, SelectedTuples, is_presence_set};
use crate::leaf::{NodeCall, Operator, OutputSize, OwnerOutput, Reply, Senders};
use bytes::Bytes;
use insitu_join::presence::prefixes::{PrefixBits, PrefixSets, read_suffixes};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_protocol::{Block, Frame, FrameKind, Target, decode, encode, tag_struct};
use insitu_trust::{Inventory, Node};

/// Returns the suffixes of some prefixes that the target has sent for `partition`, in one frame.
#[derive(Clone, Copy)]
pub(crate) struct ReadSuffixes {
    partition: ReadPartition,
}
tag_struct!(ReadSuffixes { 1: partition });

impl Operator for ReadSuffixes {
    const TAG: u32 = 16;
    const ROUND: Round = Round::Join;
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = true;
    /// With the request of [`read_suffixes`].
    type Argument = (SelectedTuples, Bytes);
    type Output = ();

    fn is_allowed(
        &self,
        (tuples, _): &Self::Argument,
        operation: &Operation,
        inventory: &Inventory,
    ) -> bool {
        self.partition.is_allowed(tuples, operation, inventory)
    }

    async fn run(
        self,
        call: NodeCall,
        (tuples, request): Self::Argument,
    ) -> Result<Block, GapReason> {
        let bits = self.partition.get_prefix_bits().ok_or(GapReason::Failed)?;
        let mut sets = Vec::new();
        let add_set = |frame| sets.extend(Some(frame).filter(is_presence_set));
        let mut block = self.partition.visit_frames(&call, tuples, add_set).await?;
        let reply = read_suffixes(sets.iter().map(|set| &set.bytes[..]), &request, bits);
        let reply = reply.map_err(|_| GapReason::Failed)?;
        (block.frames).push(Frame::new(call.session.own_node, FrameKind::Binary, reply));
        Ok(block)
    }

    fn merge(&self, _: &mut Reply<()>, (): (), _: &[Node]) {}
}

/// Replaces the prefix sets among `frames`, which `senders` have sent for `partition`, with presence sets. The result is
/// void if that adds a loss to `output`.
pub(super) async fn complete_prefix_sets<T: Default>(
    call: &NodeCall,
    (partition, bits): (ReadPartition, PrefixBits),
    senders: &Senders,
    mut frames: Vec<Frame>,
    output: &mut OwnerOutput<T>,
) -> Result<Vec<Frame>, GapReason> {
    let runtime = &*call.session.resources.runtime;
    let partition = ReadPartition {
        bundle_size: 1,
        needs_whole_sets: true,
        ..partition
    };
    let mut sets =
        Vec::from_iter(frames.extract_if(.., |it| it.header.kind == FrameKind::PrefixSet));
    let decode_sets = move || {
        // The first sets are asked for the most suffixes, so the order spreads that over the nodes. Neighbours in the
        // inventory tend to have the same traces.
        let get_rank = |node: u32| {
            node.wrapping_add(partition.index << 16)
                .wrapping_mul(0x9e37_79b9)
        };
        sets.sort_by_key(|set| get_rank(set.header.node));
        PrefixSets::decode(
            sets.iter().map(|set| (set.header.node, &set.bytes[..])),
            bits,
        )
    };
    let decoded = run_blocking(runtime, JobKind::Compute, decode_sets).await?;
    let (sets, mut requests) = decoded.map_err(|_| GapReason::Failed)?;
    let asked = senders.select_targets(|target| {
        let request = Bytes::from(requests.remove(&target.node)?);
        let tuples: SelectedTuples = decode(&target.argument).ok()?;
        Some(Target {
            argument: encode(&(tuples, request)),
            ..target.clone()
        })
    });
    let (reply, suffix_output) = call.pull(ReadSuffixes { partition }, asked, 0).await;
    output.add_pull(suffix_output);
    if !output.lost.is_empty() {
        return Ok(frames);
    }
    let complete_sets = move || {
        let replies = Vec::from_iter(reply.frames.iter().map(|frame| &frame.bytes[..]));
        sets.complete_sets(&replies.concat())
    };
    let completed = run_blocking(runtime, JobKind::Compute, complete_sets).await?;
    let completed = completed.map_err(|_| GapReason::Failed)?;
    // Another scan can keep the times of other tuples, so a node's batches are replaced with its sets.
    let is_unresolved = |node| completed.unresolved_nodes.contains(&node);
    frames.retain(|frame| !is_unresolved(frame.header.node));
    let asked = senders.select_targets(|target| is_unresolved(target.node).then(|| target.clone()));
    let (reply, whole_output) = call.pull(partition, asked, 0).await;
    output.add_pull(whole_output);
    let build_frame = |bytes| Frame::new(call.session.own_node, FrameKind::PresenceSet, bytes);
    frames.extend(
        completed
            .sets
            .into_iter()
            .map(build_frame)
            .chain(reply.frames),
    );
    Ok(frames)
}
