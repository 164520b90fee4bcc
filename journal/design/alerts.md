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

## The HTTP client

hyper was already linked for the server, so its client and `hyper-rustls` add five crates on Linux. An agent calls none of them. An idle agent has 8.1 MB of anonymous memory and 37 MB resident,
against 7.5 and 33 MB at 1ec382a6, which includes all other changes since.

## Cost

docs/performance.md has the method. The flagship's p99 was 18.0, 14.9 and 14.5 ms without the rules, and 17.2, 14.2 and 12.4 ms with them. It fell from run to run, and each run with rules came second,
so these show only that the effect is below the drift. The machine was far from saturated, so no lower priority for rules was built. Each rule starts at a hash of its name within its interval.

An evaluation's audit record has 305 bytes, and 100 rules made 140 requests a minute: 61 MB a day for each replica. That would rotate people's 32 MiB away in half a day, so they have their own file.
