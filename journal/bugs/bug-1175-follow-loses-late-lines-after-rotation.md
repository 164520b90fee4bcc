# Bug 1175: `--follow` lost late lines after a rotation

- **Found by** the independent test of the interfaces, run by a model. 0 of 20 late lines in the new `app.log` were printed, as `complete`. It was a regression of the fix of bug 1129.
- **Cause.** A file at another's path is left to the counts of its seconds. That fix took the lines inside a counted length out of a second's new count, but not out of its old one, so they cancelled as many late lines.
- **Fix.** Both counts include them.
- **Rejected.** Also telling a rotation from an edit by whether the old generation is still listed. Lines would then leave a second's count in the middle of a run, and could cancel a late line of the next file.
- **Test.** `follow::late_line_after_a_rotation_is_printed_among_left_out_ones`. Without a current line in the new file, it passed without the fix.
