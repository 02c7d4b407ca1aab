# `config airspace --retire` fails on a constraint without an end

Reports: layout 16
Status: fixed

An independent tester (a model) of layout and configuration changes got a parse error instead of the conflicting plan's id.

The node turned the open end into an `earliest_start` in the year 2261, which no parser accepts. It now omits the field. The command prints the ids
without a start, and `--after-conflicts` stops, because no start can help.

Test: `ExitCodeClusterTest.retirementNamesConstraintWithoutEnd`. There is no cost.
