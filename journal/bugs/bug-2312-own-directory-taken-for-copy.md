# Bug 2312: `node leave` took a member's own directory for a copy

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** It refused after a read-only disk had been repaired.
- **Cause.** The agent had started without a lock, so its pid file looked abandoned.
- **Fix.** An agent that cannot write its PID locks the directory. A lock on the file was rejected, since that would mark the stale PID as live.
- **Cost.** None.
- **Tests.** `operations/leave_takes_own_directory_for_copy.py`.
