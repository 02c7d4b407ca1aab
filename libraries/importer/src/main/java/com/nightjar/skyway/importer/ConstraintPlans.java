package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the plans of a zone. It needs several only for many periods or volumes. */
public final class ConstraintPlans {
  private static final int MAX_PART_COUNT = 1000;

  private ConstraintPlans() {}

  /** Divides {@code cells} into parts that one plan can constrain each. */
  static List<CellSet> splitArea(CellSet cells) {
    if (PlanSize.countTiles(cells) <= PlanSize.MAX_INDEX_ENTRY_COUNT
        && CompactCells.compactCells(cells).length <= CompactCells.MAX_LISTED_CELL_COUNT) {
      return List.of(cells);
    }
    int middleIndex = cells.findTileEnd(cells.size() / 2);
    return Stream.of(cells.stream().limit(middleIndex), cells.stream().skip(middleIndex))
        .flatMap(half -> splitArea(CellSet.of(half.toArray())).stream())
        .toList();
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
          || listedCount + newListedCount > CompactCells.MAX_LISTED_CELL_COUNT) {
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
            Plan.ofConstraints(
                operator, createReference(reference, index, parts.size()), parts.get(index)))
        .toList();
  }

  /** Returns {@code name}, numbered if there are several parts and cut to the length limit. */
  private static String createReference(String name, int partIndex, int partCount) {
    return References.appendPartNumber(name, partIndex, partCount);
  }
}
