//! What a query does, as data.

use insitu_model::aggregate::AggregateSpec;
use insitu_model::record::LineKey;
use insitu_model::request::SemiJoin;
use insitu_protocol::NodeIndex;
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use std::fmt;

/// What is decided before the first round. It is the same for every pass.
#[derive(Debug, PartialEq)]
pub(super) struct Plan {
    pub stage: Stage,
    /// By node.
    pub scopes: Vec<NodeScope>,
    pub has_revisions: bool,
    /// It is a pattern query whose window healthy nodes scan in several slices.
    pub has_long_window: bool,
}

/// The rounds of one pass.
#[derive(Debug, PartialEq)]
pub(super) enum Stage {
    SearchLines {
        context: u32,
    },
    ReadContext {
        key: LineKey,
        context: u32,
    },
    AggregateLines {
        aggregate: AggregateSpec,
    },
    MatchTraces {
        aggregate: Option<AggregateSpec>,
    },
    ListTemplates {
        new_since: Option<Micros>,
        includes_possible: bool,
    },
    CompareEvents {
        sample_size: u32,
    },
    CompareTraces {
        sample_size: u32,
    },
    BuildGraph,
    LookUpTrace {
        trace_id: String,
    },
    ReportStatus,
    ListQueries {
        cancelled_id: Option<u64>,
    },
}

/// What a node can contribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NodeScope {
    Searched,
    /// Every step rules it out, so its gaps affect neither the count nor certainty.
    TimelinesOnly,
    /// Its labels rule it out. It is still asked, since a line's own field overrides a label.
    ExcludedUnlessMatched,
    /// It is not asked.
    Excluded,
    /// `--nodes` leaves it out, so it is not asked although timelines may have lines there.
    Deselected {
        may_have_tuples: bool,
    },
}

#[derive(Debug, PartialEq)]
pub(super) struct SemiJoinPlan {
    pub kind: SemiJoin,
    /// A sorted set with more false positives takes fewer bytes together with the tuples that pass it.
    pub is_coarse: bool,
    /// The steps whose trace IDs make the filter.
    pub source_steps: StepMask,
    /// The nodes that have yet to send tuples of those steps.
    pub sources: Vec<NodeIndex>,
    /// The nodes that get the filter.
    pub targets: Vec<NodeIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shuffle {
    pub owner_count: u32,
    /// The hash ranges that are joined one after another, each by all owners.
    pub pass_count: u32,
}

/// What a pass has decided from its counts. `--explain` prints these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Decision {
    /// The other decisions are for the end of the window alone.
    NewestRange,
    Count {
        tuple_count: u64,
        node_count: usize,
    },
    NoJoin,
    /// The tuples of `node_count` nodes have IDs other than the key. Without `shuffle`, the coordinator links them.
    Link {
        id_count: u64,
        node_count: usize,
        shuffle: Option<Shuffle>,
    },
    /// Of `id_count` such IDs, only those in the traces of a rare step's `source_count` tuples are linked.
    LinkFromSource {
        id_count: u64,
        source_count: u64,
    },
    SemiJoin {
        kind: SemiJoin,
        filter_bytes: usize,
        node_count: usize,
        remaining_count: u64,
    },
    /// `None` makes the coordinator the only owner.
    Join(Option<Shuffle>),
    /// The senders of that join send most tuples of some steps without their times, and first with only `prefix_bits` of
    /// each fingerprint unless that is 0.
    PresenceSets {
        prefix_bits: u8,
    },
    /// All events of this many traces are read, without their text.
    Outlines {
        trace_count: usize,
    },
}

impl Stage {
    /// The text of `--explain` after a pass that made `decisions`.
    pub fn describe(&self, decisions: &[Decision]) -> String {
        match self {
            Stage::SearchLines { .. } => {
                "nodes count matches and send their newest keys; only those lines are read".into()
            }
            Stage::AggregateLines { .. } => {
                "each node aggregates its events, and relays merge the groups".into()
            }
            Stage::ListTemplates { .. } => {
                "each node counts its templates, relays merge them, and only the examples are read"
                    .into()
            }
            Stage::CompareEvents { .. } => {
                "nodes count each side, and send the field values of a hash sample of it".into()
            }
            Stage::LookUpTrace { .. } => "every node looks the trace's fingerprint up".into(),
            _ => Vec::from_iter(decisions.iter().map(Decision::to_string)).join("; "),
        }
    }
}

impl fmt::Display for Decision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Decision::Count {
                tuple_count,
                node_count,
            } => write!(formatter, "{tuple_count} tuples on {node_count} nodes"),
            Decision::NewestRange => write!(formatter, "the newest range first"),
            Decision::PresenceSets { prefix_bits } => {
                write!(formatter, "steps that only have to exist travel as sets")?;
                match prefix_bits {
                    0 => Ok(()),
                    _ => write!(formatter, " of {prefix_bits}-bit prefixes"),
                }
            }
            Decision::Outlines { trace_count } => {
                write!(formatter, "the spans of {trace_count} traces are read")
            }
            Decision::NoJoin => write!(formatter, "a required step has none, so there is no join"),
            Decision::LinkFromSource {
                id_count,
                source_count,
            } => write!(
                formatter,
                "of {id_count} IDs, those in the traces of {source_count} tuples are linked"
            ),
            Decision::Link {
                id_count,
                node_count,
                shuffle,
            } => {
                write!(
                    formatter,
                    "{id_count} IDs of {node_count} nodes are linked on "
                )?;
                match shuffle {
                    Some(shuffle) => write!(formatter, "{} owners", shuffle.owner_count),
                    None => write!(formatter, "the coordinator"),
                }
            }
            Decision::SemiJoin {
                kind,
                filter_bytes,
                node_count,
                remaining_count,
            } => {
                let kind = match kind {
                    SemiJoin::Bloom => "Bloom filter",
                    SemiJoin::SortedSet | SemiJoin::Off => "sorted ID set",
                };
                write!(
                    formatter,
                    "semi-join: a {kind} of {filter_bytes} bytes to {node_count} nodes leaves {remaining_count}"
                )
            }
            Decision::Join(None) => write!(formatter, "one owner, the coordinator"),
            Decision::Join(Some(Shuffle {
                owner_count,
                pass_count,
            })) => {
                write!(
                    formatter,
                    "hash partitions on {owner_count} owners, passes: {pass_count}"
                )
            }
        }
    }
}
