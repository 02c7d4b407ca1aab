# A slow disk stops a bare majority, or a rejoining node

Reports: recovery 7, stress 4
Status: open

Independent testers (models), areas recovery and stress, found this.
Log writes of over 400 ms in a bare majority cause endless elections, and a node whose checkpoints take over 8 s never catches up under load.

**Cause.** `FailureDetector` suspects a live leader once a commit outlasts the horizon's lead. Peers keep only 8 s of their logs, so a slower checkpoint is always too old.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py slow-disk-stops-node`, which expects the failure.
