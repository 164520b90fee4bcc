# Bug 2105: an unfinished copy became a hole

- **Found by** the independent test of faults, run by a model.
- **Symptom.** After `copytruncate` of an undated log, all lines counted once, but the node stayed `partial`.
- **Cause.** The finished copy takes the live file's generation, and the record took the copy's own for a deleted log.
- **Fix.** A generation is not lost if its file, by inode and birth time, has grown from its last bytes within 10 minutes.
- **Cost.** One short read. An agent that restarts during the copy still has the hole, since the inode is not stored.
- **Tests.** The script.
