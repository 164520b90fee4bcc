# Bug 1220: equal rotations with a `dd.mm.yy` banner count once

- **Found by** the independent test of the repairs, run by a model.
- **Symptom.** Three rotations with the same banner, "built 03.11.26 10:15:00", and the same undated line give 1 of 3 lines, as `complete`. f0cb4ee gives 3, but has the fault for other spellings of the date.
- **Cause.** The fix of 1204 accepts that spelling as a date, so issue 1195 applies to it.
- **Fix and test.** Those of bug 1195.
