# Why do five silent regions delay the other seven?

**The seconds of delay came from the clients' retries, and from elections when the five returned.** The elections are fixed. The target of 300 ms is met in a typical second of the silence, but not in its first seconds or at the return. Times are in ms.

## The question for separate machines

With five of twelve regions silent at 40,000 operations/s, an outside generator measured a p99 of 4.3 s in the other seven.
Is the cause the protocol with a bare majority, the work for the silent peers, or the silent regions' requests, which move to the other seven?
One machine cannot tell: its seven nodes gain the processors of the five.

## Runs

Three sets of twelve unselected machines of 4 cores ran as deployed, with twelve generators on three machines. The five central regions were cut off from the others and from the generators for 15 s.
`skyway verify` passed every load. A cell is the p99 of one of the seven regions in one second. These are all the runs.

| set | build | clients | before: median | first 3 s: highest | then: median; highest | 7 s after the return: median; highest | stolen cores: mean; highest node |
|---|---|---|---|---|---|---|---|
| 1 | ffb87025 | timeouts of 5 s, no steering | 155 | 1,487 | 539; 12,009 | infinite | 0.25; 1.7 |
| 1 | | timeouts of 1 s | 121 | 1,576 | 397; 2,662 | 904; 5,812 | 0.24; 1.7 |
| 2 | changes 1 to 3 | probes | 334 | 4,342 | 316; 3,555 | 282; 1,087 | 0.10; 0.5 |
| 2 | | probes, no steering | 216 | 1,052 | 228; 648 | 275; 1,199 | 0.10; 0.6 |
| 3 | ffb87025 | probes | 130 | 1,424 | 295; 666 | 2,562; infinite | 0.44; 1.7 |
| 3 | **changes 1 to 4** | **probes** | 146 | 4,686 | **227; 687** | **248; 600** | 0.16; 0.5 |
| 3 | | timeouts of 5 s, no steering | 111 | 265 | 389; 7,111 | 557; 10,117 | 0.19; 0.5 |

In set 2 one generator lost over half of its cores, and sent up to 2 s late. In set 3 the earlier build refused 6.4% of its load, and the later one nothing, but the earlier one also had more stolen time, so the pair overstates the gain.

## Causes

**The silent peers cost almost nothing,** which had been the first guess. Until the first retries arrived, the seven had a p99 of 145 to 195 in the last row. Their round trip to a majority is up to 120.

**A generator that waits for each request's timeout** keeps sending to a silent node for 5 s, and returns to it a second after the last timeout. So up to 110,000 requests arrive at once at the nearest nodes.
These answer 503 to everyone, and their own clients try the next region, which is silent. A node cannot tell whose requests those are. The Java client [probes instead](client-failover.md), and `bench run --failover probes` now does the same. The default is unchanged.

**At the return, healthy leaders were replaced for 4 s.** The five vote at once, but lack 15 s of entries, so commits still need all of the seven, which now also send snapshots.

| change | why | simulated: before; after |
|---|---|---|
| 1. A peer that lacks entries which committed 1 to 2 s ago counts as silent for suspicions and fences (`LaggingPeers`) | Every watermark is late for it, so five suspicions stood against each stream. One stall of 75 then caused fences that could form no limit, and an election | a stall of 150: one election; none |
| 2. After its own stall, a member suspects no live leader for two round trips | The horizons had expired for lack of its vote | a stall of 900: seven elections; none |
| 3. A silent surrogate is suspected at once, not when its seals expire | The first surrogates are central, and often fail next | five failures 100 apart: slowest verdict 430; 240 |
| 4. A member that is behind, and has had no watermark for a second, stands for no election | The five counted each other's suspicions before they knew that they lagged. That stopped all verdicts for 1 s in set 2 | a stall at the return: one election; none |

All four are local policies, so they need no cluster version. `BareMajorityTest` has the cases.

**Failed:** recording a limit before a promise that arrives in the same frame as the last fence. It changed one of 18 simulated onsets.

## What remains

- With one of the seven stalling, an election overtakes the fences, and the first verdicts take 430 to 660 instead of 240.
- Even with probes, 0.8 s of the five regions' requests arrive at once. In set 3 each of the seven then answered 503 in turn, so some clients tried the silent nodes again. `GroupDelay` counted a silent region as idle, so each took itself for the only overloaded node.
- Snapshots and fetches take about one more core of each of the seven for 3 s.
