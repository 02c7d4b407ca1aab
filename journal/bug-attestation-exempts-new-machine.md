# An old attestation exempted a new machine from its extra peer

Reports: v8 core 1
Status: open

An independent tester (a model) found this by reading the [machine marker](machine-marker.md), and lost an acknowledged plan on six real nodes.
After one `cluster bootstrap` or `cluster attest`, a node on a new machine recovers from half of its group, so [the loss](bug-earlier-process-helps-empty-disk.md) is possible again.

**Cause.** An attested peer lifts the rule, because the statement covers earlier machines. But a process keeps reporting its attestation after it has begun to vote.

**Fix, not applied.** Only an attested member that still waits may lift the rule. [The patch](attestation-exempts-new-machine.patch) changes one condition and inverts the test; apply it with `git apply`.
The replication tests pass with it. Neither the simulator nor the tester's script has run on it. It changes a recovery rule, and the protocol of this release was already frozen. The loss is no more likely than in 0.4.0, which lacks the whole rule.

**Test.** `MachineTest.recoversOnNewMachineBesideVotersThatWereOnceAttested` expects the recovery.
