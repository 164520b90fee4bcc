# Bug 2302: a Node's token replaced a running member

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** An agent on another host got the member's name while the registrars had no route to it.
- **Cause.** The fix of 1435 took any failed connection for a stopped agent.
- **Fix.** That fix is undone. Accepting only `ECONNREFUSED` was rejected: a firewall's REJECT and each restart of the agent look the same, so a stolen token would still replace a member.
- **Cost.** Bug 1435 is open again. Its Node is `missing`, and the refusal names the remedy.
- **Tests.** `sources/token_replaces_unroutable_member.py`.
