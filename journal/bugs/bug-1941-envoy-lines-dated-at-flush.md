# Bug 1941: in a container, Envoy's access lines are dated at its flush, so fast requests last up to 10 s

- **Found by** the independent test of real software, run by a model.
- **Symptom.** With Envoy 1.40 in a pod, `duration>1s` found 344 of 374 requests, of which 56 were that slow. The p50 was 5,712 ms for about 20.
- **Cause.** The container runtime's time outranked the line's at any distance, and Envoy flushes every 10 s.
- **Fix.** A buffered access line is dated by its own fields: see [bug 1735](bug-1735-lines-dated-at-a-requests-start.md). That caused bug 2327, and bug 2242 is left.
- **Test.** `on-call/container_time_delays_buffered_access_line.py`.
