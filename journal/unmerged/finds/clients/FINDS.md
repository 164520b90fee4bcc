# Clients and connectors (f0cb4ee)

Each script takes `$INSITU_BINARY`, and exits 0 if right, 1 on the bug and 2 on a harness failure. `--control` leaves the trigger out.
`cluster_harness.py` is a copy of the one in shared/bugs/clients. Causes were read from the code; paths are below crates/.

| # | Priority | Promise | Script | Trigger and result | Cause |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | Q15, C1, linked-ids.md "Each match in the message is a value" | extract_aggregates_first_match_only.py | `--extract` matches twice in a message. `values` and `--by` omit SKU-2, which the filter finds in 100 events; sum 300 for 700; distinct 1 for 2; `--fields` lacks it. Exit code 0 | query/src/filter/target.rs:166 `list_elements` has further elements only for `Target::Named` |
| 2 | 1 | Q6, Q8, C18 | dash_negation_of_logged_field.py | `level:error -.path:/health` counts 0 with no notice, and under `and not` gives a false `certain` absence. `+.path:…` and `+*suffix` also match nothing | query/src/syntax/cursor.rs:85 accepts a leading `.` only after `!`, so the term is a phrase |
| 3 | 2 | cli.md `--full`, U5 | text_output_drops_logged_fields.py | `search --full` and `trace --full` drop an application's field `stream`, and any field whose value is the node's name (`new_leader=db-1`), with no mark | model/src/display.rs `describe_event` applies `ENVELOPE_FIELDS` without an envelope, and tests every value against the node's name |
| 4 | 2 | U13 | jaeger_tags_miss_logged_fields.py | The Jaeger tag `path=/cart` gives 200 and no trace. The kind of 707, in another interface. A logged `error=true` at level info is missed too (documented) | server/src/jaeger/search.rs:111 `format_term` lets the canonical `path` hide the logged field |
| 5 | 2 | cli.md `--extract` | extract_with_leading_dash_is_altered.py | `--extract '-(?<shard>\d+)'` runs with a space before it, and misses `orders-7` | insitu/src/negations.rs `protect_negations` also rewrites the values of flags |
| 6 | 2 | R5 | terminal_count_stays_provisional.py | `stats -n 0` (and `fields -n 0`) in a terminal with a slow node: stdout has an unmarked 5 for 100, exit code 0. Only the footer has the final count | insitu/src/output/renderer/revisions.rs:223 skips an aggregate without rows |
| 7 | 2 | L10, A17 | check_reports_shadowed_source.py | A broad source precedes a specific one. `check --config` shows the specific one's zone as applied, exit code 0; the agent dates the line 9 hours later, with another service | insitu/src/commands/check.rs `examine_source` builds one catalog per source |
| 8 | 3 | U8 | follow_with_retired_node.py | With a retired node in the window, `--follow` alternates "lines are delayed" and "complete again" (8 times in 15 s). Its final status is that of the last poll (205) | client/src/follow.rs `follow_search` reports each poll's coverage, and the polls' windows differ |
| 9 | 3 | R5 | terminal_lists_buckets_as_removed_groups.py | A slow node removes the last match of `A and not B`: 721 empty "no longer listed:" lines follow the retraction | revisions.rs:198: `all` is true for no rows |
| 10 | 3 | A17 | check_skips_archives_after_sample.py | `check` exits 0 with a cut archive once the live file has 4 MiB. The sample size is documented, but the archive is listed with no mark that it was not read | check/sample.rs reads 0 bytes of the older generations |
| 11 | 3 | Q15 | groups_replace_invalid_utf8.py | Latin-1 `Müller` and `Möller` give two identical rows, also in `-o raw` | model/src/aggregate/rows.rs `from_utf8_lossy` |
| 12 | 3 | B2 | jaeger_repeats_trace_for_two_ids.py | `traceID=TRACE&traceID=REQUEST` returns the trace twice | server/src/jaeger.rs `find_traces` does not deduplicate |
| 13 | 3 | Q18 | half_day_buckets_ignore_daylight_saving.py | `--step 12h` across daylight saving: earlier buckets start at 01:00 and 13:00, so an event's bucket depends on `--until`. The code intends this; cli.md does not state it | model/src/aggregate/buckets.rs `align_buckets` |
| 14 | 3 | U2 | show_rejects_export_cut_in_a_line.py | `show` prints 0 of 90 whole records if the file ends inside a line (exit code 1, so it is flagged) | model/src/ndjson.rs `read_result` drops the records on a parse error |

## Leads, seen once or read from the code

- `status:(>=500 or 404)` silently takes `>=500` as text. `rate:0.00001` misses `1e-05`. `upstream:20*` misses `504, 200`.
- `--value` gives 9007199254740992 as the sum and maximum of 9007199254740993.
- With a retired node, `--follow -n 0` never printed a late line, and `-n 1` counted 10 for 9. No control was run.
- `--follow` exits 1 when its only coordinator restarts.
- A query of just under 64 KiB gets an empty 414 over HTTP.
- `show -o ndjson` differs from the saved result for `search --fields` and `status`.
- In a terminal, unchanged rows keep their stale share and `?`, and an extended timeline's final duration is never printed.
- Jaeger's API has no mark for a `possible` match. From the code: `serve` accepts `revisions=true` with `limit=all`, and may not reload a renewed credential.
