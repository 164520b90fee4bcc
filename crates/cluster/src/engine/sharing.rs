//! Finds the files that several nodes have read in a first round, and gives each to one of them.
//!
//! Replies are merged on their way, so a file's second share cannot be taken out of them. The client signs the owners
//! and starts again, and the other nodes then leave those files out.

use super::pass::Pass;
use crate::protocol::{FileOwner, FileReport, LeafReport, NodeIndex, ToClient};
use insitu_model::coverage::{Gap, GapReason, Round};
use insitu_model::store::FileEnd;
use std::collections::BTreeMap;

/// One node's reading of one file. The least reader of a file becomes its owner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Reader {
    identity: u64,
    has_no_match: bool,
    node: NodeIndex,
}

impl Pass<'_> {
    /// Returns only if the replies with `reports` have no file twice, or once their nodes have a gap for that.
    pub(super) async fn check_shared_files(&mut self, reports: &[(NodeIndex, FileReport)]) {
        let sharing = &self.session.query.sharing;
        let (owners, nodes) = assign_owners(&sharing.owners, reports);
        if nodes.is_empty() {
            return;
        }
        if sharing.may_restart && !self.context.is_due() {
            self.context.send(ToClient::FileOwners(owners)).await;
            // The client closes its channel, which drops this future.
            self.context.wait_until_overdue().await;
        }
        let cause = "several nodes read one file, and its lines may be repeated; remove it from all but one node's sources";
        let mut report = LeafReport::default();
        report.store.notices.push(cause.into());
        report.store.gaps.push(Gap {
            window: self.request.window,
            reason: GapReason::Inventory,
            path: None,
            round: None,
            detail: Some(cause.into()),
        });
        for node in nodes {
            (self.manifest).add_later_report(node, report.clone(), Round::Count);
        }
    }
}

/// The owners after `reports` of a round with the `known` ones, and the readers of the files whose entry has changed.
fn assign_owners(
    known: &[FileOwner],
    reports: &[(NodeIndex, FileReport)],
) -> (Vec<FileOwner>, Vec<NodeIndex>) {
    let mut readers = Vec::new();
    let mut ends: BTreeMap<u64, Vec<FileEnd>> = BTreeMap::new();
    for &(node, ref report) in reports {
        for (has_no_match, bytes) in [
            (false, &report.matching_identities),
            (true, &report.other_identities),
        ] {
            readers.extend(bytes.as_chunks().0.iter().map(|&bytes| Reader {
                identity: u64::from_le_bytes(bytes),
                has_no_match,
                node,
            }));
        }
        for &(identity, end) in &report.ends {
            ends.entry(identity).or_default().push(end);
        }
    }
    readers.sort_unstable();
    let mut owners = BTreeMap::from_iter(known.iter().map(|owner| (owner.identity, *owner)));
    let mut changed_nodes = Vec::new();
    for readers in readers.chunk_by(|a, b| a.identity == b.identity) {
        let Reader { identity, node, .. } = readers[0];
        let is_reader = |node| readers.iter().any(|reader| reader.node == node);
        let has_answered = |node| reports.iter().any(|report| report.0 == node);
        let owner = match owners.get(&identity) {
            None if readers.iter().all(|reader| reader.node == node) => continue,
            None => FileOwner {
                identity,
                node,
                end: None,
            },
            Some(known) => {
                let ends = ends.get(&identity).into_iter().flatten().copied();
                let longest_end = (ends.clone().max()).filter(|&end| Some(end) != ends.min());
                FileOwner {
                    identity,
                    // An owner that has not answered is a gap already.
                    node: match is_reader(known.node) || !has_answered(known.node) {
                        true => known.node,
                        false => node,
                    },
                    end: known.end.or(longest_end),
                }
            }
        };
        if owners.insert(identity, owner) != Some(owner) {
            changed_nodes.extend(readers.iter().map(|reader| reader.node));
        }
    }
    changed_nodes.sort_unstable();
    changed_nodes.dedup();
    (owners.into_values().collect(), changed_nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(node: NodeIndex, identity: u64, end: FileEnd) -> (NodeIndex, FileReport) {
        let report = FileReport {
            matching_identities: identity.to_le_bytes().to_vec().into(),
            ends: vec![(identity, end)],
            ..FileReport::default()
        };
        (node, report)
    }

    #[test]
    fn clones_that_have_diverged_are_read_by_both_nodes() {
        let reports = [build_report(0, 7, (10, 1)), build_report(1, 7, (20, 2))];
        let (owners, _) = assign_owners(&[], &reports);
        let (owners, _) = assign_owners(&owners, &reports);
        assert_eq!((owners[0].node, owners[0].end), (0, Some((20, 2))));
        // Node 0 lacks that end, and so gives its file another identity.
        let reports = [build_report(0, 8, (10, 1)), build_report(1, 7, (20, 2))];
        let (owners, _) = assign_owners(&owners, &reports);
        assert_eq!((owners.len(), owners[0].node), (1, 1));
        assert_eq!(assign_owners(&owners, &reports), (owners, Vec::new()));
    }
}
