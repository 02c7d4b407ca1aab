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

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| entry | appended by | meaning |
|---|---|---|
| payload | the owner | a position and opaque bytes |
| horizon | the owner, every 100 ms, 800 ms ahead | later ballots stamp above it; carries the current watermark |
| seal | a surrogate or a leaving owner, every 50 ms, 550 ms ahead | a horizon whose ballot appends no more payloads, so it is a watermark once committed |

Hence every log with a tail of at least (b, i) holds it, and the accept rule never removes it. Entries accepted under a higher
promise are not votes, so the accept rule need not look at the promise.

- An entry that a member has seen and then truncated stays undecided, because another log may still commit it. It is discarded
  when its index commits with another ballot, or when an entry of a higher ballot commits before its index.
- A member that holds such an entry passes no watermark on, as its log no longer shows all that the watermark rests on.
- When the first entry of a ballot commits, the watermark jumps to the highest position that the ballot inherited. A watermark
  can therefore lie up to 800 ms, plus the owner's lead, in the future.

All streams share one write-ahead log. An entry that the store covers stays for 8 s (5 minutes if a reachable peer lacks it), or until its stream holds 32 MiB. A member that is
further behind needs a snapshot, and reports no watermark or horizon until its store has the missing entries. It fetches no committed entry that its store covers.
While it waits for a snapshot that a reachable peer has, it takes no entries beyond 64 MiB of logs, and fetches them afterwards.

A payload has up to 4 MiB, and a frame 8 MiB. Appends stop at 16 MiB uncommitted, 32 MiB unsynced or 128 MiB unapplied.
