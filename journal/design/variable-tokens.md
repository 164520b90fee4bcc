# Filters that read whole logs on realistic data

## Problem

On the realistic hour (8 nodes, 6.9 GB), ordinary filters read gigabytes: a word in 2,651 events 1.3 GB, a UUID 1.1 GB, an IP address
5.4 GB, a span ID 5.2 GB. On the generator's realistic payment node, the flagship's `retrying` read all 1.5 GB.

The first guess was that blocks of 1 MB are too coarse. A dump of each field's final detail showed other causes:

- Shapes are combinations of all fields' templates. To stay under the limit, `url`, `db_statement`, `user_agent`, `referrer` and `error` lost
  their templates, so all their words were variables, and a word in 0.2% of the events was in most blocks.
- The directory does not say which field has a word. One variable occurrence makes every template with plain variable words unknown in that block.
- A class of words that one build left out for size was missing from the whole merged segment, because merges unite the variables of equal templates.
  Six of the access log's 132 builds made an address read all 500 MB.

So the work keeps common words *out* of the directory, and makes IDs cheap enough to stay in it. Finer postings were not built.

## Each change

Log megabytes read, and the index as a share of the log on a node with wide events and over all nodes. Each step includes those above it.
The machine had a load of 100 to 350 on 32 cores, so CPU times below vary by about 25% between runs. Each figure is from one run. All counts stayed equal.

| Step | Gains | Wide; all |
| --- | --- | --- |
| Start | | 7.4%; 3.9% |
| 1. Span IDs, whole addresses, one token per UUID, a larger budget for wide events | Span ID 5,183 to 101; address 5,384 to 59, and on the access log 501 to 65; UUID 1,149 to 2.9 | 8.1%; 4.0% |
| 2. A column of masked choices per text field, and phrases aligned with templates | Word 1,280 to 1.1; phrase 1,632 to 38; URL substring 1,804 to 7.6 | 8.7%; 4.2% |
| 3. A phrase cannot span closed values | Phrase 38 to 0.2 | |
| 4. Columns of addresses | Busiest clients 501 to 0, and 5.7 to 1.1 s of CPU; one client 65 to 0. The access node grows from 3.4% to 4.6% | |
| 5. Nearly unique values leave the lists of choices | Index read for an order ID 14 to 2.7, for a UUID 19 to 0.5. **Busiest sessions 0 to 1,803 per round, and 2 to 6 s of CPU** | 6.8%; 3.9% |
| 6. A rare message keeps the start that it shares | `retrying` 1,505 to 0, and 750 to 110 ms of CPU | |
| 7. Fields with few values move to columns early; long numbers stay in the directory | Shapes per build 1,650 to 600; `retrying` 110 to 40 ms, index read 4.1 to 1.9. Index read for a user ID 42 to 6.3 | |
| 8. A template of one row stays a choice | A common phrase as a step 1,797 to 9.7 | 6.9%; 3.9% |

Steps 3 to 6 were measured in one build, and 8 together with 7 on the realistic hour. They are told apart by the queries and nodes that each can affect.

Indexing took 147, 119, 143, 154 and 133 CPU seconds at the start and after steps 1, 2, 6 and 8, which is within the noise. On the plain generator
it took 5.7 and 5.9 s before and 6.2 s twice after, and span IDs add 0.2 to 0.5 points to its index.

## What failed

- **A template for each of masked, prefix and plain text in a field with a column** was rejected on paper: four such fields multiply the shapes again.
  One template has all three, with a last byte that marks a prefix.
- **Masked choices alone** left `"FOR UPDATE"` at 5.4 GB. Lists of IDs give the statement many templates of one row. Those fell back to plain words,
  which put both words in the directory for nearly every block. The same held for `retrying charge after gateway timeout: <any error>`.
- **Leaving out the words of every numeric column first** made a user ID read the column of every block, 42 MB. Only numbers of up to six digits go first.
- **Ranking addresses last among the classes to leave out** was not enough on access logs, whose budget is nearly all used. They have their own.

## The trade in step 5

The lists of `session_id`, `email` and `order_id` took about 2% of the wide events' bytes, were loaded by every search for an ID, and stopped merges early.
They served only grouping by those fields. Four of the 37 queries gain and one loses. `LONG_LIST_BYTES` sets the limit. A column of hashes would
give both, but needs aggregates that group by hash and read only the returned values.

## What still reads much

- A substring that fits in a random ID, such as `*NullPointer*`: 2.8 GB. [word-parts.md](word-parts.md) solved that later.
- Grouping by a field with long or nearly unique text: all of that field's events.
- A word that is a variable in many blocks, such as `failed` in rare messages (189 of 925 MB), and an address in free text (1 MB per match). These need finer postings.
- Span IDs of services with short lines, where they exceed the budget: 101 MB.
