# Sign-in: the server signs for each person, and every agent checks it

## The problem

A shared link opened only with the server's one token. Everyone who had that read all logs, and the audit logs named nobody.

## Who vouches for a person

| Option | Why not |
| --- | --- |
| Agents verify the provider's token | Each agent needs the provider's keys, the group rules and the OIDC code in memory, and each node of a query sees a bearer token |
| The server holds a credential for each set of groups | The audit log, fairness and `cancel` would see the set, not the person |
| Any user's key may name a person | Any user could write another's name into the audit log |
| **The authority signs a delegation for the server's key** | Chosen. A compromised server can pass for anyone within its groups, as the manual says |

The delegation has only the key and a prefix. The groups, the expiry and the revocation are those of the credential's ordinary grant, which alerts need anyway.

## Agents of 0.3.0

They ignore trailing bytes of a signed request, so a person that is merely appended would get the server's whole access. I compared three encodings by reading the code, and built the last.

| Encoding | On 0.3.0 |
| --- | --- |
| A new signature purpose, as planned | Safe, but "the signature is wrong" is a rejection. The client gives up after three, so a person's query would often fail during an upgrade, and nodes would be `unauthorized` |
| The person appended, and `required_level = 3` | `version`, but safe only while every caller of the signer remembers to set the level |
| **The query itself moves behind the person, and the old payload is the byte 0xff** | The agent has no query to run. It reports `version`, and the client tries all other coordinators |

With the real 0.3.0 as one of two agents, the server's token got all four lines, and the limited person got the new agent's one line and a `missing` node. With only the old agent up, she got an error.

## Keeping people apart in the server

The routes took their client from axum's state. Changing each handler to another extractor would leave the server's own client within reach of the next one that is added.
Instead the API's router has no state, and the guard gives it the caller's client for each request. Loki's routes were written at the same time, and needed no change.
Two places had results of the server's own queries: the alerts' counts and group values in `/api/v1/saved`, and `/metrics`. They now need all of the server's groups. `/api/v1/run` had its own client, and lost it.
Jaeger's aliases stay shared: one only turns into an ID, which is then looked up as the person. The server has no other cache of results.

## Sessions

- The cookie's key derives from the credential, whose holder can already pass for anyone. So replicas need no further secret.
- A session ends after 15 minutes, and the page passes through the provider again. Refresh tokens would avoid that redirect, but rotate, which replicas without shared state would race on.
- My first page reloaded on any 401. The first key press after a pause asks for completions, so it would have lost the query that was being typed. It now waits for the search.
- A follower keeps its client, and would have outlived the session for ever. Each signature now expires at most 10 minutes after the session. With a session of 20 s, agents ended a Loki tail after 619 s, and the page signed in again and resumed.
- A link can be longer than a cookie's 4 KB, so a value is split over several. Only mapped groups are stored.
- A revoked person stays revoked. Refusing only earlier sessions was the alternative, but the silent redirect would have undone that within a second.

## Costs

Two agents with three lines each, so that only the overhead shows. Medians of 300 alternating calls over TLS, in three runs.

| Call | Before, token | Now, token | Now, person |
| --- | --- | --- | --- |
| `/api/v1/source`, which runs no query | 0.38, 0.31, 0.22 ms | 0.42, 0.32, 0.25 ms | 0.42, 0.31, 0.26 ms |
| `/api/v1/search` | 3.3, 3.4, 3.7 ms | 3.3, 3.4, 3.7 ms | 3.2, 3.3, 3.6 ms |

Giving the router its state for each request costs about 0.03 ms, less than I had feared.

An agent never runs the OIDC code. Three seconds after its start it has 46 to 47 MB resident, and had 42 to 44 MB before sign-in, Loki's API and the Kubernetes client were added. I did not separate those.

`openidconnect` with its defaults off added 77 crates and 208 s of CPU to a test build, on a loaded machine. Pinning `idna_adapter` to 1.0.0 in Cargo.lock removes the 20 crates of ICU, at the price that a provider's host name must be in ASCII.
With that, and without optimizing the crates that only a sign-in runs, it is 57 crates and 72 s, and 30 s for clippy. `thiserror-impl` 1 was 16 s of those, and is now unoptimized too. `cargo update` undoes the pin, which costs only build time.
The HTTP client is the one that Alertmanager already had, so `reqwest` is not needed. The browser test takes 30 s on two cores.
