# Alerts

A cron job on the exit code cannot tell no matches from a missing node. Alertmanager 0.25 pages once for equal labels from two senders, pages in every round if one fires while the other resolves,
and forgets all alerts in a restart. A Prometheus rule on an exported gauge resolves when the scrape fails.

So each replica posts its alerts with an expiry and never a resolve, and repeats them also while a slow evaluation runs. Replicas share no state and need no leader.

## What holds an alert

| Option | Result |
| --- | --- |
| Any missing node | Among 2,000 one is always missing, so every alert would last for its whole `hold` |
| Any node that has failed since the alert was confirmed | Still most alerts, in a fleet with churn. It is the fallback if the nodes are unknown |
| **The nodes that had its matches** | One more request, `stats --by node`, and only while the alert fires |

A pattern's matches have no list of nodes without their timelines, so it takes the nodes with an event of any step. A node that was already partial when the alert fired does not hold it.

A count does not say why a match is `possible`. So a pattern with an absence is counted again with `--certain` if the result has a gap. That also drops its matches that only skew makes possible.
If the two counts lie on different sides of the bound, the condition is undecided.

Evaluations bypass the explanation of empty results, which would add several requests to nearly every one.

## What a loss adds to a group

A trace that loses the node with its value of `by` counts in another group, and one that loses its pair counts twice. The remaining logs are those of a healthy fleet with other traffic (2156 to 2158, 2063).

| Option | Result, by reasoning |
| --- | --- |
| No lower bound for any group while a node is missing | No alert with `by` starts among 2,000 nodes |
| The matches that the firing groups have lost | The first design. It misses groups below the bound, and an alert that a termination holds hides the next incident (2142) |
| The decrease of all groups since the loss | With many groups, noise alone is most of the total |
| The lost node's share of the matches | A database is in every trace, so the failure of its agent hides every incident |
| **The least of that share, that decrease and the group's increase** | Chosen. It needs timelines before the loss, so they are read whenever the total is a third of the bound |

A trace whose steps are all on the lost node vanishes, and is no part of the share. The generated test has 2,000 fleets with a steady load, 20 evaluations each, and compares the alerts with those of the same fleet without faults.
Its 30th fleet refuted my first version: a baseline that is taken beside one loss has moved matches, which a second loss keeps in place when the first ends. It also lacks the traces that the first loss hides. So such a baseline now has the range of all counts and shares since the first loss, for up to `hold`.
It models the results, so the scripts of these bugs cover the requests.

That decrease is net of new matches, so a growing incident released the moved ones (2648). A lost pair lowers no group (2655), and a rule with `group` has no other group (2654).

| Option, by reasoning | Result |
| --- | --- |
| Drop the bound by the decrease | The failure of the database's agent hides every incident again |
| Count the baseline's window again after the loss | Late lines look like moved matches |
| **Take from each sampled timeline the groups that it falls to without each node** | Chosen, as a second bound beside the first. Only a node with the deciding event or a pair has such targets |

A timeline has only the service, node, path and level of its events. For another field the target is any group, and that bound does not grow, since it would hide every incident for `hold`.
A generated test runs the real sample on random timelines under a growing load. It cannot hold the bound of split traces to that growth, so its load is steady if the lost node has pairs.

## Which groups a `<` condition remembers

A group that exists for one evaluation fires for a day. A running request has such a group (2658), and so has a trace whose value was in a deleted log (2641). So a pattern's groups come from a second count, which ends `settle` ago and
starts `lookback` after the last deletion. It needs no baseline. With pods or short retention that count could be empty for ever, which would hide alerts. So once deletions have been in the window for longer than one can stay there,
it includes their time, and only the baselines and the exclusion of the absent value protect it. A request that logs its value later than `settle` still creates a group.

## Absences beside a deletion

A query doubts an absence for `margin`, an hour, after a deleted log, and for 15 more minutes after `node leave`. With one scale-in an hour, no absence alert would ever start (2143).
Alerts use `lookback` and the time of the removal instead. `{finished} and not {enqueued}` needs more if jobs are long. A request with a short margin then has more matches.
My first version asked that only after a deletion, and fired falsely if the terminated node had enqueued all jobs. Now every evaluation asks, and the state has the time of the last difference.
That margin first had `settle` added, to reach the events after the window, which missed jobs of 60 to 90 s (2646) and took a late negated step for an early one under `until` (2657).
Now it is `lookback` alone, and a difference is confirmed on a window that ends now, where the margins differ only before it.
Taking a job that is enqueued and has not finished as evidence too was undone: it silenced `and not {status:200}` after each scale-in (2831).
A rule that has seen no long job before the termination has the same logs as 2143, and still fires (2261).

## The HTTP client

hyper was already linked for the server, so its client and `hyper-rustls` add five crates on Linux. An agent calls none of them. An idle agent has 8.1 MB of anonymous memory and 37 MB resident,
against 7.5 and 33 MB at 1ec382a6, which includes all other changes since.

## Cost

docs/performance.md has the method. The flagship's p99 was 18.0, 14.9 and 14.5 ms without the rules, and 17.2, 14.2 and 12.4 ms with them. It fell from run to run, and each run with rules came second,
so these show only that the effect is below the drift. The machine was far from saturated, so no lower priority for rules was built. Each rule starts at a hash of its name within its interval.

An evaluation's audit record has 305 bytes, and 100 rules made 140 requests a minute: 61 MB a day for each replica. That would rotate people's 32 MiB away in half a day, so they have their own file.
