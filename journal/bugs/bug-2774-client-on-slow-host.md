# Bug 2774: a client on the slow coordinator gets no mark under `--offset`

- **Found by** the independent test of the fixes of state and coverage, run by a model.
- **Symptom.** With both clocks 2 minutes behind, an equal rate gave 419 beside 300, with `"partial":false`.
- **Cause.** The mark of 2653 compares only those two clocks.
- **Status.** Open. Left to try: the coordinator knows its offset from its peers, but a summary has it only as the text of a notice.
- **Test.** `connectors/client_on_slow_host_shortens_earlier_period.py`.
