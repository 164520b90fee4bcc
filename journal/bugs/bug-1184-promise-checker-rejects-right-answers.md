# Bug 1184: the promise checker rejected right answers

- **Found by** CI, in which `promises::linked_ids_keep_the_promises` failed once. The records that the test kept show cause 2 below, and pass the corrected checker.
- **How it showed.** The test's own seed passed about 340 runs on a busy machine. With other seeds, 185 runs failed in three ways, and reading the checker gave a fourth. None was a wrong answer.
- **Causes and fixes.**
  1. `trace REQUEST_ID` of a retried request returned an `unknown-` trace with one line, which is in both traces. The oracle gave the record to the first trace that had the line, and then missed
     that trace's other lines. Lookups now use the bipartite matching of pattern queries. They also load all lines of the candidates, which the reference left out before.
  2. A coordinator was paused between its timelines and its summary. The timelines were `whole`, and had every line, but the oracle forbade that flag beside any gap in a result of one page.
     It now allows the flag where all gaps are of the fetch and the count is inexact. A `whole` timeline must still have every line of the complete logs.
  3. The test required that its random requests return some line in two timelines. A busy machine has time for only about 30 requests, of which none may do so.
     `shared_lines_keep_the_promises_without_a_node` now asks for such lines. `overload_is_flagged_and_gives_no_wrong_answer` failed in the same way, without a `truncated` answer
     among 735. It now gets one from a fixed request after the load.
  4. The oracle knew a failover by the words "the coordinator failed", which the client no longer prints. It has the new words.
- **Tests.** `oracle::unknown_trace_of_a_lookup_is_the_trace_whose_lines_it_has`, and the planted faults, which the checker still catches.
- **Check.** With the corrected oracle and 8 users instead of 3, 219 runs passed, 157 of them with other seeds.
- **Wrong guess.** Another test's cluster might take a killed agent's port. `insitu local` reserves it.
- **Cost.** For a lookup that loses a node in the fetch, a wrong `whole` flag is now caught only if the timeline lacks a line.
- **Not changed.** `properties::random_linked_revisions_are_right_for_their_coverage` failed once at a load average of 250 on 32 cores. A query with `--extract` made steady progress at the low priority, and
  ended as `truncated` at its 60 s timeout. It takes 0.7 s otherwise (0.3 s in f0cb4ee, which does not report its constant ID).
