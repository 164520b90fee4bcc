# Bug 2794: a tracer's default replaced the logger's service

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** Beside `otelServiceName: unknown_service` or `dd.service: flask`, `service:com.acme.Orders` found 0 of 5 records, as `complete`.
- **Cause.** The partial fix of bug 1439 took any `lower….Upper` for the name of an RPC service.
- **Fix.** That change was undone. No release had it.
- **Cost.** All of [bug 1439](bug-1439-rpc-service-beside-tracer.md) is open again.
- **Test.** `on-call/tracer_default_replaces_dotted_service.py`, also with `--datadog`.
