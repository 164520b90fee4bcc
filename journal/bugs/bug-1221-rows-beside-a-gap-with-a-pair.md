# Bug 1221: a row was not partial although a gap hid a pair

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** A retired node had the pair of a request, between one and two margins before the match. The row had 50 for a true 0, with `"partial":false`. The summary was `partial`.
- **Cause.** The fix of 1151 widened a gap by one margin, but a pair may lie another margin from its event.
- **Fix.** A gap is widened again if some lines lack the key.
- **Test.** `buckets_of_linked_traces_are_partial_within_two_margins_of_a_gap`.
- **Cost.** More rows are marked.
