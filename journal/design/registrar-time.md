# Registrars decide by the median of their clocks

## Problem

All senders ask the registrars in one order, and the first used its own clock. If that was wrong, it shortened gaps (2661), refused the operator (2662) and issued expired certificates (2676), although a majority was right.

## Options

| Option | Why not, or why |
| --- | --- |
| Senders try the next registrar after a refusal | It fixes only 2662, and each real refusal costs three ballots |
| Acceptors refuse a batch whose time is off | A batch that one has accepted must be finished later, when its time is old. It misses certificates |
| The offset that pings measure | Registrars need not be peers, and the holder of a token could add enough peers to move the time |
| A registrar with a deviating clock is unavailable | With three different clocks, none would be available |
| **The median of the registrars' clocks** | One rule for batches, enrolments and renewals. It changes no judgement of a batch, so registrars of 0.4.0 vote as before |

## Limits

A registrar that is down or runs 0.4.0 counts as agreeing with the asker, so a healthy proposer never follows one wrong clock. Of three registrars, a wrong first one beside one that is down still prevails: two clocks have no majority.
The question runs beside the first phase, and ends once a majority agrees, so a healthy fleet waits no longer.
If the majority that has answered disagrees, the others get 300 ms more. The first version waited 2 s for them, longer than a sender's hedge of 1.5 s, so proposers preempted each other ([bug 2846](../bugs/bug-2846-skewed-registrar-delays-changes.md)).
