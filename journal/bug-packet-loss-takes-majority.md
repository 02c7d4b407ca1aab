# Packet loss costs a busy node its majority

Reports: stress 2
Status: open

An independent tester (a model), area stress, found this.
With 1,500-byte packets, 2% loss at 3,000 operations/s stops nearly all verdicts for as long as it lasts.

**Cause.** One TCP connection then carries less than a busy link needs. Reports and echoes wait behind entries, and admission control sees no delay without a majority.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py packet-loss-takes-majority`, which expects the failure.
