# Bug 2242: in a container, the lines of an application's buffering logger are dated at its flush

- **Found by:** not recorded. It is what the fix of [bug 1941](bug-1941-envoy-lines-dated-at-flush.md) left.
- **Symptom.** A logger such as zap can buffer for 30 s, so its requests seem to last that long. Envoy's JSON without `response_flags` is affected too.
- **Cause.** The container runtime's time outranks the record's own.
- **Status.** Open. The record's own time would have to be parsed in each line, and may be a payload's. That has not been tried. See [lines-dated-at-a-start.md](../design/lines-dated-at-a-start.md).
- **Test.** `on-call/container_time_delays_buffered_record.py` is expected to fail.
