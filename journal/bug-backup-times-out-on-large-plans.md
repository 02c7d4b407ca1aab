# A backup times out on many large plans

Reports: tools 5
Status: fixed

An independent tester (a model), area tools, found this.
`backup` times out on thousands of consecutive plans of 10,000 cells.

**Cause.** A page is limited by its binary size, not by that of its JSON.

**Fix.** A page of `GET /v1/plans` with content ends at 2 MiB of stored plans instead of 32, which is at most about 40 MB of JSON.

**Test.** `ListingServiceTest.endsPageOfLargePlansOnlyIfItIncludesThem`, and `lab/known-bugs/run.py backup-times-out-on-large-plans`, which backs up 4,000 such plans.

**Cost.** More requests for a history of large plans, which was not measured. A page of 10,000 usual plans is below the new size.
