# Bug 1392: one count with `--certain` and linked IDs was wrong beside a gap

- **Found by** an independent test, run by a model. Its input is lost. See [the design](../design/deleted-gaps.md).
- **Status.** Open, and not reproduced. Since before 0.4.0, such a count is inexact whenever the join had a gap.
- **Tried again** on 0.4.0 and on the code after it: 3 agents, 60 requests that only a pair links, and a cut archive on each node in turn, once with the pairs in it. Three patterns, three limits and
  two coordinators gave 108 counts on each build. All were marked inexact, so none could be wrong and exact.
