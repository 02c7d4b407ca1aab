# `cluster attest` refused behind a TCP proxy

Reports: public 5
Status: fixed

An independent tester (a model) of public reports found this. HAProxy with its default retries stood before a killed node, and the command reported that the node still held its ports.

**Cause.** `ProcessProbe` took 2 s of silence for a process. HAProxy holds a connection for 3 s while it retries.

**Fix.** A longer timeout alone would miss a running process, which closes an idle peer connection after 5 s. So each port gets an idle connection and one with an invalid request.
A running process ends only the second, a paused one neither, and a proxy both together. The command waits up to 30 s for that, once for all groups, and only for groups that wait.

**Cost.** The refusal beside a paused process takes 30 s instead of 2 s. A proxy that holds a connection for longer cannot be told from a paused process, and the message says to stop it.

**Test.** `ProcessProbeTest`. The tester's script passes, after a pause of 11 s was added to its full stop, which otherwise [needs no attestation](needless-attestations.md).
