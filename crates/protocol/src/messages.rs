//! The messages between clients and agents. `docs/internals/protocol.md` describes their order.

use crate::coverage::CompactCoverage;
use crate::delivery::RelayOffer;
use crate::timelines::TimelinePage;
use crate::{
    Call, FeatureLevel, FileDigest, FileLength, FileOwner, FileSharing, Frame, FrameHeader, Gossip,
    InventoryVersion, Update, tag_enum, tag_struct,
};
use bytes::Bytes;
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_model::coverage::{Gap, GapReason, Round};
use insitu_model::record::{LineKey, Progress, Record, Summary};
use insitu_model::request::Request;
use insitu_query::Micros;
use std::collections::BTreeMap;

/// A node's index in the inventory.
pub type NodeIndex = u32;

/// The first message of every channel.
pub enum Hello {
    /// From a user.
    Query {
        signed_query: Bytes,
        hedge: ClientHedge,
        /// `None` if the client has only addresses.
        inventory: Option<InventoryVersion>,
        /// The bytes of a [`insitu_trust::QuerySecret`], which no other node gets.
        secret: Bytes,
    },
    Open(Box<Open>),
    /// [`Ping`] and [`Pong`] follow in turn.
    Pings,
    /// A [`ToCaller::Heartbeat`] follows once the receiver, or the node that it forwards to, has answered.
    RouteCheck {
        forward_to: Option<NodeIndex>,
        /// If there are any, a [`ToCaller::Reached`] follows instead for each that answers the receiver.
        nodes: Vec<NodeIndex>,
        /// A receiver without a session of this query answers with a [`ToCaller::Refusal`]. Release 0.4.0 ignores it.
        query_id: Option<u64>,
        /// The receiver coordinates this query, and another waits for its memory on the sender. Release 0.4.0 ignores it.
        blocking_query_id: Option<u64>,
    },
    /// A [`crate::registry::RegistryRequest`].
    Registry(Bytes),
    /// [`ToCallee::Poll`] and [`ToCaller::Heartbeat`] follow in turn, and stand for those of all the sender's calls.
    Lease,
    /// From a user, to a relay of a [`RelayOffer`]. Each [`crate::delivery::Delivery`] of that query follows.
    Subscription {
        key: u64,
    },
}
tag_enum!(Hello {
    1: Query {
        1: signed_query,
        2: hedge,
        3: inventory,
        4: secret
    },
    2: Open(value),
    3: Pings,
    4: RouteCheck {
        1: forward_to,
        2: nodes,
        3: query_id,
        4: blocking_query_id
    },
    5: Registry(value),
    20: Lease,
    21: Subscription { 1: key },
});

/// What a client has waited for before it turned to this coordinator.
#[derive(Default)]
pub struct ClientHedge {
    pub silent_coordinators: Vec<String>,
    /// The time since the query started.
    pub elapsed: Micros,
    /// The client has another coordinator to turn to after [`ToClient::Saturated`].
    pub may_decline: bool,
    /// The client starts the query again after [`ToClient::RosterChanged`].
    pub may_repeat: bool,
    /// The client reads [`ToClient::Summary`].
    pub accepts_compact_coverage: bool,
    /// The client reads [`ToClient::Relays`].
    pub accepts_relays: bool,
}
tag_struct!(ClientHedge {
    1: silent_coordinators,
    2: elapsed,
    3: may_decline,
    4: may_repeat,
    5: accepts_compact_coverage,
    6: accepts_relays,
});

/// What a user signs.
#[derive(Clone)]
pub struct Query {
    /// Random, and new for each coordinator that the client tries.
    pub id: u64,
    pub request: Request,
    pub resume: Option<Box<Resume>>,
    /// The client works it out, since an older agent does not see the options that need a newer one.
    pub required_level: FeatureLevel,
    /// The name of the node that the user sends it to.
    pub coordinator: String,
    /// The public key of the query's permits.
    pub permit_key: Bytes,
    pub sharing: FileSharing,
    /// Always true. A client before 0.3.0, which agents refuse, does not send it.
    pub checks_lines: bool,
    /// The client decodes runs of lines in text frames, which 0.3.0 does not. Only clients decode those frames.
    pub reads_line_runs: bool,
    /// The same for columns of lines, which 0.4.0 does not decode.
    pub reads_line_columns: bool,
}
tag_struct!(Query {
    1: id,
    2: request,
    3: resume,
    4: required_level,
    5: coordinator,
    6: permit_key,
    7: sharing,
    8: checks_lines,
    40: reads_line_runs,
    41: reads_line_columns,
});

/// Continues a result whose first records came from another coordinator.
#[derive(Clone)]
pub struct Resume {
    pub cursor: ResumeCursor,
    pub returned_count: u64,
    /// When the client started the query, on its own clock.
    pub started: Micros,
    /// What the earlier records lack, which stays missing.
    pub lost: Losses,
    /// Only a search with context has it.
    pub returned_matches: Option<MatchRange>,
}
tag_struct!(Resume {
    1: cursor,
    2: returned_count,
    3: started,
    4: lost,
    6: returned_matches,
});

impl Resume {
    pub const UNCHECKED_REASON: &str =
        "the query was resumed, and some node cannot check that no log was lost meanwhile";
}

/// The first and the last match that the user has.
#[derive(Clone)]
pub struct MatchRange {
    pub newest: LineKey,
    pub oldest: LineKey,
}
tag_struct!(MatchRange {
    1: newest,
    2: oldest
});

/// What the records of a coordinator and of its predecessors lack, and what reveals further losses to a successor.
#[derive(Clone, Default, PartialEq)]
pub struct Losses {
    pub nodes: Vec<Loss>,
    /// Of the coordinator's inventory. The records also lack the nodes that a newer one adds.
    pub node_count: u32,
    /// The gaps that are not the loss of a whole node.
    pub gaps: Vec<(NodeIndex, Gap)>,
    /// Why the result is truncated.
    pub truncation: Option<String>,
    /// Of the first coordinator's snapshots.
    pub file_digests: BTreeMap<NodeIndex, FileDigest>,
    /// The first coordinator's `count.total`.
    pub first_total: u64,
    /// That of this coordinator, which `cancel` names.
    pub query_id: u64,
    /// The first coordinator's [`Parameters::started`].
    pub first_started: Option<Micros>,
    /// Of the coordinator's inventory.
    pub serial: u64,
}
tag_struct!(Losses {
    1: nodes,
    2: node_count,
    3: gaps,
    4: truncation,
    5: file_digests,
    6: first_total,
    7: query_id,
    8: first_started,
    9: serial,
});

#[derive(Clone, Copy, PartialEq)]
pub struct Loss {
    pub node: NodeIndex,
    pub reason: GapReason,
    /// `None` if the node contributed nothing.
    pub round: Option<Round>,
}
tag_struct!(Loss {
    1: node,
    2: reason,
    3: round
});

/// The sort key of the last record that the user has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ResumeCursor {
    Line(LineKey),
    Trace {
        /// Its [rank](insitu_join::Winner::get_rank).
        match_time: Micros,
        trace_id: String,
    },
}
tag_enum!(ResumeCursor {
    1: Line(value),
    2: Trace {
        1: match_time,
        2: trace_id
    }
});

pub enum ToClient {
    Heartbeat,
    Progress(Progress),
    /// What is lost so far. It precedes the records that lack it.
    Lost(Losses),
    /// The next frame holds lines, which a later [`ToClient::Timelines`] refers to by the number of their `group`.
    Frame {
        header: FrameHeader,
        group: u32,
    },
    /// The client builds these traces' records from the lines.
    Timelines(Box<TimelinePage>),
    Records(Vec<Record>),
    Error(String),
    /// The first message, if the client has an older inventory.
    Inventory(Bytes),
    /// The first message, if the client has a newer inventory.
    NeedInventory,
    /// Like [`ToClient::Error`], if a coordinator of a newer release may accept the query.
    Outdated(String),
    /// In a resumed query, the fingerprints of matches that are not behind the cursor, apart from recent ones that lie
    /// wholly ahead of it. The user should have them.
    PrecedingMatches(Vec<[u8; 8]>),
    /// The client should turn to another coordinator, which would answer sooner or reach more nodes. No record of a new
    /// revision precedes it.
    Saturated,
    /// Several nodes read one file, or one has found an edit after its count. The client must
    /// start the query again with these [`FileSharing::owners`].
    FileOwners(Vec<FileOwner>),
    /// Before the first records of a search, the [`LeafReport::file_lengths`] by node name.
    FileLengths(Vec<(String, Vec<FileLength>)>),
    /// In a resumed search, some of the matches that are not behind the cursor, of the nodes that may have restarted.
    PrecedingLines(Vec<LineKey>),
    /// In place of any result: the registrars have not confirmed the query's roster. The client must start it again.
    RosterChanged,
    /// In place of [`ToClient::Records`] with only `summary`, whose coverage then lacks its `nodes`.
    Summary {
        summary: Box<Summary>,
        nodes: CompactCoverage,
    },
    /// The nodes that will probably relay the query's lines, and to which the client may subscribe.
    Relays(RelayOffer),
}
tag_enum!(ToClient {
    1: Heartbeat,
    2: Progress(value),
    3: Lost(value),
    4: Frame {
        1: header,
        2: group
    },
    5: Timelines(value),
    6: Records(value),
    7: Error(value),
    8: Inventory(value),
    9: NeedInventory,
    10: Outdated(value),
    11: PrecedingMatches(value),
    12: Saturated,
    13: FileOwners(value),
    14: FileLengths(value),
    15: PrecedingLines(value),
    20: RosterChanged,
    21: Summary {
        1: summary,
        2: nodes
    },
    22: Relays(value),
});

/// What a coordinator queues for its client.
pub enum Outgoing {
    Message(ToClient),
    /// Each is sent after a [`ToClient::Frame`].
    Lines {
        group: u32,
        frames: Vec<Frame>,
    },
}

pub enum FromClient {
    /// See [`ToCallee::Poll`].
    Poll,
    Interrupt,
    Inventory(Bytes),
}
tag_enum!(FromClient {
    1: Poll,
    2: Interrupt,
    3: Inventory(value)
});

/// Attaches a channel to the callee's session of a query, and makes the first call.
pub struct Open {
    pub query_id: u64,
    /// The receiver only copies messages to and from this node.
    pub forward_to: Option<NodeIndex>,
    /// Present in the first round, which alone may create a session.
    pub start: Option<Start>,
    pub call: Call,
    /// Set by the node that copies the messages, so that the callee does not take it for the caller.
    pub is_forwarded: bool,
    /// Always true. An agent before 0.3.0, which its callees refuse, does not send it.
    pub accepts_offers: bool,
}
tag_struct!(Open {
    1: query_id,
    2: forward_to,
    3: start,
    4: call,
    5: is_forwarded,
    6: accepts_offers
});

#[derive(Clone)]
pub struct Start {
    pub signed_query: Bytes,
    pub parameters: Parameters,
    /// The sender's clock minus the coordinator's.
    pub clock_offset: Option<ClockOffset>,
    /// When the query started, on the sender's monotonic clock. `None` if some node on the route has not measured its caller's.
    pub start_uptime: Option<Uptime>,
    /// The time on that clock by which the query had certainly started. A sender with it answers [`ToCaller::NeedAge`].
    pub latest_start: Option<Micros>,
    /// That of the sender's clock, when it computed `clock_offset`.
    pub clock_movement: Option<ClockMovement>,
    /// When and how far the coordinator's clock was slewed, or stepped by too little to be removed from `clock_offset`.
    pub reference_changes: Vec<OffsetPeriod>,
}
tag_struct!(Start {
    1: signed_query,
    2: parameters,
    3: clock_offset,
    4: start_uptime,
    5: latest_start,
    6: clock_movement,
    7: reference_changes
});

/// By how much one process has seen its wall clock stepped and slewed in all, in each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClockMovement {
    /// See [`Gossip::instance_id`].
    pub instance_id: u64,
    pub forward: Micros,
    pub backward: Micros,
}
tag_struct!(ClockMovement {
    1: instance_id,
    2: forward,
    3: backward
});

impl ClockMovement {
    pub fn get_total(self) -> Micros {
        self.forward.saturating_add(self.backward)
    }

    /// The movement since `earlier`. `None` if that is of another process.
    pub fn subtract(self, earlier: ClockMovement) -> Option<ClockMovement> {
        (self.instance_id == earlier.instance_id).then(|| ClockMovement {
            instance_id: self.instance_id,
            forward: self.forward.saturating_sub(earlier.forward).max(0),
            backward: self.backward.saturating_sub(earlier.backward).max(0),
        })
    }
}

/// A time on the monotonic clock of one process, which no step of its system clock moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uptime {
    /// See [`Gossip::instance_id`].
    pub instance_id: u64,
    pub time: Micros,
}
tag_struct!(Uptime {
    1: instance_id,
    2: time
});

/// What the coordinator fixes for all nodes.
#[derive(Clone, Copy)]
pub struct Parameters {
    pub coordinator: NodeIndex,
    pub inventory: InventoryVersion,
    pub node_count: u32,
    pub started: Micros,
    /// The number of queries that the user had running when this one started.
    pub user_share: u32,
    pub stall_timeout: Micros,
    /// See [`ClientHedge::elapsed`].
    pub client_elapsed: Micros,
    /// Set if the query is resumed and judges absences as of this time, so that nodes may read their first snapshots.
    pub first_started: Option<Micros>,
    /// A node leaves out its [`insitu_model::late_lines::LateLines`], and reports its [`crate::QueryAge`].
    pub excludes_late_lines: bool,
    /// The coordinator knows the step of undecided IDs, so a node may send that in place of a gap.
    pub accepts_candidates: bool,
    /// No majority of the registrars has confirmed `inventory`.
    pub is_unconfirmed: bool,
}
tag_struct!(Parameters {
    1: coordinator,
    2: inventory,
    3: node_count,
    4: started,
    5: user_share,
    6: stall_timeout,
    7: client_elapsed,
    8: first_started,
    9: excludes_late_lines,
    10: accepts_candidates,
    20: is_unconfirmed,
});

impl Parameters {
    /// When the query's first coordinator started it.
    pub fn get_first_start(&self) -> Micros {
        self.first_started.unwrap_or(self.started)
    }
}

pub enum ToCallee {
    /// The next call on this link, after the last one has accounted for all its targets.
    Call(Call),
    /// Asks for a heartbeat. None is sent unasked, so a node that cannot receive is silent too. A poll follows only
    /// an answer to the last one, so it also tells the receiver that its network works in both directions.
    Poll,
    Inventory(Bytes),
    End(End),
    /// The caller has memory for the update of the last [`ToCaller::Offer`].
    Accept,
    /// Answers [`ToCaller::NeedAge`]: at least this time has passed since the query's start.
    Age(Micros),
}
tag_enum!(ToCallee {
    1: Call(value),
    2: Poll,
    3: Inventory(value),
    4: End(value),
    5: Accept,
    6: Age(value)
});

/// Ends a query, with what its coordinator has learned about the nodes.
#[derive(Clone, Default)]
pub struct End {
    /// The nodes that reached the stall timeout.
    pub stalled: Vec<NodeIndex>,
    /// The nodes that stalled in an earlier query or paused in this one, and then answered.
    pub recovered: Vec<NodeIndex>,
    /// Like `stalled`, for nodes that an earlier end has named to all. Only their peers are told again.
    pub still_stalled: Vec<NodeIndex>,
}
tag_struct!(End {
    1: stalled,
    2: recovered,
    3: still_stalled
});

pub enum ToCaller {
    Heartbeat,
    NeedInventory,
    /// The next frame belongs to the block of the next update that has one.
    Frame(FrameHeader),
    Update(Box<Update>),
    /// The callee cannot take its role.
    Refusal(GapReason),
    /// An update with an output of this many bytes waits for [`ToCallee::Accept`].
    Offer(u64),
    /// Answers a [`Hello::RouteCheck`].
    Reached(NodeIndex),
    /// Like [`ToCaller::NeedInventory`], for the changes of a roster after this serial number.
    NeedUpdate(u64),
    /// The query seems to have reached the callee late. Only for a caller that has sent [`Start::latest_start`].
    NeedAge,
}
tag_enum!(ToCaller {
    1: Heartbeat,
    2: NeedInventory,
    3: Frame(value),
    4: Update(value),
    5: Refusal(value),
    6: Offer(value),
    7: NeedUpdate(value),
    8: Reached(value),
    9: NeedAge,
});

pub struct Ping {
    pub gossip: Gossip,
}
tag_struct!(Ping { 1: gossip });

pub struct Pong {
    pub time: Micros,
    /// Of the sender's logs.
    pub services: Vec<String>,
    pub gossip: Gossip,
    /// The average of the sender's [`crate::runtime::Runtime::get_host_load`] at its last pongs.
    pub host_load: u32,
    pub uptime: Option<Uptime>,
    pub clock_movement: Option<ClockMovement>,
    /// The sender answers a [`Hello::Lease`].
    pub accepts_leases: bool,
}
tag_struct!(Pong {
    1: time,
    2: services,
    3: gossip,
    4: host_load,
    5: uptime,
    6: clock_movement,
    20: accepts_leases
});
