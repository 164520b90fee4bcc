# Bug 1801: after a pause of one machine, other nodes left out their newest lines

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** 23 s after a coordinator's machine was paused for 15 s, `search` and `traces` counted 20 of 40, as `complete`.
- **Cause.** A late node leaves out the lines from after the query's start, and took that start from the least difference of two monotonic clocks that any pong had shown. A paused machine's
  monotonic clock stands still, so every later query seemed 15 s old.
- **Fix.** The estimate counts only if its cut lies after the query's arrival, where no error can cost a line. A node that seems later asks its caller for the query's age. The caller's own timer gives a
  lower bound, and transit only adds to the true age. A pong that contradicts the estimate replaces it, so the question is rare.
- **Rejected.**
  - Only replacing a contradicted estimate leaves the loss until the next ping, for up to 15 s.
  - The lesser of the ages by the monotonic and the system clock fails if both stood still.
  - A check against the coordinator's timer fails if the node's reply takes as long as the pause. An unmeasured clock that is ahead had that hole too, and now also asks.
- **Cost.** One more round trip for a node that is over `clock_skew` late. Under a caller of 0.4.0, which cannot answer, a late node keeps its later lines and has a gap.
- **Tests.** `paused_machine_hides_no_line_that_was_on_disk` and `late_node_has_a_gap_if_its_caller_cannot_state_the_age` in the simulation's `late_nodes`.
- **Changed test.** `clock_that_is_neither_measured_nor_plausible_is_an_ambiguous_gap` expected a gap for a clock that is ahead. That node now has the right answer, so the test also checks the count.
