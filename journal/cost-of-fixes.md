# What the bug fixes of 0.3.0 cost the rush

Twelve secure nodes ran the rush at 40,000 operations/s for 25 s on one machine with 32 cores, as root, with seed 9101. The commits alternated.
Latencies are in milliseconds, without the first 8 s. Every run passed the independent check, with no refusal and no plan without a verdict.

| commit | p50 | p99 | nodes' CPU during the load, s | with the start, s | wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 3a0da642 | 79.9, 77.8, 77.9 | 103.3, 93.5, 93.7 | 479, 427, 441 | 1,430, 1,199, 1,222 | 27, 3, 1 |
| 2dd3665e | 78.8, 78.3, 79.6 | 94.9, 95.2, 97.7 | 479, 455, 506 | 1,524, 1,330, 1,527 | 87, 5, 13 |

The median p99 rose by 1.5 ms, which lies within the earlier commit's range. The median CPU time rose by 9% during the load, and by 25% with the start.
The later commit's runs also waited longer for the host, so three runs do not separate the two causes. No fix was measured by itself.

A second comparison used the same method on a busier host:

| commit | p50 | p99 | nodes' CPU during the load, s | wait for the host's CPUs, s |
|---|---|---|---|---|
| 1d545a2b | 85.7, 81.5, 78.5 | 160, 120, 93 | 491, 512, 482 | 125, 32, 33 |
| 5abaebf5 | 79.6, 84.3, 88.8 | 111, 147, 261 | 502, 502, 473 | 4, 67, 182 |

No run had a refusal. The p99 follows the wait for the host, so these runs neither show nor rule out a regression.

A third comparison followed the congestion control and the restart records:

| commit | p50 | p99 | refusals | nodes' CPU during the load, s | with the start, s | wait for the host's CPUs, s |
|---|---|---|---|---|---|---|
| 3a0da642 | 80.1, 78.0, 80.7 | 112.3, 92.6, 107.0 | 0, 0, 0 | 477, 443, 466 | 1,416, 1,303, 1,354 | 25, 18, 68 |
| 4ac66379 | 82.2, 78.7, 85.3 | 175.0, 94.8, 185.7 | 0, 0, 795 | 512, 494, 511 | 1,506, 1,475, 1,637 | 30, 9, 81 |

Every run passed the check. The later commit is worse in each pair: its median CPU time is 10% higher, and its median p99 68 ms higher. The refusals were 503s in the first 8 s.

The last comparison:

| commit | p50 | p99 | nodes' CPU during the load, s | with the start, s | wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 3a0da642 | 81.0, 79.4, 78.6 | 107.7, 96.1, 94.5 | 479, 461, 457 | 1,468, 1,397, 1,353 | 63, 115, 15 |
| 39861885 | 80.0, 81.7, 79.4 | 108.9, 113.7, 101.6 | 508, 501, 512 | 1,474, 1,553, 1,479 | 33, 127, 8 |

Every run passed the check, with no refusal. The later commit's median p99 is 13 ms higher, and its median CPU time 10% higher. Both are worse in each pair.
