# Changing the rules under stored plans

## Problem

Use as a new operator showed five wrong results in the rules themselves. A flight without `noise_db` passed every noise cap. A
permanent zone lapsed at the 30-day horizon. A medical flight was excluded by a night noise rule. One closure excluded 22 landings,
hovers and diversions of drones in the air. Flights that had ended could be filed.

Stored plans had to keep their ids, verdicts and meaning, also when a client resends one after the upgrade.

## Which rules judged a plan

| option | result |
|---|---|
| a new encoding version inside the hash | a resent plan gets a new id, and is booked twice |
| that, and a lookup of the old id first | a second hash and lookup for every plan, for ever |
| a position at which the rules switch | needs agreement on it, and every verifier and restore must carry it |
| **the version in the content, outside the hash** | chosen: one byte, and a resent plan finds its stored verdict |

`PlanCodec.encodePlan` always writes the current version, so a request cannot choose the old rules. The same mechanism stores a
schedule's time zone rules. Putting those into the id would give one plan two ids on nodes with different JDKs, and reading
each replica's database at evaluation would let replicas diverge. Expanding a schedule into windows costs memory for each week,
and ends.

Stating a default must not change an id, but stored plans with `noise_db: 70` and without it already have different ids. At first
they stayed different plans, which broke that rule.

| option | result |
|---|---|
| Hash an absent level as the default | Every plan without a level needs one more lookup for each earlier default, and nothing records those |
| Remove a stated default from the content | A lower default would later make that flight quieter than it said |
| **Keep it in the content, hash it as absent, and look up the other hash first** | Chosen. The default can only fall, so only a plan at or above it can have another id. Quieter plans cost one field's decoding |

The other id counts only if its plan states the same level. A plan without a level also looks up the stated default's old id, after its own,
which costs one hash on the receiving node. A trial upgrade had booked such a resend twice. One case is lost: a plan that states 70 is taken for a stored silent plan that is
otherwise identical.

Corridor constraints take no schedule. Two weekly clauses in different time zones first conflict in a slot that may be years ahead,
so admitting one would mean searching the calendar. A scheduled freeze of the corridor's cells closes it as well.

## Emergencies

Letting an emergency merely ignore caps breaks the invariant that the active plans satisfy every rule, on which the guard's
proof and all local evaluation rest. So an emergency has no noise energy at all, and a cap of 0 is a closure that counts only
ordinary flights, in either order. A cap above 0 still binds, because it may state a real capacity, such as in bad weather.
`CellDemand` holds that sum for the serial rule, the engine, explanations and order edges, which each had their own before.

## Leaving a freeze

| bound | why not |
|---|---|
| pass the freezes that are later than the target | one hover amendment makes the flight later than the freeze, and traps it |
| pass for some minutes after the freeze's position | verdicts would depend on the value of a position, so equivalent orders would differ |
| pass every freeze for some minutes | lets a drone into a neighbouring airport |
| **name the triple where the exit starts; pass only the freezes over it, for 10 minutes** | chosen |

An exit, an ordinary amendment and another exit would chain without end. So amendments must repeat the exit until a new one from its
last slot would already have expired.

## Slots that have passed

Requiring a replacement to restate the past would refuse every cancellation of a late departure. Keeping replaced reservations in the
rule would contradict the published serial rule. Instead a plan is on the record from its admission to its replacement. Repeating the
past cannot fail, which Z3 proves, and the age limit applies only to what an amendment adds.

Every limit that depends on the time is a `FilingDeadline` on the position, so a saved plan is never refused. That also makes
`unless_started` atomic: a margin in the client would depend on its clock and its retries.

Trimming a withdrawn airborne flight to a landing area was rejected. The remainder would be the authority's plan, which the operator
cannot amend, and the service does not know where the drone is.

## Wrong guesses

- The engine finds what a target holds in the index. I assumed that missing entries of an inactive target were harmless, since
  `target_inactive` wins. Verdicts were right, but another shard's *vote* changed across a restart. The 600 schedules of
  `SerialEquivalenceTest` missed it, and a run of 6,000 found it. Now only active targets exempt, and the vote waits for them.
- Summing demands before merging a plan's entries counted noise once for each band of layers.
- Writing `default_noise_db` into the airspace document changed the configuration hash, so no stored data directory opened.
  The default is now omitted.
- The router skips reading what the targets hold while a plan's deadline is far. In about one simulated run in some hundreds, the home
  partition's clock had already passed it, and a valid amendment got 400. The router now computes the exact deadline after such a refusal.

## Cost

`bench engine --case rush --plans 600000`, thread CPU time on a heavily shared machine, three alternating pairs of two runs:
8.2 to 12.4 µs a plan before, and 8.6 to 12.5 µs after, which that machine cannot tell apart. Allocation rose from 1,736 to 1,805 bytes a plan.
