# Bug 2002: with the index, `stats --by` read the top-level key that `extract` replaces

- **Found by** the independent test of the fixes to answers, run by a model.
- **Symptom.** All events were in the group `-` or `stdout`, and the result was `complete`. The rest of 1512.
- **Cause.** The reader of one JSON member assumed that a shape's only field of a name is the key of that name. The first fix excluded nested keys alone.
- **Fix.** A source with `extract` or an alias does not use that reader. A key that only ends with the name after an escaped quote is not read either.
- **Cost.** Such a source parses the lines of an aggregate by a field without a column.
- **Tests.** `extracted_field_is_read_from_replaced_key.py`, and `only_an_unambiguous_string_is_read`.
