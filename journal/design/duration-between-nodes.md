# A trace's duration counts the time between nodes

**Problem.** `duration` used one clock at a time. A request that waited 8 s in a queue for a worker on another node was listed as 8 s, and was a certain match of `duration<1s`.

| Option | Result |
| --- | --- |
| First to last event, as a range of plus or minus the skew bound | Every trace on two nodes is a `possible` match of `duration>100ms` |
| The greater of the local duration and that time less the bound | One number, but the 8 s trace is a certain match of `duration<7.7s` |
| The range, only where its lower end exceeds the local duration | Chosen. A caller that encloses its callees keeps its exact duration |

These were compared on paper. The configured bound decides, so the count does not depend on the coordinator. A clock that is measured beyond it widens the range.

## Bounds

That range missed a worker that ended 450 ms after its caller, and took whole seconds, single events and a timeline's shifts as exact.

| Option for the upper bound | Result |
| --- | --- |
| Add the skew bound wherever two nodes take part | Rejected above |
| Use measured times wherever they exist | Rejected on paper: the count would follow the coordinator for each skewed trace |
| The logged times, with their resolution, and more only if the bound or a measurement proves it | Built. An enclosing caller stays exact |
| The full second of an access line | Rejected on paper: each of real-stack's requests has one, so none would be certain below a second |

A span takes a child that is logged within it, and is no longer, to be within it. Any other child gives a range by the skew bound, and measured clocks decide only the certainty.

Certain and all matches of `{*}`, without clock measurements. A cell with one figure is unchanged.

| Pattern | real-stack | train-ticket | Online Boutique |
| --- | --- | --- | --- |
| `duration>100ms` | 1,100 of 1,100 | 166 of 166, then 166 of 167 | 197 of 197 |
| `duration<100ms` | 14,467 of 14,467 | 92 of 92, then 91 of 92 | 50 of 50 |
| `duration>1s` | 93 of 93 | 8 of 8 | 192 of 192 |
| `span_duration>100ms` | 1,100 of 15,134 | 162 of 222 | 197 of 224 |
| `span_duration<100ms` | 15,579 of 15,579 | 253 of 257 | 247 of 247 |

**Left.** An unmeasured clock error can move queued work into its caller's events. An ordinary call gives the same lines.

## The union of stated work

Bugs 2083 to 2085 showed that these bounds still took three guesses for facts.

| Option for work that one node logs outside the events of the others | Result |
| --- | --- |
| Add the bound for any overhang | Rejected on paper: a callee logs 0.3 ms after its caller's first line, so an error of 1 ms makes each such request a `possible` match of `duration>100ms` |
| Let a measurement remove the bound | Rejected on paper: the count would follow the coordinator. A measurement only makes `duration<D` certain |
| Add it beyond an overhang of 10 ms, or if that work is the longer | Built |

| Option for a line in whole seconds that states a duration | Result |
| --- | --- |
| It covers the request | 2083 |
| It covers the request if it is long enough | A worker's `duration_ms=30` would cover an API's 10 ms |
| The same if it has a status and a field such as `upstream` | Built first. An application's line about its own call has both |
| Only a line in an access log's layout, or one with a status and no level or no message | Built. One that is too short adds its duration to the upper bound |

`duration>100ms`, `<100ms`, `>1s` and `<1s` on real-stack and Online Boutique did not change. On train-ticket, one of 258 traces became a `possible` match of both bounds at 1 s.

The union needs to know whether a line is [dated at its start](lines-dated-at-a-start.md), or Envoy's 3 s would count twice. A tuple of 0.4.0 does not say, so it has both readings.
