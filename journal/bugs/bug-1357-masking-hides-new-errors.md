# Bug 1357: `patterns --new-since` hid new errors

**Found by** the independent test of the clients, run by a model.

**Symptom.** Two exceptions from the packages `s3` and `oauth2` were both `<*>`. A new error `payment was declined` merged with four old informational messages.

**Cause.** A word with a digit was masked, and variants merged across levels.

**Fix.** The class of a stack trace's exception stays. Templates with a warning or an error merge only with each other.

**Test.** `variable_parts_are_masked` and `error_is_no_variant_of_informational_templates`.

**Cost and attempts.** In a fleet with agents of f0cb4ee, such an exception has two rows.
