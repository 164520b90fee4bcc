# 2647: a fast clock of the server silenced `>` and started `<`

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** With the server 6 minutes ahead, a window of 5 minutes was empty, without `InsituCoverage`.
- **Cause.** Nothing compared the server's clock with the coordinator's.
- **Fix.** If the coordinator is over 5 s behind, the window is also counted by its clock, and that count raises the upper bound. Using its clock alone would let one slow coordinator lengthen every window.
- **Cost.** A request that reads no file asks for the time: if the ranges end early, and if a window with an end has no match. A server that is behind still counts a longer window.
- **Tests.** connectors/fast_server_clock_silences_alerts.py.
