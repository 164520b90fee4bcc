# After one slow scan, a ranking gives up with most of its timeout left

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** After a pause of 5 s, a query of 6 s ended `truncated` after 7 of its 60 s, with wrong rows.
- **Cause.** The duration of the last scan alone predicted that of all remaining ones.
- **Fix.** The fastest scan so far predicts them. A ranking that gives up for time says which `--timeout` it needs.
- **Cost.** A ranking whose scans become slower for good gives up later.
- **Test.** `ranking_goes_on_after_one_slow_scan` in the simulation, and `limits/ranking_gives_up_after_one_slow_scan.py` in tests/reproductions.
