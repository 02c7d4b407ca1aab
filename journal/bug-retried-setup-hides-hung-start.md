# System tests repeated any failed set-up

Reports: K61, K63
Status: fixed

A review (by a model) noted that each system test got three attempts after any `SetupError`. That included a node that did not become healthy, and a command that hung.

**Fix.** Only `MissedTriggerError` repeats a test. Eight checks raise it, each for a timing that the test itself has to hit. In the full run before this change, no test had needed a second attempt.

`test_load_spreading.py` could pass after one failover. It now requires ten further plans in other regions while the node steers. Requiring `skyway_handed_off_plans_total` was a wrong guess: that counts only a backlog of deciding, which a paused process does not have.

The browser tests already fail in CI if Chromium is missing, and `.ci/run` installs `faketime`.
