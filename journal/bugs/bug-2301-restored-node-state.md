# Bug 2301: a Kubernetes Node was refused once its state directory was back

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** After one start without its volume, the Node was `missing` for good.
- **Cause.** That start replaced the member (the fix of 1435), so the original key was refused.
- **Fix.** That fix is undone: see bug 2302.
- **Cost.** Bug 1435 is open again.
- **Tests.** `sources/restored_node_state_never_returns.py`.
