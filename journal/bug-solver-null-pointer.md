# A NullPointerException in the corridor solver

Reports: known 22
Status: open

It was seen once, in a test of the serial rule. [The first diagnosis](jit-miscompilation.md) blamed an optimization of the JIT compiler, which every node and command
has run without since.

It is still not reproduced, so no test shows it and no code has changed. A second reading confirms that both arguments are allocated and dereferenced just before the failing call.
OpenJDK's change for JDK-8385993, a spurious `NullPointerException` from that optimization, was still open. The engine calls this solver only for a plan of rule version 1
with over 24 linked corridors. Otherwise only reads and offline tools do.

A later attempt ran 64 new JVMs with 300,000 random formulas each, whose shapes change in phases, so that the compiled code is discarded. Half ran the solver's sources of the failure, and half today's. 21 had the optimization off, 21 on, and 22 on with C2's stress options. None failed, so it is still unknown whether the flag removes the fault.
