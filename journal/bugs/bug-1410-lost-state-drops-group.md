# 1410. After a loss of state, a moved log of a group is readable without it

- **Found by** the independent test of the recorded bugs, run by a model.
- **Symptom.** After `payments/cards.log` was rotated to `archive/cards.log.1` and the state was lost, a user of `default` read 500 of 500 lines.
- **Cause.** Only the state had the file's origin. The rule for names covered only sources of a directory above.
- **Fix.** A file of unknown origin that has a grouped log's name, and no live file beside it, needs that group too. Denying all files of unknown origin was rejected, since it closes ordinary archives. See [the design](../design/groups-fail-closed.md).
- **Cost.** An ungrouped log's rotation in an `olddir` elsewhere is a gap if a grouped log has its name and the agent did not see it move, until its source states a group.
- **Test.** `without_a_state_only_a_possible_rotation_of_a_grouped_log_needs_its_group` in crates/logfiles/tests/files/access_histories.rs.

## A neutral name

- **Fix.** The [list that three peers keep](../design/log-records.md) has the groups of the node's content, as the hashes by which the state recognises removed content. The next listing applies a returned one,
  and the node serves no query before its first pongs, or for 3 s. The entries have the config's hashes, so a path that the operator has taken out of its group meanwhile is released.
- **Rejected.** A group in each entry of the list of files: a moved file has a new generation, and its first time and length do not tell it from a log that starts in the same second.
- **Banners.** The list also names the generations that started like a grouped log and needed no group. Otherwise each of them would be in doubt after the loss.
- **Cost.** About 130 bytes for each of the newest 512 grouped files and 64 removed ones, in three pings every 30 s, and nothing without groups. Peers hold hashes of those logs' first lines. A returned list costs a second listing.
- **Tests.** `backup_keeps_the_groups_through_random_histories_with_losses_of_state`, `backup_restores_the_group_of_a_moved_log_and_closes_no_other`, and `recorded/lost_state_drops_group_under_neutral_name.py`.
- **Still open,** if no peer returns a list with the log: in a fleet of one node, among peers of 0.4.0, while the keepers are down (as in 2087), for a log of the last 45 s, or past those limits.
  The node then has the disk and the answers of a first install whose ungrouped source has an ordinary file of that name. It writes nothing to a log or beside it, so nothing else could have kept the group.
  Denying every file of unknown origin would close all archives of each new node. Waiting for all peers would hide a new node's logs from limited users while any peer is down; that is left to try for the keepers alone.

## The independent check of that argument

A tester, run by a model, broke it. It holds only for a fleet of one node, or one whose peers all run 0.4.0, so the bug stays open and is no assumption.

- **The list of open cases was incomplete.** 2561, 2562, 2563 and 2565 leaked while the keepers were up. Each has its own file.
- **Keepers down.** With 8 nodes and the 3 keepers stopped, a limited user read 50 of 50 lines until they returned, although all 4 other peers knew the node from its clock.
  Left to try: each peer keeps the node's `state_time` and whether it had groups. The node could then give limited users a gap for files of unknown origin until a list returns, and a first install would never wait.
- **The last 45 s** (from reading). A ping to the keepers at each change of access would leave one round trip.
- **The limits** (from reading). A list could state from which modification time it omits entries, so that only older files of unknown origin are in doubt.
- **Not run.** A change of the grid while a node is down may leave it without any of its keepers as a peer.

## Keepers down, the last 45 s and the limits

- **Fix.** [Every peer keeps the list](../design/log-records.md#every-peer-keeps-a-copy), so any that answers returns the groups. A change of the files or their groups goes to the three keepers at once.
  A node whose peers were all down at its start holds the first call of a returning one until it has that peer's pong. Content past the 512 and 64 entries has one hash of its first lines, and a file that starts with it needs those groups too.
- **Cost.** 6 bytes for each such file. After a loss of state, a moved file past the limit is a gap for both groups, since the hash does not prove that it is that log.
- **Tests.** `any_peer_that_answers_returns_the_record`, `backup_closes_a_moved_log_that_is_past_its_limit_and_no_other`, and `recorded/lost_state_drops_group_while_keepers_are_down.py`.

## What is left

Two parts were argued to have no fix, since the node has the same disk, config and replies in both histories. [A check](#the-independent-check-of-what-is-left) broke the second.

1. **No running peer has heard of the log.** History A: the node ran, `payments/cards.log` was moved to `archive/saved.log`, and the state was lost. History B: a first install on a host whose ungrouped source has an ordinary `archive/saved.log`.
   In a fleet of one node, among peers of 0.4.0, and among peers that have all lost their state, no reply differs. The agent writes nothing to a log or beside it. Closing the file in A closes every archive of every new node in B.
2. **The log is newer than the list.** A log that is created, listed, moved and loses its state within the 2 s before the list leaves is like one that no listing saw, which has no group even with the state.
   Sending the list before any query may read the log would make each rotation wait for a peer.

Three parts have a fix that was not built, so the bug stays open.

- **A new node name.** Peers could return a departed node's groups to a node whose first list has one of its files. But that list leaves after the first pongs, a peer would hand one node's hashes to another on its word, and clones of one image have equal files.
- **A call from a node that is no peer, while all peers are down,** or a node that cannot open a connection for 3 s. The caller could state that it has heard of an earlier state.
- **An outdated copy.** A large list reaches the other peers minutes late, and content that has only its hash is not recognised on a volume that is mounted after the list has returned.

## The independent check of what is left

It was run by a model.

- **Part 1 is not broken,** for one node, peers of 0.4.0 and peers without state (by reasoning only). A rename leaves the directory's modification time equal to the file's change time, but any later entry or a copy erases that.
- **Part 2 is broken.** The window is not 2 s: a large list waits for up to 30 s ([2772](bug-2772-large-list-before-stop.md)). A listed log is not like one that no listing saw, since with the state it stays closed (run).
  And the histories differ: the returned list has its time, and shows that the node has groups. Files of unknown origin that were born or changed between that time and the new state's could be put in doubt.
  That would touch no first install and no healthy node, and no rotation would wait. It was not built. A clean stop now sends the list, so a crash remains.
