# Bug 2669: after a prefix, an access log's user is an ID or a level

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **Symptom.** After a virtual host, a syslog header, a host name, `unix:` or a port, and with an ISO time, an API key in the user's column is the trace ID.
- **Cause.** The fix of 1741 needs an address at the line's start, and the time of the common log format.
- **Tried.** The columns were found from the time backwards, with any address or dotted word as the client, and both searches of the header skipped the user.
- **Why it was undone.** It lost request IDs (2864), levels (2865) and clients (2867) in layouts that 0.4.0 reads correctly. Behind a prefix, an API key has the bytes of a request ID, and the file's start often cannot tell them apart. A lost request ID is the worse error.
- **Its cost.** It searched the line again at each dash column. Cachegrind counted these millions of instructions in the example `throughput`, without LTO, on 10,000 lines of the combined format:

  | Lines | Before | With the fix | Undone |
  | --- | --- | --- | --- |
  | Anonymous | 1,016 | 980 | 982 |
  | With a user | 1,972 | 2,384 | 2,006 |
  | With a virtual host and a user | 4,592 | 5,150 | 4,641 |

- **State.** Open. These layouts are read as in 0.4.0.
- **Tests.** `on-call/prefixed_access_log_user_becomes_trace_id.py` is expected to fail. The gate's inputs `id-access-user` 4 to 9 and 11 record the wrong reading.
