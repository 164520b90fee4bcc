# Bug 2310: a clone's `node leave` removed a paused original

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** The clone then became the member, and `complete` results lacked the original's lines.
- **Cause.** 3 s of silence counted as no running agent.
- **Fix.** After silence, an accepted TCP connection shows a paused agent. Refusing on all silence was rejected, since a machine behind NAT may not reach its own address, and could then never leave.
- **Cost.** Up to 3 s more for such a machine. A clone without a route to the original still removes it (bug 2206).
- **Tests.** `operations/disk_copy_displaces_paused_original.py`.
