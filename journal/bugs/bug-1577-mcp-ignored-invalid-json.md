# `insitu mcp` never answered a line that is not JSON

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** A string with half a surrogate pair left the client waiting.
- **Cause.** The transport drops such a line.
- **Fix.** `mcp/input.rs` replaces it with a request that gets an error, under the same ID if that can be read.
- **Cost.** Each request is parsed twice.
- **Test.** `connectors/mcp_never_answers_unparsable_call.py` of tests/reproductions, and `mcp::input::tests`.
