# Bug 2867: the server's address became the `client`

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** In `10.9.9.9:443 - 192.0.2.1 - bob [TIME]`, `client` was the server, and `user` all the rest.
- **Cause.** The fix of 2669 took the first address before a dash, also with a port or after a prefix.
- **Fix.** The fix of 2669 is [undone](bug-2669-user-after-prefix-is-an-id.md), and that bug is open again. A line that starts with two addresses without a port is still read so, by the fix of 1741.
- **Test.** `on-call/server_address_is_taken_for_client.py`.
