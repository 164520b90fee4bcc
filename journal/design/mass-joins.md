# Mass joins: retries kept the registrars from voting

**Problem.** Two of four runs of 2,000 real agents on 16 saturated CPUs had not finished joining after 5 minutes. [The first guess](registrars.md) was pings, and a budget for them did not end it.

**Reproduction.** In the simulation, each host takes a fixed time for each message, one after another, and all machines start at once (`print_mass_join_costs`). The collapse is a threshold: at 2 ms a message
100 machines joined in 14 s, and at 5 ms none did. The first registrar then had 60,256 messages in 300 s, which is all of its time.

**Cause.** A machine that waited had three loops that asked all five registrars at a fixed rate: its submission, the confirmation of its first roster, and the probe of silent registrars. Each gave up after 2 to 10 s
and asked again, while its earlier request still waited. Once the queue was longer than the 2 s that a phase of Paxos may take, no vote counted, so no machine stopped asking. The hedge after 1.5 s also made all five
registrars propose, and their 200 ms of backoff was far shorter than a phase.

**Change.** After slow attempts, a retry waits a random time of up to all the time lost so far, and at most a minute. Quick refusals keep the 250 ms, so a restart of the registrars costs no more than before. A joining
machine does not probe, and a proposer's backoff grows with its failed ballot. The three were not measured apart. A longer phase was no option: a starting registrar's safety rests on that bound.

| Machines | Time for a message | Before | After |
| --- | --- | --- | --- |
| 100 | 0.1 ms | 0.9 s | 0.9 s |
| 100 | 2 ms | 14 s | 13 s |
| 100 | 5 ms | None ready after 300 s | 98 s |
| 100 | 10 ms | None | 4 ready after 300 s |
| 100 | 20 ms | None | None |
| 40 | 12 ms | Not run | 2 ready after 300 s |

**Left.** The threshold has moved by less than a factor of five. In the last row, 12 changes were decided, and the registrar was still always busy. The likely cause is the pings of listed nodes to suspects, every 500 ms and outside the budget, which was not tested. The model's single queue is harsher than a real agent, whose connections take turns, and 2,000 real agents were not run again, so this is a mechanism that fits those
runs and no proof. The next step is to keep votes out of that queue: a connection and thread of their own between registrars, or a registrar that refuses joiners at once while its ballots fail.

## The operator's directory

Enrolment replaces nothing in it that could be deleted. A pool's nodes never had files there. `nodes/`, `defaults.toml` and `roles.toml` serve `init` and `node add` for fixed nodes, which registrars are and fleets without registrars consist of.
`copy-marker`, `restored` and `user-groups.toml` protect users' groups and a new node's sources after a restore, which no roster records. The manual of 0.3.0 has commands for each, and even tells operators to delete the two markers.

## A coordinator that leaves

The other nodes get the roster without it first, since no announcement goes to a node that has left, and then refuse its calls. `node leave` asks its own agent for its log range before it proposes, so the agent now declines queries from
then on. A refusal by most nodes also counts like a minority partition. Declining on any refusal was rejected: one expired certificate would triple the first round of every query.
