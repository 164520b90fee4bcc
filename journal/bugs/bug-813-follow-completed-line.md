# Bug 813: `--follow` prints a line again if it is completed after 5 s

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** A fragment is printed as `unterminated`, and later the whole line with the same ID.
- **Cause.** A writer that has died in mid-line and one that has flushed half a line leave the same bytes and the same times, for however long the follower waits. The first must be printed, and output cannot be taken back.
- **Rejected.** Printing only the rest: a slow writer with a block buffer would then never have that line printed whole, and `grep` behind the follower would miss it. Never printing a fragment loses a crash's last words. A length that is a multiple of 4 KiB says nothing about a file that was opened for appending. A lease would show an open writer, but can block it.
- **Test.** `known_issue_813_line_that_is_completed_late_is_returned_once`.
- **No fix keeps all three rules,** which are that a dead writer's last bytes are printed while the follower runs, that each whole line is printed, and that nothing is printed twice.
  Take any delay after which the first rule prints a fragment, and a second writer that completes its line just after that. Until then both files are equal, so both fragments are printed, and the second rule then breaks the third.
- **Closed** by the cursors of follow.md: the node holds a fragment back until its line, its generation or the follower ends, and a notice shows it meanwhile. The test is `follow::cursors::line_without_its_newline_is_a_notice_until_it_is_complete`.
- **Former tests.** Commit 656abe8d replaced or removed `known_issue_813_line_that_is_completed_late_is_returned_once`.
