package com.nightjar.skyway.link;

import java.util.ArrayDeque;

/** Reuses symbols, the most recently released first, because it is the likeliest to be cached. */
final class SymbolPool {
  private static final int MAX_FREE_COUNT = 1_024;

  private final ArrayDeque<Symbol> freeSymbols = new ArrayDeque<>();

  private int usedCount;

  /** Returns the number of symbols that are acquired and not released. */
  int getUsedCount() {
    return usedCount;
  }

  /** Returns a symbol of length 0. */
  Symbol acquireSymbol() {
    usedCount++;
    return freeSymbols.isEmpty() ? new Symbol() : freeSymbols.removeLast();
  }

  void releaseSymbol(Symbol symbol) {
    usedCount--;
    if (freeSymbols.size() < MAX_FREE_COUNT) {
      symbol.length = 0;
      freeSymbols.add(symbol);
    }
  }
}
