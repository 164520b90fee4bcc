# Bug 2092: a caller's fallback for another call hid the first error

- **Found by** the independent test of the fixes to durations, run by a model.
- **Symptom.** `payment` failed at `/charge`, the caller fell back for `/ads`, and a later cleanup's error was the only candidate. A regression of the fix of 1622.
- **Cause.** Only a logged failure of another call kept a caller's fallback from counting. A call that times out logs none.
- **Fix.** A caller's line with another route is no evidence, nor is its fallback after any event of another call.
- **Cost.** A fallback beside parallel calls leaves both errors as candidates.
- **Test.** `fallback_of_other_route_hides_first_error.py`, in both forms.
