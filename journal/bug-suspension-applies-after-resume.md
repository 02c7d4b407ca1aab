# An operator is suspended again after `resume` has succeeded

Reports: v5 operations 3
Status: fixed

An independent tester (a model) let a shard fail during `operator suspend`, which then suspended provisionally. `operator resume` exited with 0. When the shard returned, the operator got 403.

**Cause.** The suspension's change stayed undecided. `resume` read a node's `local` configuration, which ends below such a change, and took its absence for proof.

**Fix.** `resume` trusts a local configuration only once its `through` has passed the present time, which it cannot behind an undecided change. Otherwise it tries the ordinary change, and exits with 4 if that needs the failed shard.
Always exiting with 4 in an outage was rejected: usually no change was stamped, and ending a provisional suspension is then complete.

**Test.** `test_resume_succeeds_only_if_no_earlier_suspension_can_apply` fails on 0.4.0.

**Cost.** In that case `resume` waits 5 s plus its timeout.

**Retest.** An independent tester (a model) showed that the first version asked one node, and so exited with 4 if that node's shard was the failed one. It now asks all. By its reading, positions that lead the
service time would pass the check behind an undecided change, so `through` must now also advance.
