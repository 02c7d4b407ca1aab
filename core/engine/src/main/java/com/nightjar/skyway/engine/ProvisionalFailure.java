package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.corridor.CoreSearch;
import org.agrona.collections.IntArrayList;

/**
 * The first slot in which the corridor rule may fail for a waiting plan. If all members of {@code
 * search} become active, it fails there, and the search finds the core without another walk.
 */
record ProvisionalFailure(long slot, CoreSearch search, IntArrayList memberHandles) {}
