# A graceful stop misses a peer that has just failed

Reports: recovery 9
Status: fixed

An independent tester (a model) of recovery found it. A node got SIGTERM 0.3 s after a peer was paused, and left before that peer was suspended. After its restart, the connected majority waited for `cluster attest`.

**Cause.** `Proxies.isAwaitingProxies` took a peer for live while its lateness was within the allowed lag, which stalls of the leaving node raise to about 1 s.

That cause was at first only hidden: the restarted node [resumed](bug-majority-waits-for-attestation.md) beside any voter, so the tester's script passed although nobody was suspended.
Commit a1b6ce0f made a resumption require an absence or a proxy for each missing member, which safety needs. The script passes at its parent and fails at that commit.

**Fix.** A leaving member counts a peer, and its proxies, only once it has echoed a frame of the handover. No quorum changes.

An independent tester (a model) of the core then showed that a node whose stream had a surrogate skipped the wait: `GenerationRuntime` read a status report from before the handover. It now waits for a later report.
Another showed that a node skipped it just after a stall, when it briefly reports no majority. That no longer ends the wait.

**Test.** `SuspensionTest.awaitsProxyOfMemberThatFailedJustBeforeHandover` fails in all three cases without the fix.
`lab/known-bugs/recovery/graceful_stop_skips_echo_under_surrogate.py` failed in 4 of 7 runs without the second change, and in 0 of 6 with it.
`graceful_stop_after_stall_skips_handover.py` failed in 2 of 2 runs without the third.

**Cost.** A handover lasts at least one round trip to the farthest peer, and at least about 100 ms. A node without a majority takes 2 s longer to stop. A peer that fails after its echo is like one that fails during the restart, which stays a known issue.
