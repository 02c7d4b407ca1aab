# Replication: takeover, suspicion and clocks

## Problem

A verdict waits for the watermarks of all active streams, so one dead member stalls everyone until a surrogate speaks for it.
The aim was a watermark lag of at most 500 ms on the 12-region matrix (round trips of 40 to 120 ms), and no endless takeovers
when processes are starved of CPU.

## Choosing the surrogate

| option | verdict |
|---|---|
| the next member in a fixed order | Not built. It may be a peripheral one, with a 120 ms quorum, and a dead one costs another timeout. |
| agree on the most central member first | Not built. It needs agreement exactly when views differ. |
| everyone stands; the ballot encodes the quorum round trip | Built. Rivals take the same round, and the highest ballot is never slowed by the lower ones. |

A surrogate sends no separate first watermark. Committing its first entry proves that nothing more can appear below the
inherited horizon, so each member advances the watermark itself, a hop earlier. After that, its seals serve as watermarks.

Simulated on that matrix with a 2 ms flush and a 1 ms sync, 12 choices of failed members each; minimum / median / maximum in
ms. The lag is the largest over all streams and survivors. It is 61 ms without faults.

| fault | lag during the fault | lag while they rejoin | from rejoining until all can append |
|---|---|---|---|
| 1 killed | 310 / 313 / 319 | 67 / 67 / 69 | 470 / 510 / 540 |
| 5 killed | 376 / 385 / 398 | 65 / 69 / 69 | 530 / 550 / 590 |
| 1 paused | 308 / 313 / 319 | 66 / 67 / 69 | 380 / 400 / 430 |
| 5 paused | 376 / 385 / 398 | 65 / 69 / 69 | 420 / 430 / 430 |
| 1 cut off | 308 / 312 / 319 | 67 / 69 / 69 | 390 / 410 / 440 |
| 5 cut off | 376 / 385 / 400 | 64 / 69 / 69 | 430 / 430 / 440 |

The hand-back is nearly invisible, because the last seal covers the owner's election.

## Early votes

A vote that waits for the next flush costs up to one interval. Sending each one at once would double the frames. A leader
marks the two peers that usually complete its majority, and only they vote early, once an interval.

| same simulation, about 5,000 entries/s | commit time above the floor, p50 | p99 | frames/s to each peer |
|---|---|---|---|
| votes only at the flush | 2.7 ms | 4.3 ms | 500 |
| early votes | 1.4 ms | 2.8 ms | 526 |

## What failed

- **The median of whoever is heard.** With 5 of 12 clocks an hour ahead, a restarted member heard those first, took their time
  and began to vote. A voter's clock never steps back, so it stayed ahead. Now a recovering member copies the voters' steered
  clocks, and a voter makes a large correction only as far as a majority of all members agrees.
- **Adapting the timeout to lateness.** When one member's outbound delay rose to 700 ms, its frames looked late for several
  seconds, until the round-trip estimate followed. That counted as recurring stalls, raised the timeout, and let the slow member
  keep its stream. The timeout now adapts only to gaps between frames.

## The rules as built

| event | behaviour |
|---|---|
| lost frame | A member that finds a peer's tail ahead of its own fetches from the nearest such peer. |
| broken link | The nearest peer that still hears the leader relays its stream. |
| late or dead leader | The stream is fenced, and suspected once its watermark is about 100 ms late. Every member that sees a majority of suspicions becomes a candidate, and the ballot's priority lets the one nearest to a majority become its *surrogate*. A member that is rejoining or has a lead ranks last. |
| dead candidate | It is suspected as soon as its frames are late. A live one's timeout doubles with each failed round. |
| most members stall repeatedly | The fence and suspicion timeouts rise by the median link's lateness, up to 1 s. |
| owner returns | It takes its stream back once a majority has found it live for 250 ms. |
| minority side | Appends stop 400 ms after the last echo from a majority was due, in one-way partitions too. |
| planned shutdown | The owner seals its stream, and the peers suspect it at once. |

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

A member fetches missing entries from its nearest peer, and a peer relays a stream past a broken link. A stream whose watermark is about 100 ms late is
*suspected*, and one that its owner seals is suspected at once. While the fastest majority syncs slowly, a live leader and an election get that much longer, and a node accepts plans for that much longer. Reads become stale as usual. A member that sees a majority of suspicions becomes a candidate, and the one nearest to a majority
becomes the stream's *surrogate*. The owner takes its stream back once a majority has found it live for 250 ms. On a minority side, appends stop after 400 ms, or 1 s if the links were congested.
