# 2068: an equal banner hid a rebuild

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** A timeline was `whole` with 1 of 2 events, since the new log had the lost one's banner of 5 KB, and was as long.
- **Cause.** The two files had one generation, and only their lengths were compared.
- **Fix.** The list also has each file's first timestamp. The start of its window would not do, since that depends on the index and, for an undated log, on the state.
- **Cost.** If the state is lost and the source's time zone changes at once, the file is a false gap.
- **Tests.** tests/reproductions/scripts/connectors/rebuild_is_hidden_by_equal_banner.py, and crates/cluster/src/resources/log_records/tests.rs.
