# Bug 1418: a log in a zone west of the host's is read in the host's if its file times are those of a copy

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A job in Lima writes one line in its local time, and a host in UTC dates it five hours early.
- **Cause.** A file that is written hours after its last event looks like a copy, so its times do not contradict the host's zone.
- **Status.** A stated assumption. The result has a notice, and `timezone` decides it. No attempt at a fix is recorded.
- **Test.** `recorded/western_zone_is_read_as_copy.py` is expected to fail.
