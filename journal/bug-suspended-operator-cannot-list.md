# A suspended operator could not list its flights

Reports: third record 4
Status: fixed

An independent tester (a model), area clients, found that `skyway flights` failed for a suspended operator, which must still bring its airborne flights to their end.

**Cause.** A suspension permitted the listing only by reference.

**Fix.** It permits every listing of the operator's own plans, in HTTP and gRPC.

**Test.** `SuspendedFlightClusterTest.landsSplitFlightEarlyAndDeclaresOverstay`, which failed before.

**Cost.** None.
