# Bug 2241: an Apache line without a duration counts at its request's start, so `retries then 502` finds nothing

- **Found by:** not recorded. It is what the fix of [bug 1735](bug-1735-lines-dated-at-a-requests-start.md) left.
- **Symptom.** The 502 is dated before the retries that led to it, so the pattern has no match.
- **Cause.** Apache dates a line at the request's start. Without a duration, the line has the bytes of one of nginx, which is dated at the end.
- **Status.** Open. Only the disorder of its file could show its writer, and that has not been tried. See [lines-dated-at-a-start.md](../design/lines-dated-at-a-start.md).
- **Test.** `on-call/then_misses_access_line_without_duration.py` is expected to fail.
