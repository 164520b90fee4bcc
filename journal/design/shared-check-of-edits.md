# Sharing the check of edited files

## Problem

Each query reads up to 64 MiB of changed files to compare them with the index ([bug 808](../bugs/bug-808-edit-before-compression.md)). After a rotation that is the whole live file.

## Roofline

With a file of 41 MiB that grows before each query, a search costs 10.2 to 11.5 ms of CPU, against 2.5 to 3.1 ms if it does not grow. That is 5.4 GB a second.
The buffer fits the L2 cache and the CRC-32 uses VPCLMULQDQ, so this should be mostly the kernel's copy. Only a mapping would avoid it, and a truncation would then kill the agent.

## Options

| Option | Result |
| --- | --- |
| Skip the check if nobody has opened the file | Rejected: the writer itself, or an editor that has it open, can edit it |
| Check only the streams and times of the query | Rejected: an edit can change a line's service or time |
| Wait for a running check, then share the next | Not built: a query would wait for a thread of low priority |
| Reply first and check during the later rounds | Not built: an answer can end after the first round, so each stage would have to wait for the check or retract its count |
| One circular scan of 1 MiB pieces, on all idle slots | Chosen. A query takes any checksum whose read began after its listing, reads the stalest piece next, and waits for nobody |

Three alternating runs on a busy machine, with `insitu local`:

| Per query | Before | After |
| --- | --- | --- |
| One user, ms of CPU | 11.5, 10.6, 10.2 | 10.9, 10.3, 10.5 |
| One user on several cores, median ms with the client's start | 51, 62, 24 | 45, 29, 23 |
| Eight users on one core, ms of CPU | 10.4, 10.0, 9.4 | 9.5, 9.9, 8.8 |
| The same, MB read | 43, 43, 43 | 39, 41, 37 |

## Wrong guesses

- The gain on one core is only 5 to 14% of the bytes. Presumably few checks overlap, since each takes 8 ms and the same core has to receive the next query. It was not measured on a saturated host.
- The first version accepted any read after the query's arrival. One that precedes the listing would have marked a later version of the file as checked, also for later queries.

So the check still costs a one-core host 0.19 ms per MiB and query, for as long as its live files have less than 64 MiB.
