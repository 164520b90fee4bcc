//! Keeps the matches of a node that fails between two passes.
//!
//! A late node changes the semi-join's filter, so the others are asked again. One that no longer answers takes part with
//! the tuples that an earlier filter has selected. Those may lack a trace, so it has a `join` gap.

use crate::engine::health::Health;
use crate::engine::pass::Pass;
use crate::leaf::{Operator, Reply, SelectionKey};
use crate::operators::read_tuples::ReadTuples;
use crate::operators::select_tuples::{NodeTuples, SelectTuples};
use insitu_protocol::{Block, NodeIndex, Target, Task, decode, encode};
use insitu_query::pattern::StepMask;

/// Removes the `unanswered` nodes of a semi-join on `key` from `pass`. Returns the earlier tuples of those that have
/// stalled or are lost.
pub(super) fn remove_unanswered_nodes(
    pass: &mut Pass<'_>,
    key: SelectionKey,
    unanswered: Vec<NodeIndex>,
) -> Reply<Vec<NodeTuples>> {
    let mut reply = Reply::<Vec<NodeTuples>>::default();
    for target in pass.build_targets(unanswered.iter().map(|&node| (node, ()))) {
        let node = target.node;
        match find_earlier_tuples(pass, target, key) {
            Some((tuples, blocks)) if pass.calls.nodes.get_health(node) >= Health::Stalled => {
                for block in blocks {
                    for (_, report) in block.reports.into_iter().filter(|it| it.0 == node) {
                        (pass.manifest).add_later_report(node, report, SelectTuples::ROUND);
                    }
                    let frames = block.frames.into_iter();
                    (reply.frames).extend(frames.filter(|frame| frame.header.node == node));
                }
                reply.output.push(NodeTuples {
                    is_inline: true,
                    ..tuples
                });
            }
            _ => pass.remove_node(node),
        }
    }
    if !reply.output.is_empty() {
        pass.manifest.keep_lost_nodes();
        (reply.output.iter()).for_each(|tuples| pass.remove_node(tuples.node));
    }
    reply
}

/// The latest selection of `target` for `key` and some filter, with the kept blocks that have all its tuples.
fn find_earlier_tuples(
    pass: &mut Pass<'_>,
    target: Target,
    key: SelectionKey,
) -> Option<(NodeTuples, Vec<Block>)> {
    let read_task = pass.encode_task(&ReadTuples {
        steps: StepMask::MAX,
    });
    let blocks = (pass.calls).retain_earlier_blocks(&target, |task| task.tag == SelectTuples::TAG);
    blocks.into_iter().find_map(|block| {
        let output: Vec<NodeTuples> = decode(&block.output).ok()?;
        let tuples = output.into_iter().find(|it| it.node == target.node)?;
        // A node without links has no link set.
        let expected_key = SelectionKey {
            filter_hash: tuples.key.filter_hash,
            link_set: tuples.key.link_set.and(key.link_set),
            ..key
        };
        if tuples.key != expected_key {
            return None;
        }
        let mut blocks = vec![block];
        if !tuples.is_inline {
            let reader = Target {
                argument: encode(&tuples.key),
                ..target.clone()
            };
            let is_read =
                |task: &Task| task.tag == read_task.tag && task.parameters == read_task.parameters;
            blocks.push(pass.calls.retain_earlier_blocks(&reader, is_read).pop()?);
        }
        Some((tuples, blocks))
    })
}
