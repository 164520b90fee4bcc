# Bug 1738: `rt>1s` is needlessly `partial`, and the setting that its notice suggests gives a wrong `complete` answer

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** `rt>1s` found 0 of 5, as `partial`. Its notice suggested `rt_ms`, with which it found 0 as `complete`, since `rt` is in seconds.
- **Cause.** Only timelines had the table of units, and the notice always suggested `_ms`.
- **Fix.** Filters and timelines share `LOGGER_UNITS`, and the notice lists all units, as in [bug 1764](bug-1764-units-of-durations.md). The fix of [bug 2323](bug-2323-access-line-dated-too-early.md) narrowed it to values with nginx's three decimals.
- **Test.** `on-call/known_duration_unit_is_ambiguous.py`.
