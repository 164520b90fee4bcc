# Bug 113: addresses summed as 4096

- **Found by** the independent test of the index, run by a model.
- **Symptom.** `--value` counted each IPv4 address in a numeric column as 4096.
- **Cause.** A group whose samples were all addresses had no sketch, so the sink took its counter's index as its value.
- **Fix.** Such a group has an empty sketch.
- **Test.** `group_values::addresses_are_not_summed`.
- **Cost.** None.
