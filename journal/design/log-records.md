# Peers keep a node's list of files

## The problem

A node that has lost its logs and its state has the disk of a new node (1258, 1547, 1548). A new node must have no gap, and neither must one that has lost only its state.

## Options

| Option | Why not |
| --- | --- |
| Report the time from the enrolment to the new state as a gap | Every new node whose logs start after its enrolment has that time, so healthy results would be flagged. No threshold helps: a test rebuilds a node in 6 s, and a deployment takes hours. It also needs an enrolment, and fails if an old line remains. It still makes absences `possible` |
| Peers remember only that the node had another state | A lost state with intact logs would be a gap over all time |
| Peers remember each node's oldest log | An image's old lines, or one log on another volume, hide the loss |
| The roster has the list | It changes every few seconds, and most fleets have no registrars |
| Every peer keeps the list | 90 peers of 2,000 nodes, with up to 8 KB in each ping |

## The decision

Every 30 s a node lists its newest 256 generations, each with its length and its time. The three peers with the lowest hash among those that answer get the list with a ping if it has changed, and store it.
Each ping has the creation time of the sender's state. A peer with the list of an earlier state returns it, and keeps it until the node has stored it.
The files that the node lacks, or has shorter, are a `deleted` gap. A missing file may return, as with a late mount. A shorter one is final, since it grows with other lines.

- A node without state serves a query only after its first pongs, or after 3 s. Otherwise an alert could be evaluated in between.
- The first version compared only generations. A rotation into another stream gets a new one once the state is lost, which the control of 1410 showed as a false gap. A file that the list lacks now
  stands for a missing one with the same first time, if it is at least as long. Any file with that time would not do, since two logs often start in one second.
- A peer that is no longer chosen drops its list once that is 10 minutes older than the node's, so that it returns no files that retention has deleted long ago.

- The first list had only present files, so a deletion a minute before the rebuild was forgotten (2061). One window for all deletions would join last month's retention with today's
  deleted pod, and could not end when a volume returns. So the list has the newest 64 deleted files, which are compared like the others.
- A restored snapshot has the creation time of its state (2062). Returning the list at every start would report the files of a removed source. So the state has the time of its last
  list, which is stored before it is sent, and a peer returns a later one.

## Costs and limits

One listing and one small write every 30 s, and about 30 bytes for each file in three pings. [Measurements](#measured-costs) are below. The gap has no path or group, so no filter rules it out.
A fleet of one node has no peer, and an agent of 0.4.0 neither sends nor keeps a list.

## Every peer keeps a copy

With its three keepers down, a rebuilt node was `complete` and opened a moved log, although other peers answered (2087, 1410).

| Option | Why not |
| --- | --- |
| The other peers keep one bit, and the node fails closed until a keeper answers | It gives a gap where a copy gives the answer. If the keepers never return, as in a pool, limited users lose the node's old files for good, or the rule needs a timeout that opens them |
| More keepers for a small list | A large list still has three |
| All copies in `log-records-v1` | That file is synced at each change of the node's own list. With 90 peers it could have 900 KB |

So the peers that are no keepers get the list too, as often as 8 KiB/s for all of them allows, and store such copies in a second file at the same rate. Up to about 120 KB for all of them together, each regular ping has the newest list.
A list of 10 KB reaches 90 peers every 2 minutes. The rule that dropped an outdated copy is gone, since every peer gets updates. A newer list of the same state replaces the files of one that has arrived first.

A new or deleted file, or a change of groups, starts an update at once and pings the keepers (1964). Such updates take at most 2% of the time, and 10 KiB/s for each keeper.
Each entry also has the hash of its last 1 KiB, which shows a restored file that has regrown (1968).

A node holds the lists of all its peers in memory, and of its former peers while they are in the inventory.
A clean stop of a node with groups sends a last list (2772). The 256 files are those that started last, and the loss of only others is no gap (2773).

## Measured costs

An independent test, run by a model, compared the builds before (260c3266) and after (9a0302de) every peer kept a copy. Of 100 agents on one machine, 30 had 3,000 grouped files, 60 had 3,000 plain ones, and 10 had 3.
Both builds ran at the same time, once, at a load of 60 to 140 on 32 cores, and on tmpfs, so the figures lack the cost of `fsync`. Each cell is for one node, before → after. No query was flagged.

| Phase | Nodes | CPU ms/s | Written KB/s | Anonymous MB | Network KB/s (mean of all) |
| --- | --- | --- | --- | --- | --- |
| Idle | grouped | 7.2 → 8.8 | 8.0 → 10.0 | 60 → 62 | 0.9 → 0.9 |
| | plain | 6.5 → 7.8 | 4.6 → 1.5 | 59 → 59 | |
| | small | 2.1 → 2.9 | 0.6 → 0.6 | 14 → 15 | |
| One rotation every 2 s | grouped | 26.5 → 35.2 | 1,666 → 1,895 | 74 → 78 | 21 → 36 |
| | plain | 20.2 → 28.7 | 1,140 → 1,167 | 71 → 72 | |
| | small | 4.6 → 7.0 | 16 → 62 (at most 137) | 18 → 20 | |

With 1,000 files, the network went from 9 to 35 KB/s under rotation, and CPU rose by 20 to 25% when idle and by 30 to 60% under rotation.
The estimate of 8 KiB/s of pings and of writes was too low, since it counted only the copies. Each early update rewrites and syncs `log-records-v1` with all the lists that the node keeps, so a small node pays for its large peers.
