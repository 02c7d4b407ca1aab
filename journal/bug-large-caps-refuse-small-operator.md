# Other operators' large caps get a small operator refused

Reports: v4 limits 7
Status: fixed

An independent tester (a model) let eight operators each file 5 noise caps of 470,596 cells a second. An operator with 8 small plans a second had 72 to 85% of its flights and 25 to 48% of its emergencies refused.

**Cause.** `FairQueue` took a cap's whole cost from the node's bucket, and started nothing during that debt. The cost was charged after the start, so a whole queue of caps started together.

**Fix.** The debt of costly requests delays only their own operators, and [a window](charged-work.md) bounds the costly plans without a verdict.

**Result.** In single runs of the tester's script, the small operator had 47 of 200 plans admitted before the fix, and all after it. The others had 264 and 205 of their 1,000 caps admitted.

**Test.** `AdmissionPolicyTest.startsSmallOperatorAtOnceBesideOperatorsWithLargePlans` and `LargePlanQueueTest`.

**Cost.** A node submits such caps one at a time.
