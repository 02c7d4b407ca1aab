# A plan with several blockers was evaluated again and again

Reports: simulator 1
Status: fixed

Seed 51006157 of the simulator at commit ca2c1174 did not end within 12 minutes. It was not shown on real nodes.

**Cause.** A plan of one partition can have several blockers: undecided changes that retire its corridor, or undecided targets under a freeze. It gets a `WaitGroup` for each,
up to 8. `WaitGroup.wakeGroups` queued an attempt only once if it was shared, and this one was not. So each woken group evaluated it again, each evaluation added 8 groups,
and the work doubled with each blocker. The queue reached 100,000 groups. 0.2.0 has the same code.

**Fix.** Every attempt that is alone in its groups is queued once. A group with other members has a wait reason, and so only one blocker.

**Test.** `WaitGroupTest` failed before. With the fix applied to ca2c1174, the seed passes in 15 s.

**Cost.** None: verdicts and formats do not change.
