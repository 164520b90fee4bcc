# Bugs 2087 and 1964: a rebuilt node whose keepers are down or lack the log

- **Found by** the independent tests of deletions and of the recorded bugs, run by a model.
- **Symptom.** A rebuilt node was `complete` without a gap while three peers were down (2087), and for a log of its last minute (1964).
- **Cause.** Only three peers had the node's list, and got it every 30 s.
- **Fix.** [Every peer keeps a copy](../design/log-records.md#every-peer-keeps-a-copy), and a new file goes to the keepers at once.
- **Cost.** Up to 8 KiB/s of pings and of writes for the copies, and the peers' lists in memory. The early updates [cost more](../design/log-records.md#measured-costs).
- **Tests.** `any_peer_that_answers_returns_the_record`, `secondary_records_stay_within_their_rate_and_follow_the_files`, the script of 2087, and `recorded/rebuild_after_new_log_has_no_gap.py`.

## The rest of 1964

If all peers have lost their state too, two histories leave the same disks and inventory. In A, the fleet ran for a week, every state directory was lost, and one node lost its log. In B, the inventory was signed a week before the first deployment,
and that node's service started on that day. A gap from the enrolment to the first log would flag B, which is how fleets are installed. Absences in that time are `possible` in both.
A log of the last seconds is as in [1410](bug-1410-lost-state-drops-group.md#what-is-left), and so is a node whose peers are all down.

## The independent check of that argument

It was run by a model.

- **Peers that have all lost their state: not broken,** if the machines are reinstalled as well (by reasoning only). If only the state directories are lost, the disks differ in the birth times of `agent.toml` and the keys, but an image can explain that.
- **The last sentence is broken.** For the last seconds, see [1410](bug-1410-lost-state-drops-group.md#the-independent-check-of-what-is-left). A node whose peers are all down knows that none has answered, and no healthy fleet is in that state.
  So a mark until the first pong would flag no ordinary history. The agent already refuses to coordinate then, for its inventory (seen). That mark was not built, and 1964 stays open.
