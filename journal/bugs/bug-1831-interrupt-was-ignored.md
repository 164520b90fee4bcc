# Bugs 1433 and 1831: Ctrl-C came too early or had no effect

- **Found by** the review of the records, with scripts by a model.
- **Cause.** The handler was installed after the config had been read (1433), and an attempt that was still connecting waited its 10 s after an interrupt (1831).
- **Fix.** The handler comes first, except with `--from`, whose long read only the default handler can end. After an interrupt, a coordinator that has not yet answered gets 2 s.
- **Tests.** `recorded/early_interrupt_has_no_summary.py` and `recorded/interrupt_is_ignored_without_coordinator.py`.
