//! The messages between clients and agents. `docs/protocol.md` describes their order.

mod reply;
mod task;
mod trace_lines;
mod wire;

pub(crate) use reply::{Batch, CompactKey, NodeKeys, NodeTuples, Output, Reply, TraceSize};
pub(crate) use task::{FetchMode, JoinTask, KeyPage, Partition, SemiJoinFilter, Task};
pub(crate) use trace_lines::{TraceLines, split_leading_parts};
pub(crate) use wire::{Wire, WireError, WireReader, WireWriter, decode, encode};

use crate::membership::{Gossip, InventoryVersion};
use bytes::Bytes;
use insitu_join::ClockOffset;
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{Line, LineKey, Progress, Record};
use insitu_model::request::Request;
use insitu_query::Micros;
use serde::{Deserialize, Serialize};

/// A node's index in the inventory.
pub(crate) type NodeIndex = u32;

/// The first message of every channel.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hello {
    /// From a user. `silent_coordinators` are the agents that the client has already waited for.
    Query {
        signed_query: Bytes,
        silent_coordinators: Vec<(String, Micros)>,
        /// `None` if the client has only addresses.
        inventory: Option<InventoryVersion>,
    },
    Open(Box<Open>),
    /// [`Ping`] and [`Pong`] follow in turn.
    Pings,
}

/// What a user signs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Query {
    /// Random, and new for each coordinator that the client tries.
    pub id: u64,
    pub request: Request,
    pub resume: Option<Box<Resume>>,
}

/// Continues a result whose first records came from another coordinator.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Resume {
    pub cursor: Cursor,
    pub returned_count: u64,
    /// When the client started the query.
    pub started: Micros,
    /// The nodes that the earlier records lack, which stay missing.
    pub lost: Vec<Loss>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub node: NodeIndex,
    pub reason: GapReason,
    /// `None` if the node contributed nothing.
    pub round: Option<Round>,
}

/// The sort key of the last record that the user has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cursor {
    Line(LineKey),
    Trace {
        match_time: Micros,
        trace_id: String,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToClient {
    Heartbeat,
    Progress(Progress),
    /// The nodes that are lost so far. It precedes the records that lack them.
    Lost(Vec<Loss>),
    /// Some of the events of the trace that follows.
    Events(Vec<Line>),
    Records(Vec<Record>),
    Error(String),
    /// The first message, if the client has an older inventory.
    Inventory(Bytes),
    /// The first message, if the client has a newer inventory.
    NeedInventory,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FromClient {
    Poll(Poll),
    Interrupt,
    Inventory(Bytes),
}

/// Attaches a channel to the callee's session of a query, and makes the first call.
#[derive(Serialize, Deserialize)]
pub(crate) struct Open {
    pub query_id: u64,
    /// The receiver only copies messages to and from this node.
    pub forward_to: Option<NodeIndex>,
    /// Present in the first round, which alone may create a session.
    pub start: Option<Start>,
    pub call: Call,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Start {
    pub signed_query: Bytes,
    pub parameters: Parameters,
    /// The sender's clock minus the coordinator's.
    pub clock_offset: Option<ClockOffset>,
}

/// What the coordinator fixes for all nodes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Parameters {
    pub coordinator: NodeIndex,
    pub inventory: InventoryVersion,
    pub node_count: u32,
    pub started: Micros,
    /// The number of queries that the user had running when this one started.
    pub user_share: u32,
    pub stall_timeout: Micros,
}

/// Asks the callee to have `targets` run `task`, and to merge their replies.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    /// Counts the query's calls from 0. A hedged call repeats the number.
    pub number: u32,
    pub task: Task,
    /// In increasing order.
    pub targets: Vec<NodeIndex>,
    /// How long callers have already waited for these nodes.
    pub silences: Vec<(NodeIndex, Micros)>,
    /// The query has already waited for a silent node. To bound its total time, hedges then start sooner, and
    /// each leaf's stall timeout is one hedge delay shorter.
    pub is_delayed: bool,
}

impl Call {
    /// The share of this call for `targets`, which are in increasing order.
    pub fn restrict(&self, targets: Vec<NodeIndex>) -> Call {
        self.replace_task(self.task.restrict(&targets), targets)
    }

    pub fn replace_task(&self, task: Task, targets: Vec<NodeIndex>) -> Call {
        Call {
            task,
            targets,
            silences: self.silences.clone(),
            ..*self
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToCallee {
    Call(Call),
    Poll(Poll),
    /// Asks for the reply to the current call now, with the unfinished nodes as lost.
    Stop,
    Inventory(Bytes),
    /// The query is over. `stalled` are the nodes that reached the stall timeout.
    End {
        stalled: Vec<NodeIndex>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToCaller {
    Heartbeat {
        pending: Pending,
        /// The nodes below the callee that do not answer their polls.
        silences: Vec<(NodeIndex, Micros)>,
    },
    NeedInventory,
    /// The next frame is a tuple batch of this node, and belongs to the reply that follows.
    Batch(NodeIndex),
    /// Some of the trace lines of the reply that follows.
    TraceLines(TraceLines),
    Reply(Box<Reply>),
    /// The callee cannot take its role.
    Refusal(GapReason),
}

/// Asks for a heartbeat. None is sent unasked, so a node that cannot receive is silent too.
#[derive(Serialize, Deserialize)]
pub(crate) struct Poll {
    /// How long ago the sender last heard from the receiver, whose network then worked in both directions.
    /// `None` until it has.
    pub silence: Option<Micros>,
}

/// The nodes that a call still waits for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub node_count: u32,
    /// The first few of them.
    pub nodes: Vec<NodeIndex>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ping {
    pub gossip: Gossip,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pong {
    pub time: Micros,
    pub gossip: Gossip,
}

/// The entry point of the fuzz target. A message that decodes must encode and decode again.
#[cfg(fuzzing)]
pub fn decode_every_message(bytes: &[u8]) {
    fn check<T: Serialize + serde::de::DeserializeOwned>(bytes: &[u8]) {
        if let Ok(message) = decode::<T>(bytes) {
            assert!(decode::<T>(&encode(&message)).is_ok());
        }
    }
    check::<Hello>(bytes);
    check::<Query>(bytes);
    check::<ToClient>(bytes);
    check::<ToCallee>(bytes);
    check::<ToCaller>(bytes);
    check::<Ping>(bytes);
    check::<Pong>(bytes);
}
