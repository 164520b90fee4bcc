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
        if owners != sharing.owners && sharing.may_restart && !self.context.is_due() {
            self.context.send(ToClient::FileOwners(owners)).await;
            // The client closes its channel, which drops this future.
            self.context.wait_until_overdue().await;
        }
        let listings = reports.iter().filter(|(_, report)| report.has_listing);
        self.summary.files = Vec::from_iter(listings.map(|(node, report)| {
            let name = self.session.get_nodes()[*node as usize].name.clone();
            (name, report.listed_files.clone())
        }));
        let cause = "several nodes read one file, and its matches may be repeated or missing; remove it from all but one node's sources";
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

/// The owners after `reports` of a round with the `known` ones, and the readers of the files whose entry has changed, or
/// for which no single reader finds all matches.
fn assign_owners(
    known: &[FileOwner],
    reports: &[(NodeIndex, FileReport)],
) -> (Vec<FileOwner>, Vec<NodeIndex>) {
    let mut readers = Vec::new();
    let mut ends: BTreeMap<u64, Vec<FileEnd>> = BTreeMap::new();
    let mut verdicts: BTreeMap<u64, Vec<(NodeIndex, &[u8])>> = BTreeMap::new();
    for &(node, ref report) in reports {
        for (identity, bytes) in &report.verdicts {
            verdicts.entry(*identity).or_default().push((node, bytes));
        }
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
        let mut candidates = verdicts
            .remove(&identity)
            .map_or_else(Vec::new, list_sufficient_readers);
        let has_answered = |node| reports.iter().any(|report| report.0 == node);
        let owner = match owners.get(&identity) {
            None if readers.iter().all(|reader| reader.node == node) => continue,
            None => FileOwner {
                identity,
                node,
                end: None,
            },
            Some(known) => {
                if candidates.is_empty() {
                    candidates.extend(readers.iter().map(|reader| reader.node));
                    changed_nodes.extend(&candidates);
                }
                let ends = ends.get(&identity).into_iter().flatten().copied();
                let longest_end = (ends.clone().max()).filter(|&end| Some(end) != ends.min());
                FileOwner {
                    identity,
                    // An owner that has not answered is a gap already.
                    node: match candidates.contains(&known.node) || !has_answered(known.node) {
                        true => known.node,
                        false => candidates[0],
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

/// The nodes, in ascending order, whose verdicts for one file are nowhere below another node's.
fn list_sufficient_readers(mut verdicts: Vec<(NodeIndex, &[u8])>) -> Vec<NodeIndex> {
    let mut maxima = verdicts[0].1.to_vec();
    for (_, bytes) in &verdicts {
        (maxima.iter_mut().zip(*bytes))
            .for_each(|(maximum, &verdict)| *maximum = verdict.max(*maximum));
    }
    verdicts.sort_unstable();
    verdicts.retain(|(_, bytes)| *bytes == maxima);
    verdicts.into_iter().map(|(node, _)| node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(node: NodeIndex, identity: u64, end: FileEnd) -> (NodeIndex, FileReport) {
        let report = FileReport {
            matching_identities: identity.to_le_bytes().to_vec().into(),
            ends: vec![(identity, end)],
            verdicts: vec![(identity, vec![1].into())],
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
