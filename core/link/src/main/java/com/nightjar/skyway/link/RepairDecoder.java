package com.nightjar.skyway.link;

import static com.nightjar.skyway.link.LinearCombination.MAX_WINDOW_SIZE;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.TreeMap;

/**
 * Recovers source symbols by incremental Gaussian elimination. The <i>pivot</i> of an equation is
 * its first missing symbol, so elimination never makes an equation wider than a window.
 */
final class RepairDecoder {
  private static final int MAX_EQUATION_COUNT = 256;

  /**
   * States that a combination of the symbols from {@code start} to before {@code end} is a value.
   */
  private static final class Equation {
    final byte[] coefficients = new byte[MAX_WINDOW_SIZE];
    long start;
    long end;
    Symbol value;

    Equation(long start, long end, Symbol value) {
      this.start = start;
      this.end = end;
      this.value = value;
    }

    int getCoefficient(long sequence) {
      return Byte.toUnsignedInt(coefficients[(int) sequence & (MAX_WINDOW_SIZE - 1)]);
    }

    void setCoefficient(long sequence, int coefficient) {
      coefficients[(int) sequence & (MAX_WINDOW_SIZE - 1)] = (byte) coefficient;
    }
  }

  private record Repair(long start, long end, int repairIndex, Symbol value) {}

  private final SymbolRing symbols;
  private final SymbolPool pool;
  private final LinearCombination combination;
  private final ArrayDeque<Repair> newRepairs = new ArrayDeque<>();
  private final TreeMap<Long, Equation> equationsByPivot = new TreeMap<>();

  RepairDecoder(SymbolRing symbols, LinkGroup group) {
    this.symbols = symbols;
    this.pool = group.pool;
    this.combination = group.combination;
  }

  /** Only queues the symbol, because the rest of its window usually arrives in the same batch. */
  void addRepair(long start, long end, int repairIndex, Symbol value) {
    if (newRepairs.size() == MAX_EQUATION_COUNT) {
      pool.releaseSymbol(newRepairs.remove().value());
    }
    newRepairs.add(new Repair(start, end, repairIndex, value));
  }

  /** Must follow the arrival of each source symbol. */
  void recordSource(long sequence) {
    Equation equation = equationsByPivot.isEmpty() ? null : equationsByPivot.remove(sequence);
    if (equation != null) {
      insertEquation(equation);
    }
  }

  /** Stores the symbols that are determined. All before {@code expectedSequence} have arrived. */
  void recoverSymbols(long expectedSequence) {
    while (!newRepairs.isEmpty()) {
      Repair repair = newRepairs.remove();
      if (equationsByPivot.size() < MAX_EQUATION_COUNT
          && hasMissingSymbol(Math.max(repair.start(), expectedSequence), repair.end())) {
        insertEquation(createEquation(repair));
      } else {
        pool.releaseSymbol(repair.value());
      }
    }
    if (!equationsByPivot.isEmpty()) {
      substituteBackwards();
    }
  }

  private boolean hasMissingSymbol(long start, long end) {
    for (long sequence = start; sequence < end; sequence++) {
      if (!symbols.hasSymbol(sequence)) {
        return true;
      }
    }
    return false;
  }

  private static Equation createEquation(Repair repair) {
    Equation equation = new Equation(repair.start(), repair.end(), repair.value());
    for (long sequence = repair.start(); sequence < repair.end(); sequence++) {
      equation.setCoefficient(
          sequence, LinearCombination.getRepairCoefficient(repair.repairIndex(), sequence));
    }
    return equation;
  }

  private void insertEquation(Equation equation) {
    // A term of a stored equation may have arrived since, so each symbol is checked in its turn.
    for (; equation.start < equation.end; equation.start++) {
      int coefficient = equation.getCoefficient(equation.start);
      if (coefficient == 0) {
        continue;
      }
      if (symbols.hasSymbol(equation.start)) {
        combination.addTerm(coefficient, symbols.getSymbol(equation.start));
        equation.setCoefficient(equation.start, 0);
      } else if (equationsByPivot.get(equation.start) instanceof Equation other) {
        eliminatePivot(equation, other);
      } else {
        break;
      }
      if (combination.isFull()) {
        updateValue(equation, 1);
      }
    }
    updateValue(equation, 1);
    if (equation.start < equation.end) {
      equationsByPivot.put(equation.start, equation);
    } else {
      pool.releaseSymbol(equation.value);
    }
  }

  private void eliminatePivot(Equation equation, Equation other) {
    int factor =
        GaloisField.multiplyElements(
            equation.getCoefficient(other.start),
            GaloisField.invertElement(other.getCoefficient(other.start)));
    for (long sequence = other.start; sequence < other.end; sequence++) {
      int term = GaloisField.multiplyElements(factor, other.getCoefficient(sequence));
      equation.setCoefficient(sequence, equation.getCoefficient(sequence) ^ term);
    }
    equation.end = Math.max(equation.end, other.end);
    combination.addTerm(factor, other.value);
  }

  private void substituteBackwards() {
    Iterator<Equation> equations = equationsByPivot.descendingMap().values().iterator();
    while (equations.hasNext()) {
      Equation equation = equations.next();
      if (isSolvable(equation)) {
        int inverse = GaloisField.invertElement(equation.getCoefficient(equation.start));
        for (long sequence = equation.start + 1; sequence < equation.end; sequence++) {
          int coefficient =
              GaloisField.multiplyElements(inverse, equation.getCoefficient(sequence));
          if (coefficient != 0) {
            combination.addTerm(coefficient, symbols.getSymbol(sequence));
          }
        }
        updateValue(equation, inverse);
        symbols.putSymbol(equation.start, equation.value);
        equations.remove();
      }
    }
  }

  private boolean isSolvable(Equation equation) {
    for (long sequence = equation.start + 1; sequence < equation.end; sequence++) {
      if (equation.getCoefficient(sequence) != 0 && !symbols.hasSymbol(sequence)) {
        return false;
      }
    }
    return true;
  }

  /** Multiplies the value by {@code factor}, and adds the pending terms. */
  private void updateValue(Equation equation, int factor) {
    Symbol sum = pool.acquireSymbol();
    combination.addTerm(factor, equation.value);
    combination.computeSum(sum);
    pool.releaseSymbol(equation.value);
    equation.value = sum;
  }
}
