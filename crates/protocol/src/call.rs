//! A call and its updates. Their operator's own values are opaque bytes, so routing needs no operator.

use crate::{FeatureLevel, FileReport, Frame, NodeIndex, tag_enum, tag_struct};
use bytes::Bytes;
use insitu_join::ClockOffset;
use insitu_model::coverage::GapReason;
use insitu_model::links::IdPresence;
use insitu_model::record::LogReadCause;
use insitu_model::store::SnapshotReport;
use insitu_query::Micros;
use insitu_query::time::Window;
use insitu_trust::Token;

/// Asks the callee to have `targets` run `task`. It ends once its updates have accounted for each target.
#[derive(Clone)]
pub struct Call {
    /// Counts the query's calls from 0, which alone may create a session. A hedged call repeats the number.
    pub number: u32,
    pub mode: CallMode,
    pub task: Task,
    /// In increasing order of node.
    pub targets: Vec<Target>,
    /// The callee is the gateway of its region, and may use relays itself.
    pub is_regional: bool,
    pub delegation: Option<Delegation>,
    /// Without it, a query is urgent for [`crate::timeouts::URGENT_PERIOD`] from its start.
    pub urgency: Option<Urgency>,
    /// Only the coordinator sets it, on a fetch. A relay may send the lines to the client that has subscribed with it.
    pub delivery_key: Option<u64>,
}
tag_struct!(Call {
    1: number,
    2: mode,
    3: task,
    4: targets,
    5: is_regional,
    6: delegation,
    20: urgency,
    21: delivery_key
});

/// Whether a query's work gives way to that of other queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// No revision covers all healthy nodes yet.
    Urgent,
    /// The pass only adds sick nodes.
    Background,
}
tag_enum!(Urgency {
    1: Urgent,
    2: Background
});

/// What lets a callee make calls that its targets' tokens do not cover. `agent::access` has the rules.
#[derive(Clone, Default)]
pub struct Delegation {
    /// For the nodes whose first call comes on another path than the usual one.
    pub permits: Vec<(NodeIndex, Bytes)>,
    /// For a gateway that has relays: the key that signs permits for its region.
    pub permit_key: Bytes,
    /// For an owner: each node's pull token, in the inventory's order.
    pub pull_tokens: Bytes,
    /// Of a gateway's key, if that is `permit_key` or has signed `permits`.
    pub gateway_certificate: Bytes,
}
tag_struct!(Delegation {
    1: permits,
    2: permit_key,
    3: pull_tokens,
    4: gateway_certificate
});

/// An encoded operator.
#[derive(Clone, PartialEq, Eq)]
pub struct Task {
    pub tag: u32,
    pub parameters: Bytes,
    /// The task and its replies use nothing of a higher level, and a relay or leaf of a lower one refuses it.
    pub feature_level: FeatureLevel,
}
tag_struct!(Task {
    1: tag,
    2: parameters,
    3: feature_level,
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallMode {
    /// The first round. A node covers its whole range, and sends a full report.
    First,
    /// Asks a node that is still working on the first round for the range that it has finished.
    Preview,
    /// Like `Preview`, and the node stops its first round.
    LastPreview,
    /// A node covers the range of its target, and reports only gaps and notices.
    Later,
}
tag_enum!(CallMode {
    1: First,
    2: Preview,
    3: LastPreview,
    4: Later
});

#[derive(Clone, PartialEq, Eq)]
pub struct Target {
    pub node: NodeIndex,
    /// The node ignores its events before this time.
    pub frontier: Option<Micros>,
    /// The operator's argument for this node.
    pub argument: Bytes,
    /// The root of the tree sets it when it sends the call.
    pub token: Token,
}
tag_struct!(Target {
    1: node,
    2: frontier,
    3: argument,
    4: token
});

/// What has changed about some targets of a call.
#[derive(Clone, Default)]
pub struct Update {
    pub block: Option<Block>,
    /// The targets that cannot answer.
    pub lost: Vec<(NodeIndex, GapReason)>,
    /// The targets that a relay does not reach. The root of the tree tries other routes.
    pub returned: Vec<(NodeIndex, RouteFailure)>,
    /// In the order of the changes. A target starts as responsive.
    pub liveness: Vec<(NodeIndex, Liveness)>,
    /// The targets that have finished a further part of their range, and expect the rest to take long.
    pub advanced: Vec<NodeIndex>,
    /// From a relay: what the targets that may not be complete last reported.
    pub services: Vec<(NodeIndex, Vec<String>)>,
    pub usage: Usage,
    /// The targets that wait for a slow disk or for their index, or that are behind a slow link.
    pub slow: Vec<NodeIndex>,
    /// Many queries wait for the processor of some target.
    pub is_overloaded: bool,
}
tag_struct!(Update {
    1: block,
    2: lost,
    3: returned,
    4: liveness,
    5: advanced,
    6: services,
    7: usage,
    8: slow,
    9: is_overloaded,
});

#[derive(Clone, Copy)]
pub enum RouteFailure {
    /// The connection or the channel has ended with an error.
    Refused,
    /// With the silence during this call, which is 0 if the link was known to be down.
    Silent(Micros),
}
tag_enum!(RouteFailure {
    1: Refused,
    2: Silent(value)
});

/// The merged reply of `nodes`.
#[derive(Clone, Default)]
pub struct Block {
    pub nodes: Vec<NodeIndex>,
    pub reports: Vec<(NodeIndex, LeafReport)>,
    /// The operator's encoded output.
    pub output: Bytes,
    pub frames: Vec<Frame>,
}
tag_struct!(Block {
    1: nodes,
    2: reports,
    3: output,
    4: frames
});

#[derive(Clone, Default)]
pub struct LeafReport {
    pub store: SnapshotReport,
    /// Set in a preview: the reply stands only for the events from this time on.
    pub frontier: Option<Micros>,
    /// The node's clock minus the coordinator's. Only the first round has it.
    pub clock_offset: Option<ClockOffset>,
    /// `store` has a notice that the node's clock is beyond the bound.
    pub has_clock_notice: bool,
    /// Only the first round has it, under [`crate::Parameters::excludes_late_lines`].
    pub query_age: Option<QueryAge>,
    /// Only the first round of a query for traces has it.
    pub ids: IdPresence,
    /// The node's own. Only the first round has it.
    pub feature_level: FeatureLevel,
    /// Only the first round of a query that can be resumed has it, if the result depends on any file.
    pub file_digest: Option<FileDigest>,
    /// Only the first round of a scan has it.
    pub files: FileReport,
    /// Only the first round of a search has it, with `file_digest`, unless that has too many files.
    pub file_lengths: Vec<FileLength>,
    /// The query is resumed, and the node lacks the list of its first files, as after a restart.
    pub lacks_file_list: bool,
    /// The times whose absences a deleted log may have refuted. Only the first round of a pattern with an absence has them.
    pub deleted_times: Vec<Window>,
    /// The same for only the logs that may have matched a negated step. Earlier releases do not report it.
    pub deleted_step_times: Option<Vec<Window>>,
    /// See [`insitu_model::coverage::NodeCoverage::deleted`]. Only the first round has it.
    pub deleted: Vec<insitu_model::coverage::DeletedContent>,
    /// The first round has allowed the node to defer its check of edited files, and it has not done so. A relay of 0.3.0
    /// drops this, which only costs a confirmation.
    pub is_checked: bool,
}
tag_struct!(LeafReport {
    1: store,
    2: frontier,
    3: clock_offset,
    4: ids,
    5: feature_level,
    6: file_digest,
    7: files,
    8: file_lengths,
    9: lacks_file_list,
    10: deleted_times,
    11: deleted_step_times,
    12: query_age,
    13: has_clock_notice,
    30: deleted,
    40: is_checked,
});

/// How a node knows the time since the query's start.
#[derive(Clone, Copy, Debug)]
pub enum QueryAge {
    /// From [`crate::Start::start_uptime`].
    Measured,
    /// The node has assumed that its clock agrees with the coordinator's, which gives this age at the time of its report.
    Assumed(Micros),
}
tag_enum!(QueryAge {
    1: Measured,
    2: Assumed(age)
});

/// Identifies the files of one node's snapshot that a result depends on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FileDigest {
    pub file_count: u64,
    /// The wrapping sum of their generations' IDs.
    pub generation_sum: u64,
    /// The sum of their known lengths.
    pub byte_count: u64,
    /// Names the bounds of the whole snapshot, if the node has saved them.
    pub bounds_hash: Option<u64>,
    /// The number of their streams.
    pub stream_count: u64,
}
tag_struct!(FileDigest {
    1: file_count,
    2: generation_sum,
    3: byte_count,
    4: bounds_hash,
    5: stream_count,
});

/// Where the first snapshot of a search ends in one file of its [`FileDigest`].
#[derive(Clone, Copy)]
pub struct FileLength {
    pub generation: u64,
    /// `None` for an archive that was never read to its end.
    pub length: Option<u64>,
    /// No line before `length` was still being written.
    pub is_settled: bool,
}
tag_struct!(FileLength {
    1: generation,
    2: length,
    3: is_settled,
});

/// In increasing order of silence. None is permanent: a node that answers again is responsive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    #[default]
    Responsive,
    /// A revision does not wait for the node.
    Silent,
    /// The final revision does not wait for it either.
    Stalled,
}
tag_enum!(Liveness {
    1: Responsive,
    2: Silent,
    3: Stalled
});

#[derive(Clone, Default)]
pub struct Usage {
    /// The bytes that nodes received. A node may occur several times.
    pub received_bytes: Vec<(NodeIndex, u64)>,
    pub log_bytes_read: u64,
    pub index_bytes_read: u64,
    /// See [`insitu_model::store::Work::log_read_causes`]. A cause occurs once.
    pub log_read_causes: Vec<LogReadCause>,
}
tag_struct!(Usage {
    1: received_bytes,
    2: log_bytes_read,
    3: index_bytes_read,
    4: log_read_causes
});

impl Call {
    /// The round trips until the callee has this call and has answered, on a connection in TCP's slow start.
    pub fn count_round_trips(&self) -> u32 {
        const INITIAL_WINDOW_BYTES: usize = 14_000;
        let argument_bytes: usize = self
            .targets
            .iter()
            .map(|target| target.argument.len())
            .sum();
        let window_count = (self.task.parameters.len() + argument_bytes) / INITIAL_WINDOW_BYTES;
        1 + (window_count + 1).ilog2()
    }

    /// Whether it makes the callee the owner of a partition.
    pub fn is_for_owner(&self) -> bool {
        (self.delegation.as_ref()).is_some_and(|it| !it.pull_tokens.is_empty())
    }

    /// The same call for other `targets`.
    pub fn with_targets(&self, targets: Vec<Target>) -> Call {
        Call {
            number: self.number,
            mode: self.mode,
            task: self.task.clone(),
            targets,
            is_regional: false,
            delegation: self.delegation.clone(),
            urgency: self.urgency,
            delivery_key: None,
        }
    }
}

impl Update {
    pub fn from_lost(nodes: impl IntoIterator<Item = NodeIndex>, reason: GapReason) -> Update {
        Update {
            lost: nodes.into_iter().map(|node| (node, reason)).collect(),
            ..Update::default()
        }
    }

    pub fn from_returned(node: NodeIndex, failure: RouteFailure) -> Update {
        Update {
            returned: vec![(node, failure)],
            ..Update::default()
        }
    }

    pub fn from_liveness(node: NodeIndex, liveness: Liveness) -> Update {
        Update {
            liveness: vec![(node, liveness)],
            ..Update::default()
        }
    }

    pub fn from_slow(node: NodeIndex) -> Update {
        Update {
            slow: vec![node],
            ..Update::default()
        }
    }

    /// The targets that this update accounts for.
    pub fn list_finished_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        let answered = self.block.iter().flat_map(|block| &block.nodes);
        let lost = self.lost.iter().map(|loss| loss.0);
        let returned = self.returned.iter().map(|entry| entry.0);
        answered.copied().chain(lost).chain(returned)
    }
}

impl Block {
    /// About the memory that the block holds.
    pub fn get_size_bytes(&self) -> usize {
        let frame_bytes: usize = self.frames.iter().map(|frame| frame.bytes.len()).sum();
        frame_bytes + self.output.len() + size_of_val(&self.reports[..])
    }
}

impl Usage {
    pub fn add(&mut self, other: Usage) {
        self.received_bytes.extend(other.received_bytes);
        self.log_bytes_read += other.log_bytes_read;
        self.index_bytes_read += other.index_bytes_read;
        LogReadCause::merge(&mut self.log_read_causes, other.log_read_causes);
    }

    /// Leaves one entry per node in `received_bytes`.
    pub fn sum_received_bytes(&mut self) {
        self.received_bytes.sort_unstable();
        self.received_bytes.dedup_by(|next, first| {
            let is_same_node = next.0 == first.0;
            first.1 += if is_same_node { next.1 } else { 0 };
            is_same_node
        });
    }
}

impl Target {
    /// The whole range of `node`, for an operator without an argument.
    pub fn new(node: NodeIndex) -> Target {
        Target {
            node,
            frontier: None,
            argument: Bytes::new(),
            token: Token::default(),
        }
    }
}
