# With a node down, the service time follows one drifting clock

Reports: recovery 5
Status: fixed

An independent tester (a model) of recovery found it. `filed_at` was 3.2 s early after 40 s of drift on one of two running nodes.

Only corrections above 100 ms needed a majority of all clocks, so small ones added up. The median of the running members now counts only while the clocks that could be
the median of all lie within 100 ms of each other.

`ClockTest.ignoresDriftOfOneClockWhileAnotherMemberIsDown` shows it. While they do not, each member keeps its offset, so the members' service times drift apart with their
monotonic clocks, which can add latency. That was not measured.
