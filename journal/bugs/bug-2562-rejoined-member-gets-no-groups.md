# Bug 2562: a pool's member that joined again got no groups back

- **Found by** the independent test of the fixes of access groups and saved results, run by a model.
- **Symptom.** After a loss of its state and a new join under the same name, a user of `default` read 50 of 50 lines of a moved log.
- **Cause.** Peers dropped the record of another enrolment, and that of a node that had left the inventory.
- **Fix.** They drop only its list of files. The groups match by content and only add restrictions, so they are safe on another machine.
- **Cost.** A peer keeps the groups of up to 32 nodes that have left.
- **Left.** A member that joins under another name, or whose peers in the grid include none of its earlier keepers, gets nothing. That is part of 1410.
- **Test.** `later_occupant_of_a_name_gets_only_the_groups`, and `operations/rejoined_member_drops_group.py`.
