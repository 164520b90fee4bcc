/** The NDJSON records that the page reads. docs/cli.md describes them. */

export interface Line {
  type?: "line";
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
}

export interface Span {
  span_id: string | null;
  service: string;
  node: string;
  depth: number;
  start: string;
  end: string;
  inferred?: boolean;
}

export interface Trace {
  type: "trace";
  trace_id: string;
  match: "certain" | "possible";
  reason?: string;
  match_time: string;
  start: string;
  end: string;
  truncated: boolean;
  spans: Span[];
  events: Line[];
}

export interface Row {
  type: "row";
  time?: string;
  group: Record<string, string | null>;
  count: number;
  partial: boolean;
}

export interface NodeCoverage {
  node: string;
  status: "complete" | "partial" | "missing" | "excluded";
  reason?: string;
  gaps: { from: string; to: string; reason: string; path?: string; detail?: string }[];
}

export interface Summary {
  type: "summary";
  status: "complete" | "partial" | "truncated" | "refused";
  reason?: string;
  count: { total: number; certain: number; possible: number; exact: boolean };
  returned: number;
  notices: string[];
  first_seen?: string;
  query: { since: string | null; until: string | null };
  coverage: { since: string; until: string; nodes: NodeCoverage[] };
  stats: { elapsed_ms: number };
}

export interface Progress {
  type: "progress";
  finished_node_count: number;
  node_count: number;
  waiting_for: string[];
}

export type ResultRecord = Line | Trace | Row | Summary | Progress;

export interface Result {
  lines: Line[];
  traces: Trace[];
  rows: Row[];
  summary: Summary;
}
