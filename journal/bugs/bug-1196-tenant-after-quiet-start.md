# Bug 1196: a tenant still linked its traces after a quiet start

**Found by** the independent test of the repairs, run by a model.

**Symptom.** As in bug 1178, if the first 8 KiB had no labelled ID.

**Cause.** Only the first lines decided.

**Fix.** A UUID at the start of a message is no ID, as in f0cb4ee. Excluding it only beside a trace ID was tried first, but left a tenant's other lines as one trace.

**Test.** `a_tenant_at_the_start_of_the_message_is_no_request_id`.

**Cost.** A real request ID there joins nothing: `known_issue_1082_uuid_after_the_name_of_the_logger`. A session of 32 hex digits there still equals a trace ID, as in bug 1032.

**Former tests.** Commit 583c2e21 replaced or removed `known_issue_1082_uuid_after_the_name_of_the_logger`.
