# Bug 1178: a tenant's UUID linked its traces

**Found by** the independent test of hosts with ordinary logs, run by a model.

**Symptom.** `c.e.A - [TENANT] placed trace_id=T` gave 50 false `certain` matches. The fix of bug 608 caused it, and no release had it.

**Cause.** One line without a label made the prefix the file's ID, although most lines had a label.

**Fix.** A majority of labelled lines decides first. A further rule caused bug 1193, and bug 1196 has the rest.

**Test.** `a_tenant_at_the_start_of_the_message_is_no_request_id`.

**Cost.** A real single ID in that position joins nothing in such files, as in f0cb4ee. That is known issue 1082.
