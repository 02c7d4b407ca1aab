# Who may fly in a closure?

All 1,179 zones of a Swiss data set allow authorised flights, and a freeze could only prohibit them. Its one exemption, `emergency`, passed every closure of the country.
The options below were reasoned, not measured.

## Decision

| question | chosen | rejected, and why |
|---|---|---|
| Where is a permit stored? | In the freeze, which a replacement changes | A permit plan of its own: a new effect class that relaxes a rule, so its cancellation needs certificates and feed events too. In the configuration: every change touches all zones |
| A new rule version? | No. Cluster version 5 gates the fields, and the freeze carries its meaning | Version 3 in every new plan: no verdict of a plan without the fields changes, but each would lose the shared default options and write `rule_version` in every answer. A flight's version must not matter either: an emergency of version 2 is bound too |
| How does the engine find them? | An object beside the freeze's index records, like a schedule | Reading the freeze's plan, as an exit does: a hub inside a zone would decode its cells for every flight |
| When is a flight exempt? | In the guard, so it stays certified | In the rule check: it would visit each cell and slot under the freeze |
| Two closures of one zone in a sync | The intersection of their permits | The newer one's: a copy that an interrupted run made could undo a revocation |

The operator's name is decoded only where a flight meets a freeze with permits. Other plans pay one reference in their footprint, and keep their bytes, ids and digests.

`aircraft_id` and `contact` are content, so a resend cannot change them unnoticed. Stubs and the public part of a plan drop them.

## Checks

The Z3 model has two operators and both fields, and proves the same table. The generators of the exhaustive rule, the engine's schedules, the simulator and the promise check give permits to about half of their freezes.
The Java generators derive them from the plan's index, so existing seeds draw the same random numbers.

200 simulator seeds passed. So did a promise check of three secure regions through a stop, a partition and the kill of a majority, with 221 exclusions by freezes.
Permits also held after a full restart, and on a node that returned with an empty disk.

A tester (a model) then used three secure regions of two shards, from the manual. It found no wrong answer.

| promise | check |
|---|---|
| Permits and bound emergencies | A freeze across both shards, for three operators and one whose name has an exempt one's hash code; after a revocation, a kill of all nodes and an erased disk |
| A revocation | It sent `closure`, denied the clearance, and excluded a shift |
| Privacy | Three other tokens made up to 46 calls each, with explanations, certificates, orders and inquiries. No answer, and no other operator's feed, had another's permit, aircraft or contact |
| A sync keeps permits, and every zone closed | Two nodes completed 89 syncs of three files during eight grants and revocations, while one of them was killed. Seven invalid files changed nothing |

The Python client could not mark a flight as `resent` after a salvage; it now has `is_resending`. gRPC and the console were not tested.

## Limits

- A closure's id is a hash of its content. An operator who knows the other fields can test a guess of the whole list.
- An emergency could [prolong its exit](bug-emergency-prolongs-exit.md) until 0.5.0.
- A zone that its publisher renames and reshapes at once [loses its exemptions](zone-identity.md#limits).
