# Bug 111: base64 parent span

- **Found by** the independent test of the index, run by a model.
- **Symptom.** `parent_span_id:HEX` missed IDs that were logged in base64.
- **Cause.** The literal prefilter exempted `span_id`, but not its parent.
- **Fix.** Both use the same list of spellings.
- **Test.** `prefilters::a_parent_span_id_in_base64_is_found_by_its_hex_form`.
- **Cost.** Wildcards and regexes on that field have no literal prefilter.
