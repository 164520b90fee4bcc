# Bug 1742: a user name with spaces removes or replaces `client`, and the user `ERROR` is the level

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** With nginx, the user `Ann Lee` removed `client`, `10.0.0.9 - bob` replaced it, and `ERROR` became the level, each in 20 of 20 requests.
- **Cause.** The layout's row was matched backwards from the request, and the search for a level skipped only `ADDRESS - - [`.
- **Fix.** One function finds the user's column forwards: see [bug 1741](bug-1741-nginx-columns.md).
- **Test.** `on-call/access_log_user_replaces_client.py`.
