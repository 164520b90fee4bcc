# Bug 802: A batch of over 100 requests was in none of their traces

Found by the independent test of the documented limits, run by a model.

**Symptom.** `{enqueued} and {failed}` with `--link job_id` gave an exact 0 for a job that served 150 requests.

**Cause.** Any child with over 100 parents in a node's hour was taken for a placeholder, without a flag.

**Fix.** The limit for a `--link` field is 10,000. A request ID links without being asked for, and a client that always sends the same one would put its proxy lines into every trace. So it keeps the limit of 100. The first attempt kept it only if the pairs spanned over 10 minutes, and an independent test then got 300 false `certain` matches from a burst with one ID (bugs 974 and 975). Nodes report the constants that they drop. If a tuple, a lookup or a line of a timeline has one, the result is `truncated`, and for a tuple the count is not exact and no absence is certain.

Dropping the limit was rejected: a placeholder on a million traces gives each of its lines a million tuples. Returning the constants in the output of `ReadLinkPartition` failed the golden schema, so they travel as links to themselves, which earlier releases ignore. In the output of `FindLinks`, a relay of the previous release dropped them (bug 996), so they travel that way there too.

Resolved runs are now emitted in parts, and a position leaves room for 256 traces for each byte of an event.

**Test.** End to end: `a_large_batch_is_in_all_its_traces` and `a_constant_is_flagged_if_the_result_needs_its_links`.

**Cost.** A placeholder of a `--link` field with up to 10,000 parents now links. A request ID with over 100 traces and lines of its own makes results `truncated`. File order holds up to an offset of 2 TiB instead of 16 TiB.
