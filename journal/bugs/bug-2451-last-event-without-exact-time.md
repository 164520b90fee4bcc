# Bugs 2451 and 2507: a modification time is not always that of the last event

- **Found by** a review of the fix of 2349 (2451), and the independent test of that fix, run by a model (2507).
- **Symptom.** A `complete` result omitted a log's last undated event, which was on disk, if it gained a line (2451) or `copytruncate` ran (2507) before the query arrived.
- **Cause.** The fix of 2341 took the modification time as exact for a listing's last event.
- **Fix.** It is exact only for the last line, and not in a copy. An event of several lines is backdated like any other, and the checks of a late node bound its first line.
- **Cost.** Such an event can be dated up to 500 ms early, as before that fix. A late node reads one more event for each grown file. The bounds for `then` stay those of the last line, so that a `panic:` keeps its exact time.
- **Tests.** Three tests in `late_lines`, and the script of 2507.
