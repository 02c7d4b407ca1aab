# The refusal alert misses plans that are refused early

Reports: t-forced (alerts)
Status: open

An independent tester (a model) of forced recoveries and alerts found it. A submission with an oversized body, a malformed `Skyway-Session` or an unknown query parameter is missing from
`skyway_api_refused_submissions_total`, and so from `SkywayPlansRefused`. The console's figure counts only the partitions' refusals (read, not run).

**Cause.** `RequestTrace` learns the route at authentication, and these refusals precede it. No fix was tried.

**Test.** `lab/known-bugs/run.py early-refusals-are-not-counted`.
