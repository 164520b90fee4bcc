# A LogQL query of 1 KB kills `serve`

- **Found by** the independent test of access, run by a model.
- **Symptom.** 26 stages of `line_format` that each doubled one line made `serve` abort.
- **Cause.** `build_entry` built each stage's text without a limit.
- **Fix.** Each stage measures its text or labels against 32 times the line's size and 4 KiB, and a text before it is built. What the stages add also counts towards the memory of the response (bug 1487). Either limit is a 400, or closes a tail with the reason.
- **Cost.** One sum of lengths for each stage and line.
- **Test.** `access/line_format_exhausts_serve_memory.py` of tests/reproductions.
