# Reads that ask only some partitions

## Problem

An independent tester (a model) filed a flight, diverted it to another partition, and cancelled the amendment. A lookup with `near=FIRST_ID` then called the amendment active,
on every node and without a fault. Its `applied_set` covered the cancellation.

A partition stores a plan for one of two reasons, and knows different things about it:

| the partition has | it stores | it gets the plan's replacement |
|---|---|---|
| one of the plan's *own* zones: its home zone, or one that it reserves or constrains | the plan and its verdict | yes, with the whole replacing plan |
| only a zone of one of the plan's targets | the same | no |

So any copy can give content and verdict, but only an own partition can say `active`. `near` broke the second rule. Several other bugs came from not using the first.

## Every read

This is from reading the code. `PartialReadScheduleTest.listsCancelledAmendmentAsInactiveWithEveryFilter` runs the tester's history through each filter that can select a flight.

| read | partitions asked | result |
|---|---|---|
| a plan by id, or sent again: `active`, `replaced_by` | its home | right |
| the `session` of a pending plan | its home | **wrong**: [it was below the plan](bug-pending-read-token.md) |
| whether `replaced_by` is `redacted` | the replacement's home | **wrong** in a feed, and [needlessly 503](bug-feed-redacts-own-amendment.md) elsewhere |
| `current` | the home of each amendment | **wrong** [after an archived one](bug-lagging-read-omits-current.md) |
| listings, lookups by reference, stubs | all; each lists its home plans | right |
| a lookup with `near` | one, which listed every copy | **wrong** |
| inquiries, active plans, the closures in occupancy answers and clearances | those of the area's cells and corridor networks | right: a selected plan has an own zone there, and the merge prefers the copy with a replacement. Active plans [omitted corridors](bug-active-plans-omit-corridor-constraints.md) |
| occupancy; dry runs | those of the cells; of the plan and its targets | right: every rule is local to a zone |
| ordered feed events | all | right |
| their `covered`, if the engine is late or the closure large | those of the area, unordered | **wrong**: [it passed deferred flights](bug-closure-omits-deferred-flight.md) |
| early feed events | those that answer | by design as old as the failed shard. `covered` was **wrong**: it [named a cancelled flight](bug-early-closure-names-cancelled-flight.md) |
| the quarantine queue; `review` | all, then each entry's home at that position | right: a review replaces the entry, and so touches its home |
| explanations | any copy of a core member; an inactive target's home | right: they state no `active` of a member |
| certificates and orders | those of the area, and the targets' homes, at the plan's position | right |

## Options for `near`

| option | assessment |
|---|---|
| read each listed plan's replacement at its home | not built: it needs other shards after all, and the list stays incomplete |
| list only the plans with an own zone in that partition | built, and passed the test. It keeps one shard's availability, but drops an active amendment that left the partition, which a client can take for an absence |
| **ask every partition** | chosen: the parts of split flights were its only use. The parameter is accepted and ignored, so such a lookup now needs every shard |

## The mechanism

`PageScanner.mayListPlan` decides, in one exhaustive switch, which copies a filter may list. A new filter does not compile until it states why its partitions suffice.
Checking each candidate's own zones would make that argument unnecessary, but decodes every large closure once more in each of its partitions. Only an area's listing does so, for plans with targets.
