# Alerts miss an old certificate and most refusals

Reports: assumptions 5, assumptions 6
Status: open

An independent tester (a model), area assumptions, found this.
The expiry alerts end even if the node cannot load the renewed certificate, and `SkywayPlansRefused` misses overload and invalid plans.

**Cause.** `CertificateExpiry` reads the file, not the loaded certificate. Only partitions count refused plans.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py alerts-miss-failures`, which expects the failure.
