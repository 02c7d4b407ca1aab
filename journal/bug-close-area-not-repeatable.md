# `close-area` cannot be repeated an hour after its start

Reports: clients 23
Status: fixed

An independent tester (a model) of the clients repeated `close-area` with an absolute `--start` to add `--withdraw`. After an hour it failed with
"more than the limit of 1 hour ago".

The command listed the flights of the freeze's whole window, and a listing may start at most an hour ago. It now starts the listing at most 30 minutes
ago, which leaves that much for an error of the client's clock in either direction.

Test: `ExitCodeClusterTest.closureListsFlightsHoursAfterItsStart`. Flights that ended over 30 minutes ago are no longer listed.
