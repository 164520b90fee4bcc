# Bugs 1452, 1454, 1459, 1460, 1489, 1719 and 1906: a follower skipped lines

- **Found by** the independent tests of faults, of limits, of sources and of the core, run by models.
- **Symptoms.** 50 lines were never printed, and the result was `complete`: after a delayed poll reached a restarted agent (1454), after a repeated poll could not list a directory (1459), and after a node failed at the end of the
  first search (1452). A client whose clock was 30 s ahead lost 200 (1906). 16 followers of 6,000 files evicted each other (1489). A restart of the coordinator in the first search ended the follower (1460), and lines before a pod's labels stayed hidden (1719).
- **Cause.** A node advanced its cursors on an attempt that the follower never used, and the client took lines for received without looking at the coverage.
- **Fix.** A cursor passes only what every attempt at its poll has read. Saved cursors tell a restarted agent which polls are outdated, and its first newer poll sets none. The search for the lines since the start is repeated until each node
  has answered it, or else is a gap. That start is clamped to the nodes' snapshot times. Idle followers' cursors are compressed in place of evicted. A pod label's verdict is part of a cursor, like a path's.
- **Rejected.** Naming each node's cursor set by a hash in the next poll is exact for any order of polls, but makes a request of 16 KB for each of 2,000 nodes, twice a second.
- **Left.** Two different polls that are both delayed across an agent's restart, and arrive in order before any real one, can still skip lines. I did not reproduce that. With 16 followers of 6,000 files the agent still reaches 393 MB (1495).
- **Tests.** The seven scripts.
