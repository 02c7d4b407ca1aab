# The Java client reports failure or absence for what is saved

Reports: clients 14, clients 21, backup 10
Status: fixed

Independent testers (models), areas clients and backup, found these.

| report | how it showed | cause and fix |
|---|---|---|
| clients 14 | `findPlans` omitted the newest plans of a reference with over 10,000. | It read one page. It now reads all. |
| clients 21 | A gateway's 503 gave `UNAVAILABLE`, "not saved", for a saved plan. | The client trusted the status of an answer that was not Skyway's. Now only a gateway's 401, 403, 413 and 429 count as refusals. Any other is an unknown outcome of a write, and no answer to a read, so a gateway's 404 or 408 no longer means absent or invalid. |
| backup 10 | After `reconfigure airspace`, a plan with a new corridor was invalid until the client restarted. | The cache reloaded only for another generation, and every successor starts at 0. An unknown corridor now always reloads it, and a failure of that read is `UNAVAILABLE`. The periodic refresh also compares the topology and the shard map. |

**Test.** `ClientOutcomeTest`; each case failed before.

**Cost.** A plan with a misspelled corridor costs two reads before its refusal.
