# A null that the source cannot produce

## Problem

One run of `GeneratedWorkloadTest` on Temurin 25.0.3 failed inside the serial rule, on one thread:

    NullPointerException: Cannot read field "wordsInUse" because "set" is null
        at java.util.BitSet.andNot
        at CardinalitySolver.isSatisfiable    free.andNot(clause.isClosure() ? open : closed)
        at CorridorSolver.solve

`solve` had just allocated both `open` and `closed`, and had already dereferenced both. No execution of the source gives
null there. The engine calls the same solver, so the same failure would stop a node.

## Diagnosis

The expression merges two fresh allocations after inlining, which is the pattern that C2's `ReduceAllocationMerges`
rewrites. OpenJDK has a fixed report of a spurious `NullPointerException` from that optimization (JDK-8347718) and one whose
fix was still in review (JDK-8385993).

This is an inference, not a proof: the failure depends on the compiler's timing, and 26 further JVM runs of the same classes
did not reproduce it, so the flag could not be shown to remove it.

## Options

| option | judgement |
|---|---|
| Rewrite that expression | Leaves every other conditional choice between two new objects exposed. |
| `-XX:-DoEscapeAnalysis` | Far broader, and costs allocation on every hot path. |
| `-XX:-ReduceAllocationMerges` (chosen) | Gives up one optimization, which JDK 21 did not have. Its cost was not measured. |

The flag is in `bin/jvm/common.options`, so nodes, commands and tests all run with it.
