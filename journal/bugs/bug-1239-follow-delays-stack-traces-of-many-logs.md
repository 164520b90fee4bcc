# Bug 1239: `--follow` delayed stack traces beside many quiet logs

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** With 600 logs that end in a printed match, a stack trace came neither within 50 s nor at Ctrl-C.
- **Cause.** The last second of each log was fetched in turn, four in each poll, and the last sweep fetched none.
- **Fix.** Each count lists the lengths of the files with matches. A second whose file has grown since its fetch is fetched at once, also after the last sweep. The turns remain for earlier agents, held fragments and events that continue in the next rotation.
- **Test.** `follow::stack_trace_is_printed_although_many_logs_end_with_a_match`.
