package com.nightjar.skyway.link;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Symbols by sequence number. The caller keeps the numbers in use within the capacity. */
final class SymbolRing {
  private final @Nullable Symbol[] symbols;

  /** {@code capacity} is a power of two. */
  SymbolRing(int capacity) {
    symbols = new Symbol[capacity];
  }

  boolean hasSymbol(long sequence) {
    return symbols[getIndex(sequence)] != null;
  }

  Symbol getSymbol(long sequence) {
    return Objects.requireNonNull(symbols[getIndex(sequence)]);
  }

  void putSymbol(long sequence, Symbol symbol) {
    symbols[getIndex(sequence)] = symbol;
  }

  Symbol removeSymbol(long sequence) {
    Symbol symbol = getSymbol(sequence);
    symbols[getIndex(sequence)] = null;
    return symbol;
  }

  private int getIndex(long sequence) {
    return (int) sequence & (symbols.length - 1);
  }
}
