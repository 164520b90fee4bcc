# Bug 1439: a gRPC `service` beside `dd.service` makes results `partial`

- **Found by** the review of the records, run by a model.
- **Symptom.** Each record was undecided between two services.
- **Cause.** Both fields are on every record, so their frequencies decide nothing.
- **Tried and undone.** A tracer's field outranked a value with the form of an RPC service's full name, `lower….Upper`. A logger's own `com.acme.Orders` has that form too, and a tracer's default, such as `flask`, then replaced it without a mark ([bug 2794](bug-2794-tracer-default-replaces-service.md)). A needless mark is the lesser fault.
- **Status.** Open. `Slow query {…}`, its other part, has the bytes of `invalid query {…}` with a client's text. The mark is right for one of them.
- **Tests.** `recorded/two_service_fields_make_result_partial.py` and `on-call/slow_query_object_makes_result_partial.py` are expected to fail.
