# A span query loses a healthy node to the limit on links

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** 270 traces with 1,000 request IDs each gave 0 matches, and the node with the pairs was `missing`.
- **Cause.** A round of outlines asked for the links of all its traces, and a node with over 262,144 answered `Budget`, which removed it before the count.
- **Fix.** That request now has a fallback and a limit of 4 MiB, which relays enforce too. Past either, `SpanPages` repeats it with a quarter of the traces, and sizes later rounds
  by the links so far. A single trace past it is one with too many events.
- **Cost.** One discarded request for each shortening.
- **Test.** `span_query_shortens_a_round_whose_links_exceed_their_limit` in crates/insitu/tests/end_to_end/join_limits.rs.
