# Bug 2453: `touch` hid a last undated line from a late query

- **Found by** the independent test of the fix of 2349, run by a model.
- **Symptom.** A `complete` result lacked a line that was on disk before the query started.
- **Cause.** The modification time counted as the exact time of the last line.
- **Fix.** The checks of a late node do not take it as exact if the access, modification and change times are equal, as `touch` leaves them. Dating and the bounds for `then` are unchanged, since `tail -f` can leave such times too.
- **Cost.** In such a log, a last undated line that is really late is returned or is a gap. `touch -m`, and a read between the `touch` and the listing, leave no sign (assumption A4).
- **Tests.** `last_undated_line_before_a_later_touch_is_returned_or_is_a_gap`, and the script.
