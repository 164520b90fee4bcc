# Journal

The history behind the code: each problem, the options with their numbers, and what failed. The [manual](../README.md#documentation) describes today's product.

`bugs/` has one file for each bug, named by its number. `design/` has one for each decision:

- [Access groups belong to files](design/access-groups-per-file.md)
- [Admission and memory under overload](design/admission.md)
- [Access groups fail closed](design/groups-fail-closed.md)
- [Peers keep a node's list of files](design/log-records.md)
- [A limit shortens the window of a join](design/growing-ranges.md)
- [Short queries beside broad ones](design/short-queries-beside-broad-ones.md)
- [Broad steps with linked IDs](design/broad-links.md)
- [Lines from the relays to the client](design/line-delivery.md)
- [A node's lookups, and cold columns](design/node-lookups-and-cold-columns.md)
- [Old work behind new queries](design/old-work-behind-new-queries.md)
- [The speed of span queries](design/span-query-speed.md)
- [One verdict for all outputs](design/one-verdict.md)
- [Aggregates](design/aggregates.md)
- [Alerts](design/alerts.md)
- [Reproductions of open bugs in CI](design/reproductions-in-ci.md)
- [The allocator](design/allocator.md)
- [Checkpoints inside deflate blocks and zstd frames](design/archive-checkpoints.md)
- [The baseline commit](design/baseline.md)
- [The bounds of an event without a timestamp (bug 1241)](design/bounds-of-undated-events.md)
- [Broad patterns and long windows](design/broad-patterns.md)
- [Calls along a query's tree](design/calls-along-the-tree.md)
- [Calls: span operators, durations and the graph](design/calls.md)
- [What a flagship costs one node](design/candidate-shapes.md)
- [`patterns`, `compare` and top groups](design/causes.md)
- [A later pass costs only what has changed](design/cheap-later-passes.md)
- [The last check of the promises before 0.4.0](design/check-of-the-promises-0.4.0.md)
- [The choice of an event's time](design/choice-of-a-time.md)
- [A client in a partition, and in a restart of all agents](design/client-in-an-outage.md)
- [Which clock was stepped](design/clock-steps.md)
- [Bounds on a clock's offset between its pings](design/clock-bounds.md)
- [Prefetching for a fresh install](design/cold-scan-prefetch.md)
- [Long windows on a cold, slow disk](design/cold-windows.md)
- [Filters on numbers and choices](design/column-filters.md)
- [Competing names for a level, a service and a time](design/competing-names.md)
- [A connection's timeout is a silence, not a refusal](design/connection-timeouts.md)
- [The cost of a node to its coordinator, and of a search to an idle node](design/coordinator-cost.md)
- [Copies and equal runs: one decision table](design/copies-and-runs.md)
- [Copies of one record: evidence instead of a comparison of words](design/copies-of-one-record.md)
- [What the fixes of 0.3.0 cost the main job](design/cost-of-the-fixes.md)
- [The check of edited files, beside the rounds](design/deferred-check.md)
- [A deleted log is a gap](design/deleted-gaps.md)
- [A trace's duration counts the time between nodes](design/duration-between-nodes.md)
- [Figures that the manual no longer has](design/earlier-figures.md)
- [Edits in place](design/edits-in-place.md)
- [Error lines, sectors and smaller tables](design/error-lines-and-sectors.md)
- [Evidence for another zone, year, pass or line end](design/evidence-for-other-times.md)
- [An export reads one page ahead](design/export-prefetch.md)
- [From the last round to the screen, and fewer rounds](design/fetch-pipeline.md)
- [Field profiles: indexing wide events](design/field-profiles.md)
- [File identity and consistent listings](design/file-identity.md)
- [Final answers on unindexed and flooded hosts](design/final-answers.md)
- [The first error follows the failing path](design/first-error.md)
- [The flagship's latency](design/flagship-latency.md)
- [A test of shedding that failed under load](design/flaky-shedding-test.md)
- [Lines that a follower's agent never lists, or parses with a young format](design/follow-unlisted-lines.md)
- [Following a search](design/follow.md)
- [The first answers of a new agent](design/fresh-install.md)
- [A generator that any node can run alone](design/generator.md)
- [gzip checkpoints, and the page cache](design/gzip-checkpoints.md)
- [The semi-join's filter: sorted set or Bloom](design/id-filter.md)
- [Choosing an event's IDs by its file's profile](design/id-profile.md)
- [IDs in a second header and in captured headers](design/ids-in-headers.md)
- [The incident and the week as benchmarks](design/incident-and-week-benchmarks.md)
- [The changes for the incident and the week, measured together](design/incident-and-week-together.md)
- [The incident workload on real machines](design/incident.md)
- [The layout of the index](design/index-layout.md)
- [Queries that the index does not decide](design/index-scans.md)
- [Templates and shapes on real logs](design/index-templates.md)
- [The instructions of a build, and what 200 MB/s would take](design/indexer-instructions.md)
- [Builds and merges side by side](design/indexer-pipeline.md)
- [Backfill speed, memory and order](design/indexer-speed.md)
- [The whole investigation in the page](design/investigation-in-the-page.md)
- [The planner's thresholds](design/join-plans.md)
- [Kubernetes: joining by service account token, and pods' labels](design/kubernetes.md)
- [A node that a query reaches late](design/late-nodes.md)
- [Line search and export](design/line-search.md)
- [Recognising a line by its skeleton](design/line-skeletons.md)
- [Lines that look like records inside a message, and the reverse](design/lines-inside-messages.md)
- [Linked IDs](design/linked-ids.md)
- [Making the log parser fast](design/log-parser-speed.md)
- [Recognising logs without configuration](design/log-recognition.md)
- [Loki's query API](design/loki-api.md)
- [One implementation of a Loki label](design/loki-labels.md)
- [What a saved result keeps](design/saved-evidence.md)
- [Mass failure](design/mass-failure.md)
- [Mass joins: retries kept the registrars from voting](design/mass-joins.md)
- [Membership](design/membership.md)
- [One memory pool](design/memory-pool.md)
- [What a flagship costs each node, and what a file costs a query](design/node-cost.md)
- [One pass over a newly compressed log](design/one-pass-per-new-archive.md)
- [One oracle, and tests that can fail](design/oracle.md)
- [Outlines: a node without an index on a busy host](design/outlines.md)
- [A regression gate for the parser](design/parser-gate.md)
- [Bundles of partitions](design/partition-bundles.md)
- [Evaluating a pattern under clock skew](design/pattern-search.md)
- [Giving the peers their best configuration](design/peer-tuning.md)
- [A phrase can end with a key](design/phrase-ends-with-a-key.md)
- [Prefetch of the predicted winners](design/prefetch.md)
- [Prefix sets](design/prefix-sets.md)
- [Sharing a node: slices, users and two priorities](design/priority.md)
- [The independent check of the promises for 0.4.0](design/promise-check-0.4.0.md)
- [Checking the engine from outside](design/promise-checker.md)
- [A query pays for the files that have changed](design/query-cost-per-file.md)
- [Queries as users type them](design/query-spellings.md)
- [What real machines showed](design/real-machines.md)
- [Benchmarks on realistic logs](design/realistic-benchmarks.md)
- [The comparison on realistic logs](design/realistic-peers.md)
- [Where a stack trace starts and ends, inside every envelope](design/stack-trace-extent.md)
- [Where a record ends, and what a crash is](design/record-boundaries.md)
- [Changing the roster's rules during an upgrade](design/roster-rules.md)
- [Registrars decide by the median of their clocks](design/registrar-time.md)
- [Registrars: nodes that join and leave without an operator](design/registrars.md)
- [Relay tree and two-hop shuffle](design/relay-tree.md)
- [Which of resumption's checks can go](design/resumption-checks.md)
- [Revisions: when a round stops waiting](design/revisions.md)
- [Routes and regions](design/routes.md)
- [A slow, saturated host](design/saturated-host.md)
- [What a query reads of a segment](design/segment-summaries.md)
- [Sharing the check of edited files](design/shared-check-of-edits.md)
- [Shared tuples, and tuples with the count](design/shared-tuples.md)
- [Shares, earlier periods, the oldest lines and saved results](design/shares-and-order.md)
- [Sign-in: the server signs for each person, and every agent checks it](design/sign-in.md)
- [Route searches overloaded the hosts that were only slow](design/slow-hosts.md)
- [A fault costs only its own time](design/healed-faults.md)
- [Which nodes a first revision does not wait for](design/slow-nodes.md)
- [Extracted fields, aliases and the units of durations](design/source-fields.md)
- [Telling a stalled node from a slow one](design/stall-detection.md)
- [A static binary that loads nothing from the host](design/static-binary.md)
- [Healthy nodes that are late](design/stragglers.md)
- [The order of a stream's files, and the times of undated lines](design/stream-order.md)
- [Symlinks are resolved once, and never by the kernel](design/symlinks.md)
- [systemd's journal as a source](design/systemd-journal.md)
- [Readiness and the watchdog](design/systemd-unit.md)
- [Template rollups](design/template-rollups.md)
- [Terminal output](design/terminal-output.md)
- [Timelines in true order](design/timeline-order.md)
- [Aggregates over many values](design/top-values.md)
- [The transport](design/transport.md)
- [Credentials, signed requests and the inventory](design/trust.md)
- [Tuples on the wire and at the owner](design/tuple-batches.md)
- [Undecided events in queries](design/undecided-events-in-queries.md)
- [Queries on a history without an index](design/unindexed-history.md)
- [The benchmark's checker and `unknown-` traces](design/unknown-traces-in-the-benchmark.md)
- [A query is urgent until it covers the healthy nodes](design/useful-answer-and-completion.md)
- [Origins of values, file contexts and layout tables](design/value-origins.md)
- [Filters that read whole logs on realistic data](design/variable-tokens.md)
- [What waiting queries cost new ones](design/waiting-queries.md)
- [The web UI's structure](design/web-ui.md)
- [A week's flagship on 100 agents](design/week-on-a-fleet.md)
- [Segments for a week on a slow disk](design/week-segments.md)
- [Where the time of the incident's trace query goes](design/where-the-time-goes.md)
- [The wire format](design/wire-format.md)
- [Substrings, and plain words among IDs](design/word-parts.md)
- [Reading a log without delaying its writer](design/writer-locks.md)
- [The check of three assumptions about recoveries and durations](design/check-of-three-assumptions.md)
- [The check of the two assumptions about durations](design/check-of-two-assumptions.md)
- [Lines that are dated at a request's start (bugs 1734, 1735, 1941)](design/lines-dated-at-a-start.md)
- [Review of changed tests](design/review-of-changed-tests.md)
- [The mark of a rise](design/rise-mark.md)
