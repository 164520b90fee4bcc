# Bug 1150: a retired node with pairs was excluded

- **Found by** the independent test that checks a record of requests, run by a model.
- **Symptom.** A node was retired between `--lookback` and `--margin` before the window. A pattern that needed its pairs was `complete` with an exact 0 for 50, and timelines counted as whole.
- **Cause.** Its lifetime was compared with the range of the steps, not with those of the timelines and the pairs. `trace ID --since` had the same mistake.
- **Fix.** Within one margin the node is a gap, which makes the count inexact only if that depends on pairs or on other events than the steps'.
  A line in the margin can have its pair another margin away, so the node is a gap there too, unless all lines of the timelines' range have the key.
- **Test.** `operations::retirement::retired_node_is_a_gap_where_it_may_have_pairs_or_timeline_lines`.
- **Cost.** After a retirement, `traces` is `partial` for one hour longer, or two if some lines have only a request ID. A smaller `--margin` shortens that.
