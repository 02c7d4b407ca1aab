# The total-order baseline

## Problem

"Faster than a single log" needs a single log that does the same job and is tuned in good faith.

## What is equal

Both systems parse, validate and hash a plan once, in its region. Both run the same engine and plan store on all twelve replicas, with
the same JVM options, link delays and load generator, and acknowledge after fsync on a majority. The serial rule took 60 to 80
microseconds a plan in the generator's checks, so as the state machine it would have capped the baseline near 15,000 a second; hence
the engine, with one stream.

The leader is Minneapolis: 66 ms to its majority, and 147 ms for its farthest client. Denver, the first guess, gives 148 ms.

In the baseline's favor, it has no failover, restart, authentication or check of `replaces`. Against it, its delays come from TCP
proxies inside the followers, whose CPU time counts as its own.

## What was tried

All of this ran on a machine with a load average of 30 to 120, so the figures show what collapsed, not what is fastest.

| configuration | result |
|---|---|
| Ratis 3.2.2, one Ratis client in each region, 2 ms batches, 12 regions at 2,000/s | Collapsed: up to 2,000 entries a second of about one plan each, each sent to 11 followers. |
| 3.2.2, followers forward to the leader, which appends one entry every 4 ms | Collapsed. |
| The same without composed appends on followers | Collapsed, with thousands of `INCONSISTENCY` replies to pipelined appends. |
| 3.3.0 | Collapsed, at the highest machine load of all. |
| 3.1.2 (chosen) | Kept up with 2,000/s, at 3 s of latency from a cold start. |
| 3.1.2 after 20 s of priming, 5 regions at 5,000/s on 8 shared cores | p50 139 ms, p99 320 ms. |

The cause of the collapses on 3.2.2 and 3.3.0 was not isolated, and machine load may explain them. The versions and
`--ratis-batch-us` deserve another comparison on an idle machine.

Skyway nodes warm their JIT before they serve and Ratis does not, so every system gets the same priming traffic before its trial.

## Settings

Ratis's defaults suit a data center. The flow-control window, outstanding appends and outstanding client requests are raised to cover
a round trip of data. Commit-index log entries are off. Followers never start an election. None of these was measured by itself.

## Two builds under `bench compare`

A comparison of the rush without TLS, with `--systems skyway --repetitions 1 --seconds 20 --priming-seconds 10`, ran on a virtual machine with 32 cores
(AMD EPYC). Each cell is one verified trial: the p50 and p99 of verdicts in ms, and the cores of all nodes.

| operations/s | `d077d28` | `c8eb5f1` |
|---|---|---|
| 2,000 | 71, 89; 4.3 cores | 74, 93; 7.5 cores |
| 10,000 | 71, 90; 6.5 cores | 75, 95; 15.6 cores |
| 20,000 | 72, 91; 9.3 cores | 77, 148; 18.0 cores |
| 40,000 | 74, 97; 12.5 cores | overloaded: 142,155 operations without an answer; 22.0 cores |

That default, no TLS and HTTP/1.1, was not what anybody deploys. Skyway now runs with TLS, tokens and HTTP/2. Ratis still has none of them.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

`bench compare` starts twelve new nodes of each system in turn, at each rate, and draws latency against rate. It needs an idle machine and an unprivileged user.
Skyway runs with TLS, tokens and HTTP/2. The baseline is Skyway's engine and store behind one Apache Ratis log with fsync and twelve voters, over HTTP/1.1
without TLS. Its leader is in the best region and appends a batch every 4 ms, and its reads are local. On separate machines, run `bench ratis-node` on each
host of an insecure cluster with the twelve reference regions and gRPC ports, and send with `bench run --timeout-ms 0`.

## Release 0.4.0

Ratis 3.1.2 ran with the engine and store of 2d1562d97, between [Skyway's checked runs](one-machine-runs.md) on one machine, with the same profile, seed and rate:

```sh
bin/skyway bench compare --systems ratis --profile local-rush --rates 40000 --seconds 40 --warm-up-seconds 20 --priming-seconds 15 --seed 7103 --repetitions 1 --output ratis
```

| p50 | p99 | p99.9 | cores | stolen cores |
|---|---|---|---|---|
| 166 | 259 | 288 | 16.5 | 0.04 |
| 159 | 249 | 294 | 15.9 | 0.02 |
| 162 | 256 | 314 | 16.2 | 0.03 |

Every operation was answered. The baseline has no listing, so no answer was checked. Its first 10 s at full rate had a p99 of up to 1.5 s, so it got twice Skyway's warm-up.
It also had no TLS, tokens or packet emulator, and the project's own generator; its cores include the delay proxies. Skyway's p99 was 93 to 96 ms, which is 2.7 times lower, on 13.7 to 15.7 cores.
Ratis's p99 is about 105 ms above its floor of 147, so a better-tuned log might narrow the ratio, but not below 1.6.
