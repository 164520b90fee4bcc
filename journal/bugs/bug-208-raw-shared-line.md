# Bug 208: raw shared line

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `-o raw` repeated a shared line, and `show` printed empty lines for it.
- **Cause.** The raw renderer ignored the mark of a shared line.
- **Fix.** It skips marked lines.
- **Test.** `links::raw_output_has_a_shared_line_once`.
- **Cost.** None known.
