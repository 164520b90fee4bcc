# Bug 1439: a gRPC `service` beside `dd.service` made results `partial` (fixed in part)

- **Found by** the review of the records, run by a model.
- **Symptom.** Each record was undecided between two services.
- **Cause.** Both fields are on every record, so their frequencies decide nothing.
- **Fix.** A tracer's field outranks a value with the form of an RPC service's full name. Any other pair stays undecided, since a tracer's default, such as `flask`, can be the wrong one.
- **Left.** `Slow query {…}` has the bytes of `invalid query {…}` with a client's text. The mark is right for one of them.
- **Cost.** None.
- **Tests.** `a_tracer_outranks_only_the_name_of_an_rpc_service`, and a script for each part.
