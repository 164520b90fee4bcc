# Bug 2262: behind nginx with default settings, sign-in with a link of 2,500 characters is a 502, since its cookie has the whole query

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** nginx answers the sign-in with a 502.
- **Cause.** The sign-in's cookie has the link's whole query.
- **Status.** Open. The fix of [bug 2145](bug-2145-nginx-buffered-results.md) left it. By reasoning, a compressed cookie would only move the limit, since both redirects have the query in `Location`, within the same 4 KiB. A fix must keep the query in the page's storage, and redirect by script.
- **Test.** `connectors/long_link_fails_sign_in_behind_proxy.py` is expected to fail.
