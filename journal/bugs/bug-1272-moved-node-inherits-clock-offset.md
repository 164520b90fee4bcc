# Bug 1272: a moved node inherited its old machine's clock offsets

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** A node moved to a machine 400 ms ahead that had logged before its agent started. A false order of those events was `certain`.
- **Cause.** The history of offsets was kept by the peer's name.
- **Fix.** Its key also has the addresses of both nodes. The entries of an earlier release get the addresses that hold at the upgrade.
- **Cost.** After a change of address, or a rollback to f0cb4ee, the bound applies to earlier events.
- **Test.** `history_survives_an_upgrade_but_no_move_of_either_node`.
