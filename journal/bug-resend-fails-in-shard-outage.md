# The resend of an amended flight gets 504 in another shard's outage

Reports: security 6
Status: open

An independent tester (a model), area security, resent a flight whose amendment has its home in a shard that was down. Every healthy node answered 504 instead of the verdict.

**Cause.** The answer includes `current`, which needs that shard. A node used to omit the field instead, which clients read as a cancellation
([bug-stale-node-refuses-finally.md](bug-stale-node-refuses-finally.md)). That wrong answer was worse, so its fix stays.

**Fix.** None was tried. The answer has no way to say that `current` is unknown, and a program of 0.2.0 would ignore a new field.

**Test.** `lab/known-bugs/run.py resend-fails-in-shard-outage`, which expects the failure.
