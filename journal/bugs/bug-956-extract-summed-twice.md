# Bug 956: the fix of 901 summed a value twice

- **Found by** the independent test of the fixes to aggregates, run by a model.
- **Symptom.** `12.5000` in the message and a logged `12.5` were both summed.
- **Cause.** A logged value was left out only if it equalled a match byte for byte.
- **Fix.** Aggregates use the logged field only if nothing matches, as they did before.
- **Test.** `group_values::a_logged_field_is_not_summed_beside_its_extracted_value`.
- **Cost.** None.
