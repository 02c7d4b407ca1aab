package com.nightjar.skyway.engine.corridor;

import com.nightjar.skyway.model.Airspace;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The results and solutions of earlier searches. They save work, and change no result. */
final class SearchCache {
  private static final int MAX_WORD_COUNT = 1 << 18;

  /** The memory of an entry besides its clauses, in words of 4 bytes. */
  private static final int ENTRY_WORD_COUNT = 32;

  private static final int MAX_SHARED_SEARCH_COUNT = 32;

  private final SequencedMap<CoreSearch.Input, CoreSearch> searchByInput =
      LinkedHashMap.newLinkedHashMap(MAX_SHARED_SEARCH_COUNT);
  private final Map<IntBuffer, Result> resultByClauses = new HashMap<>();
  private final BitSet closedCorridors = new BitSet();
  private int wordCount;

  Result findResult(int[] packedClauses) {
    return resultByClauses.getOrDefault(IntBuffer.wrap(packedClauses), Result.UNKNOWN);
  }

  void saveResult(int[] packedClauses, Result result) {
    if (wordCount > MAX_WORD_COUNT) {
      resultByClauses.clear();
      wordCount = 0;
    }
    wordCount += ENTRY_WORD_COUNT + packedClauses.length;
    resultByClauses.put(IntBuffer.wrap(packedClauses), result);
  }

  /** Returns the search of {@code input}, which is {@code newSearch} unless one is recent. */
  CoreSearch shareSearch(CoreSearch.Input input, CoreSearch newSearch) {
    CoreSearch search = searchByInput.getOrDefault(input, newSearch);
    searchByInput.putLast(input, search);
    if (searchByInput.size() > MAX_SHARED_SEARCH_COUNT) {
      searchByInput.pollFirstEntry();
    }
    return search;
  }

  boolean wasClosed(int networkIndex, int corridor) {
    return closedCorridors.get(getBitIndex(networkIndex, corridor));
  }

  void saveValue(int networkIndex, int corridor, boolean isClosed) {
    closedCorridors.set(getBitIndex(networkIndex, corridor), isClosed);
  }

  private static int getBitIndex(int networkIndex, int corridor) {
    return networkIndex * Airspace.MAX_NETWORK_CORRIDOR_COUNT + corridor;
  }
}
