# Bugs 1737, 1741, 1742 and 1745: nginx's user column, upstream lists and error context

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **1741, 1742.** The user of Basic authentication became the trace ID or the level, and one with spaces replaced `client`. Only `ADDRESS - - [` was skipped, and the row matched backwards.
  One function now finds that column forwards, for both. A user that starts with `- ` or `[`, or ends with ` -`, still reads as further columns, since real layouts have those there.
- **1745.** `urt=0.001, 2.500` kept its first element. An unquoted list of numbers or addresses is now one value, if a pair or the line's end follows it.
  My first fix missed the fast path of predicted keys, so only a parser's first such line was right.
- **1737.** The request's fields were sought only in an error's first line, and PHP's stack trace precedes them.
- **Cost.** Each index is built again.
- **Tests.** The four scripts.
