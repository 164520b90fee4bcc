# Bug 911: identical rows for Latin-1 values

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `Müller` and `Möller` in Latin-1 gave two rows with one name.
- **Cause.** Each invalid byte became U+FFFD.
- **Fix.** It is written as `\xfc`.
- **Test.** `group_values::groups_that_are_not_utf8_have_different_names`.
- **Cost.** None.
