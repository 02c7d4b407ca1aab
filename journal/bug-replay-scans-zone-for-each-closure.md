# A resumed feed scans a busy zone for each closure

Reports: v5 answers 3
Status: open

An independent tester (a model) filed 400 closures over a zone with 40,000 flights of another operator, and then withdrew a flight. A resumed feed lacked that withdrawal after 60 s; 0.4.0 took 0.28 s.

**Cause.** This is a cost of [computing events from the state at their position](feed-event-state.md). The engine keeps a position for only seconds, so an older closure is read from the stores. Their index has a term for the zone and the day,
so every closure reads all of that zone's flights. 0.4.0 asked the engine for the present state, and so [omitted reopenings](bug-resumed-feed-omits-reopening.md) for good. The fix stays, because a late event is better than a lost one.

**Not built.** The flights at a position are those that the engine has now, below it, plus those that were replaced since. The second set needs an index of replacements by area. Sharing one scan among a page's closures would help too.
