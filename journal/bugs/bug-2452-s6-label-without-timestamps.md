# Bug 2452: the lines of `s6-log t` are dated 27 s ahead if the program logs no timestamps

- **Found by:** not recorded. It is what the fix of [bug 1744](bug-1744-misread-times.md) left.
- **Symptom.** Those lines are 27 s ahead.
- **Cause.** The labels of s6 count leap seconds, and those of daemontools do not. Only the program's own timestamps tell them apart so far.
- **Status.** Open. No further attempt is recorded.
- **Test.** `known_issue_2452_tai_label_is_not_after_the_modification_time` is expected to fail.
