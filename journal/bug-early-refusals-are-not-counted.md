# The refusal alert missed plans that were refused early

Reports: t-forced (alerts)
Status: fixed

An independent tester (a model) of forced recoveries and alerts found it. A submission with an oversized body, a malformed `Skyway-Session` or an unknown query parameter was missing from
`skyway_api_refused_submissions_total`, and so from `SkywayPlansRefused`. The console counted only the partitions' refusals.

**Cause.** `RequestTrace` learns the route at authentication, and these refusals precede it. So does a gRPC call's refusal before its message has arrived.

**Fix.** Such a refusal is counted once its token proves valid, so a client without a token still cannot raise the alert. A node's status now has the API's two counters, and the console shows them.

**Test.** `EarlyRefusalMetricsTest` and a case of `GrpcApiTest`. Both failed before.
