# One shard's outage stops work in the others

Reports: rules 10, rules 11, history 11, history 18, clients 16, clients 19, record 10, known 5, v7 core 1
Status: partly fixed

Independent testers (models), areas clients, history, record and rules, found this.
While one shard has no majority, a plan that crosses into it can block cells of a healthy shard, and suspensions, reviews, cancellations and `close-area --withdraw` can fail there. A default listing can then call a cancelled flight active.

**Cause.** `ShardDirectory` presumes an idle peer healthy, so a crossing plan becomes a deferred attempt. That holds back the applied position, on which listings and cancellations of old plans depend. A change needs every partition's vote, and core members are read from their home partitions.

**Fix.**

- A listing passes each deferred attempt that neither matches its filter nor replaces a plan that does (`DeferredOverlap`). So inquiries and reviews are current.
  Behind any other attempt it is stale after 9 s, and a default read is 503.
- A crossing plan is stamped only once a node of each of its shards has answered.
- No archive removes a plan before its end, so an undecided change no longer blocks the cancellation of a plan until 2 hours after that end.
- A decided plan whose home does not answer is read from another partition that it touches (`PlanCopyFinder`).
- Once 32 MiB of plans across partitions wait, every shard refuses further such flights into that shard (`DeferralLimit`, a new peer message).
  The home's dry run cannot see that they wait elsewhere, and they stopped that shard. A first version had a limit for each home, so four homes could still fill it.
- Eviction used to stop at the first window of a deferred attempt, so the index grew with all traffic. An expired period now keeps only the lower entries in the tiles of attempts that
  have not voted (`DeferredDependencies`), and their rows. A cancelled plan is freed after 5 minutes, unless such an attempt lies between it and its cancellation. A restart loads no more than that.
  `DeferralTest.evictsAllButDependenciesInLongOutage` and `freesPlansThatAreCancelledAboveDeferredAttempt` fail without this. `SerialEquivalenceTest` now also withholds all votes for hours,
  and fails if the entries or the constraints are not kept. A read at the failed shard's position moves to the stores after those 5 minutes.
- Commands withdraw flights in groups by shard, list those that remain as active, and then fail. That includes a flight whose start cannot be read,
  which a tester of the area shards saw listed as started, with exit code 0.
- That tester also saw `--preempt` fail on a flight that crosses into the failed shard. After that timeout, it now probes the other shards that it used, and searches again without those that fail.
  A first version avoided every other shard (`WithdrawalOutageTest.preemptsFlightThatCrossesIntoHealthyShard`).
- The clearance of a split flight got 503 (later flights 2), because the failed shard might hold an extension, and [answering without it](bug-split-flight-cleared-under-closure.md)
  had cleared a flight under a closure. The first new part of an extension now also touches the home zones of the parts that it shares (`ExtensionResolver`, `extended_parts`).
  So in an outage it is enough to list the reference in the flight's own zones. Without that annotation, `WithdrawalOutageTest.clearsSplitFlightUnlessItsExtensionLiesInFailedShard`
  gets a wrong clearance. An extension that an earlier build of 0.3.0 saved lacks it, and is found only if it shares a partition with the flight or a remaining node has it.

**Open.** No fix was built for these.

- A suspension is a change, which is void unless every shard has its part. An undecided one cannot be enforced instead: it could not be lifted, would hold back the
  configuration and every full listing, and becomes void when the shard returns. It needs a configuration with a log of its own.
- A handover is admitted only if every shard has its part, which only the failed shard knows. The healthy ones therefore cannot tell which generation decides the later positions,
  as in any atomic commit. Once it is admitted, the successor waits for that shard's last second, because it copies one listing of all partitions.

**Test.** `HealthyShardTest`, `LimitScheduleTest.refusesCrossingPlans*` and `WithdrawalOutageTest` failed before.
Two of the testers' scripts first needed a crossing plan before the fault to get their deferred attempt, as did several schedule tests.
`lab/known-bugs/run.py shard-outage-stops-healthy-shards` expects the first three open failures. Its script of the handover kills the shard just after the verdict.

**Cost.** The first crossing plan after 10 idle seconds waits for one ping within its region. While attempts are deferred, each page of a listing decodes up to 2 MiB of them.
A default listing of all plans is 503 behind a plan that stays undecided for 9 s. A linked part reads its previous part before it is filed, if another part has its home elsewhere.
A part with `extended_parts` needs their shards too, also for its cancellation. None was measured.

An independent tester (a model) of split flights found that a part also gets `extended_parts` if an earlier part is unsaved or unreadable. Its dry run then got 503; dry runs now omit the annotation.
Its cancellation still needs that shard if the parts arrived in reverse order. That stays: the earlier part may yet be saved with another list, and without the annotation its clearance would miss this route.
`clients/reordered_part_needs_other_shard.py` has both cases.

Since 0.4.0 [a flight is one plan](amend-call.md), which ends the cases of split flights. Test: `AmendmentModelTest.flightInHealthyShardIsAmendedClearedAndCancelledWhileItsFirstShardIsDown`.

A listing of only the successor's own zones was considered for that last second, and not built. It would still wait for any undecided plan that crosses into the failed shard,
because a successor has no way to inherit a deferred attempt, and under load such a plan is nearly always in flight.

A [provisional suspension](online-addresses.md) now works during the outage. Only the handover remains open, and `test_healthy_shard_decides_when_the_other_fails_in_the_second_after_a_handover` expects it.

An independent tester (a model) of 0.5.0 reached that wait without a fault. Twelve corridor constraints over 4,000 slots, stamped in the 1 to 2 s before the predecessor's end, took 10 to 25 s to evaluate, and every other plan got 503 meanwhile. The same plan 2 s earlier only postpones the change.
The cause is the same: a successor cannot inherit an undecided attempt. Refusing corridor constraints during a handover was rejected, because corridor closures are urgent and flights can be as costly. No fix was built.
