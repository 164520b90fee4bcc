# Bug 1220: equal rotations with a `dd.mm.yy` banner count once (open, as a part of 1195)

- **Found by** the independent test of the repairs, run by a model.
- **Symptom.** Three rotations with the same banner, "built 03.11.26 10:15:00", and the same undated line give 1 of 3 lines, as `complete`. f0cb4ee gives 3, but has the fault for other spellings of the date.
- **Cause.** The fix of 1204 accepts that spelling as a date, so issue 1195 applies to it.
- **Not undone.** Without that fix, copies of logs with such dates count twice or leave their access group, which is worse. No other fix was tried.
- **Test.** `known_issue_1195_rotation_with_only_a_dated_banner_counts` shows the cause with another spelling.
