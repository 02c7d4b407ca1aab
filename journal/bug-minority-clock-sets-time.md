# A minority of wrong clocks sets the time after `attest` or `bootstrap`

Reports: recovery 4
Status: partly fixed

An independent tester (a model) of recovery found it. Valid plans got a final 400 from a healthy node. After `bootstrap` that lasted when all nodes had joined, because positions stayed a day ahead.

A member that heard no voter took the median of the clocks that answered, which in a bare majority can be a wrong one.

It now ends its recovery only if f + 1 clocks bound that median from each side, within 5 s. With 2f + 1 answers that always holds, so only `attest`, `bootstrap` and `--force-recovery` can wait.
The node says why, and continues when a clock is corrected or another node starts.

`ClockTest.attestedMajorityWaitsUntilItsClocksAgree` and `wrongMinorityDoesNotSetPositionsOfNewGroup` show it.

The wrong answers are gone, but the wrong clock still has an effect: the group waits. Two nodes cannot tell which of their clocks is right. A statement that carries the operator's time could; that was not built. `attest` cannot send its own clock unasked, because it often runs on one of the two machines, and a wrong time at a first start is irreversible.
