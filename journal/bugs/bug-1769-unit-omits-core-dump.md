# Bug 1769: `unit:NAME` omitted the unit's core dump

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** 0 events, while `journalctl --unit` shows the report. A user's service was not found either.
- **Cause.** `unit` was an alias of `_SYSTEMD_UNIT` alone.
- **Fix.** The entry's other fields that journalctl matches are further values of `unit`. Aggregates still take the writer's. A pair in the message supplies none.
- **Cost.** Unlike journalctl, the filter does not require the writer to be root, as it never did for `UNIT`.
- **Tests.** `unit_also_has_the_unit_that_an_entry_is_about`, and the script.
