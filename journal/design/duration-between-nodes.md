# A trace's duration counts the time between nodes

**Problem.** `duration` used one clock at a time. A request that waited 8 s in a queue for a worker on another node was listed as 8 s, and was a certain match of `duration<1s`.

| Option | Result |
| --- | --- |
| First to last event, as a range of plus or minus the skew bound | Every trace on two nodes is a `possible` match of `duration>100ms` |
| The greater of the local duration and that time less the bound | One number, but the 8 s trace is a certain match of `duration<7.7s` |
| The range, only where its lower end exceeds the local duration | Chosen. A caller that encloses its callees keeps its exact duration |

These were compared on paper. The configured bound decides, so the count does not depend on the coordinator. A clock that is measured beyond it widens the range.

**Left.** Up to the skew bound of queueing after a caller's last event does not count, since a fast clock gives the same lines.
