# The baseline

The first commit on which twelve replicas decided plans end to end is `c8eb5f1`, tagged `baseline`.

Method: the black-box checker on the emulated 12-region network, one machine with 32 virtual cores (AMD EPYC), 25 s of
the rush (seed 11, 93% writes) of which the first 10 s are warm-up. Two runs at each rate. All six kept every promise.

| offered | verdict p50 | verdict p99 | refusals | cores, all nodes |
|---|---|---|---|---|
| 2,000/s | 74.6 and 75.4 ms | 94.8 and 97.0 ms | 0 | 14.6 and 14.0 |
| 20,000/s | 13 and 22 s | 30 and 41 s | 7,390 and 8,884 | saturated |
| 40,000/s | 40 and 43 s | 74 and 76 s | 2,942 and 5,760 | saturated |

The highest rate that it was seen to hold is 2,000/s; nothing between that and 20,000/s was run on a quiet machine. It
had no warm-up, so the first second had a p99 near 1 s even at 2,000/s. See [rush-tuning.md](rush-tuning.md).
