# After `salvage --lost-archive`, the archive directory was refused

Status: fixed

An independent tester (a model) saw `inquiry` refuse an archive directory, for a gap of one position.

**Cause.** A salvage corrects the kept plans by a change that must extend the archive, so it adds one position, for which no file exists. A lost change of the configuration has the same effect.

**Fix.** `BackupChain` accepts a gap below a microsecond if the counts show that it has only kept plans, which it reads from the next file. An edit that extends nothing would have been a new rule, which 0.4.0 ignores.

**Tests.** `BackupChainTest` and `SalvageBackupTest.continuesWithoutArchiveOnceItIsStatedLost` failed without the fix.
