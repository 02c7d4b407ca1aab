# `submit --preempt` of a split emergency withdraws a flight without need

Reports: record 7
Status: fixed

An independent tester (a model) of recorded histories saw the first part take the newest flight, and the second an older one that alone
made room for both.

Each part had its own search. One search now finds a minimal set for all parts, and each part takes from it what it needs.

Test: `SplitFlightClusterTest.splitEmergencyReplacesMinimalSetOverAllParts`.

Cost: up to one dry run for each part in each step of the search (unmeasured).
