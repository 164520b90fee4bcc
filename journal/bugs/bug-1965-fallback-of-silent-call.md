# Bug 1965: a fallback for a call that logs nothing is taken for the recovery from another call's error

- **Found by:** not recorded. It was listed with the fixes of [bug 2066](bug-2066-failed-retry-hides-first-error.md) and [bug 2092](bug-2092-fallback-of-another-call.md).
- **Symptom.** inventory fails, which fails the order. Meanwhile checkout falls back from recommendations, which logs nothing. inventory's error counts as recovered, and payment's later one is first.
- **Cause.** No line shows that the fallback belongs to another call.
- **Status.** Open. No fix was tried: `cleanup_is_not_taken_for_a_recovery` requires the same lines to be decided.
- **Narrowed.** A [later check](../design/check-of-three-assumptions.md) found a part that the logs decide: [bug 2798](bug-2798-fallback-names-another-service.md).
- **Test.** `traces/fallback_of_silent_call_hides_first_error.py` is expected to fail.
