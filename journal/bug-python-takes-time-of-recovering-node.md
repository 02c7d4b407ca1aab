# Python takes the service time from a recovering node

Reports: v4 clients 6
Status: fixed

An independent tester (a model) restarted the first endpoint with a clock 10 minutes behind and no peers. `close_area` sent that time as `as_of`, so
the cluster took an earlier reopening for a later one, and left the area open.

**Cause and fix.** `read_service_time` ignored `voting`. It now asks other endpoints until one votes, as Java does.

**Test.** The fault "recovering node with a wrong clock" of `test_client_faults.py`. The tester's script shows the bug on 0.4.0, and passes now.

**Cost.** None.
