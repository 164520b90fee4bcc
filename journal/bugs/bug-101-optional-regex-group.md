# Bug 101: optional regex group

- **Found by** the independent test of the index, run by a model.
- **Symptom.** With an index, `(\s+)?` was required: 100 of 1,000 lines.
- **Cause.** The prefilter dropped groups and printed the regex, and a repetition of a repetition prints as the lazy `\s+?`.
- **Fix.** A nested repetition gets a group before it is printed. Compiling the syntax tree directly was rejected, because the tail cache uses the text as its key.
- **Test.** `prefilters::regexes_with_nested_groups_match_what_a_scan_matches`.
- **Cost.** Not measured.
