# A zone with a blank schedule was not closed

Reports: final clients 6
Status: fixed

An independent tester (a model) of the importers found a published ED-269 file whose permanent zone has a `dailyPeriod` entry without values. The import refused that zone, and no option got past it.

Cause: `ApplicabilityReader` required a day in every entry.

Fix: an entry without days and times restricts no time. One with times and no day is still refused.

Test: `ZoneImportTest.closesAZoneAtAllTimesIfItsScheduleIsBlank`. Cost: beside a blank entry, the other entries do not limit the closure.
