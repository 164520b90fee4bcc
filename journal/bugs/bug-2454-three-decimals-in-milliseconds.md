# Bug 2454: `duration_ms=1,250` is 1250 beside `0,250`, and a timeline also reads `duration_s=1,250` so

- **Found by:** not recorded. It is what the fix of [bug 2506](bug-2506-three-decimals.md) left.
- **Symptom.** A German locale's 1.25 ms is read as 1,250 ms, without a flag.
- **Cause.** `elapsed_ms=12,250` is ordinary in English logs, so that fix covers only seconds, and not timelines.
- **Status.** Open. Other units need evidence from the file's other values. That has not been tried.
- **Test.** `storage/three_decimals_become_thousands.py --milliseconds` is expected to fail.
