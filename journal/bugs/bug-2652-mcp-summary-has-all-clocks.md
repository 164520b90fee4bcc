# Bug 2652: an MCP summary grew with the fleet

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** The summary had 120 to 210 bytes of `clocks` for each node of its timelines, beside a limit of 48 KiB.
- **Cause.** Summaries got `clocks` for saved results, and MCP passed on every key.
- **Fix.** MCP leaves `clocks` out.
- **Test.** `connectors/mcp_summary_grows_with_fleet.py`.
