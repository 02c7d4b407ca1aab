# The index's size

## Problem

Ten minutes of the rush leave 22 million live plans. At 458 bytes each they exceeded the limit of a machine with 16 GiB by a third.

| bytes for each of 2 million plans, in one engine | |
|---|---|
| row, and its slot in the table of ids | 56 + 21 |
| bucket tables, 35% full | 55 |
| small buckets: entries, and unused capacity | 58 + 15 |
| large buckets: entries, and unused capacity | 85 + 39 |
| counters of the large buckets | 95 |

The index was already free of pointers. Entries are only a third of it, and counters are dense: 43 of a tile's 49 cells have one, and only 3% of the large buckets are corridors.

## Options

Each variant decided 1.2 million plans on one core together with the old build, which took 442 bytes a plan. There is one pair for each, and 1% is noise. All digests were equal.

| variant | bytes | engine's time |
|---|---|---|
| A: purge a full run before it is sealed, first runs of 72 words, tables up to 86% full | 393 | +2% |
| A, counters from 128 words instead of 96, and finer steps of growth | 358 | +5% |
| the same from 192 words | 327 | +7% |

The three parts of A were not timed apart. They saved about 15, 15 and 19 bytes.

**Kept:** the shorter runs; and, once a partition's arena has 384 MiB, the purge, which is 1.8% of the engine's samples, and counters from 192 words. A day's plans then pay almost no time, and a node whose memory matters
gets most of the saving, because most buckets become large late. The default heap rose from 60% to 70% of the memory.

## What failed

- Fuller tables made `LongHistoryTest` fail: over 6,000 minutes the arena grew from 13 to 21 MB, and not at all with the old load. Tables of two sizes then alternate, and a free block of one does not serve
  the other until the next merge. The test's margin is one or two chunks, so it passed before partly by luck. The tables kept their load.
- More frequent compaction would free the 40 bytes of cancelled plans, for an estimated 0.6 µs a plan. The purge gets a third of that for almost nothing.

Not tried: boxes of 32 bits for the usual one to three cells, which would save about 50 bytes, and rows without the operator and the replacement, 12.

[lane-bounds.md](lane-bounds.md) later replaced the mode for a large index.
