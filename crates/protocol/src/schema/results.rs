//! The tags of records and their coverage.

use crate::{tag_enum, tag_struct};
use insitu_model::coverage::{
    Coverage, DeletedContent, Gap, GapReason, NodeCoverage, NodeStatus, Round,
};
use insitu_model::record::{
    Certainty, ClockCorrection, ClockPeriod, Count, Estimate, EventId, Line, LineContent, LineIds,
    LineKey, ListedFile, LogReadCause, NodeHealth, NodeReport, OwnedAlternative, OwnedReading,
    ParseDetails, ParseResult, Part, Placement, Plan, Progress, Record, ResultClocks, RoundStats,
    RunningQuery, SavedClock, Span, Stats, Status, Summary, Trace,
};
use insitu_model::store::{SnapshotReport, StoreStatus};
use insitu_model::timeline::{LoggedDuration, RecoveryEvidence};
use insitu_query::Level;

tag_enum!(Record {
    1: Line(value),
    2: Trace(value),
    3: Row(value),
    4: Node(value),
    5: Query(value),
    6: Progress(value),
    7: Summary(value),
    8: Template(value),
    9: Difference(value),
    10: Edge(value),
});
tag_struct!(EventId {
    1: generation,
    2: offset
});
tag_struct!(LineKey {
    1: time,
    2: node,
    3: id
});
tag_struct!(Line {
    1: key,
    2: stream,
    3: position,
    4: resolution,
    5: level,
    6: content,
    7: parts,
    8: is_unterminated,
    9: is_last_in_file,
    10: steps,
    11: is_matched,
    12: is_context,
    13: duration,
    14: placement,
    15: ids,
    16: columns,
    17: parse,
});
tag_struct!(ParseResult {
    1: is_known,
    2: has_lone_request_id,
    3: details,
});
tag_struct!(ParseDetails {
    1: request_id,
    2: more_trace_ids,
    3: alternatives,
});
tag_struct!(OwnedAlternative {
    1: reading,
    2: setting,
});
tag_enum!(OwnedReading {
    1: Ids {
        1: trace_id,
        2: request_id
    },
    2: Level(level),
    3: Service(service)
});
tag_struct!(LineIds {
    1: trace,
    2: others,
    3: is_unpaired,
    4: is_from_link_field,
    5: may_be_shared,
    6: shared_with,
});
tag_struct!(Placement {
    1: span,
    2: offset,
    3: is_first_error,
    4: may_be_first_error,
    5: has_undecided_parent,
});
tag_struct!(RecoveryEvidence {
    1: is_retry,
    2: is_fallback,
    3: is_success,
    4: operation,
});
tag_struct!(Part {
    1: path,
    2: offset,
    3: length
});
tag_enum!(Certainty {
    1: Possible,
    2: Certain
});
tag_struct!(Trace {
    1: trace_id,
    2: certainty,
    3: reason,
    4: match_time,
    5: is_truncated,
    6: is_whole,
    7: spans,
    8: events;
    clocks
});
tag_struct!(Span {
    1: span_id,
    2: parent_span_id,
    3: service,
    4: node,
    5: depth,
    6: start,
    7: end,
    8: is_inferred,
    9: offset,
    10: duration,
    11: correction,
});
tag_enum!(ClockCorrection {
    1: Measured,
    2: Inferred
});
tag_struct!(NodeReport { 1: node, 2: health });
tag_struct!(NodeHealth {
    1: version,
    2: inventory_serial,
    3: certificate_expiry,
    4: clock_offset,
    5: store,
    6: renews_certificate,
});
tag_struct!(RunningQuery {
    1: query_id,
    2: user,
    3: coordinator,
    4: started,
    5: text
});
tag_struct!(Progress {
    1: round,
    2: finished_node_count,
    3: node_count,
    4: waiting_for,
    5: notices
});
tag_struct!(Summary {
    1: revision,
    2: is_final,
    3: status,
    4: reason,
    5: retry_after_ms,
    6: count,
    7: returned,
    8: notices,
    9: step_counts,
    10: first_seen,
    11: coverage,
    12: stats,
    13: plan,
    14: groups,
    15: files,
    16: clocks
});
tag_struct!(ResultClocks {
    1: skew,
    2: reference,
    3: offsets
});
tag_struct!(SavedClock {
    1: periods,
    2: runs,
    3: slews
});
tag_struct!(ClockPeriod {
    1: low,
    2: high,
    3: window
});
tag_struct!(ListedFile {
    1: generation,
    2: identity,
    3: length,
    4: window,
    5: has_matches,
    6: path_hash
});
tag_enum!(Status {
    1: Complete,
    2: Partial,
    3: Truncated,
    4: Refused
});
tag_struct!(Count {
    1: total,
    2: certain,
    3: possible,
    4: exact,
    5: estimate
});
tag_struct!(Estimate {
    1: value,
    2: low,
    3: high
});
tag_struct!(Stats {
    1: elapsed_ms,
    2: network_bytes,
    3: coordinator_bytes,
    4: max_node_bytes,
    5: log_bytes_read,
    6: index_bytes_read,
});
tag_struct!(Plan {
    1: description,
    2: rounds,
    3: log_read_causes
});
tag_struct!(LogReadCause { 1: cause, 2: bytes });
tag_struct!(RoundStats {
    1: round,
    2: stats,
    3: last_node
});
tag_struct!(LineContent { 1: 0 });
tag_struct!(Coverage {
    1: window,
    2: timeline_window,
    3: nodes,
    4: expired_window,
});
tag_struct!(NodeCoverage {
    1: node,
    2: status,
    3: reason,
    4: ranges,
    5: gaps,
    6: services,
    7: assumed,
    8: last_seen,
    30: deleted,
});
tag_struct!(DeletedContent {
    1: window,
    2: path,
    3: is_hole,
    4: may_match,
});
tag_enum!(NodeStatus {
    1: Complete,
    2: Partial,
    3: Missing,
    4: Excluded,
    5: Pending,
    6: Terminated
});
tag_struct!(Gap {
    1: window,
    2: reason,
    3: path,
    4: round,
    5: detail
});
tag_enum!(GapReason {
    1: Stalled,
    2: Unreachable,
    3: Overloaded,
    4: Version,
    5: Unauthorized,
    6: Retired,
    7: Clock,
    8: Inventory,
    9: Deadline,
    10: Budget,
    11: Failed,
    12: Unreadable,
    13: Damaged,
    14: Gone,
    15: BeforeOldestLog,
    16: Pending,
    17: Deleted,
    18: Ambiguous;
    _ => Failed
});
tag_enum!(Round {
    1: Count,
    2: Join,
    3: Fetch
});
tag_struct!(SnapshotReport {
    1: snapshot_time,
    2: gaps,
    3: notices,
    4: assumed,
    5: has_only_ambiguous_values,
    6: ambiguous_logs
});
tag_struct!(StoreStatus {
    1: file_count,
    2: index_lag_bytes,
    3: log_bytes,
    4: index_bytes,
    5: oldest_time,
    6: newest_time,
    7: notices,
    8: services,
    9: has_no_sources
});
tag_struct!(LoggedDuration {
    1: length,
    2: starts_at_event,
    3: is_from_proxy
});
tag_enum!(Level {
    1: Trace,
    2: Debug,
    3: Info,
    4: Warn,
    5: Error,
    6: Fatal
});
