# Bug 905: an `--extract` with a leading dash gained a space

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** `--extract '-(?<shard>\d+)'` missed `orders-7`.
- **Cause.** The space that keeps `-word` from being read as flags was also put before the values of flags.
- **Fix.** The value of a flag that takes a leading dash stays as it is.
- **Test.** `fidelity::a_flags_value_that_starts_with_a_dash_is_not_altered`.
