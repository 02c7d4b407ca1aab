# A command exits with 1 although its plan may be saved

Reports: clients 9
Status: fixed

An independent tester (a model) of the clients lost the answers to `close-area` and `quarantine`. Both exited with 1, "refused or failed", although
the freeze, the withdrawal and the dismissal were saved. No freeze id was printed.

Each command had to map an unknown outcome to exit code 4 by itself. Now the common failure handler does, also for a pending freeze or withdrawal.
`close-area` waits for all of its freezes, and a failure names those that are or may be active.

Tests: the two `...WithUnknownOutcome...` cases of `ExitCodeClusterTest`. There is no cost.
