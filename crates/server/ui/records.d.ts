/** The NDJSON records that the page reads. docs/reference/cli.md describes them. */

export interface Line {
  type: "line";
  id: string;
  node: string;
  service: string;
  path: string;
  offset: number;
  time: string;
  level: string | null;
  trace_id: string | null;
  span_id: string | null;
  message: string;
  fields: string;
  text?: string;
  text_base64?: string;
  matched?: boolean;
  span?: number;
  offset_ms?: number;
  first_error?: boolean;
  possible_first_error?: boolean;
  whole_second?: boolean;
}

export interface Field {
  name: string;
  value: string;
}

export type TimeWindow = { since: string; until: string };
export type TimeRange = { from: string; to: string };

export interface Span {
  span_id: string | null;
  service: string;
  node: string;
  depth: number;
  offset_ms: number;
  duration_ms: number | null;
  clock?: "measured" | "inferred";
  inferred?: boolean;
}

export interface Trace {
  type: "trace";
  trace_id: string;
  match: "certain" | "possible";
  reason?: string;
  match_time: string;
  start: string;
  duration_ms: number | null;
  whole?: boolean;
  truncated: boolean;
  spans: Span[];
  events: Line[];
  shared_events?: (Pick<Line, "id" | "span" | "offset_ms" | "matched" | "first_error"> & { index: number })[];
}

export interface Distribution {
  count: number;
  p50: number;
  p90: number;
  p99: number;
}

export interface Figures {
  count: number;
  partial: boolean;
  share?: { count: number; fraction: number | null };
  value?: Distribution | null;
  distinct?: number;
  distinct_exact?: boolean;
}

export interface Row extends Figures {
  type: "row";
  time?: string;
  group: Record<string, string | null>;
  covered?: TimeRange;
  previous?: Figures;
}

export interface Edge {
  type: "edge";
  caller: string;
  callee: string;
  count: number;
  error_count: number;
  inferred_count: number;
  estimated: boolean;
  value: Distribution | null;
}

export interface Alert {
  condition: string;
  evaluated: string | null;
  count: number | null;
  firing: { group: Row["group"]; count: number }[];
  problem: string | null;
}

export interface SavedQuery {
  name: string;
  description: string | null;
  command: string;
  parameters: [string, string][];
  alert: Alert | null;
}

export interface NodeCoverage {
  node: string;
  status: "complete" | "partial" | "pending" | "missing" | "excluded" | "terminated";
  reason?: string;
  services?: string[];
  last_seen?: string;
  ranges: TimeRange[];
  gaps: { from: string; to: string; reason: string; path?: string; detail?: string }[];
}

export interface Summary {
  type: "summary";
  final: boolean;
  status: "complete" | "partial" | "truncated" | "refused";
  reason?: string;
  count: { total: number; certain: number; possible: number; exact: boolean; estimate?: { value: number } };
  caveats?: { kind: string; message: string }[];
  returned: number;
  notices: string[];
  first_seen?: string;
  groups?: string[];
  query: { since: string | null; until: string | null };
  coverage: { since: string; until: string; nodes: NodeCoverage[] };
  stats: { elapsed_ms: number };
}

export interface Progress {
  type: "progress";
  finished_node_count: number;
  node_count: number;
  waiting_for: string[];
  notices?: string[];
}

export interface NodeStatus {
  type: "node";
  node: string;
  reachable: boolean;
  reason?: string;
  services?: string[];
  clock_offset_ms?: number | null;
  index_lag_bytes?: number;
  oldest_time?: string | null;
  newest_time?: string | null;
  problems?: string[];
}

export interface RunningQuery {
  type: "query";
  query_id: string;
  user: string;
  started: string;
  text: string;
}

export interface Pattern {
  type: "pattern";
  template: string;
  count: number;
  level: string | null;
  first_seen: string;
  possibly_old?: boolean;
  histogram: { start: string; step_seconds: number; counts: number[] };
}

export interface Difference {
  type: "difference";
  filter: string;
  share: number;
  baseline_share: number;
}

type DataRecord = Pattern | Difference | Line | Trace | Row | Edge | NodeStatus | RunningQuery;
export type ResultRecord = DataRecord | Summary | Progress;

/** One revision: its records by type, and its summary. */
export type Result = { [Record in DataRecord as Record["type"]]?: Record[] } & {
  summary: Summary;
  /** Those of the further queries that the page has joined with it. */
  otherSummaries?: Summary[];
};
