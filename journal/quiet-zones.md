# Quiet zones

## Problem

A verdict waits for every stream that is active in its zones, so a failed region delays it until the takeover. A stream can
promise, with each horizon, to stay out of the zones that it has not used. A plan that then arrives for such a zone is forwarded
to an active stream, or, if there is none, stamped above the promise, 800 ms ahead.

## Options

| policy | rule |
|---|---|
| `ALWAYS_ACTIVE` | Never promise. |
| `ALWAYS_QUIET` | Promise for every zone that was not used in the last 10 minutes. |
| `ADAPTIVE` | The same, but only while the last three plans for new zones span 2,000 entries for each stream. |

Measured as in journal/failure-latency.md, one run each, in ms. "Failure" is the 2.7 s around the kill of five regions, for
clients of the other seven. The 15 s runs killed at 12 s and had no duplicates.

| remote share | policy | run | before: p99 / p99.9 | failure: p99 / p99.9 / maximum |
|---|---|---|---|---|
| 0 | `ADAPTIVE`, no home zones | 36 s | 95 / 109 | 298 / 392 / 405 |
| 0 | `ADAPTIVE` | 30 s | 93 / 97 | 280 / 317 / 325 |
| 0 | `ADAPTIVE` | 15 s | 93 / 98 | 232 / 264 / 274 |
| 0 | `ALWAYS_ACTIVE` | 15 s | 93 / 97 | 412 / 445 / 456 |
| 2% | `ALWAYS_QUIET` | 15 s | 95 / 116 | 430 / 466 / 801 |
| 10% | `ADAPTIVE` | 40 s | 94 / 102 | 412 / 440 / 454 |

The other combinations, and all with 50%, were not measured.

`ADAPTIVE` stays the default. Without remote plans it costs nothing and shortens the failure. At 2%, `ALWAYS_QUIET` already
pays for forwarding and gains nothing, presumably because the failed regions have used nearly every busy zone.

The goal of 150 ms at p99.9 is missed. The promises work: with `ADAPTIVE`, no plan due in the second before the kill waited over
150 ms, against 456 ms with `ALWAYS_ACTIVE`, and once the takeover was over p99.9 was 131 to 136 ms, the round trip of a bare majority.
The remaining peak coincides with a stall of one survivor's protocol thread. See "The descriptor table" in
journal/failure-latency.md, whose fix came after these runs.

## Home zones

At first a stream was active only where it had been used. The first plan in an unused zone then found no active stream and
waited 800 ms, and each first use counted against the adaptive policy. Now the nearest region within about 1,100 km is a zone's
home and stays active in it, which adds 87 to 253 zones to an annotation. In the simulator that first plan takes under 250 ms
(`decidesFirstPlanInUnusedZoneThroughItsHome`).

A home that is always active would tie a zone that only a neighbour uses to the home's health. So the home leaves an unused zone
once another stream lists it as active. That first failed, at 342 ms in `decidesPlanInOwnAirspaceWithoutWaitingForFailedRegions`:
the forwarded plan counted as the home's own use for 10 minutes. A forwarded plan now counts for 800 ms.

I expected home zones to explain the first row. An offline replay showed otherwise: without remote plans the rush uses 107
coarse zones, none from two regions, and no region meets a new zone outside its home after 300 ms. That run had takeovers and
refusals in its first seconds, which may have sent plans to other regions.
