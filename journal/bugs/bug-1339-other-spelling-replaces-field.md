# Bug 1339: another spelling replaced the named field

**Found by** the independent test of the clients, run by a model.

**Symptom.** Logstash's `"@version":"1"` replaced `version` in every aggregate, and `order.id` beside `order_id` put an event in two traces of `--key`.

**Cause.** Aggregates took the first field with any spelling of the name.

**Fix.** Aggregates, `--fields`, `--key` and `--link` take the closest spelling that an event has, in the scan and the index. `@version` is no spelling of `version`.

**Test.** `exact_name_outranks_its_other_spellings` and `key_ignores_another_spelling_beside_its_exact_name`.

**Cost and attempts.** A filter still passes if any spelling does, as documented: the index decides each field on its own.
