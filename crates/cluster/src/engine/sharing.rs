//! Finds the files that several nodes have read in a first round, and gives each to one of them.
//!
//! Replies are merged on their way, so a file's second share cannot be taken out of them. The client signs the owners
//! and starts again, and the other nodes then leave those files out.

use super::pass::Pass;
use insitu_join::ReusableSteps;
use insitu_model::coverage::{Gap, GapReason, Round};
use insitu_model::store::{ANY_LOG_ID, FileEnd};
use insitu_protocol::{FileOwner, FileReport, LeafReport, NodeIndex, ToClient};
use insitu_query::time::Window;
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// More files with one start on different nodes share a banner, and are no forms of one log.
const MAX_FORM_COUNT: usize = 4;
/// Bounds the size of the signed owners.
const MAX_POSSIBLE_COPY_COUNT: usize = 4_096;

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
        let may_have_file_twice = owners != sharing.owners;
        if may_have_file_twice && sharing.may_restart && !self.context.is_due() {
            self.context.send(ToClient::FileOwners(owners)).await;
            // The client closes its channel, which drops this future.
            self.context.wait_until_overdue().await;
        }
        let listings = reports.iter().filter(|(_, report)| report.has_listing);
        self.summary.files = Vec::from_iter(listings.map(|(node, report)| {
            let name = self.session.get_nodes()[*node as usize].name.clone();
            (name, report.listed_files.clone())
        }));
        let owner_nodes =
            BTreeMap::from_iter(sharing.owners.iter().map(|it| (it.identity, it.node)));
        let readers = reports.iter().flat_map(|(node, report)| {
            (report.ends.iter())
                .filter_map(|(identity, _)| Some((*node, *owner_nodes.get(identity)?)))
        });
        self.excluded_readers = readers.filter(|(node, owner)| node != owner).collect();
        let pattern = self.session.leaf.statement.get_pattern();
        if may_have_file_twice
            && pattern.is_some_and(|it| !ReusableSteps::list_in_expression(&it.root).is_empty())
        {
            // Two events of a match may be one line of that file.
            let mut report = LeafReport::default();
            report.store.ambiguous_logs.push((ANY_LOG_ID, Window::ALL));
            for &node in &nodes {
                (self.manifest).add_later_report(node, report.clone(), Round::Count);
            }
        }
        let cause = "several nodes read one file, and its matches may be repeated or missing; remove it from all but one node's sources";
        self.add_sharing_gaps(nodes, cause, Round::Count);
    }

    /// Gives a gap to each node that has left a file to an owner which the pass has lost.
    pub(super) fn report_lost_owners(&mut self) {
        let cause = "it shares a file with a node that is lost, and that node was to answer for it";
        for loss in self.manifest.list_losses() {
            let readers = self
                .excluded_readers
                .iter()
                .filter(|(_, owner)| *owner == loss.node && loss.reason != GapReason::Pending);
            let nodes = readers.map(|(node, _)| *node).collect();
            self.add_sharing_gaps(nodes, cause, loss.round.unwrap_or(Round::Count));
        }
    }

    fn add_sharing_gaps(&mut self, nodes: Vec<NodeIndex>, cause: &str, round: Round) {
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
            (self.manifest).add_later_report(node, report.clone(), round);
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
    // New snapshots see one form of a file that was rotated between two earlier ones. Distinct files keep their nodes.
    for (identity, node) in list_possible_copies(reports)
        .into_iter()
        .take(MAX_POSSIBLE_COPY_COUNT)
    {
        owners.entry(identity).or_insert_with(|| {
            // Without a restart so far, nothing shows that these nodes share any file.
            changed_nodes.extend((!known.is_empty()).then_some(node));
            FileOwner {
                identity,
                node,
                end: None,
            }
        });
    }
    for (identity, nodes) in list_new_copies(reports)
        .into_iter()
        .take(MAX_POSSIBLE_COPY_COUNT)
    {
        // No file has this identity, so the entry restarts the query once, and makes no file count as shared.
        let identity = !identity;
        owners.entry(identity).or_insert_with(|| {
            changed_nodes.extend(nodes);
            FileOwner {
                identity,
                node: 0,
                end: None,
            }
        });
    }
    changed_nodes.sort_unstable();
    changed_nodes.dedup();
    (owners.into_values().collect(), changed_nodes)
}

fn list_identities(report: &FileReport) -> impl Iterator<Item = u64> {
    let identities = [&report.matching_identities, &report.other_identities];
    (identities.into_iter().flat_map(|bytes| bytes.as_chunks().0))
        .map(|&bytes| u64::from_le_bytes(bytes))
}

/// Each of `keys`, which are content keys of `report`, with the identity of its file.
fn list_keys<'a>(report: &'a FileReport, keys: &'a [u8]) -> impl Iterator<Item = (u64, u64)> {
    let keys = keys
        .as_chunks()
        .0
        .iter()
        .map(|&key| u64::from_le_bytes(key));
    keys.zip(list_identities(report))
}

fn list_content_keys(report: &FileReport) -> impl Iterator<Item = (u64, u64)> {
    list_keys(report, &report.content_keys).chain(list_keys(report, &report.unshared_content_keys))
}

/// The identity of each file that has appeared during the query and starts like a file that only another node has, with
/// both nodes.
fn list_new_copies(reports: &[(NodeIndex, FileReport)]) -> BTreeMap<u64, [NodeIndex; 2]> {
    let mut new_files: HashMap<u64, BTreeSet<(u64, usize)>> = HashMap::new();
    for (index, (_, report)) in reports
        .iter()
        .enumerate()
        .filter(|(_, it)| !it.1.new_identities.is_empty())
    {
        // A node of 0.3.0 has no prefix keys.
        let identities = BTreeSet::from_iter(&report.new_identities);
        let keys = list_content_keys(report).filter(|(_, identity)| identities.contains(identity));
        for (key, identity) in keys.chain(report.prefix_keys.iter().copied()) {
            new_files.entry(key).or_default().insert((identity, index));
        }
    }
    if new_files.is_empty() {
        return BTreeMap::new();
    }
    let identities = Vec::from_iter(reports.iter().map(|_| OnceCell::<BTreeSet<u64>>::new()));
    let has_file = |index: usize, identity| {
        (identities[index].get_or_init(|| list_identities(&reports[index].1).collect()))
            .contains(&identity)
    };
    let mut copies = BTreeMap::new();
    for (index, (node, report)) in reports.iter().enumerate() {
        for (key, identity) in list_content_keys(report).chain(report.short_keys.iter().copied()) {
            let Some(files) = new_files.get_mut(&key) else {
                continue;
            };
            let is_copy = |&(new_identity, new_index): &(u64, usize)| {
                !has_file(index, new_identity) && !has_file(new_index, identity)
            };
            for (new_identity, new_index) in files.extract_if(.., is_copy) {
                copies.insert(new_identity, [*node, reports[new_index].0]);
            }
        }
    }
    copies
}

/// The identity and a reader of each file that another node may have read as its source, its archive or its copy. Only the
/// nodes count that are known to share a file.
fn list_possible_copies(reports: &[(NodeIndex, FileReport)]) -> Vec<(u64, NodeIndex)> {
    let mut files = Vec::new();
    for (node, report) in reports {
        let keys = list_keys(report, &report.content_keys);
        files.extend(keys.map(|(key, identity)| (key, identity, *node)));
    }
    files.sort_unstable();
    let groups = files
        .chunk_by(|a, b| a.0 == b.0)
        .filter(|group| group.len() > 1);
    let forms = groups.map(|group| {
        let node_count = BTreeSet::from_iter(group.iter().map(|file| file.2)).len();
        let forms = group
            .chunk_by(|a, b| a.1 == b.1)
            .filter(|readers| readers.len() < node_count);
        Vec::from_iter(forms.map(|readers| (readers[0].1, readers[0].2)))
    });
    let forms = forms.filter(|forms| (2..=MAX_FORM_COUNT).contains(&forms.len()));
    forms.flatten().collect()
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
    fn new_file_that_starts_like_many_others_restarts_the_query_once() {
        let build_report = |node: NodeIndex| {
            let identity = u64::from(node) + 1;
            let report = FileReport {
                matching_identities: identity.to_le_bytes().to_vec().into(),
                unshared_content_keys: 77_u64.to_le_bytes().to_vec().into(),
                new_identities: Vec::from_iter((node == 0).then_some(identity)),
                ..FileReport::default()
            };
            (node, report)
        };
        let reports = Vec::from_iter((0..9).map(build_report));
        let (owners, nodes) = assign_owners(&[], &reports);
        assert_eq!((owners.len(), nodes), (1, vec![0, 1]));
        assert_eq!(assign_owners(&owners, &reports), (owners, Vec::new()));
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
