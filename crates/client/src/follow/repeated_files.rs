//! Holds back the second copy of a file in a result whose nodes have not agreed on that file's owner.
//!
//! If the files are distinct after all, the next count exceeds the fetched lines, and they are fetched again.

use super::returned_lines::get_file_key;
use foldhash::{HashMap, HashSet};
use insitu_model::coverage::{Coverage, Gap, GapReason, Round};
use insitu_model::record::Line;

/// Of the nodes to which `coverage` gives a gap for a shared file, removes each file that repeats a line of a node with a
/// lesser name. `lines` is in descending order. Returns whether it has removed any.
pub fn remove_repeated_files(lines: &mut Vec<Line>, coverage: &Coverage) -> bool {
    let is_sharing_gap =
        |gap: &Gap| (gap.reason, gap.round) == (GapReason::Inventory, Some(Round::Count));
    let readers = (coverage.nodes.iter()).filter(|node| node.gaps.iter().any(is_sharing_gap));
    let readers = HashSet::from_iter(readers.map(|node| node.node.as_str()));
    let mut first_readers = HashMap::default();
    let mut repeated_files = HashSet::default();
    for line in lines
        .iter()
        .rev()
        .filter(|line| readers.contains(line.key.node.as_str()))
    {
        let content = (line.key.time, line.key.id.offset, line.content.get_text());
        if *first_readers.entry(content).or_insert(&line.key.node) != line.key.node {
            repeated_files.insert(get_file_key(line));
        }
    }
    if repeated_files.is_empty() {
        return false;
    }
    lines.retain(|line| !repeated_files.contains(&get_file_key(line)));
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::follow::returned_lines::tests::create_line;
    use insitu_model::coverage::{NodeCoverage, NodeStatus};
    use insitu_query::time::Window;

    /// The nodes of the remaining lines, if `b` has `text` where `a` has "request", and both have a gap of `round`.
    fn list_remaining_nodes(text: &str, round: Option<Round>) -> Vec<String> {
        let reason = GapReason::Inventory;
        let build_node = |name: &str| NodeCoverage {
            node: name.into(),
            status: NodeStatus::Partial,
            reason: Some(reason),
            ranges: vec![Window::ALL],
            gaps: vec![Gap {
                window: Window::ALL,
                reason,
                path: None,
                round,
                detail: None,
            }],
            services: Vec::new(),
            assumed: Vec::new(),
            deleted: Vec::new(),
            last_seen: None,
        };
        let coverage = Coverage {
            window: Window::ALL,
            timeline_window: None,
            nodes: ["a", "b"].map(build_node).into(),
        };
        let mut lines = vec![create_line(0, 1, text), create_line(0, 1, "request\n")];
        lines[0].key.node = "b".into();
        remove_repeated_files(&mut lines, &coverage);
        Vec::from_iter(lines.iter().map(|line| line.key.node.to_string()))
    }

    #[test]
    fn only_an_equal_file_of_a_node_with_a_sharing_gap_is_removed() {
        assert_eq!(list_remaining_nodes("request\n", Some(Round::Count)), ["a"]);
        assert_eq!(
            list_remaining_nodes("other\n", Some(Round::Count)),
            ["b", "a"]
        );
        assert_eq!(list_remaining_nodes("request\n", None), ["b", "a"]);
    }
}
