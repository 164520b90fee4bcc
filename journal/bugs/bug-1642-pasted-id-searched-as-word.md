# 1642. A pasted 64-bit trace ID gave "COMPLETE, 0 lines" (also 1650)

**Found by** the independent test of the web UI's results, run by a model.

**How it showed.** Hex of 64 bits, Datadog's decimal, X-Ray and a ULID were searched as words in the last hour. A lookup also dropped the options (1650).

**Cause.** The page knew only the spellings of 128 bits in hex, and `submitForm` kept only `query`.

**Fix.** The page knows the spellings of 64 and 128 bits and their headers. Since any word can be an ID, a filter that is one word with a digit, or `trace_id=…`, is also looked up if it has no lines. A lookup keeps the options.

**Cost.** One lookup after an empty search for such a word. A pasted span ID of 16 hex digits is looked up first, and needs a click to be searched as a word.

**Test.** `crates/server/tests/reading.test.js`.
