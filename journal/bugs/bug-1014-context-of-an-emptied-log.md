# Bug 1014: a resumed `-C` search ignored the context of an emptied log

- **Found by** the independent test of the core, run by a model.
- **Symptom.** The live file, whose match was returned, was emptied before the resumption. Its context in the rotation was repeated or lacking, as `complete`.
- **Cause.** The replay needs every returned match, but a lost file was no gap once the cursor had passed its own lines.
- **Fix.** With context, a file is needed until the cursor has passed its whole stream, so its loss is a `gone` gap.
- **Test.** `resumption::emptied_log_is_a_gap_if_its_context_lies_in_a_rotation`.
- **Limit.** Without the match, no node can tell which lines were its context. So a node with such a gap returns no further context line ahead of the cursor, which repeats none.
