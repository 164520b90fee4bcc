# Bug 2567: a split record joined the exception before it

- **Found by** the independent test of access and limits, run by a model.
- **Symptom.** `level:warn` missed a logfmt record that the runtime had split before its level.
- **Cause.** A later line was classified by its first piece, which does not parse.
- **Fix.** A split line that starts as JSON or logfmt is tentative until its last piece, and is then classified whole.
- **Cost.** One more copy of such a line, only after a line of another form.
- **Tests.** `a_split_line_after_an_exception_has_the_event_of_the_whole_line`, with every position of the cut, and the script.
