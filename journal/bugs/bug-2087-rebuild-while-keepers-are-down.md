# Bugs 2087 and 1964: a rebuilt node whose keepers are down or lack the log

- **Found by** the independent tests of deletions and of the recorded bugs, run by a model.
- **Symptom.** A rebuilt node was `complete` without a gap while three peers were down (2087), and for a log of its last minute (1964).
- **Cause.** Only three peers had the node's list, and got it every 30 s.
- **Fix.** [Every peer keeps a copy](../design/log-records.md#every-peer-keeps-a-copy), and a new file goes to the keepers at once.
- **Cost.** Up to 8 KiB/s of pings and of writes on each node, and the peers' lists in memory.
- **Tests.** `any_peer_that_answers_returns_the_record`, `secondary_records_stay_within_their_rate_and_follow_the_files`, the script of 2087, and `recorded/rebuild_after_new_log_has_no_gap.py`.

## The rest of 1964

If all peers have lost their state too, two histories leave the same disks and inventory. In A, the fleet ran for a week, every state directory was lost, and one node lost its log. In B, the inventory was signed a week before the first deployment,
and that node's service started on that day. A gap from the enrolment to the first log would flag B, which is how fleets are installed. Absences in that time are `possible` in both.
A log of the last seconds is as in [1410](bug-1410-lost-state-drops-group.md#what-is-left), and so is a node whose peers are all down.
