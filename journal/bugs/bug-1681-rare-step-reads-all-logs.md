# A proxy's step beside a rare step reads nearly all logs

- **Found by** the test of the limits on 128 machines, run by a model.
- **Symptom.** `{service:gateway} then {level:error}` read 275 GB of indexed logs, and returned nothing after 62 s.
- **Cause.** A batch of tuples does not keep their ranks, so the plan that links only a rare step's traces asked for the parents of
  each fingerprint in every root rank, also as a 64-bit trace ID. The index has no low halves, so that request reads every event with a
  128-bit ID. The search for constants (`may_match_have_constant`) shares the function. The second lookup repeated the scan for the IDs of the first.
- **Fix.** `remove_absent_short_ids` first asks the nodes that have 64-bit IDs which of the fingerprints occur as one, which their index
  decides. Only those, and the 64-bit IDs that a step or a link really has, need the scan, and it runs once.
  With one unrelated 64-bit ID, the script then still read 5% of the logs: all events of the rare step's traces, on every node, to learn each trace's
  low half. `ChildSearch` now takes it from the spelling that the request IDs' round returns, and asks only for the remaining traces.
- **Rejected.** Dropping the rank unless some node has 64-bit IDs: one unrelated line restores the scan. Dropping it inside `find_parents`
  would also lose the real parents that lie in the margin. Choosing the other plan fails for a node with over 2 million IDs.
- **Cost.** One more round in that plan, only on the nodes with 64-bit IDs. A rare step whose own lines have 64-bit IDs still scans once.
- **Test.** `link_reads` in crates/insitu/tests/end_to_end asserts the log bytes of every plan, without 64-bit IDs, with one, and with a whole service's.
