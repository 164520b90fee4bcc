# Bug 1701: `then` reversed the events of two services in one journal file

- **Found by** the independent test of sources, run by a model.
- **Symptom.** `{retry} then {failed}` had 0 of 50 matches, and the reverse had 50 `certain` ones.
- **Cause.** Position ordered any two events of a stream. A journal file merges many sockets, which journald reads in turn.
- **Fix.** An entry's resolution names its socket, and position orders only the entries of one. All senders of a datagram transport share a socket, so no process ID is needed. Shapes, tuples and lines
  already carry the resolution, and 0.4.0 ignores the new bits. Other pairs are ordered by time: an entry with its own time lasts until its receipt, and one with only that of its receipt starts 10 ms before it.
- **What failed.** I first let an entry of stdout start 500 ms before its receipt. That made a failure 20 ms after its retry only `possible`, and was still wrong after a longer pause of journald. Two entries can be
  received in the wrong order only if both were waiting, so their *receipts* are then close, however long they waited.
- **Rejected.** Without the socket, two lines of one service would lose their certain order. A stream ID for each socket would need a column of the index for every tuple.
- **Cost.** Entries of two services that are within 10 ms give `possible` matches. Each index is built again.
- **Left,** as bug 1961. journald may take over 10 ms for one turn, and the socket of a stdout stream is a hash of 12 bits. Either gives the old answer for entries that it received out of order.
- **Tests.** `file_position_orders_only_the_entries_of_one_socket` in `journal`, with a real journald, and `sequences_in_the_queues_of_journals_equal_an_exhaustive_search`.
