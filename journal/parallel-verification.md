# Verifying a run that one machine cannot hold

## Problem

`verify` lists every plan through the API, and holds it in memory. It took 9 minutes for 2.8 million plans, and never finished the run on 900 machines.
`verify-store` divided a store by booked time, but needed one shard and plans shorter than an hour, and checked neither sessions nor real-time order.

## Options

| unit of a part | result |
|---|---|
| 8 hours of booked time, with the neighbours' plans as context | Built earlier, and last present in 9dbb4a07. It balances well. But real-time order holds between plans on one cell in any slot, so no slice can check it. |
| A shard, beside its store | Not built. A shard's store lacks some targets of its plans, so the serial rule would need a second, partial form. That would repeat the engine's own reasoning in its checker. |
| **A component of zones that no plan, target or read connects** | Chosen first, and last present in 0ec98965. A component is a complete small run, so the existing checks apply unchanged. |

An id contains its plan's home zone. So a union-find over zones needs no state for each plan, and even a lost plan belongs to exactly one part.
A part reads all input twice: to find the components, and to keep its own. Only sessions cross components, so the first pass also collects which positions each token covers.
`bench export-listing` writes one shard's plans from a stopped node, which replaces the listing through the API.

## Slices replace components

The rush now has trunk routes and a national corridor network, which connect nearly all zones and hours. One part then held the whole run, so no large run could be verified.

A verdict can be checked location by location, because the *listed* verdicts determine which plans are active. By induction on the position, if each verdict fits the state that the earlier listed ones give, all are the serial rule's.

| verdict | check |
|---|---|
| admitted | No rule fails in any slice that the plan touches. |
| excluded | The slice of the conflict's location finds that conflict, with a minimal core. |
| quarantined | No slice excludes it, and one finds a component over the limit. One part has all networks of quarantined plans. |

A part is a range of zones along H3's curve, which suffices for real-time order. It splits again into ranges of slots for its threads. A slice takes whole *families* of plans that replace each other, since a flight whose
successor is missing would stay active. That needs a union-find over the 11% of plans with targets, and a third pass over the listing.

561,000 plans of the rush took 371 CPU seconds on eight busy cores, two thirds of them in the reference rule. With four parts, the national network's part took as long as the others, because it checked all cells of its
long flights again. The rule now ignores the cells outside its slice. `SlicedVerificationTest` changes single verdicts in four profiles, and expects parts and slices to find each.

## Measurements with components

Machines of 8 cores, with heaps of 27 GB. Each row holds several runs of the rush, which book different days.

| plans, millions | parts | periods in parallel | fastest and slowest part |
|---|---|---|---|
| 10.9 | 1 | no | 927 s |
| 16.7 | 7 | no | 354 to 419 s for the three parts that I collected |
| 15.9 | 12 | yes | 121 and 395 s |
| 42.5, of 204 nodes | 12 | yes | 140 and 503 s |
| 5.9 | 8 | yes | 46 and 97 s |

The largest component is one thread's work, so it decides the time. Its rule replay is therefore split again, into periods of booked time that nothing connects.
That helps only between runs or days, and I did not measure it alone. One run of 500,000/s would still leave a single period of several million plans.

## Two failures that were the harness's

- One record failed with 250,000 violations of real-time order and 15,000 stale sessions. A cancelled script had survived, and sent one run twice, 29 s apart. The second
  history overwrote the first, so plans had positions from before their recorded sends. The witnesses' positions lie in those 29 s, or just after them. That cluster's figures are not reported.
- Regional digests that were read at the moment a load ended differed, because plans were in flight. Read them some seconds later.

## Independent review of the slices

A reviewer (a model) planted 72 more errors in four profiles: another plan's conflict, a conflict in another slot, a core with a member less or more, and a false certificate.
Seven slices and five parts each gave the result of one slice. `SlicedVerificationTest` keeps those cases. A [second review](checker-review.md) planted errors in reads. Exits from a freeze that span slices were not tested.
