# 1734, 1735, 1941: access lines counted at their request's start, or at their flush

- **Found by** the independent tests of on-call use and of real software, run by a model.
- **It showed** as no match of `retries then 502` behind HAProxy, 6 s for a request of 3 s behind Apache, and 10 s for fast requests behind Envoy in a container.
- **Cause.** A tuple had only the logged time. Apache's line was taken to end at its timestamp. A container runtime's time outranked the line's at any distance.
- **Fix.** The resolution of such a line bounds its request's end. A buffered access line is dated by its own fields. See [the design](../design/lines-dated-at-a-start.md).
- **Cost.** See the design. 2241 and 2242 are left.
- **Test.** `call_trees::access_lines::an_access_line_counts_at_the_end_of_its_request`, `sequences_with_lines_dated_at_their_start_equal_an_exhaustive_search`, and the three reproductions.
