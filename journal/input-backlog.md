# When should a saturated API refuse?

This describes release 0.4.0. [retry-backlog](retry-backlog.md) has replaced the rule for retries and the measure of the backlog.

## Problem

In a surge, requests waited over 2 s in the sockets and the client, where neither admission nor priorities see them. Counting that backlog as delay had [failed twice](early-refusal.md): clients that retry at once collapsed the cluster.

## Method

*Before* is 603c0b44, which also lacks some unrelated changes. Three secure regions on two pinned cores each, of a shared Xeon at 2.1 GHz, got `local-rush` at 108,000 operations/s for 8 s in place of 12,000. That is twice their capacity, not three times. The outside generator
either never retries, or retries at once in the next region. Latency counts from the intended send of a first attempt. A request that the generator cannot send within 2 s counts as refused. At most 0.1 cores were stolen during a surge,
but other work shared the caches, and equal runs differ by 10% or more.

## The roofline

A refusal takes about 15 µs of an API thread, and a plan about 30. The profile of a refusing node is flat: HPACK decoding 19%, the response 10%, its encryption and sending 9%, authentication 9%, the search for urgency 9%, and reading and decryption 6%.
The busiest node gets 41,000 requests a second, so refusals alone take over half of one thread. Clients that retry at once raise that to about 67,000, which needs a whole thread. Prompt answers for them would need a refusal of about 7 µs.

## Design

A refusal sheds load only if its request does not return. A node is therefore *shedding* while it is in a surge, under a quarter of its refusals are retries, and its rate exceeds a quarter of its arrivals. An early retry counts ten times.
Only then does the sockets' backlog count as delay, and may the API use all processors, up to four, instead of half. Otherwise the sockets hold the queue, as before. The Java client's retry budget of 10% should leave a node shedding; that was not measured.

## Each change

These are single unchecked runs without the AOT cache. The first figure of a pair is the p50, and the second the p99, in milliseconds.

| clients never retry | decided/s | accepted | first refusal |
|---|---|---|---|
| before (603c0b44) | 49,200 | 2,019/2,617 | 2,012/2,317 |
| the backlog as delay | 25,200 | 98/337 | 41/327 |
| a second API thread | 35,900 | 480/1,499 | 138/965 |
| both | 34,300 | 122/632 | 33/289 |
| both, only while shedding | 32,700 | 129/444 | 47/295 |
| and a cheaper refusal, and fixed compiler threads | 37,200 | 128/515 | 31/181 |

| clients retry at once | decided/s | normal after |
|---|---|---|
| before | 49,100 | 11 s |
| no sleep with unread input | 45,800 | 14 s |
| and a second API thread | 34,800 | over 18 s |
| the backlog and the second thread, only while shedding | 49,000 | 13 s |

All rows but *before* include the first of these further changes:

- **A busy loop slept with unread input.** Setting a receive allocator had also set Netty's reads for each poll to one, so a connection delivered at most 64 kB in each poll interval. `ApiEventLoopsTest` shows it. It gained nothing in a surge, where tasks keep the loop awake.
- **A cheaper refusal.** Searching for one rare letter of each word took the search for urgency from 7.5% of the API's samples to 3.6%. Keeping request ids out of the HPACK table took the response's headers from 4.9% to 2.7%.
- **Saturated loops never returned to one thread,** because polls over 8 ms apart counted as idle. That fix, and a first limit of at least half of the recent rate, were measured only together, in the results below.

## Results

With the AOT cache and the full warm-up. *Nearly final* lacks the last of the three changes above and the weight of early retries, and has fixed compiler threads; it alternated with *before*.

| clients | build | decided/s | accepted, p99 | first refusal, p99 | normal after |
|---|---|---|---|---|---|
| never retry | before | 53,300; 55,800; 54,200 | 2,626; 3,021; 2,792 | 2,300; 2,381; 2,335 | 3 s without the cache |
| | nearly final | 37,700; 35,000; 38,600 | 256; 363; 318 | 174; 201; 180 | 1 s |
| | **4a94597ff** | 38,900 | 828 | 368 | 1 s |
| | with the faster floor below | 32,900; 36,600 | 494; 489 | 330; 326 | 1 s |
| retry at once | before | 56,300; 54,200; 50,500 | 2,866; 2,859; 2,828 | 2,293; 2,335; 2,426 | 9; 11; 12 s |
| | **4a94597ff** | 61,100; 48,100 | 2,744; 3,009 | 2,255; 2,367 | 7; 14 s |
| | with the faster floor below | 46,800; 44,900 | 2,749; 2,923 | 2,374; 2,353 | 13; 14 s |

Only the run with 48,100 was checked, and passed. The median accepted plan of clients that never retry took 120 to 160 ms instead of 1,400 to 1,700, and the median refusal 31 to 85 ms instead of 2,000.

**This is a trade-off, and the targets are still missed.** Prompt answers cost 30% of the throughput, where the target allows 10%. Clients that retry at once gain nothing, and probably lose a tenth of it and 2 s of recovery: the node sheds for about 0.3 s
before it detects them, its rate falls to a quarter, and it needs 1.5 s to rise again. We chose it because a closure or an emergency cannot overtake a queue in a socket. Urgent requests were not timed apart.

## What failed

| attempt | result |
|---|---|
| A floor from the last 75 ms of arrivals, instead of 500 | The trough stayed at 16,000 to 18,000 plans a second |
| Counting an early retry ten times, by itself | 43,600 a second against 43,500. It stayed, but its gain is not shown |
| `-XX:-UseDynamicNumberOfCompilerThreads`, since a new compiler thread has the full priority for up to 2 s | The compiler still took 0.5 to 0.6 cores in a surge's first second. Removed |

My first runs showed an API thread at 0.4 cores behind full sockets, and I blamed its sleep. In fact, processes with the idle policy took half of the pinned cores: with `sched_autogroup`, a priority counts only within a session.

## What remains

- The warm-up never refuses, so a surge's first second runs cold code beside the compiler, and decides half as much as later ones.
- gRPC connections do not report their backlog.
- Restoring the rate when retries are detected would remove the trough.
