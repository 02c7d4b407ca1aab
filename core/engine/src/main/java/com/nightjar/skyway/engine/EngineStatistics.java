package com.nightjar.skyway.engine;

import java.util.List;

/**
 * Counters since the start. Element i of a histogram counts the values from 2^(i-1) to 2^i - 1, and
 * element 0 counts zeros.
 *
 * @param indexBytes the memory that the index holds
 * @param freeBytes the part of {@code indexBytes} that later plans may reuse
 * @param undecidedBytes the sum of {@link Attempt#getExcessBytes} over the undecided attempts that
 *     have a large indexed footprint, or that arrived while the indexing was behind
 * @param hyperedgeSizes the sizes of the cores of excluded plans, the plan included
 * @param dependencyDepths the lengths of the chains of residue plans that waited for each other
 */
public record EngineStatistics(
    long certifiedCount,
    long inadmissibleCount,
    long residueCount,
    long undecidedCount,
    long livePlanCount,
    long indexBytes,
    long freeBytes,
    long undecidedBytes,
    List<Long> hyperedgeSizes,
    List<Long> dependencyDepths) {}
