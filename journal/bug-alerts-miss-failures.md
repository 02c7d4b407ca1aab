# Alerts miss an old certificate and most refusals

Reports: assumptions 5, assumptions 6
Status: fixed

An independent tester (a model), area assumptions, found this.
The expiry alerts ended even if the node could not load the renewed certificate, and `SkywayPlansRefused` missed overload and invalid plans.

**Cause.** `CertificateExpiry` read the file, not the loaded certificate. Only partitions counted refused plans and unknown outcomes.

**Fix.** A TLS context keeps the expiry of what it has loaded. `SubmissionMetrics` counts each answer to an authenticated submission, over HTTP and gRPC, and both rules use those series.

**Test.** `CertificateExpiryTest`, `GrpcApiTest.countsRefusedSubmissionsOfBothApis`, and `lab/known-bugs/run.py alerts-miss-failures` with a real Prometheus.

**Cost.** One more counter increment for each plan, unmeasured. The new `alerts.yml` must be installed.
