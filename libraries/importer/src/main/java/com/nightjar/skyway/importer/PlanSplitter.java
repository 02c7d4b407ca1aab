package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits content that is too large for one plan or one read. */
public final class PlanSplitter {
  private static final int MAX_PART_COUNT = 1000;

  /** At 18 bytes of JSON for each, this leaves room in a request for the other fields. */
  private static final int MAX_LISTED_CELL_COUNT = 50_000;

  private static final Pattern PART_REFERENCE =
      Pattern.compile("(?s)(.*) \\(\\d{1,4}/(\\d{1,4})\\)");

  private PlanSplitter() {}

  /** Returns {@code cells} in sets of at most {@code maxCellCount}, in index order. */
  public static List<CellSet> splitCells(CellSet cells, int maxCellCount) {
    return IntStream.range(0, Math.ceilDiv(cells.size(), maxCellCount))
        .mapToObj(part ->
            CellSet.of(
                IntStream.range(
                        part * maxCellCount, Math.min(cells.size(), (part + 1) * maxCellCount))
                    .mapToLong(cells::getCell)
                    .toArray()))
        .toList();
  }

  /** Raises {@link RequestException} unless one plan can constrain {@code cells}. */
  static void requireOnePlan(CellSet cells) {
    PlanValidator.requireLimit(
        "index entries", PlanSize.countTiles(cells), PlanSize.MAX_INDEX_ENTRY_COUNT);
    PlanValidator.requireLimit(
        "cells and H3 parents", CompactCells.compactCells(cells).length, MAX_LISTED_CELL_COUNT);
  }

  /** Distributes {@code constraints} over as few plans as hold them. None is divided. */
  public static List<Plan> createConstraintPlans(
      String operator, String reference, List<Constraint.CellConstraint> constraints) {
    List<List<Constraint>> parts = new ArrayList<>();
    int tileCount = 0;
    int listedCount = 0;
    for (Constraint.CellConstraint constraint : constraints) {
      int newTileCount = PlanSize.countTiles(constraint.cells());
      int newListedCount = CompactCells.compactCells(constraint.cells()).length;
      if (parts.isEmpty()
          || parts.getLast().size() == PlanValidator.MAX_CONSTRAINT_COUNT
          || tileCount + newTileCount > PlanSize.MAX_INDEX_ENTRY_COUNT
          || listedCount + newListedCount > MAX_LISTED_CELL_COUNT) {
        parts.add(new ArrayList<>());
        tileCount = 0;
        listedCount = 0;
      }
      parts.getLast().add(constraint);
      tileCount += newTileCount;
      listedCount += newListedCount;
      if (parts.size() > MAX_PART_COUNT) {
        throw RequestException.createLimitExceeded(
            "the closure needs more than the limit of %d plans; reduce its area or its periods",
            MAX_PART_COUNT);
      }
    }
    return IntStream.range(0, parts.size())
        .mapToObj(index ->
            new Plan(
                operator,
                createReference(reference, index, parts.size()),
                1,
                Noise.UNSTATED,
                false,
                List.of(),
                parts.get(index),
                List.of()))
        .toList();
  }

  /** Returns {@code name}, numbered if there are several parts and cut to the length limit. */
  private static String createReference(String name, int partIndex, int partCount) {
    return appendSuffix(name, partCount == 1 ? "" : " (%d/%d)".formatted(partIndex + 1, partCount));
  }

  /**
   * Returns the reference of the last plan of a split closure, or null if {@code reference} names
   * no part.
   */
  public static @Nullable String findLastReference(String reference) {
    Matcher matcher = PART_REFERENCE.matcher(reference);
    if (!matcher.matches()) {
      return null;
    }
    int partCount = Integer.parseInt(matcher.group(2));
    return createReference(matcher.group(1), partCount - 1, partCount);
  }

  /** Appends {@code suffix}, and cuts {@code name} so that the result is a valid reference. */
  public static String appendSuffix(String name, String suffix) {
    return truncateText(name, PlanValidator.MAX_LABEL_LENGTH - suffix.length()) + suffix;
  }

  static String truncateText(String text, int maxCodePointCount) {
    return text.substring(
        0,
        text.offsetByCodePoints(
            0, Math.min(text.codePointCount(0, text.length()), maxCodePointCount)));
  }
}
