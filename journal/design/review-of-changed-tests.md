# Review of changed tests

An independent review, run by a model, under the rule that a changed test must stay as strict. It read the diff and ran nothing, so the proposed edits are untested.
If a restored check fails, the system needs the fix.

It covers 6546b53d..b5c7ac9a, and three changes that were not merged yet: 3e87dea8 (first errors), 64876836 (Loki's API and saved results) and 986b656f (liveness).
The oracles of first errors and durations were also compared with 7a553fae. Line numbers are those of 0e2820eb, unless another commit is named.

Items 2 to 5 were then restored. [A second review](#second-review) checked that, and items 6 and 7 followed. Item 1 (bug 1444) remains in part.

## LOOSER

### 1. First-error oracle before 3e87dea8, against 7a553fae

crates/testkit/src/oracle/timelines/recovery.rs, `SUCCESS_HINT`; oracle/groups.rs, `is_own`; oracle/timelines/undecided.rs, `has_alternative`.

- **Slips through.** `true`, `ok` or any number from 200 to 399, such as a timestamp's milliseconds, counts as a success, so `first_error` may be on a later error.
  With `--by first_error`, any own line below `warn` does. Any two errors and a later line below `warn` excuse an `ambiguous` gap, even within one group.
- **Edit.** Merge 3e87dea8, which closes these.

### 2. First-error oracle at 3e87dea8, against 7a553fae

- **`may_have_evidence`** (recovery.rs:79, used at oracle/timelines.rs:321). Any later line of the service below `warn`, even its access line with status 500, stops an error from ruling out later ones.
  So a false `possible_first_error` passes on the later errors of such a trace. 7a553fae required a gap with a recovery by `list_possible`, and the manual says that such a line is no progress.
  **Edit:** add `&& !line.text.as_deref().is_some_and(|text| FAILURE.is_match(text))` to the closure.
- **`may_be_recovered`** (undecided.rs:50). A line below `warn` of any service counts, even after both errors. The check is stricter than 7a553fae for errors in two services,
  but that accepted no gap for two ordered errors of one service, nor one at the later error. **Edit:** pass the later error too, and require `follows(later_error, event)`, or an own success after `retrying`.
- **Bug 1444** ("the oracle is weaker than the product's rule") becomes `fixed` in that commit, without a test. **Edit:** keep it open until both checks are narrowed.

### 3. Duration oracle

crates/testkit/src/reference/pattern.rs:159 is now `most + error + skew >= bound`. It was `logged + error >= bound || is_queued && most + clock_skew >= bound`.

- **Slips through.** With clocks within the bound, a false `possible` match up to the clocks' spread beyond the skew bound: the oracle adds both, and the product takes the greater.
  With clocks beyond the bound, a missing match of queued work: the lower verdict now subtracts the spread, which neither 6546b53d nor 7a553fae did for such work.
- **Edit.**

  ```rust
  let most = measure_most_duration(first, last);
  let margin = if clock_error.abs() > clock_skew { error + skew } else { error.max(skew) };
  most + margin >= bound || clock_skew > 0 && is_queued && most + clock_skew >= bound
  ```

### 4. New cases replace old ones in `call_trees`

- crates/join/tests/join/call_trees/mod.rs:187 (not in the author's list). `crash_leaves` takes 125 of the 750 seeds that tested whole logs, and sets their clock offsets to zero.
  **Edit:** run it on additional seeds, from `REQUEST_COUNT / 20` on.
- The same file at 3e87dea8, line 77. `Request::generate` gives 30% of failing leaves a failed retry. If one logs `attempt 2` and the request has several failures, the assertion of a single candidate is skipped, which those seeds had.
  **Edit:** run each seed also with `has_failed_retry` cleared.

### 5. Clock history

crates/cluster/src/resources/clock_history.rs.

- Line 507, `slow_ping_widens_the_offset_only_if_the_clock_has_jumped`. Two exact values became ranges, which accept a lower bound without any `DRIFT_MARGIN`, and one that is 3 ms wider. **Edit:** assert the two new exact values.
- Line 391, `build_history` (listed only as a change of type). It reports each decrease of the offset as a step back of the own clock, and `clock_tests.rs` always has `peer_movement`.
  So these tests no longer have a fast ping that finds a peer of 0.4.0 stepped forward. **Edit:** add the mirror of `clock_step_widens_only_the_time_between_two_pings`, with -400,000 and `backward` 0.

### 6. CI skips nginx

.ci/run:64 adds `nginx` to `expected_skips`, so the script of the fixed bug 2145 never runs in CI. No older test is affected, and proxy.test.js checks the header.
docs/internals/testing.md still says that CI allows only `samples` and `full-size`. **Edit:** install `nginx-light` in `install_packages`, and remove the skip.

### 7. The generator of loki-labels.test.js, at 64876836

Lines 55 to 59 and 114. Each JSON line now starts with `"level":"error"`, and no cut precedes the level. The avoided failure is recorded as bug 2222 with an expected-to-fail test.
But JSON lines without a level, or below `error`, are no longer compared. **Edit:** add the level, and move the cut, only for lines that get a stack trace.

## Justified by a corrected expectation

| Change | Reason |
| --- | --- |
| `test_duration`: stated starts count, no line is exempt from its rounding, an overhang adds the skew | Bugs 2083 to 2085. Both verdicts use the rule, so the new matches are required. See 3 for the rest |
| oracle/bounds.rs, `is_refuted` | It allows `certain` for `duration<D` only if that holds in true time, within the clock tolerance, as for sequences. It excuses no missing match |
| Since 7a553fae: an undecided first error is a mark and no gap; errors that the clocks do not order are candidates; an own status 200 may be a recovery | Bugs 1686, 1405 and others, and the manual. Without `--by first_error`, any such gap now fails. See 2 for the rest |
| `trace_facts`: `duration<=1400ms` is `possible`. `call_trees`: the true duration includes stated starts | Bugs 2085 and 2084. A `certain` row at 1,900 ms is added |
| `default_lookback_covers_the_pattern` (3e87dea8) | Bug 1628. Still exact |
| formats: 4 rows of boundaries.rs, 2 of whole_records.rs | Bugs 1736 and 1948. Still exact line counts |
| Gate snapshot inputs-field.txt | Bug 1941. The four new times equal those in the Envoy lines |
| end_to_end/alerts.rs: 3 traces, not 5 | Bug 2144 |
| `slow_ping_extends_a_history_but_starts_none`: two fast pings | One ping no longer bounds the drift. The expected value is the same |
| simulation/store.rs, `list_earlier_lengths` | The real store also omits a file that was not modified since the query's start. No assertion changed |
| merge_moves_indexed_undated_lines.py stops the agent around each append and `utime` | It changes a fault test's timing, but the script's two steps looked like a `touch`, which a write does not. That case stays as `--touch`, the open bug 2253 |

## Stricter

- `narrowed_windows::check_range` compares the certain counts.
- framing.rs no longer skips Java in a plain syslog.
- The expected failures of bugs 418 and 1406, and two of analysis.test.js (64876836), assert the correct behaviour. No other Rust test was removed or renamed, and none became ignored.
- .ci/run lints and tests tests/promises.
- The protocol's test of resolutions, timeline_offsets.rs and loki-speed.js have more cases.

## As strict

- `saved_history_loads_unless_damaged`, `exhaustive::is_consistent`, the fixture of `matches_that_lose_their_first_error_start_no_other_alert`, and `candidates.dedup()` in `call_trees`.
- Changes of signatures or helper functions only: clock_steps.rs, clock_offsets.rs, prefilter.rs, write_history.rs, the journal's decoder tests, storage's boundaries.rs, the simulation's fleets and runtime, the mock API server, cluster.js, script_runner.py, golden.rs, saved_results.rs and slow_hosts.rs.
- golden/schema.txt and inputs-record.txt only gain lines.

## The list of bugs at b5c7ac9a

- No bug was removed, and no script was deleted. Each bug that became `fixed` keeps its scripts. Bugs 418, 1406, 2146 to 2151, 2159 and 2203 have ordinary tests instead.
- One priority was lowered, with a reason: 1715, from 2 to 3, since the cut now has an `ambiguous` gap, which envelopes.rs tests at the parser. The README still says "without a gap".
- The remainders 2202 (of 1401) and 2204 (of 1582) have priority 3, and their originals had 1. Both omit lines without a gap, which from a rarer trigger is priority 2. 2201 (of 1435, priority 2) is flagged `partial`, so 3 is defensible.
- 1925 stays open for other compressors. Its script moved to `fixed_scripts`, so the remainder has no expected-to-fail test.
- The new scripts of the fixed bugs 2122, 2123 and 2125 have `varies: latency`, so they cannot fail CI.

## Second review

Another model, which had written none of these changes, read them at 4676bf49.

| Change | Verdict |
| --- | --- |
| Item 1, the oracle of first errors | **Still looser than 7a553fae.** Fallbacks no longer count, and a gap needs errors in different groups. But `SUCCESS_HINT` is unchanged, so `true`, `ok` or a timestamp's milliseconds from 200 to 399 still pass for a success, and groups.rs lets a service's own success excuse its error. Bug 1444 stays open |
| Item 2, `may_have_evidence` and `may_be_recovered` | Restored as proposed. The exception for a retry uses the same loose `SUCCESS_HINT`, and does not require the retry to be of that service |
| Item 3, the duration oracle | Restored, with the proposed formula |
| Item 4, `call_trees` | Restored. Every seed runs with whole logs and without failed retries, and the new cases are additional. The bound on later candidates is stricter |
| Item 5, the clock history | Restored: two exact values, and the mirror test. The value -8,371 is what the code gives, without a derivation |
| Item 6, nginx | Was still skipped. CI now installs it. The script's limit of 5 s is unchanged: the fix takes 0.04 to 0.16 s, and 0.4.0 takes 9.5 to 15 s |
| Item 7, loki-labels.test.js | Was still looser. Now only a line with a stack trace has to be an error with a later cut. The others have no level, `info` or `error`, and the earlier cut. It passes |
| The Istio lines of inputs-field.txt | As strict, and right. Each time is its line's start plus its duration plus 1 ms: 01.100 + 4, 02.100 + 1,062, 04.100 + 15,000 and 20.100 + 10,001. The old ones were the runtime's flushes |
| The sleep in `groups_and_write_times_survive_a_rollback` | As strict about the rollback: both times are still exact. It avoids a listing within 500 ms of the write, whose early time is the open bug 2341. A longer delay cannot fail it |
| crates/join/src/span_tests.rs | It is no test. It is the product's evaluation of `>`, `>>` and `span_duration` |
| investigation.test.js | Stricter. It asserted 60 traces for a group of 40, which was bug 1440, and now asserts 40 in both places |
| The undo of 418 | Its test is expected to fail again, and the bug is open. The removed unit test had only the removed code as its subject |
| session-end.test.js | Was too loose: both cases accepted both a saved file and a failure. Each now has its own text |

## Third review

Another model, which had written none of these changes, read those after 4676bf49. It ran some scripts once on the build of 6546b53d and once on one with the fixes.

| Change | Verdict |
| --- | --- |
| 2041 | **Was weaker.** A waiter that was never woken, and any other truncation after 15 s, skipped. It now skips only if the reason names link memory, and a `complete` query also took over 15 s |
| 2343 | **Narrower.** The added search makes the agent read the burst first. It passes on 6546b53d too, so it is unproven that it detects 2343. The other order, 2471, passes there and fails now: a regression |
| 2207 and 2311, the waits | Stricter, but a node that stayed missing still passed. That now fails, and the first user must get the node's line |
| 2207 and 2312, `remount_directory` | As strict: a remount that never succeeds fails the set-up |
| 1943, the control | Acceptable. Only `inexact` is newly allowed, which calls.md requires. Run |
| 2005, 2142, 2143, 2153 | As strict. Run: each shows its bug on the earlier build. The retry of 2142 has no limit of its own |
| 2144, 2145, 2156 | As strict about their bugs. Only a wait of the set-up grew to 60 s, in 2145 for a connection in place of a 200 |
| 2348 | As strict: it waits for printed lines |
| 2206, session-end.test.js, loki-labels.test.js, .ci/run | Stricter. The known issue 2222 now expects 1 event, which is the right answer |
| `get_input_bytes`, `--regrown`, `--nodes`, `--levels` | No effect on the existing scripts |
| write_history.rs | As strict, except for the intended exact time of a listing's last event (2341). No case had a modification time that is not a write (2507) |

## The tests that changed with the last fixes of the speed work

A model that did not write them read these, and ran nothing.

| Test | Verdict |
| --- | --- |
| 1701's, which writes its journal again on the trigger of 2481 | As strict. The retry depends only on `journalctl`. It got a limit of 10 attempts, and no longer discards equal times |
| 2521 | **Weaker than the tester's.** With `varies: latency` a recurrence is only printed, and the simulations have no saturated link. Its slowest query took 50 s of the 70 allowed, so it needs a check of the bytes instead. Open |
| 1776 | Narrower on purpose, by the fix of 2501. Its second assertion compares with the parser's own output |
| 2041, 2207, 2311 | Stricter |

## The tests that changed after 260c3266

A model that did not write them read these up to 0c1aff52, and ran nothing, so the edits are untested. It also read seven files that had lost lines between 7a553fae and 260c3266.

### Looser

| Change | What slips through | Edit |
| --- | --- | --- |
| oracle/timelines/recovery.rs, `list_possible` (2291) | Each marked error of a caller with `retry` in it goes with the callee's, even one after the callee's success, such as `retry limit reached`. So `first_error` may be on a later error. The new rule was for an error before that success | Let `has_reported_success` return the index that it finds (`find` for `any`), and add `.take_while(\|error\| *error < success)` to the new `list_errors(origin)` |
| reference/spans.rs, `may_exceed_range` (2291) | A `possible` in place of a `certain` match of `span_duration<D`, beside any descendant in whole seconds. The seed's child had three events, but the rule also holds for one without a duration. It does not require `possible` either | Add `&& self.allowed.find_extent(*other).is_some()` to the closure |
| limits/long_traces_leave_span_query_without_range.py (2624, open) | The tester's has no `varies`. With `varies: race`, any outcome passes, a failed set-up too. It judges bytes, 25 reads against 10, so the bug has lost its expected failure for no reason | Remove that line |
| limits/export_keeps_link_memory.py (2621, open) | The same, with `varies: latency`. Its bug now shows only in some runs, so the line is needed, but no test is expected to fail | Add a `known_issue_2621_…` to the simulation: the test of 2625 with a client that keeps reading |
| limits/stopped_export_keeps_link_memory.py (2625, fixed) | The added `varies: latency` only prints a recurrence. The simulation's test covers the protocol, but no real pipe | Use `varies: race`, and raise `RuntimeError` if the same query is not complete after `export.kill()` |
| recorded/listed_log_loses_group_with_large_list.py (2772, fixed) | The tester's `varies: race` became `latency`, since a loaded machine can exceed the stop's 2 s. So a leak of a group's lines is only printed, and no other test covers the stop | Restore `race`, and raise `RuntimeError` if the script leaks and `stop_agent` took 2 s or more |
| log_records/tests.rs, the random history (1968) | The new loss replaces an idle step, and a loss lasts until the history ends. So about a third fewer steps check that there is no false gap: 2.9 of 12, from 4.4 | Run each seed twice, with the arm `10 if has_regrowth` |
| first_errors.rs, `undecided_traceparent_is_a_gap_in_timelines_and_groups` | In four of six cases, `--by` may have any number of gaps of first errors, on any path, or none. Before, the set of paths was exact | Give each case its expected paths of `error_gaps`, and compare them and those of `parent_gaps` with `assert_eq!` |
| first_errors.rs, `cleanup_is_not_taken_for_a_recovery` | For events 3 ms apart under the default bound, any further candidate passes, and the groups and gaps are not checked. Two exact variants were added | Give each case its exact candidates for that variant |

The edits of recovery.rs, spans.rs, log_records/tests.rs and the scripts of 2624 and 2772 were then made. Those of 2621, 2625 and first_errors.rs were not.
The loop around 2481's trigger stays, since that fix allows for 2 ms and a loaded machine can take longer.

### Others

| Change | Verdict |
| --- | --- |
| recovery.rs, `SUCCESS_HINT` | Stricter: a number or `true` counts only as a status |
| exhaustive.rs (2481) | As strict. Both verdicts use the same 2 ms, which the manual states |
| network/deliveries_congest_slow_client_link.py (2521) | Stricter only once its bug is fixed. That is open again, so any outcome passes, as before. One congested query of three, or failures below 7.5 MB, count as a failed set-up |
| fleet/plan.py | As strict. The logs and queries are the same, and the agents now have the clocks that wrote the logs. Certainty and first errors are not comparable with earlier runs |
| bench/src/connection.rs | As strict. Each revision is still digested and timed at its summary, and the load follows a fixed schedule. Its latencies lack the benchmark's own hashing, so a gain over an earlier run is partly the benchmark's |
| crates/formats/tests | Stricter. 2234's test became an ordinary one with more cases, and the snapshots only gain lines. The changes for 1310, 1779 and 2233 were undone. The new inputs of the reopened bugs 2666 and 2668 to 2670 now record wrong output |
| The undoing of 2004 and of a part of 2261 | As at 260c3266. The new test of 2004 went with its code, and both scripts are expected to fail again |
| traces/upgrade_hides_deleted_gap_of_renamed_service.py (2795) | As strict as the tester's. It takes the service's name from the tested build |
| The other copied scripts of the testers | Equal to the originals, except for three docstrings |
| The rest of first_errors.rs | As strict, for the rule that a timeline has a mark and no gap (1686). The oracle's test lost the missing gap with that rule, and gained the unfounded one |
| known_issues.rs | Stricter: its test moved to first_errors.rs with the same assertion, and must pass |
| certainty.rs | Stricter: the damaged record must be `partial`, and 1258's test must pass. The new wait for the peer's list leaves out only the open bug 1964, which has a script |
| storage's links.rs | Stricter: the same 12 seeds, 6 more without short IDs, and a comparison of both ways to find members |
| cause_routes.rs, mock_api_server.rs, properties.rs, link_memory.rs, new_queries_first.rs, the simulation's store, the alerts' state, ends.test.js, template_rollups.rs, deleted_logs.rs, the script of 2065 | As strict: helper functions, types and additional cases |

### The list of bugs, the manual and replaced code

- **A workaround is left.** `file_position_orders_only_the_entries_of_one_socket` still discards each journal with the trigger of the fixed bug 2481. **Edit:** remove the loop and `has_line_dated_before_its_write`.
- The only test of the fixed bug 2602 has `varies: latency`, so it cannot fail CI.
- The priorities of 2251 and 2544 went from 2 to 3, each with a narrower title. No bug and no script was removed.
- The manual had no caveat that a fix has ended. One age in the security guide was too low, and is gone.
- A search for the functions and constants that the fixes added or stopped calling found none without a user.
