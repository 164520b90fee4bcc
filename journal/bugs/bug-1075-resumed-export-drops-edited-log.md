# Bug 1075: a resumed export left out an edited log

- **Found by** the independent test of resumed exports, run by a model.
- **Cause.** `sed -i` makes a new generation, and the fix of 926 read none that the first snapshot lacked.
- **Fix.** A file at the path of a lost generation is read whole. The lost one is still a gap.
- **Test.** `resumption::edited_rotation_is_a_gap_and_is_still_read`.
