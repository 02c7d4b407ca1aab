# A resumed feed scans a busy zone for each closure

Reports: v5 answers 2
Status: fixed

An independent tester (a model) filed 400 closures over a zone with 40,000 flights of another operator, and then withdrew a flight. A resumed feed lacked that withdrawal after 60 s; 0.4.0 took 0.28 s.

**Cause.** This was a cost of [computing events from the state at their position](feed-event-state.md). The engine keeps a position for only seconds, so an older closure is read from the stores. Their index has a term for the zone and the day,
so every closure read all of that zone's flights.

**Fix.** The old closures of a page share one scan for each zone, and so do its reopenings (`CoveredFlightSearch`). The limit of 16 closures to a page now counts only those that ask the engine. A page ends earlier after 64 zones, or once it names 262,144 flights.
An unbroken feed that has fallen behind takes the same path.

| option | why not |
|---|---|
| The engine's present flights, plus those replaced since | It needs an index of replacements by area, and the engine has dropped the flights that have ended |
| An operator's own index term | It helps neither the zone's large operator nor the authority |
| Resolving closures ahead of the page | It saves a scan only if 1,024 of the subscriber's own plans lie between two closures of one zone |

**Tests.** `replayScansAZoneOnceForAllClosuresAndOnceForAllReopenings` failed without the fix. `replaysEveryFlightUnderManyLargeClosures` passes the limit on flights.
The tester's script, on three cores: 0.26 and 0.25 s; 0.4.0 took 0.31 s, and the build before the fix had no result in 30 s.

**What remains.** A page of 1,024 plans with any old closure still costs one scan of its zone.
