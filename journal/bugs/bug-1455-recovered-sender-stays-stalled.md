# 1455: A sender that stalled in a shuffle stayed `stalled` in all later revisions

- **Found by** the independent test of faults under load, run by a model.
- **Symptom.** A node that paused for 0.9 s was missing from a final revision 6 s later.
- **Cause.** An owner's report became a permanent loss. Its pull had ended, so no open call could show the recovery.
- **Fix.** An owner's `stalled` or `unreachable` lasts for one pass. A sender that the coordinator finds stalled in its own pull is no longer called `unreachable`.
- **Cost.** Each later pass starts its shuffle once with that node.
- **Test.** The simulation's `sender_whose_disk_hangs_during_a_shuffle_is_in_the_final_revision`.
