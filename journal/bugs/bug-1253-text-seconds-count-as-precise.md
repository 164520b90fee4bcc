# Bug 1253: whole seconds in a text header counted as precise

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** After another logger's line with a fraction, the true order of two events had an exact 0.

**Cause.** The layouts that bug 103 compares were equal for the two loggers.

**Fix.** A text header without a fraction always stands for a whole second. The layout also has the bracket before the time and the length of the message's name.

**Test.** `whole_seconds_are_not_precise_after_a_similar_logger`.

**Cost.** If a text logger trims its milliseconds, 1 in 1,000 of its events has the resolution of a second, which can make a match `possible`.
