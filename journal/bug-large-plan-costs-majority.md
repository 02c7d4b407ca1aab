# One large plan on narrow links costs the majority

Reports: v4 limits 9
Status: partly fixed

An independent tester (a model) filed closures of 950 kB over links of 5 Mbit/s. Each got 504, and 17 to 37 of another operator's 180 plans got 503 or 504.

**Cause.** An entry was one message, and the reports and watermarks of its link waited behind it.

**Fix.** A large plan [travels in paced fragments before it gets a position](large-payloads.md). In the tester's script, all five closures and all 900 other plans are then admitted.

**Remains.** A large entry is still one message before cluster version 6, as another shard's part, in a fetch or relay, and when a node that does not lead its stream forwards it.

**Tests.** `LargePayloadTest`, whose `losesMajorityForPayloadThatIsNotStaged` shows what remains, and `ProposalRetryTest.proposesLargePlanAgainWhileItIsStaged`.
