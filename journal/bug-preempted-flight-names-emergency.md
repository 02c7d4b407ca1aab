# A preempted flight names the emergency as its current plan

Reports: record 5
Status: fixed

An independent tester (a model) of recorded histories preempted a flight of the emergency's own operator. Its answers then had the
emergency as `current`, so a dispatcher would have flown or cancelled the wrong plan.

`AmendmentChain` took every replacement by the same operator for an amendment. The chain now ends where an emergency with another
reference replaces an ordinary flight under `unless_started`.

Test: `PreemptionClusterTest.emergencyIsNoAmendmentOfItsOperatorsPreemptedFlight`. Cost: none.
