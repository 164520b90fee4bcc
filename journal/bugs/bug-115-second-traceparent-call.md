# Bug 115: The second call to a service that logs only `traceparent` preceded its parent

Found by the independent test of traces, run by a model.

**Symptom.** The order was parent 1, child 1, child 2, parent 2.

**Cause.** All of a service's lines without a span ID were one span, with the first line's parent.

**Fix.** They are one span for each parent. A line that names no parent continues the latest one.

**Test.** `each_call_to_a_service_without_span_ids_follows_its_own_parent`.

**Cost.** None.
