# An export whose reader has stopped keeps link memory

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** Beside `traces PATTERN --limit all | less` with 1.5 million request IDs on a proxy, another user's count of 2.7 s was `truncated` to half of its window after 25 s.
- **Cause.** Link memory that was taken without a wait had no holder, so even the coordinator's own pool did not know that the export blocked a query. And the coordinator never learned of waiters on other nodes.
- **Fix.** Charged link memory names its query. While a query waits for link memory, its node tells the coordinators of the holders every 500 ms, in a field of a route check. A coordinator keeps no state for that:
  it ends the query if its client has read nothing for 3 s, and the client resumes later. The waiter reports, since polls by the coordinator would cost each paused export a message to every node.
- **Cost.** One small message for each waiter and holder every 500 ms. A coordinator of 0.4.0 ignores it, and one that the node reaches only through a forwarder does not get it. Those keep the export until its `--timeout`.
  A reader of 2 MB a second can also block a write for 3 s, so its export may be resumed too. Beside counts it stayed `complete`. Of two such exports one can be `truncated`, as before, but it may now be the earlier one.
- **What failed.** The first version also reported plain counts, which never wait for a client. With those messages, `queries_take_turns_for_the_link_memory_of_a_node_with_pairs` had a `truncated` query.
  Presumably they only shifted the simulated latencies, and showed bug 2544.
- **Test.** `paused_export_gives_its_link_memory_to_another_query_and_continues` in crates/cluster/tests/simulation, and `limits/stopped_export_keeps_link_memory.py` in tests/reproductions.
