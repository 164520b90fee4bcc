# Bug 2653: a slow coordinator shortened the earlier period of `--offset`

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** With a coordinator 2 minutes behind, `--since 5m --offset 1h` gave 299 beside 180 at an equal rate, with `"partial":false`.
- **Cause.** Without `--until`, the current period has all lines on disk, but the earlier one ends by the coordinator's clock.
- **Fix.** If that end is behind the client's clock by over 5 s and 1% of the window, the earlier figures that it concerns are marked, and a notice names the difference. Taking the client's clock instead was rejected: it is as likely to be the wrong one. Both can be wrong, which is 2774.
- **Cost.** A client whose clock is that far ahead gets the mark too.
- **Test.** `connectors/slow_coordinator_shortens_earlier_period.py`.
