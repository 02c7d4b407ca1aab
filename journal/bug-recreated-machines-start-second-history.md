# Machines that are all recreated in the first hour start a second history

Reports: K65
Status: open

Found by reading [the rule for a first start](first-start.md), and since shown by a test. Within an hour of `init` or `restore`, every machine is created again from that command's output. The nodes then serve without the plans of that hour.

**Why no fix exists.** Each node has the same files, directories, clock and messages as in a cluster that first starts at that moment, which must serve without a further command. Only giving up the automatic start helps, and a deployment can:
deleting `first_start_deadline` from `cluster.json` always requires `cluster bootstrap`.

`test_machines_that_are_all_recreated_within_an_hour_do_not_serve` expects the bug.
