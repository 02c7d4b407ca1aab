# SIGTERM during the warm-up skips the handover

Reports: recovery 10
Status: fixed

An independent tester (a model) of recovery found it. A rejoining node votes during its warm-up, but the shutdown hook was installed only afterwards. With another node silent,
the stopped node could not rejoin.

The hook is now installed when the replicas start. `NodeLifecycleTest.shutsDownGracefullyWhileItVotesDuringWarmUp` shows it. It has no cost.
