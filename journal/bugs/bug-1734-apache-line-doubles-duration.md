# Bug 1734: Apache dates a line at the request's start, so a request of 3 s lasts up to 6 s

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** With Apache 2.4, `--value duration` gave 5,046 to 5,974 ms for ten requests of 3,002 ms, as `complete`.
- **Cause.** `find_logged_duration` took Apache's line to end at its timestamp.
- **Fix.** The line counts at its request's end: see [bug 1735](bug-1735-lines-dated-at-a-requests-start.md) and [lines-dated-at-a-start.md](../design/lines-dated-at-a-start.md).
- **Test.** `on-call/access_line_dated_at_start_doubles_duration.py`.
