# A NullPointerException in the corridor solver

Reports: known 22
Status: open

It was seen once, in a test of the serial rule. [The first diagnosis](jit-miscompilation.md) blamed an optimization of the JIT compiler, which every node and command
has run without since.

It is still not reproduced, so no test shows it and no code has changed. A second reading confirms that both arguments are allocated and dereferenced just before the failing call.
OpenJDK's change for JDK-8385993, a spurious `NullPointerException` from that optimization, was still open. The engine calls this solver only for a plan of rule version 1
with over 24 linked corridors. Otherwise only reads and offline tools do.
