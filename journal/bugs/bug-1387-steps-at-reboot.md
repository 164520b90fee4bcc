# Bug 1387: a step of the coordinator's clock at a reboot hid matches

- **Found by** the independent test of clocks, run by a model.
- **Symptom.** The coordinator's clock was corrected by 60 s at a reboot, and another with it. An exact count lacked the match across that step.
- **Cause.** The boot time starts anew, so the coordinator could not see its step, and its offset to the other node had not changed.
- **Fix.** An agent saves its last offset to each peer, with that peer's total movement. After a reboot, the change of the offset to a peer that has not moved is the node's own step.
- **Cost.** One more small state file, `clock-last-offsets-v1`. It needs one steady peer of this release that kept running.
- **Tests.** `steady_peer_reveals_a_step_at_a_reboot`, and the script.
