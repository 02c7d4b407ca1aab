# Replication: one frame, one accept rule

## Problem

Twelve logs need appends, votes, elections, retransmission, relay, catch-up and recovery, within about 2 µs of CPU for each
entry on each member. Written as Raft's request and response pairs, that is a dozen message types, each with its own retry
and staleness rule, times twelve streams.

## Options

Only the second was built; the first was rejected by reasoning.

1. **Requests and responses, served by the leader.** The leader becomes the only source of entries, so relay, a candidate's
   missing tail and recovery without any leader each need a separate path.
2. **State in every frame, and entries from any peer.** A frame repeats the durable promise and tail of every stream (20 bytes
   each). A promise is a report with a raised ballot; a vote is a report whose tail has the promised ballot. A log moves toward
   any log with a higher tail. Nothing but entries is ever retransmitted.

Two details took thought. A report of (tail ballot, index) alone would count copies made under a higher promise, which is
figure 8 of the Raft paper. And a relay must not pass on a watermark while it holds a truncated, undecided entry, because the
recipient would never see that entry.

## Cost

Twelve members in one thread, 40,000 entries/s of 250 bytes, a 2 ms flush, frames copied through byte arrays, no sockets or
disk, on a shared 32-core machine (noisy), with a throwaway driver. Seven rounds of 5 simulated seconds:

| figure | value |
|---|---|
| CPU for each entry on each member | 0.79 to 1.02 µs; 1.28 µs in the first round |
| allocation for each entry on each member | 1.1 KB, of which about 0.6 KB is the payload and the driver's frame copy |
| wire bytes for each entry on each member | 318 |
| log bytes for each entry | 270 |
| frames sent by a member | 6,500/s |
| log records of a member | 6,000/s |

That is half the budget, so frames and reports stayed plain immutable records.

## What failed

- **Chasing the log base.** A member that was too far behind installed the peer's base and then asked for the entries after
  it. The base moves every 50 ms, so with a longer round trip the entries were always gone again. The module's own simulation
  missed it, because its nearest peer was always 40 ms away; the whole-node simulator failed 10 of 3,300 seeds. The offer now
  carries the first entries, and the module's simulation scales its delays at random.
- **Responses of 512 KiB** give 12.8 MB/s at 40 ms, about the rate of one stream that takes the whole rush, so catch-up would
  not have gained on it. They are 2 MiB now. This was found by arithmetic, not by a run.

## Do the tests catch bugs?

Each bug was planted alone. The random column is failing seeds of 100, for 3 and for 5 members.

| planted bug | named test fails | random seeds |
|---|---|---|
| count a copy made under a higher promise | yes | 25, 72 |
| discard an entry when it is truncated | yes | 0, 1 |
| relay a watermark that rests on a truncated entry | yes | 0, 0 |
| send watermarks under an inherited horizon | yes | 2, 4 |
| send watermarks beyond the horizon | yes | 25, 28 |
| stamp below inherited positions | yes | 75, 81 |
| keep votes of an older incarnation | yes | 0, 0 |
| vote before fetching the answers' logs | yes | 5, 1 |
| lead with a stale log | yes | 33, 36 |

Random schedules rarely reach the three subtlest cases, so those rest on the scripted tests.
