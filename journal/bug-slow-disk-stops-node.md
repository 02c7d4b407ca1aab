# A slow disk stopped a bare majority, or a rejoining node

Reports: recovery 7, stress 4
Status: fixed by [the quorum floor](quorum-floor.md); what follows describes 0.3.0

Independent testers (models), areas recovery and stress, found both.

**Elections.** With log writes of 600 ms in a bare majority, 2 to 8% of the plans were decided. A commit then outlasts the lead of a horizon or seal, so every
watermark looked late, and each election needed several more slow syncs. Each member now reports its sync latency. The latency of the fastest reachable majority, less 200 ms,
extends the lag that a live leader is allowed, and the election timeout. A slow minority therefore changes nothing, and a silent leader is replaced as before.

**Catch-up.** A node whose checkpoints took over 8 s never rejoined under load, because its peers had dropped the entries after each snapshot by the time it was durable.
A member now keeps the entries that a reachable peer has not committed for up to 5 minutes, within the unchanged 32 MiB for each stream.

**Test.** All seven cases of `SlowDiskTest` failed before. On real nodes (one run each), 100 of 100 plans were decided at 600 ms and 94 at 1,000 ms, without an election,
and the node with the slow store rejoined.

**Watermarks.** An independent tester (a model) of recovery then measured 27 of 100 plans at 1,500 ms, and none at 2,000 ms. A horizon had passed before it committed, and a partition whose watermarks
lag by 1.5 s refuses plans. That limit also bounds stale answers, so it stays. Instead, horizons and seals lie further ahead by the majority's sync latency above 700 ms.
`SlowDiskTest` has six more cases. On real nodes (one run each), 90 of 100 plans were decided at 2,000 ms, and 82 at 2,500 ms.

**Open.** At 4,000 ms, 24 of 100 were. The extension ends at 3.4 s, because the next leader stamps above it, and a session may be at most 5 s ahead of the clock. A commit takes up to two writes,
so it then also outlasts the shortest acknowledgement timeout of 5 s. `lab/known-bugs/run.py slow-disk-stops-node` shows it.

**Cost.** Four more bytes in each frame. While a peer lags, the logs can reach their limit at a lower load. After a takeover or restart beside slow disks, a stream stamps up to 3.4 s later. None of the rules is part of a safety argument.
