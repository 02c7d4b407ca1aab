# A block repair waits for silent peers, and then discards the store

Reports: v4 leads 13 and 14, v4 core 9, K14
Status: fixed

Independent testers (models) showed three faults of the [block repair](block-repair.md).

- Three nodes with one damaged block each started 25 s apart. Each set its stores aside after 15 s without a peer, so none was left.
- With three of seven regions paused, a repair asked them first, for 3 s each. The node answered 503 for 9 s.
- The scrub took 17 MiB of damage for a timeout, and kept that store for good.

**Cause.** One `false` stood for "no peer answered", "no peer has the plans" and "too long to ask".

**Fix.** `PeerPlanFetcher` probes all peers at once with an empty range, which 0.4.0 answers too, and fetches from them in the order of their answers. It gives up only once the peers that have answered without the plans for 15 s form a majority with this node. Otherwise it waits, and a loading node serves its intact blocks meanwhile. A fetch now has the query's 10 s instead of 3, which were too short for 15 MiB at 40 Mbit/s. The scrub reports a run above the limit as corruption.

**Rejected.** Fetching from all peers at once moves up to 11 times 16 MiB. Waiting until every peer has refused would hang a node beside one dead region, when its peers have archived the range.

The wait of other requests for a repair has [its own file](bug-evaluation-waits-for-block-repair.md).

**Tests.** `PeerPlanFetcherTest` and `scrubReportsRunAboveRepairLimitAsCorruption`. The testers' scripts showed all three on 0.4.0.
