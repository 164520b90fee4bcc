//! The nodes of a summary's coverage as one common range with exceptions, or as the changes since the last revision.

use crate::{WireError, tag_struct};
use insitu_model::coverage::{NodeCoverage, NodeStatus};
use insitu_query::Micros;
use insitu_query::time::Window;

#[derive(Default)]
pub struct CompactCoverage {
    /// Without them, the nodes are those of the last revision, and only `exceptions` have changed.
    names: Vec<String>,
    /// Of the complete nodes without a gap.
    common_range: Option<Window>,
    /// By node, how much later than `common_range` its own ends, as at its snapshot. Trailing zeros are left out.
    end_offsets: Vec<Micros>,
    /// With their positions, and without their names.
    exceptions: Vec<(usize, NodeCoverage)>,
}
tag_struct!(CompactCoverage {
    1: names,
    2: common_range,
    3: end_offsets,
    4: exceptions
});

/// What both ends of a client's channel remember of the last revision.
#[derive(Default)]
pub struct CoverageCodec {
    nodes: Vec<NodeCoverage>,
}

fn build_common_node(node: String, range: Option<Window>) -> NodeCoverage {
    NodeCoverage {
        node,
        status: NodeStatus::Complete,
        reason: None,
        ranges: Vec::from_iter(range),
        gaps: Vec::new(),
        deleted: Vec::new(),
        services: Vec::new(),
        assumed: Vec::new(),
        last_seen: None,
    }
}

/// The range of `node` if [`build_common_node`] restores it from that.
fn find_only_range(node: &NodeCoverage) -> Option<Window> {
    let NodeCoverage {
        node: _,
        status: NodeStatus::Complete,
        reason: None,
        ranges,
        gaps,
        deleted,
        services,
        assumed,
        last_seen: None,
    } = node
    else {
        return None;
    };
    let is_plain =
        gaps.is_empty() && deleted.is_empty() && services.is_empty() && assumed.is_empty();
    ranges
        .first()
        .copied()
        .filter(|_| is_plain && ranges.len() == 1)
}

fn build_exception((position, node): (usize, &NodeCoverage)) -> (usize, NodeCoverage) {
    let mut node = node.clone();
    node.node.clear();
    (position, node)
}

impl CoverageCodec {
    pub fn encode_nodes(&mut self, nodes: Vec<NodeCoverage>) -> CompactCoverage {
        let previous = std::mem::replace(&mut self.nodes, nodes);
        let (nodes, mut compact) = (&self.nodes, CompactCoverage::default());
        if (previous.iter().map(|it| &it.node)).eq(nodes.iter().map(|it| &it.node)) {
            let changed = nodes
                .iter()
                .enumerate()
                .filter(|&(position, node)| previous[position] != *node);
            compact.exceptions = changed.map(build_exception).collect();
            return compact;
        }
        compact.common_range = nodes.iter().find_map(find_only_range);
        for (position, node) in nodes.iter().enumerate() {
            let ranges = find_only_range(node).zip(compact.common_range);
            let offset = ranges.filter(|(own, common)| own.since == common.since);
            match offset.and_then(|(own, common)| own.until.checked_sub(common.until)) {
                Some(0) => {}
                Some(offset) => {
                    compact.end_offsets.resize(position, 0);
                    compact.end_offsets.push(offset);
                }
                None => compact.exceptions.push(build_exception((position, node))),
            }
            compact.names.push(node.node.clone());
        }
        compact
    }

    pub fn decode_nodes(
        &mut self,
        compact: CompactCoverage,
    ) -> Result<Vec<NodeCoverage>, WireError> {
        if !compact.names.is_empty() {
            let offsets = compact.end_offsets.into_iter().chain(std::iter::repeat(0));
            let build_node = |(name, offset)| {
                let range = compact.common_range.map(|range| Window {
                    until: range.until.saturating_add(offset),
                    ..range
                });
                build_common_node(name, range)
            };
            self.nodes = compact
                .names
                .into_iter()
                .zip(offsets)
                .map(build_node)
                .collect();
        }
        for (position, mut exception) in compact.exceptions {
            let node = self.nodes.get_mut(position).ok_or(WireError::Malformed)?;
            exception.node = std::mem::take(&mut node.node);
            *node = exception;
        }
        Ok(self.nodes.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    const SINCE: Micros = 1_800_000_000_000_000;

    fn build_nodes(get_until: fn(Micros) -> Micros) -> Vec<NodeCoverage> {
        let build_node = |index| {
            let until = get_until(index);
            build_common_node(
                format!("web-{index}"),
                Some(Window {
                    since: SINCE,
                    until,
                }),
            )
        };
        (0..1_000).map(build_node).collect()
    }

    /// The encoded size of each revision.
    fn check_revisions(revisions: &[&[NodeCoverage]]) -> Vec<usize> {
        let (mut encoder, mut decoder) = (CoverageCodec::default(), CoverageCodec::default());
        let check_revision = |nodes: &&[NodeCoverage]| {
            let bytes = encode(&encoder.encode_nodes(nodes.to_vec()));
            assert_eq!(
                decoder.decode_nodes(decode(&bytes).unwrap()).unwrap(),
                *nodes
            );
            bytes.len()
        };
        revisions.iter().map(check_revision).collect()
    }

    #[test]
    fn complete_node_costs_its_name_and_a_later_revision_only_its_changes() {
        let complete = build_nodes(|_| SINCE + 60);
        let mut pending = complete.clone();
        pending[0].status = NodeStatus::Pending;
        pending[7].ranges[0].since += 1;
        pending[9].assumed.push("old.gz".into());
        let sizes = check_revisions(&[&pending, &complete, &complete, &complete[1..]]);
        assert!(
            sizes[0] < 8_100 && sizes[1] < 120 && sizes[2] == 0,
            "{sizes:?}"
        );
    }

    #[test]
    fn ranges_keep_their_own_ends() {
        let sizes = check_revisions(&[&build_nodes(|index| {
            SINCE + 60_000 + (index * 7_919 + 5_000) % 9_000
        })]);
        assert!(sizes[0] < 11_000, "{sizes:?}");
        check_revisions(&[&build_nodes(|index| {
            [Micros::MIN, 0, Micros::MAX][index as usize % 3]
        })]);
    }
}
