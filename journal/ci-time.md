# CI time

## Problem

`.ci/run` took 14 minutes at 0.2.0 and 40 at 0.3.0, on 32 cores. It printed no times, and the old script was not run again to divide that total. Its text showed the causes:
all phases ran in series, it built five times, Maven started a module's tests only after those of its dependencies, and 130 bug scripts ran last, eight at a time.

## Conditions

All figures are single runs on a 32-core machine whose other work kept the load at 35 to 230. So wall times are upper bounds, and CPU time is the better measure.

## Cost of the phases

These ran one at a time or a few together on 6 cores, on the code of 0.3.0.

| Phase | Processes | Wall | CPU |
|---|---|---|---|
| A build without checks (all cores, load 2) | | 25 s | 133 s |
| `cli`, 431 tests | 3 | 1,172 s | 3,749 s |
| `lab/commands`, 55 tests | 1 | 809 s | 904 s |
| `core/replication`, 277 tests | 1 | 426 s | 273 s |
| `node/server`, 395 tests | 1 | 179 s | 144 s |
| `SimulatorTest`, stopped unfinished | 1 | over 900 s | over 650 s |
| 62 system tests, of which 6 ended early | 7 | 472 s | 2,668 s |

The longest class with real timeouts is `LayoutFaultClusterTest`, at 449 s. No number of forks shortens it.

## The new script

One whole run, at commit e5232e33, was confined to 20 cores, of which it got 11 on average. It took 1,094 s and 12,010 s of CPU. The machine's memory use, other work included, peaked at 68 GiB.
Five tests failed, none by a timeout, and one system test needed a second attempt; it now starts last.

| Phase | Wall | CPU |
|---|---|---|
| `bin/test`, 2,478 tests | 1,093 s | 7,420 s |
| - build | 64 s | 120 s |
| - `cli`, four forks | 1,028 s | 3,893 s |
| - `lab/simulator`, at the lowest priority | 1,026 s | 1,145 s |
| - `lab/commands` | 613 s | 921 s |
| - `core/replication`, at the lowest priority | 562 s | 329 s |
| - `core/engine` | 424 s | 321 s |
| - `node/server` | 193 s | 205 s |
| 82 system tests, five workers | 1,021 s | 4,123 s |
| Clone and release archive | 300 s | 324 s |
| Three upgrades | 282 s | 127 s |
| `.ci/lint` | 14 s | 10 s |
| Static checks, run separately because their copy step had failed | 410 s | 661 s |

A later run, at 57d795b4, passed in 819 s with 12,120 s of CPU. It too was confined to 20 cores, at a load of 33 to 112.

On 32 otherwise idle cores, with the earlier releases cached, ab0db4dc passed in 526 s with 13,040 s of CPU. The tests of `cli` ended last.

## Changes

| Change | Its own gain |
|---|---|
| Earlier releases are cached by commit | 26, 34 and 36 s, or 115, 132 and 138 s of CPU, in each run but a machine's first |
| One build serves the JUnit tests, the system tests and the upgrades | one build, 133 s of CPU. The fresh clone still builds itself, which is its test |
| The static checks compile a copy of the sources, beside the tests | they leave the critical path, for one more compilation |
| One Maven process per module (profile `prebuilt`) | the four finished modules above take their maximum, 1,172 s, and not their sum, 2,586 s (computed) |
| Six forks for `cli`, and three for `lab/commands`, `node/server` and `lab/simulator` | `cli` about 590 s and `lab/commands` 449 s (computed from the class times) |
| The JVMs of `cli` and `lab/commands` use only the C1 compiler | two cluster classes, run side by side in both variants: 202 s of CPU before, 125 s after |
| Phases run side by side, if there are 16 cores | the system tests leave the critical path |
| Long classes and tests start first | not measured; it removes a tail of up to one long class, 250 to 375 s |

The redesigns of flights, recovery and imports also retired about 60 of the 130 script runs. That gain is not the CI's.

C1 has a cost: fewer tests run nodes with optimized code. The release and upgrade tests, three system tests and all other modules still use C2.

## What failed

- **Everything at once.** The first run had 11 system test workers, and JUnit started up to 13 clusters for one concurrent class. With a share of about 12 cores, the load reached 380,
  and three checks timed out within three minutes. Now there is one worker per four cores, and one concurrent test per ten. The simulations have no real timeouts, so they run at the lowest priority.
- **`-XX:ActiveProcessorCount=8`.** The guess was that 23 collector threads per JVM waste time. CPU time was 204 s, against 202 s without it.
- **`-Xmx6g` for test JVMs.** Nodes inherit the options of the test's JVM, so it overrode the small heap of `LayoutSpaceTest`. `ErgoHeapSizeLimit` changes only the default.
- **One build with the checks.** It saves a compilation, but one Checkstyle violation hid the results of all tests.
- **`surefire:test` alone.** Maven 3.9 resolves a sibling module only if its `compile` phase ran in the same process. The profile therefore runs the phases and skips their work.
- **Alphabetical order.** Surefire then also sorts the methods. `bin/test` writes the statistics file of the balanced order instead.

## One harness

`lab/system-tests/cluster_harness` replaced the harnesses of `lab/known-bugs`, and 70 script runs became pytest tests. Bug files that name a script refer to commit 9e396532.
On the code of 0.3.0, each test of a fixed bug passed, and each test of an open bug failed in its assertion.

- Triggers, waits and limits are the same. The `--control` variants, which no CI ran, and most requests that only printed a diagnosis are gone.
- Several assertions are stricter: they require the right answer, where the script rejected one wrong answer.
- A failed preparation raises `SetupError`, so it never counts as an expected failure. As before, it gets three attempts, and pytest's summary now lists each repetition.
- Scripts were pinned to four cores. Nodes now only report four processors, so an idle test holds no core.
- Each node has its own copy of the cluster directory. Some scripts shared one, which can hide a missing distribution step.
- Port blocks are locked as in `TestPorts`, so JUnit tests, system tests and other runs do not collide.

`lab/promise-check` uses the harness's topology, proxies and airspace, but keeps its own asynchronous process control, because its recorder sends load during faults.

Biome also walked the `target` directories, and once failed because Maven deleted them meanwhile. It now skips them.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

`.ci/run` installs its tools on Debian, and adds `.ci/lint` for the other languages, the system tests, and tests of the alerts, a fresh clone, the release archive
and the upgrade from each release in `.ci/releases`. It caches those releases in `~/.cache/skyway-releases`, and then takes about 12 minutes on 32 cores. A second concurrent run needs its own checkout,
and the first of 30 free ports in `SKYWAY_TEST_PORT`.

`SKYWAY` selects another launcher, `BASE_PORT` the lowest port, and `KEEP_DIRECTORY=1` keeps logs and data.
A test whose preparation raises `SetupError` gets three attempts. A failed assertion is final.

`-Dreplication.seeds=50` lengthens the protocol's `RandomFaultTest`, and `-Dskyway.fuzz.cases=N` lengthens `PlanFuzzTest`.
