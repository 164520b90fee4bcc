# Bug 1036: the whole seconds of logrus were precise after a line of slog

**Found by** the independent test of answers, run by a model.

**Symptom.** The true order had no match, and the reverse was `certain`.

**Cause.** The fix of bug 103 compares layouts, and both loggers write `time`, `level` and `msg` in that order.

**Fix.** The layout includes whether the timestamp is quoted, and the letter case of a named level.

**Test.** `quotes_and_the_case_of_levels_tell_loggers_apart`.

**Cost.** Two loggers that agree in all of this still count as one.
