//! What memory is reserved for, and how much of the pool each purpose may take.

/// A kind of work. Work that waits for other work while it holds memory must have another purpose than that work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A zstd or xz decoder's window.
    Decoder,
    /// A read buffer for a frame of several MiB, and its parsed events.
    LongFrame,
    /// The groups, templates or samples that a scan's threads collect, and its tables of many traces' IDs.
    ScanAggregate,
    /// A read of all ID pairs of a window.
    LinkScan,
    /// A query's compiled regexes, while its store calls run. Those wait for the purposes above.
    Regex,
    /// What a join decodes beyond its plan, once its input has arrived.
    JoinExcess,
    /// A partition that is encoded for one pull, and what a pass has beyond its plan.
    Partition,
    /// A node's own aggregate, until it has been sent.
    AggregateReply,
    /// Encoded partitions that their owners have yet to pull, and very long lines until they are sent.
    Reply,
    /// The frames that a relay has yet to forward, and those beyond an owner's plan.
    Frame,
    /// The large replies that are on their way to this node.
    Transfer,
    /// The input of joins, timelines and pages of lines.
    Join,
    /// A coordinator's merged aggregate and its rows.
    Merge,
    /// The IDs and links that a node keeps to link its tuples.
    Links,
    /// The indexer's builds and merges.
    IndexBuild,
    /// What a running query keeps for a later round or revision, and could compute or request again.
    Retained,
    /// What a store and its snapshots keep for each log file. Nothing waits for it.
    FileState,
}

/// The part of the pool that a purpose may take.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub guaranteed_percent: u64,
    pub max_percent: u64,
    /// Bounds work that gains nothing from a higher limit.
    pub max_bytes: u64,
    /// The work can do without the memory, so it takes no guarantee of another purpose.
    pub is_optional: bool,
    /// How many reservations may be granted beyond the share because its holders have stalled.
    pub max_excess_count: usize,
}

impl Share {
    /// All of the pool.
    pub const WHOLE: Share = Share {
        guaranteed_percent: 0,
        max_percent: 100,
        max_bytes: u64::MAX,
        is_optional: false,
        max_excess_count: 0,
    };
}

impl Purpose {
    /// In the order in which waiters get released memory: first those that others wait for.
    pub const ALL: [Purpose; 17] = [
        Purpose::Decoder,
        Purpose::LongFrame,
        Purpose::ScanAggregate,
        Purpose::LinkScan,
        Purpose::Regex,
        Purpose::JoinExcess,
        Purpose::Partition,
        Purpose::AggregateReply,
        Purpose::Reply,
        Purpose::Frame,
        Purpose::Transfer,
        Purpose::Join,
        Purpose::Merge,
        Purpose::Links,
        Purpose::IndexBuild,
        Purpose::Retained,
        Purpose::FileState,
    ];

    pub(crate) fn get_share(self) -> Share {
        let (guaranteed_percent, max_percent, max_mebibytes) = match self {
            Purpose::Decoder => (0, 40, Some(64)),
            Purpose::LongFrame => (0, 60, Some(96)),
            Purpose::ScanAggregate => (0, 60, Some(96)),
            Purpose::LinkScan => (0, 30, Some(48)),
            Purpose::Regex => (0, 60, None),
            Purpose::JoinExcess => (0, 50, None),
            Purpose::Partition => (0, 60, None),
            Purpose::AggregateReply => (0, 20, None),
            Purpose::Reply => (10, 30, None),
            Purpose::Frame => (20, 50, None),
            Purpose::Transfer => (5, 10, None),
            Purpose::Join => (5, 60, None),
            Purpose::Merge => (0, 30, None),
            Purpose::Links => (0, 60, None),
            Purpose::IndexBuild => (0, 60, None),
            Purpose::Retained => (0, 30, None),
            // The largest join still fits beside it.
            Purpose::FileState => (0, 30, None),
        };
        Share {
            guaranteed_percent,
            max_percent,
            max_bytes: max_mebibytes.map_or(u64::MAX, |count: u64| count << 20),
            is_optional: self == Purpose::Retained,
            max_excess_count: match self {
                Purpose::Decoder => 1,
                Purpose::LongFrame | Purpose::Partition => usize::MAX,
                _ => 0,
            },
        }
    }
}
