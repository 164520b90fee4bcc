# Bug 1334: `--follow` took a rotation to a short name for a replacement

**Found by** the independent test of the last fixes, run by a model.

**Symptom.** The lines just before `mv current.log old.log` were lost, as in f0cb4ee.

**Cause.** As for bug 1332.

**Fix.** As for bug 1332.

**Test.** The finder's script. It has no test of its own.

**Cost and attempts.** None.
