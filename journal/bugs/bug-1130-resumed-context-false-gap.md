# Bug 1130: a resumed `-C` search had gaps for distant rotations

- **Found by** the independent test of followers, run by a model.
- **Cause.** The fix of 1074 took each short or unread archive for one that context crosses, and compared with a list that shrank once their lengths were known.
- **Fix.** Context reaches 1 KiB for each line into the rotations, and ends in an unread archive. The comparison is with all files.
- **Test.** `resumption::deleted_rotation_far_from_any_match_is_no_gap`.
