# Flights under a hard corridor formula crash every replica

Reports: v5 record 1
Status: fixed

An independent tester (a model) filed 400 choice constraints over 24 corridors, and then 100 flights a second through a corridor that the formula closes. Every replica ended with `OutOfMemoryError`,
and did so again at each restart, because the log has those flights.

**Cause.** The minimal core of each flight takes seconds of search. Suspended evaluations took turns, so all of them were in progress at once, none finished, and each held its own copy of the formula with the search's
tables. No limit counted that memory. The turns also defeated the cache of single trials, which holds about one core search.

| option | assessment |
|---|---|
| count a search's memory toward the limit on deferred plans | It refuses new flights, but the accepted ones still finish only together, and a restart still loads them all |
| run one search at a time | Bounded, but a search of two slices would wait for seconds behind any hard one |
| **at most 16 paused searches, and the rest queue by position without one** | Chosen for the bound. A queued attempt repeats at most one slice |
| **equal inputs share one search** | Chosen as well. With the bound alone, each flight would still repeat the core search, and listings would wait behind the backlog |

A search is shared only after its first slice, so short searches build no key. A waiting plan also keeps its provisional search only for a formula of up to 32 terms. No verdict or core changes, so no cluster version is needed.

**Result.** In the tester's script (three nodes with 1 GiB on three shared cores), 807 flights got 202 during the first search, of about 8 s. The other 11,193 got their verdicts at once, and no node exited.

**Test.** `CorridorBoundTest.keepsBoundedNumberOfPausedSearches` and `sharesLongSearchAmongEqualFormulas`. The tester's script shows the crash on 0.4.0. `SerialEquivalenceTest` also passed once with a limit of one search.

**Limit.** Flights whose slots differ in the last reserver of another corridor have different inputs, and each needs its own search. Their backlog is bounded only by the limit on deferred plans.

**Cost.** One key of the formula's size for each search that exceeds a slice, and up to 32 retained searches in each partition.
