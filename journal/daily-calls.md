# Alternatives, and flights that can wait

## The search for a delay

`bench features` showed that alternatives were the slowest call by far: 7.8 to 8.4 s for 1,800 slots of a flight of 10 cells, or 4.4 ms a
slot, on a busy shared machine. Each slot was a whole `POST /v1/plans/check`: a dry run, a redaction of its conflict and a lookup, one after
another. They were queued from the scheduler's thread without waking the deciding thread. The deciding thread's work was charged to nobody.

Now one scheduler step sends 16 bare dry runs and wakes the thread. Only an admitted candidate is looked up. Each small query costs the operator an
assumed 50 µs. The same search then took 102 to 109 ms, at a lower load average (15 to 19 against 30); the parts were not measured separately.
A large plan still takes one sliced dry run for each slot: 0.55 s for 10,000 cells and 30 slots.

[Built later](hub-scheduling.md), with a lookup: after a conflict, trying only the conflict's cell at later delays. A candidate that is already saved would count twice in such a part,
so the search would pass over the caller's own booking, and a repeated `alternatives | submit` would book a second flight.

## Filing at the shortest delay

The node searches its local state and files an ordinary plan, so the serial rule is unchanged. The difficulty is a repeated request: airspace may have
been freed since, so a second search can choose another delay, which is another plan.

| Option | Result |
|---|---|
| A rule that places the plan at its position | Exactly once, but the plan would conflict with every slot of its range, and the verifier and certificates would change. Not built |
| All candidates replace one marker plan | Exactly once, but the marker takes a round trip of its own. Not built |
| A `latest` lookup before the search | A second round trip, and it misses a copy that is still in progress. Not built |
| The outcome is the first saved candidate that is admitted or has the longest delay | Chosen. It is a function of the log, so every copy gets the same answer |

The node reads the candidates' ids locally before the search, and again at its own plan's position, where the listing has no gaps. If another
candidate came first, it cancels its own. If nothing fits it files the longest delay, whose exclusion makes the failure final too.

- A node that fails between admitting a duplicate and cancelling it leaves that booking. A later copy could cancel it, but cannot tell it from a flight
  that the operator filed separately with the same route and reference.
- Amendments are refused, because cancelling a duplicate would drop the amended flight.
- Requests that compete for one slot all choose it, and the losers retry, so their excluded plans grow with the square of their number.

On three secure nodes, 300 requests were each sent to all three within 10 ms, while the blocking flight was cancelled. The three answers always
agreed, 137 duplicates were booked and cancelled, and exactly the answered flights stayed active. Without network delay, such a filing took a median
of 21 ms against 9 ms for a plain one, on a busy machine.

## The start of a command

A command took 1.4 to 2.2 s where its call takes 5 ms. Building picocli's model only for the named subcommand saved 0.1 to 0.2 s in four alternating
pairs. The rest is spread over class loading, TLS and Jackson. An AOT cache for commands, and C1 with the serial collector, gave no gain in elapsed
time above that machine's noise in three runs each, so neither is used.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

`submit` reads up to 256 MiB, and checks the form of every plan before it sends the first. Each plan gets its own verdict. After exit code 4, submit the file again.
With `--max-delay-s`, it sends [batches](../docs/flights.md#scheduling-a-hub) of `--concurrency` flights.

`--preempt` replaces a minimal set of flights, preferring the newest, in the emergency plan itself. So they are withdrawn only if it is
admitted. It never replaces a constraint, another emergency or a flight that has started. The emergency is first saved without targets, as an excluded plan
that records the choice. A run after exit code 4 completes that choice, so the emergency is booked once.
