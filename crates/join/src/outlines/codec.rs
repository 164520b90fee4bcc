//! The format of a frame of outlines. All parts are in postcard's encoding.

use insitu_model::timeline::{LoggedDuration, RecoveryEvidence, SpanKey};
use insitu_query::pattern::StepMask;
use insitu_query::{Micros, Resolution};
use serde::{Deserialize, Serialize};

pub(super) const IS_ERROR: u8 = 1;
pub(super) const IS_LINKED: u8 = 2;
pub(super) const IS_FROM_PROXY: u8 = 4;
pub(super) const IS_UNPAIRED: u8 = 8;
pub(super) const IS_FROM_LINK_FIELD: u8 = 16;
pub(super) const SHOWS_PROGRESS: u8 = 32;
/// 0.4.0 neither sets nor reads it.
pub(super) const IS_ROOT: u8 = 64;
/// Like the last. Only a query for edges has it.
pub(super) const HAS_SERVER_ERROR_STATUS: u8 = 128;

/// If it has journal entries or access lines, [`SourceQueues`] follow it, which 0.4.0 ignores.
#[derive(Serialize, Deserialize)]
pub(super) struct PackedFrame<'a> {
    #[serde(borrow)]
    pub sources: Vec<PackedSource<'a>>,
    pub traces: Vec<PackedTrace<'a>>,
}

/// By source, the [`Resolution::get_queue_bits`] of its events, and above those their [`insitu_query::Dating`].
/// Their own resolutions lack both.
pub(super) type SourceQueues = Vec<u16>;
pub(super) const DATING_SHIFT: u32 = insitu_query::JournalQueue::BIT_COUNT;

/// One service in one file, and in one queue of a journal.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PackedSource<'a> {
    pub stream: u32,
    pub generation: u64,
    pub service: &'a str,
    pub path: &'a str,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PackedTrace<'a> {
    /// In the page.
    pub index: u32,
    /// One [`PackedEvent`] after another.
    #[serde(with = "serde_bytes")]
    pub events: &'a [u8],
}

/// Some fields are relative to the [`Previous`] event of the [`PackedTrace`].
#[derive(Serialize, Deserialize)]
pub(super) struct PackedEvent<'a> {
    /// An index into [`PackedFrame::sources`].
    pub source: u32,
    pub time_difference: Micros,
    pub position_difference: i64,
    pub resolution: Resolution,
    /// The span and its parent, unless they are the previous event's.
    pub spans: Option<[Option<[u8; 8]>; 2]>,
    pub duration: Option<LoggedDuration>,
    pub flags: u8,
    pub steps: StepMask,
    #[serde(borrow)]
    pub details: Option<EventDetails<'a>>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Previous {
    pub time: Micros,
    pub position: u64,
    pub spans: [Option<SpanKey>; 2],
}

/// An event's value of the field of `--by`, and then that of each filter on groups.
pub(super) type GroupValues<'a> = Vec<Option<&'a [u8]>>;

/// What few events have, or few queries need.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct EventDetails<'a> {
    /// Of the field of `--by`. In a query with filters on groups, it is [`GroupValues`].
    #[serde(borrow, with = "serde_bytes")]
    pub value: Option<&'a [u8]>,
    /// Without it, [`SHOWS_PROGRESS`] is unknown too.
    pub evidence: Option<RecoveryEvidence>,
    /// See [`insitu_model::timeline::list_named_spans`].
    pub named_spans: Vec<SpanKey>,
    /// The stated duration if its comma starts a fraction.
    pub other_duration: Option<Micros>,
}
