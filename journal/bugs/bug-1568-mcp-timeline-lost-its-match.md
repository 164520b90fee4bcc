# 1568: a timeline that MCP shortened lost its matched event

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** 300 earlier errors displaced it, and the timeline stayed `whole`.
- **Cause.** Matches and errors had one rank.
- **Fix.** They take turns, after the first error, and `whole` is false. A node's `first_gap` is now its first loss, and the status line names the caveats.
- **Cost.** None.
- **Tests.** tests/reproductions/scripts/connectors/mcp_timeline_loses_matched_event.py.
