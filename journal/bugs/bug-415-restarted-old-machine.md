# Bug 415: the old machine of a moved node

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After a restart it answered for the node from its old logs, as `complete`.
- **Cause.** It compared its address with that of the adopted inventory, which had the new one.
- **Fix.** It compares with the inventory that is installed on the machine.
- **Test.** `operations::outdated_state::restarted_old_machine_does_not_coordinate_for_a_moved_node`.
- **Cost.** A node whose address changes needs the new `inventory.signed` to coordinate.
