# Scheduled constraints escaped the memory limit

Reports: rules 18
Status: fixed

An independent tester (a model) of the rules found it. About 1,150 plans of 64 scheduled caps filled every heap of 768 MiB, while `index_bytes` was 11 MB.

Each constraint kept its own decoded copy of its time zone's rules, of up to 13 KB, and its periods. The index counted neither. Waiting plans and a restart's load
held the same copies.

`UtcOffsets` now interns the rules when it decodes them. The index counts each schedule, and so does its operator's quota. It also reports the
memory that it keeps for later constraints after a cancellation, which it had left out. A tester of the fix then got 429 at half the limit, because flights could not reuse
that memory. Constraints on cells now share the flights' arena (`flightsReuseMemoryOfCancelledConstraints`), which
[mends only part of that](bug-index-capacity.md).

`ManyConstraintsTest.decodedSchedulesShareRulesOfTheirTimeZone` and `indexCountsSchedulesUntilTheyAreCancelled` failed before the fix.

Decoding a schedule costs one more hash lookup, which was not measured.
