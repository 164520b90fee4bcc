# `insitu run` could not remove a saved switch

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** `--reverse=` and `--reverse=false` were usage errors.
- **Cause.** The copy of a switch took no value.
- **Fix.** It takes an optional one after `=`.
- **Cost.** None.
- **Test.** `connectors/run_cannot_remove_saved_switch.py` of tests/reproductions.
