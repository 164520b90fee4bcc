# Bug 1803: clocks over 100 ms away were never measured

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** A region 130 ms away had clocks that were 3 s ahead. The result had 0 of 20 matches, and no notice.
- **Cause.** A history did not start with a ping of over 100 ms, so that a busy start would not look like a step.
- **Fix.** Any ping of up to 400 ms starts one, and a slower one if it proves an offset of 100 ms. Later pings narrow a slow first one. Whether an interval comes from a step is judged against the narrowest of its node.
- **Cost.** With a `clock_skew` below the round trip, a far node now has the wider, measured interval.
- **Tests.** `distant_peer_is_measured`, and the script.
