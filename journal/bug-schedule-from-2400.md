# A zone's schedule that started at 24:00 closed the wrong day

Reports: final clients 1
Status: fixed

An independent tester (a model) of the importers gave an ED-269 zone the period Saturday 24:00 to 06:00. The import closed Saturday morning, left Sunday morning open, and exited with 0.

Cause: `ApplicabilityReader` read 24:00 as 00:00, which is right only for an end.

Fix: such a period starts at both midnights of its day, because ISO 8601 means the second and the date pattern `kk` prints it for the first.

Test: `ZoneImportTest.closesBothDaysOfAScheduleThatStartsAt2400`. Cost: one of the two days is closed without need.
