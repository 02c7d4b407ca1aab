package com.nightjar.skyway.link;

/** Sums multiples of symbols. */
final class LinearCombination {
  /** The most source symbols that one repair symbol covers. */
  static final int MAX_WINDOW_SIZE = 128;

  private final Symbol[] symbols = new Symbol[MAX_WINDOW_SIZE + 1];
  private final int[] coefficients = new int[MAX_WINDOW_SIZE + 1];
  private int termCount;

  /**
   * Returns the coefficient of a source symbol in a repair symbol. They form a Cauchy matrix, so
   * any n repair symbols of one window recover any n of its source symbols.
   */
  static int getRepairCoefficient(int repairIndex, long sequence) {
    return GaloisField.invertElement(
        MAX_WINDOW_SIZE | ((repairIndex ^ (int) sequence) & (MAX_WINDOW_SIZE - 1)));
  }

  void addTerm(int coefficient, Symbol symbol) {
    coefficients[termCount] = coefficient;
    symbols[termCount++] = symbol;
  }

  /** Returns whether only one more term fits. */
  boolean isFull() {
    return termCount == MAX_WINDOW_SIZE;
  }

  /**
   * Writes the sum to {@code result}, which is no term, and removes the terms. Horner's rule over
   * the coefficients' bits needs no table lookups, so the compiler vectorizes it.
   */
  void computeSum(Symbol result) {
    result.length = 0;
    for (int bit = 1 << (Byte.SIZE - 1); bit > 0; bit >>= 1) {
      result.doubleElements();
      for (int index = 0; index < termCount; index++) {
        if ((coefficients[index] & bit) != 0) {
          result.addSymbol(symbols[index]);
        }
      }
    }
    termCount = 0;
  }
}
