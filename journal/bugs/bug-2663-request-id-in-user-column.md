# Bugs 2663 and 2669: the columns between an access line's client and its time

- **Found by** the independent test of an operator's and an on-call engineer's work, run by a model.
- **2663.** nginx's `$request_id` before `[$time_local]` became part of `user`, so the line was in no trace. The fix of 1741 took all text there for the user, unless a dash stood at one end.
- **2669.** After a virtual host, a syslog header, a host name, `unix:` or a port, and with an ISO time, the user was still an ID or a level. That fix needed an address at the line's start.
- **Fix.** `text/user_column.rs` finds the columns from the time backwards, and both searches of the header skip the user. An ID beside another word is a column of the server.
  A single ID has the bytes of an API key, so the file's first 8 KiB decide. It is an ID if no line is anonymous and over 7 of 8 lines have a new value and no other ID, or if 16 values have no repetition.
- **Not built.** A mark on each such line would make the healthy logs of API keys `partial`.
- **Left.** A single ID stays the user if the start has anonymous lines and fewer than 16 IDs, or no access line, and in the journal or a JSON record's message, whose text is not sampled.
  API keys that do not repeat in the first lines are IDs, as in 0.4.0.
- **Cost.** Each index is built again.
- **Tests.** The gate's inputs `id-column-before-access-time` and `id-access-user`, and the scripts.
