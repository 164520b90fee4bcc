# Checkpoints inside deflate blocks and zstd frames

**Problem.** A [checkpoint](gzip-checkpoints.md) needed a deflate block's start. Some encoders write one block per file, and zstd had no checkpoints, so a line cost a pass over all before it.

**gzip.** A checkpoint may be at any symbol. It names its block's header too, which the inflater reads first, so it works for fixed and dynamic codes. A synthetic header would serve only fixed codes.
`inflateMark` gives the symbol's position. Output goes one byte at a time until a symbol ends, since a checkpoint inside a match would need a longer window.

**zstd.** The library cannot save its state, so a made-up frame restores it: filler, the real blocks since the last that defines all entropy tables, and the window as raw blocks.
Nothing proves that those blocks restore the repeated offsets. So a checkpoint is stored only if it decodes the next window of content exactly. Three marker windows find the bytes that are never copied.

A trace by ID in 0.4 GB of wide events, as the median of 31 traces:

| Archive | Spacing | Time | Checkpoints |
| --- | --- | --- | --- |
| gzip, level 6 | 1 MiB | 2.8 ms | 0.36% |
| gzip, one block | 1 MiB | 3.0 ms | 0.33% |
| zstd, level 3 | 16 MiB | 19 ms, against 2.6 | 0.16% |
| **zstd, level 3** | **8 MiB** | **8.3 ms** | **0.31%** |
| zstd, level 9 | 32 MiB | 41 ms, against 2.6 | 0.35% |
| **zstd, level 9** | **16 MiB** | **16 ms** | **0.73%** |

The two spacings ran under different loads. Level 9 misses the target of five times gzip's time: the floor is half a spacing at about 1 GB/s, and halving it again would take 1.5% of the log.
A zstd file is still read by one thread, since each reader needs a window of memory.
