//! Finds the links of given IDs. They travel in the frames of the reply.

use super::packed_ids::PackedIds;
use crate::leaf::{Leaf, NodeCall, Operator, OutputSize, Reply};
use insitu_join::DecodeError;
use insitu_join::links::{
    Link, LinkGraph, LinkReply, LinkRequest, answer_request, decode_links, encode_links,
    find_children,
};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::request::Operation;
use insitu_protocol::{Block, FeatureLevel, Frame, FrameKind, tag_struct};
use insitu_query::time::Window;
use insitu_trust::{Inventory, Node};

/// From this level on, a node knows [`FindLinks::packed_parents`].
const PACKED_PARENTS_LEVEL: FeatureLevel = 4;
/// The most links that one round keeps, at 48 bytes each.
const MAX_DECODED_LINKS: usize = 1 << 20;

/// `IS_FOR_FETCH` is false before the join.
#[derive(Clone)]
pub(crate) struct FindLinks<const IS_FOR_FETCH: bool> {
    pub request: LinkRequest,
    /// Contains the events to link.
    pub window: Window,
    /// A node that holds this link set adds its links, since their pairs may be on a lost node.
    pub link_set: Option<u64>,
    /// The caller can do without these links, so a node that has too many sends an empty frame and stays in the query.
    pub has_fallback: bool,
    /// With `has_fallback`, the frames of all targets are replaced by an empty one if they exceed this.
    pub max_bytes: Option<u64>,
    /// Replaces the empty parents of a `request` for children. The reply then needs no names.
    pub packed_parents: Option<PackedIds>,
}
tag_struct!(impl[const IS_FOR_FETCH: bool] FindLinks<IS_FOR_FETCH> { 1: request, 2: window, 3: link_set, 4: has_fallback, 5: max_bytes, 6: packed_parents });

impl<const IS_FOR_FETCH: bool> FindLinks<IS_FOR_FETCH> {
    /// For a caller that does not need the names of the parents, if all nodes have `level`.
    pub fn omit_names(&mut self, level: FeatureLevel) {
        if let LinkRequest::Children { parents, .. } = &mut self.request
            && level >= PACKED_PARENTS_LEVEL
            && let Some(packed) = PackedIds::pack(parents)
        {
            (*parents, self.packed_parents) = (Vec::new(), Some(packed));
        }
    }

    fn unpack_parents(&mut self) -> Result<(), GapReason> {
        if let (LinkRequest::Children { parents, .. }, Some(packed)) =
            (&mut self.request, &self.packed_parents)
        {
            *parents = packed.unpack().map_err(|_| GapReason::Version)?;
        }
        Ok(())
    }
}

impl<const IS_FOR_FETCH: bool> Operator for FindLinks<IS_FOR_FETCH> {
    const TAG: u32 = if IS_FOR_FETCH { 34 } else { 33 };
    const ROUND: Round = if IS_FOR_FETCH {
        Round::Fetch
    } else {
        Round::Join
    };
    const OUTPUT_SIZE: OutputSize<Self::Output> = OutputSize::Bounded;
    const IS_PULLED: bool = !IS_FOR_FETCH;
    const IS_MERGE_CHEAP: bool = IS_FOR_FETCH;
    type Argument = ();
    /// Without its links and constants.
    type Output = LinkReply;

    /// A filter matches IDs that the caller does not know, so a lookup must list its own.
    fn is_allowed(&self, (): &(), operation: &Operation, _: &Inventory) -> bool {
        match operation {
            Operation::Traces { .. } => true,
            Operation::Trace { .. } => !self.request.reads_all_pairs(),
            _ => false,
        }
    }

    async fn run(self, call: NodeCall, (): ()) -> Result<Block, GapReason> {
        let find_links = |operator: &Self, leaf: &Leaf, range| {
            let context = leaf.get_link_context(operator.window, range);
            let mut operator = operator.clone();
            operator.unpack_parents()?;
            if !operator.request.is_valid(context.fields) {
                return Err(GapReason::Version);
            }
            let snapshot = &*leaf.get_snapshot();
            let output = match (&operator.request, &operator.packed_parents) {
                (
                    LinkRequest::Children {
                        parents,
                        child_ranks,
                    },
                    Some(_),
                ) => find_children(snapshot, context, (parents, *child_ranks), false),
                (request, _) => answer_request(snapshot, context, request),
            };
            if output.is_err() && operator.has_fallback {
                return Ok(Reply {
                    output: LinkReply::default(),
                    frames: vec![Frame::new(leaf.node, FrameKind::Binary, Vec::new())],
                });
            }
            let mut output = output.map_err(|_| GapReason::Budget)?;
            if let Some(id) = operator.link_set {
                (output.links).extend(leaf.find_held_links(id, range, &operator.request));
            }
            let build_marker = |child| Link::mark_constant(child, operator.window);
            (output.links).extend(output.constants.drain(..).map(build_marker));
            let bytes = encode_links(std::mem::take(&mut output.links), &[]);
            let frame =
                (!bytes.is_empty()).then(|| Frame::new(leaf.node, FrameKind::Binary, bytes));
            Ok(Reply {
                output,
                frames: Vec::from_iter(frame),
            })
        };
        let _permit = match self.request.reads_all_pairs() {
            true => Some(call.reserve_link_scan().await?),
            false => None,
        };
        call.read_store(self, find_links).await
    }

    fn merge(&self, reply: &mut Reply<LinkReply>, other: LinkReply, _: &[Node]) {
        reply.output.merge(other);
        if let Some(max_bytes) = self.max_bytes
            && let Some(first) = reply.frames.first()
            && (reply.frames.iter().map(|it| it.bytes.len() as u64)).sum::<u64>() > max_bytes
        {
            reply.frames = vec![Frame::new(first.header.node, FrameKind::Binary, Vec::new())];
        }
    }

    fn get_window(&self, leaf: &Leaf) -> Window {
        self.get_read_window(leaf, Window::ALL)
    }

    /// Pairs are read in whole hours, so this may start before `range`.
    fn get_read_window(&self, leaf: &Leaf, range: Window) -> Window {
        leaf.get_link_context(self.window, range).get_pair_window()
    }
}

/// Adds the links in `frames` that pass `is_needed` to `output`.
pub(crate) fn decode_link_frames(
    output: LinkReply,
    frames: &[Frame],
    is_needed: impl Fn(&Link) -> bool,
) -> Result<LinkReply, GapReason> {
    let parts = frames.iter().map(|frame| decode_links(&frame.bytes, &[]));
    collect_links(output, parts, is_needed)
}

/// Like [`decode_link_frames`], for the links in `parts`.
pub(crate) fn collect_links(
    mut output: LinkReply,
    parts: impl Iterator<Item = Result<Vec<Link>, DecodeError>>,
    is_needed: impl Fn(&Link) -> bool,
) -> Result<LinkReply, GapReason> {
    let mut max_unmerged_count = MAX_DECODED_LINKS;
    for links in parts {
        let mut links = links.map_err(|_| GapReason::Version)?;
        links.retain(&is_needed);
        let markers = links.extract_if(.., |link| link.is_constant());
        output.constants.extend(markers.map(|link| link.child));
        output.links.extend(links);
        if output.links.len() > max_unmerged_count {
            // Each node on a request's path may log the same pair.
            let mut graph = LinkGraph::default();
            graph.add_links(std::mem::take(&mut output.links));
            output.links.extend(graph.list_links());
            if output.links.len() > MAX_DECODED_LINKS {
                return Err(GapReason::Budget);
            }
            max_unmerged_count = MAX_DECODED_LINKS.max(output.links.len() / 4 * 5);
        }
    }
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::ids::Id;

    #[test]
    fn links_that_several_nodes_repeat_count_once() {
        let build_link = |fingerprint, since| Link {
            child: Id {
                rank: 2,
                fingerprint,
            },
            parent: Id {
                rank: 0,
                fingerprint,
            },
            times: Window { since, until: 100 },
        };
        let frames = Vec::from_iter((0..18).map(|node| {
            let links =
                (0..60_000).map(|fingerprint| build_link(fingerprint, i64::from(17 - node)));
            Frame::new(node, FrameKind::Binary, encode_links(links.collect(), &[]))
        }));
        let output = decode_link_frames(LinkReply::default(), &frames, |_| true).unwrap();
        assert!(
            output
                .links
                .into_iter()
                .eq((0..60_000).map(|fingerprint| build_link(fingerprint, 0)))
        );
    }

    #[test]
    fn constant_is_read_from_the_frames_if_a_relay_drops_it_from_the_output() {
        let constant = Id {
            rank: 2,
            fingerprint: 7,
        };
        let times = Window { since: 0, until: 1 };
        let bytes = encode_links(vec![Link::mark_constant(constant, times)], &[]);
        let frames = [Frame::new(0, FrameKind::Binary, bytes)];
        let output = decode_link_frames(LinkReply::default(), &frames, |_| true).unwrap();
        assert_eq!((output.links, output.constants), (vec![], vec![constant]));
    }
}
