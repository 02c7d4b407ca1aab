# SIGTERM on a slow disk left without proxies

Reports: v4 core 4
Status: fixed

An independent tester (a model), area core, found this. Beside a silent node, a second one with log writes of 2.5 s got SIGTERM. After its restart it waited for `cluster attest`.

**Cause.** The wait for proxies was a fixed 2 s, but a proxy needs the leaving node's sync of the suspension.

**Fix.** The wait grows by twice the group's sync allowance, which is four syncs of the fastest majority. It ends 22 s after the signal, so that the files close within the 28 s.
So it covers syncs of about 5 s, or less after a long drain of requests. A node that has not rebooted now [resumes](needless-attestations.md) without proxies too.

**Cost.** If the proxies cannot be acquired, a shutdown on a slow disk takes that much longer.

**Test.** `test_node_rejoins_after_sigterm_on_a_slow_disk_and_a_reboot` failed before. The tester's script passes.
