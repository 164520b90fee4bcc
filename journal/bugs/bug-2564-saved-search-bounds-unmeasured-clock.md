# Bug 2564: `--from` took an unmeasured clock to agree with the coordinator

- **Found by** the independent test of the fixes of access groups and saved results, run by a model.
- **Symptom.** With the coordinator's clock 5 s wrong, the reverse order of two events on right clocks was `certain` in a saved search.
- **Cause.** The fix of 2364 put each node without an offset within the bound of the coordinator. A node that was not measured reports none either.
- **Fix.** Such a node gets the range of all saved offsets and the coordinator's, plus the bound.
- **Rejected.** A report from each unmeasured node: agents of 0.4.0 send none, and a node may be measured for only a part of the window.
- **Cost.** If a saved search has an offset, an order that involves a healthy node other than the coordinator is `possible` within that offset, where the cluster has a `certain` one. Files without an offset are unchanged.
- **Test.** `traces/saved_search_bounds_unmeasured_clock.py`.
