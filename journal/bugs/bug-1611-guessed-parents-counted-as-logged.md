# 1611, 1612: guessed parents counted as logged

- **Found by** the independent test of traces, run by a model.
- **It showed** as a reversed `certain` call with one span ID in two services (1611), and as an error in the wrong call of a service that names its caller only in its last line (1612).
- **Cause.** `link_parents` chose the caller by length, `SpanTree::build` gave a line to the previous call, and neither recorded the guess.
- **Fix.** Each span has a `ParentProof`. Only `Logged` proves a direct call or an absence. `SharedId` still proves `>>` between different IDs. A line without IDs joins the nearest call, and that service's calls are inferred, with unknown durations.
- **Cost.** `>` is `possible` in such logs, also for the lines that name their caller.
- **Test.** `call_trees::certain_calls_are_true_and_true_calls_are_possible`, and the two scripts.
