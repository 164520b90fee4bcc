# Bug 2205: `node reconcile` takes a retired machine that is still listed after its agent has stopped for a new one

- **Found by:** not recorded. It is what the fix of [bug 2304](bug-2304-retired-machine-taken-for-new.md) left.
- **Symptom.** While a retired machine shuts down, `node reconcile` invents `web-1 (new machine)`, which is `missing`, and then has a `deleted` gap without a start.
- **Cause.** Once the retired agent has stopped, the name alone cannot tell the machines apart.
- **Status.** Open. No further attempt is recorded.
- **Test.** `operations/stopped_retired_machine_becomes_new_machine.py` is expected to fail.
