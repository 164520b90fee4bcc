# Making the log parser fast

The indexer must do 400 MB/s per core in all, so the parser needs about 1.2 GB/s on 270-byte JSON lines. An earlier prototype
measured `serde_json` at 290-600 MB/s and `jiter` at 820-1,200 MB/s for field extraction alone, so no library was tried again:
the scanner is hand-written, and a property test compares it with `serde_json`.

## Method

The machine had no hardware counters and a load of 15 to 200 on 32 cores. Times were bimodal, 1.6 to 2x apart, probably by whether
the other hardware thread of the core was busy. Single runs showed gains and losses that repeats did not. So each step was
judged by instructions per event under callgrind, which repeat to about 1%. At the end the saved binaries were timed alternately,
25 times each on 3,000 lines. The times below are the best median, with the worst in brackets.

## Steps

Instructions per event:

| Step | JSON | logfmt | Docker | Text | Access | Syslog |
| --- | --- | --- | --- | --- | --- | --- |
| 0. Inline SSE2 scans, an arena, a direct-mapped name cache | 4,877 | 4,308 | 5,275 | 7,276 | 15,011 | 18,133 |
| 1. Predict each key from the previous one; vector byte classes; word-wise ISO dates; no second header parse for framing | 4,030 | 4,001 | 5,070 | 5,884 | 8,046 | 9,350 |
| 2. A separate loop for predicted pairs; inline the usual canonical values; a fast path for UTC | 3,349 | 3,508 | 4,754 | 5,563 | 7,628 | 10,110 |
| 3. One scan for unlabelled IDs instead of three; Docker's exact layout first | 3,350 | 3,499 | 4,403 | 5,609 | 8,107 | 10,169 |
| 4. Three successors per key instead of one | 2,995 | 3,257 | 4,156 | 5,274 | 8,100 | 10,197 |
| Now, with later rules for levels and times | 3,091 | 3,381 | 4,235 | 5,371 | 8,104 | 10,270 |

MB/s:

| Step | JSON | logfmt | Docker | Text | Access | Syslog |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 930 (473) | 957 (450) | 737 (352) | 339 (201) | 217 (118) | 152 (72) |
| 1 | 1,229 (602) | 1,042 (515) | 779 (389) | 532 (292) | 406 (208) | 235 (144) |
| 2 | 1,476 (713) | 1,143 (578) | 777 (388) | 551 (296) | 428 (221) | 219 (131) |
| 3 | 1,477 (743) | 1,072 (553) | 758 (409) | 585 (294) | 354 (206) | 221 (136) |
| Now | 1,598 (810) | 1,257 (614) | 927 (460) | 645 (323) | 364 (206) | 214 (127) |

Steps 1 to 3 each bundle several changes, which were not measured one by one. Rules for more layouts were added between steps 2
and 3, and account for most of the access logs' loss there (7,984 instructions before step 3).

## Wrong guesses

- I estimated 15 cycles for each string and expected step 0 to meet the target without prediction. It took over 200
  instructions per field.
- I expected prediction to remove most of that. Inside the general loop it removed a sixth of the event's instructions: the
  disassembly was mostly spills, bounds checks and reloads of vector constants around calls. Only the separate small loop helped.
- One successor per key missed about once a line, because a service alternates between a few kinds of line.
- Framing first parsed each text line's header to find out whether it starts an event, and parsing then did so again. Comparing
  the first 10 bytes with the previous line's avoids that in step 1, which halved syslog's cost.
- The first name cache was direct-mapped, and a miss allocated. A hash map that interns names replaced it when predictions
  needed stable IDs.

## What is left

JSON is at about 12 instructions per byte, half of them in the loop over pairs. The prototype's scanner, with fixed roles and no
validation, did 1.7 to 2.6 GB/s. Text misses the target, and syslog and access logs miss the indexer's 400 MB/s in the parser
alone. Their cost is spread out: the general timestamp grammar, the walk over header columns, and a name lookup for each fixed
field. Caching the previous header's layout is the next thing to try.
