# Wrong usage exits with 1

Reports: clients 25
Status: fixed

An independent tester (a model) of the clients found that `cancel` without arguments, `close-area` without an area and others exit with 1, where the
manual says 2.

The commands' own checks of options raised the exception of a refused request. They now raise `UsageException`, which the common failure handler
reports as the parser's errors. That covers missing and conflicting options, values out of range, and malformed ids, points and cells.

Test: `ExitCodeClusterTest.wrongUsageExitsWith2`. A script that expected 1 for these errors now sees 2.
