# A query that reaches its timeout discards all of its work

- **Found by** the test of the limits on 128 machines, run by a model.
- **Symptom.** The recipe for the ten slowest requests returned nothing after 61 s, and named all nodes `missing`. Its last 2 minutes take 3.7 s.
- **Cause.** A join had no partial result. The outlines had one, but only between two rounds, and the deadline nearly always cut a round, whose error removed all nodes. `graph` had no limit on its join at all.
- **Fix.** A broad pattern and `graph` join [growing ends of the window](../design/growing-ranges.md). A round of outlines ends between two match times, is sized to half of the remaining time,
  and leaves the earlier rounds' result if it is cut.
- **Cost.** One more small join for each broad query, and up to a fifth more work for one that needs over a third of its timeout.
- **Test.** `narrowed_windows` in crates/cluster/tests/simulation: six kinds of query with a round that outlasts the timeout, and at nine timeouts, alone and at once.
