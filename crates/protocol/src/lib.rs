//! What clients and agents share: the messages with their encoding, and the primitives that both ends of a channel need.
//!
//! | Module | Job |
//! | --- | --- |
//! | `messages`, `call`, `gossip`, `log_record`, `sharing` | The messages. `docs/internals/protocol.md` describes their order |
//! | [`registry`] | The requests about a fleet's roster |
//! | [`codec`], `schema`, `frames`, `wire` | Their encoding, and that of other crates' types |
//! | `features` | The feature levels of mixed fleets |
//! | [`statement`] | A parsed request |
//! | [`timelines`] | The frames that carry a trace's lines |
//! | [`delivery`] | Their way from a relay directly to the client |
//! | [`runtime`], [`engine_threads`] | The clock, randomness and threads |
//! | [`watch`], [`race`], [`timeouts`] | Polling, hedging, and the table of timeouts |

mod call;
pub mod codec;
mod compression;
pub mod coverage;
pub mod delivery;
pub mod description;
pub mod engine_threads;
mod features;
mod frames;
mod gossip;
mod inventory;
mod log_record;
mod messages;
pub mod race;
pub mod registry;
pub mod runtime;
mod schema;
mod sharing;
pub mod statement;
pub mod timelines;
pub mod timeouts;
pub mod watch;
mod wire;

pub use call::{
    Block, Call, CallMode, Delegation, FileDigest, FileLength, LeafReport, Liveness, QueryAge,
    RouteFailure, Target, Task, Update, Urgency, Usage,
};
pub use codec::{Value, decode, encode};
pub use features::{
    BASE_LEVEL, BUNDLE_LEVEL, CALLS_LEVEL, CANDIDATE_LEVEL, LATE_LINES_LEVEL, LEASE_LEVEL,
    describe_outdated_agent, get_required_level,
};
pub use features::{FEATURE_LEVEL, FeatureLevel, QUERY_AGE_LEVEL};
pub use frames::{Frame, FrameHeader, FrameKind, MAX_TEXT_FRAME_BYTES};
pub use gossip::Gossip;
pub use inventory::{InventoryVersion, get_region_label};
pub use log_record::{LogRecord, LogRecordReply, LogRecordUpdate, RecordedFile};
pub use messages::*;
pub use sharing::{FileOwner, FileReport, FileSharing};
pub use wire::{Wire, WireError, WireReader, WireWriter};
