# Bug 1128: new archives block queries

- **Found by** the independent test of edits and copies, run by a model.
- **Symptom.** After six indexed xz rotations were copied, queries with a timeout of 1 s lacked the node for 5 to 7 s. With f0cb4ee it was 2 to 3 s.
- **Cause.** A copy took three decodings: one for its length, and one of each file to compare them (bug 809). A new archive took one up to each segment's mark, one for the checksums (bug 808) and one for its length.
- **Fix.** Two archives are compared by their compressed bytes, and equal ones share what is known. Those queries now take 0.03 to 0.07 s. A new archive gets one pass for its marks, checksums and length.
- **Left.** That one pass, which f0cb4ee has too. It also follows `touch`, and a copy whose source is deleted before a listing: the six files then take under 2 s. An archive can hold lines that were appended or edited after the last listing, with any time, so no answer is `complete` before it is read. Skipping it by the old index's times would trade a flagged delay for a wrong answer, and was not built.
- **Test.** `new_archive_is_decoded_once_and_its_copy_never` and `known_issue_1128_new_archive_is_decoded_only_by_queries_that_need_it` in crates/storage/tests/store/host.rs.
