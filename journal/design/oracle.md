# One oracle, and tests that can fail

## Problem

A review of 0.2.0 planted 22 bugs, and 10 passed the whole suite. Five more were caught only by one crate's tests, four of
them in the cluster crate that was about to be rewritten. Complete answers were checked well, and partial ones hardly:

- The reference comparison accepted only `complete` nodes, or whole missing ones.
- The simulation's checker read a node's status and never its ranges. It skipped the matches of a truncated result, and
  of a pattern with `not` beside a partial node. It also called the engine's own `find_match`.
- The reference took times, levels and IDs from the engine's parser, although the random log writer knew them.

Revisions make partial answers the normal case, and each of three checkers had its own coverage rule to extend.

## Options

| Option | Verdict |
| --- | --- |
| Filter the reference's events by the claimed ranges, and compare for equality | Not enough. A node that is lost in an export's tenth page has lines in the first nine, and the promise checker cannot know whether a line that was written during the query is in the snapshot |
| Evaluate twice, on the fewest and on the most events | Wrong for absences: the most events give the fewest matches, and a nested absence flips that again |
| Let the promise checker feed rendered lines to the reference | Not built. By estimate, each of a 30-minute run's 21,000 answers would scan 7 million events for its timelines |
| **Give each event an inclusion (required, allowed, forbidden), and evaluate patterns on intervals of verdicts** | Chosen. `and not` takes its minimum from the operand's maximum. With no merely allowed event the interval is a point, so the same code is the exact comparison |

A source hands the oracle only the events that matter to one query. The reference scans for them, and the promise
checker computes them from its seed. The simulation converts its records to NDJSON, so its checker sees what a user sees and
depends on no type of the engine beyond the request.

The written record still lets the engine's parser find the message and the other fields. Modelling which words of a Java
line belong to the message would have been a second parser, whose errors would outnumber the first one's.

## The planted bugs

All 22 were planted at once, each behind a value of an environment variable, before the cluster crate's rewrite. Each test
below failed for the planted reason, and passes with the switch off. None uses the simulation or the cluster crate's unit tests.

| # | Planted bug | 0.2.0's tests | Caught by |
| --- | --- | --- | --- |
| 1 | An interrupt between pages sets no truncation flag | None | `partial_answers::interrupted_or_cancelled_export_is_truncated` |
| 2 | An unreadable file gives no gap | None | `partial_answers::unreadable_file_is_a_gap` |
| 3 | A user's certificate may open a node's channel | None | `operations::access::user_credential_cannot_act_as_a_node`, which now asserts the reason |
| 4 | A half-written last line is returned at once | None | `last_lines` |
| 5 | The join ignores missing nodes | None | `partial_answers::absence_that_a_dead_node_may_refute_is_possible` |
| 6 | A node that shed the query is not recorded as lost | None | `partial_answers::node_that_sheds_a_query_is_named` |
| 7 | A failed relay group names only its first node | None | `partial_answers::timeout_names_every_node_behind_silent_relays` |
| 8 | An export repeats a trace | None | `exports::resumed_export_repeats_no_trace_whose_match_time_has_moved` |
| 9 | An undecided trace sets no truncation flag | None | `partial_answers::undecided_trace_is_possible_and_truncates_the_result` |
| 10 | User certificates are valid as TLS servers | None | `operations::access::user_credential_cannot_serve_as_the_node_of_the_same_name` |
| 11 | A hedge's late reply is merged too | Simulation | `partial_answers::reply_that_arrives_over_two_relays_counts_once` |
| 12 | A node that refuses the user or version is not recorded as lost | Simulation | `partial_answers::node_that_refuses_the_request_is_named`, `operations::access::node_of_another_protocol_version_is_named` |
| 13 | A cut timeline is not marked `truncated` | Simulation | `partial_answers::cut_timeline_is_marked_and_keeps_its_match` |
| 14 | `certain` during an interruption of clock measurements | The cluster crate's unit tests | The join crate's `clock_offsets` |
| 15 | A grant's signature is not verified | `trust_store` | The trust crate's `trust_store`, as before |
| 16 | The semi-join filter omits one node's IDs | `stalls` | `partial_answers::semi_join_keeps_the_matches_of_every_node`; `properties`, 10 of 12 seeds |
| 17 | A block's time range excludes its last event | `storage`, samples | `properties`, 17 of 24 runs |
| 18 | `until` is inclusive in the index | `storage`, `properties` | `properties`, 23 of 24 runs |
| 19 | The last line without a newline is never returned | `storage`, samples | `last_lines` |
| 20 | A child precedes its parent | `query`, `properties` | `properties`, 11 of 12 seeds |
| 21 | `certain` ignores `--settle` | `promises` | `partial_answers::absence_is_possible_until_it_has_settled` |
| 22 | Threads keep their nice value | `operations::lifecycle` | The same |

Bug 14 has no end-to-end test, because an interruption needs a minute without pings. Bug 7 needs a timeout that is
shorter than three hedge delays while a whole group is silent, so its test tries three timeouts.

After the rewrite, the twelve bugs of the cluster crate were planted again in its new code. The same tests caught eleven, unchanged. Bug 11
gave no wrong answer: it was planted in the relay branch and in the table of calls, and the round also drops a reply that it does not
expect. So no run has shown that the two relay tests catch it in the new code.

Twelve seeds of `properties` with 70 queries each, four at a time, take 26 s on a loaded machine. Four seeds with 135 queries
in sequence took 31 s, and missed bugs 16 and 17. Bug 17 needs a window that starts exactly at a block's last timestamp, so
bounds are now drawn from event times, half of them a file's first or last.

## Revisions and linked IDs

Both were added to the oracle from the design, before their implementation could be read. A pair is an event, so it has an inclusion
too, and an event's inclusion in a trace is that of its best path of pairs. Three rules were then taken over from the engine: a 64-bit
ID links under any key, a whole-second timestamp does not stretch a duration, and `took` states a duration.

## Wrong guesses

- *A row of `--by first_error.FIELD` is for the event that the timeline marks.* Fourteen of 96 runs disagreed. The join sees only errors, so it
  cannot follow a span without one. That was a fault of the product, which now reads the other events where the errors do not decide ([causes.md](causes.md)).
- *`whole` is false in every timeline of a result with a gap.* Seed 373 of the simulation sends a page of timelines and then loses a
  node. Those timelines are whole, so a result of several pages is checked against the complete logs instead.
- *`traces --by` breaks ties between streams by their index.* No document says so, and the index changed when overlapping
  files became streams of their own. The order is now documented as that of nodes, sources, paths and lines, and the oracle allows only that.
- *If no path of file order leads from a child's first event to its parent's, the parent must come first.* That holds only while
  each span is in one stream. A span in several streams can start in any of them, so all those starts count.
