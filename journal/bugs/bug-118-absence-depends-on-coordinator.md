# Bug 118: The count of `and not (A then B)` depended on the coordinator

Found by the independent test of traces, run by a model.

**Symptom.** 0 on a coordinator with clock measurements, and 100 on one without, both exact.

**Cause.** A certain negated match removes a trace, and measurements made it certain.

**Fix.** A negated expression is evaluated under the configured bound, unless the trace's clocks were measured beyond it.

**Test.** `a_measurement_within_the_bound_removes_no_trace_by_an_absence`.

**Cost.** A trace whose negated events are closer than the bound on two nodes is now always a `possible` match.
