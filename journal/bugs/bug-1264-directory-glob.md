# Bug 1264: `apps/*/` reads no directory

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** The source read nothing below `apps`, and results were `complete`. `init` accepted `{a/b,c}/*.log`, with which no agent starts.
- **Cause.** The trailing slash was dropped, and a last `*` selects only files. `init` checked the whole glob, and the agent each component.
- **Fix.** `*/` also reads every log below each match. The path's hash stays the same, so its group keeps its history. The config refuses a slash in braces.
- **Cost.** Such a source reads more files than before.
- **Tests.** `wildcard_with_a_trailing_slash_selects_directories` and `slash_in_braces_is_refused` in crates/insitu/src/config/source.rs.
