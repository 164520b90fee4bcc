# The check of three assumptions about recoveries and durations

An independent test, run by a model that wrote none of the arguments, tried to break them with runs on real agents and hand-written logs. In each, the pair of histories that the argument names cannot be told apart.
But each sentence also covers histories whose lines differ from the ordinary ones, and rule 3 does not excuse those.

**1965, a retry or fallback that is logged next: holds only for a line that names no callee. Broken in part (2798, `open`).** After inventory's error, a bare `falling back to the cache` has the same bytes whether it is for inventory
or for a call that logs nothing, and a mark would mark every recovery. The same goes for a fallback that another node logs 5 ms after the error without a clock measurement: its order is unproven, but a real recovery looks the same.
The sentence exempts only "another route or another failure". A fallback can say what it is for, though. With `peer.service=recommendations`, `recommendations timed out, falling back…`, `recommendations call failed, falling back…`,
`error="dial tcp recommendations:8080: connection refused"` or `url=http://recommendations/ads`, payment's later error was the first, as `complete`. A recovery from inventory logs none of these, and some state the "other failure" that the sentence exempts.
A narrow rule would leave ordinary recoveries exact: both errors are candidates if the fallback names a service that is not the failed one, and does not name the failed one. `peer.service` is meant for such a name.
A host or a word in the text needs the set of known services, and an unknown alias decides nothing. Four negated forms, such as `no fallback available`, were rightly no evidence. Retries were not run.
The list of bugs has 1965 as `open`, while the promises state it as an assumption. It can be one once the sentence says "and names no other service".
Script: `traces/fallback_for_named_service_hides_first_error.py`.

**1966, work within another node's events: holds without a parent that states its start. Broken in part (2799, `open`).** If the worker's lines have no parent, or name the enclosing span, queued work on a slow clock has the bytes
of an ordinary call. A child that merely precedes its parent's first line proves nothing either, since a client span may log only its end. But if the parent's line states its duration (388 to 390 ms) and the child's lines start at 100 ms,
no history with synchronized clocks gives those lines. The worker's clock is at least 288 ms behind, and the trace takes at least 638 ms. The system already draws that conclusion: it returns the timeline with `duration_ms` 638,
as a `certain` match of `duration<450ms`. So "unless a measurement of the clocks shows otherwise" is too narrow. No enclosure should be granted to a node whose span starts before its parent's stated start by more than the ordinary 10 ms,
which marks no call on synchronized clocks. Without the stated duration, the timeline is shifted too (640 ms) beside the same `certain` match, so one of the two is wrong in either history. The nearest measurement (2362) narrows the assumption further.
Script: `traces/duration_ignores_child_before_parent.py`.

**2361, an access line in whole seconds: holds for one line that states no finer time. Broken in part (2800, `open`).** The earlier check stands for that line. A different method and path, or a parent ID that makes the proxy a callee,
do not break it either (on paper): an ordinary synchronous call through a proxy has both, and overlaps. Two other histories do differ:

- The trace has two access lines with different requests, `GET /orders` and `POST /hook`. In one log, the system already marks the duration as `possible`. If a load balancer sends them to two replicas of that proxy, a trace of 965 ms is a
  `certain` `duration<100ms`, and no match of `duration>500ms`. The ordinary history with two lines of one service is a chain of two proxies, which logs one method twice. So different methods within one service can be marked without marking it. Different paths are weaker, since proxies rewrite them.
- The line has nginx's `msec=….970` beside its `[time_local]`. The input then has the exact end, and the answer is the same wrong one. This needs no mark: a field that refines the timestamp within its second gives the right answer.

The sentence should be limited to the only request of its service in the trace, without a finer time. Script: `traces/later_call_on_other_replica_is_taken_to_overlap.py`, also with `--msec`.

The three sentences of the promises were then narrowed in these ways.
