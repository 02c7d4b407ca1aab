# A closure's event could omit a covered flight

Reports: promises leads
Status: fixed

An independent tester (a model) found it by reading. It is reproduced only with a replica that a test makes omit the flight.

**Cause.** If the engine is late or the closure large, `ClosureFinder` reads the stores. That read was unordered, so that an undecided plan above the closure could not delay it.
It also passed undecided plans below. The feed's page proves that one replica has decided those, but after a failover another answers. The feed then advanced, and never named the flight.

**Fix.** The stores are read at one position, at or above the closure's, as for every listing. That waits for a lower undecided flight, and ends below a higher one.
It also sees exactly one version of a flight that is amended meanwhile.

A subscriber's replay passes other operators' undecided flights, so an ordered read of the whole area would have stopped it for the length of an outage. `PlanFilter.InArea` therefore takes the operator.

| alternative | why not |
|---|---|
| the engine path's check for missing plans | nothing gives the expected positions |
| an ordered scan after the unordered one | doubles the largest scans |
| a complete scan up to the closure, and an unordered one above | the first can see a flight as replaced while the second lacks its amendment |

**Test.** `FeedOutageTest.sendsClosureWithFlightThatAnotherReplicaHasDeferred` failed before.

**Cost.** While a plan in the area stays undecided, a replay names the flights as they were just below it.
