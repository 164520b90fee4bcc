# Bug 517: running nodes are named `stalled` under overload

- **Found by** the independent test of overload, run by a model: 63 of 3,791 answers.
- **Diagnosis.** A temporary watchdog printed the network thread's stack whenever a timer had not fired for 350 ms, with six agents on two shared cores and 80 clients.
  All 23 pauses of over a second, up to 3 s, were in a coordinator's `decode_link_frames`. Next came `sort_links`, `MemberSearch::find_times` and an owner's `decode_ids`.
- **Wrong guess.** I expected workers that wait for a lock of a low-priority thread to pass for a hung disk. No agent logged a hung read in any run.
- **Cause.** Coordinators, relays and owners ran on the network thread. While one decoded or sorted its input, the node answered no poll of any query.
- **Fix.** Those roles run on *engine threads*, one for each network thread. Moving single functions to the scheduler would have left every future one to be found the same way.
  Their timers stay on the network threads, so a node that cannot receive measures no silence.
- **Result.** `overload_soak.py heavy 80`, which is not in the repository, had `stalled` answers in two of three runs before (22 of 1,167, none of 896, and 21 of 1,112), and none in two runs after (1,463 and 1,260).
  The machine's other load varied, so these counts are only indicative.
- **Cost.** One more thread, and a hand-over between threads for each message of those roles. Its latency was not measured.
- **Left.** A network thread that gets no core for the stall timeout still makes its node `stalled`.
- **Tests.** `node_that_computes_as_a_coordinator_or_relay_answers_other_queries` in crates/cluster/tests/simulation/blocked_queries.rs, and the unit tests of `engine_threads`.
