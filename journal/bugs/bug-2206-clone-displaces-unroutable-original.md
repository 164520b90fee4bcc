# Bug 2206: a clone's `node leave` while it has no route to the original lets the clone replace it, and `complete` results lack the original's lines

- **Found by:** not recorded. It is what the fix of [bug 2310](bug-2310-clone-displaces-paused-original.md) left.
- **Symptom.** A ping of the displaced machine flags results for a minute. After that, they are `complete` without its lines.
- **Cause.** A clone without a route to the original cannot see that it runs, and removes it.
- **Status.** Open. No further attempt is recorded.
- **Test.** `operations/disk_copy_displaces_unroutable_original.py` is expected to fail. It passed by chance in 9 of 42 runs until it waited for that flag to expire, and now shows the bug in 24 of 24.
