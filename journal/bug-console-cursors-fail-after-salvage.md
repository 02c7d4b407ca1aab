# After a salvage, the console shows `history_lost` in place of a kept flight's versions

Reports: v6 tools 9
Status: fixed

An independent tester (a model) saw this in the card "Versions".

**Cause.** Three reads passed a plan's bare position as `after`, which this release refuses among a salvage's kept plans.

**Fix.** `createCursor` adds the salvage's suffix, from `GET /v1/cluster`. That is safe for a position that the page has just read from the same cluster.

**Test.** `test_console_reads_the_withdrawal_of_a_kept_flight` failed without the fix. The tester's script covers the versions in a browser, and passes. The search of over 50 plans was not run.
