# A corridor plan with several blockers is evaluated again and again

Reports: simulator 1
Status: open

Seed 51006157 of the simulator at commit ca2c1174 did not end within 12 minutes; 6,000 other new seeds passed. It has not been shown on real nodes, so it has no test yet.

**Cause,** from a debugger and the code, which 0.2.0 has too. An attempt of one partition had 8 blockers, and so a `WaitGroup` for each. `WaitGroup.wakeGroups` queues an attempt only
once if it is shared, but this one was not. So each woken group evaluated it again, and each evaluation added 8 groups. The queue reached 100,000 groups, while over 5,000 plans were undecided.

**Fix.** None has been tried. An attempt that is alone in its groups should be queued once too, without dropping a group that has other members.
