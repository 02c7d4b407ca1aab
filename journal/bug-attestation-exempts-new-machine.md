# An old attestation exempted a new machine from its extra peer

Reports: v8 core 1
Status: open

An independent tester (a model) found this by reading the [machine marker](machine-marker.md), and wrote a script for six real nodes.
After one `cluster bootstrap` or `cluster attest`, a node on a new machine recovers from half of its group, so [the loss](bug-earlier-process-helps-empty-disk.md) is possible again.

**Cause.** An attested peer lifts the rule, because the statement covers earlier machines. But a process keeps reporting its attestation after it has begun to vote.

**Fix.** Only an attested member that still waits may lift the rule.

**Test.** `MachineTest.recoversOnNewMachineBesideVotersThatWereOnceAttested` expects the recovery.
