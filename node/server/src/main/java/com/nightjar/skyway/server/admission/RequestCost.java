package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Reservation;

/** Estimates the work of a request, as a multiple of that of a usual flight plan. */
public final class RequestCost {
  /** A larger body is parsed on another thread, while its operator's later requests start. */
  public static final int MAX_INLINE_BYTES = 32 << 10;

  /** A request above this cost is <em>costly</em>: a few would hold up many usual ones. */
  public static final double MAX_USUAL_COST = 10;

  /** A plan above this cost occupies a deciding thread for about a millisecond or more. */
  private static final double MAX_ORDINARY_COST = 100;

  /** The JSON text of a cell, which at worst is a bucket of its own. */
  private static final int BYTES_PER_CELL = 18;

  private static final double BASE_COST = 0.5;
  private static final double COST_PER_BYTE = 1 / 4_000.0;
  private static final double COST_PER_TRIPLE = 1 / 1_000.0;
  private static final double COST_PER_EXPANDED_CELL = 1 / 1_000.0;

  /** For each bucket of the index after a reservation's first, which its bytes pay for. */
  private static final double COST_PER_BUCKET = 1 / 20.0;

  private static final double COST_PER_CONSTRAINED_TILE = 1 / 10.0;

  /** A capacity cap or a noise cap is checked in each bucket under it that has flights. */
  private static final double COST_PER_CAPPED_BUCKET = 1 / 8.0;

  /** The number of busy periods that is assumed under a long cap. */
  private static final int MAX_CAPPED_PERIOD_COUNT = 100;

  private static final double COST_PER_ZONE = 1 / 100.0;
  private static final double COST_PER_TARGET = 0.5;
  private static final double COST_PER_CONSTRAINT = 1;
  private static final double COST_PER_CORRIDOR = 0.25;

  /** Finding, storing, redacting and sending one id of a core. */
  private static final double COST_PER_CORE_MEMBER = 1 / 20.0;

  /** The base cost pays for a core of this size. */
  private static final int MAX_USUAL_CORE_SIZE = 32;

  private RequestCost() {}

  /** Returns the cost that is known before parsing. */
  static double estimateRequest(int byteCount) {
    return BASE_COST + byteCount * COST_PER_BYTE;
  }

  /** Returns the further cost of a request that stands for {@code requestCount} single ones. */
  public static double estimateBatch(int requestCount) {
    return (requestCount - 1) * BASE_COST;
  }

  /** Returns the further cost of an exclusion. */
  public static double estimateCore(int memberCount) {
    return Math.max(0, memberCount - MAX_USUAL_CORE_SIZE) * COST_PER_CORE_MEMBER;
  }

  /** Returns the excess cost that is assumed for a body until it has been parsed. */
  static double estimateUnparsedExcess(int byteCount) {
    return Math.max(0, byteCount - MAX_INLINE_BYTES) * COST_PER_BUCKET / BYTES_PER_CELL;
  }

  /** Returns the cost of expanding, validating, hashing and replicating the children of parents. */
  static double estimateExpansion(long cellCount) {
    return cellCount * COST_PER_EXPANDED_CELL;
  }

  /** Returns the part of {@code cost} above that of the largest ordinary plan. */
  static double getExcess(double cost) {
    return Math.max(0, cost - MAX_ORDINARY_COST);
  }

  /** Returns the further cost of a valid plan that touches {@code zoneCount} zones. */
  public static double estimatePlan(Plan plan, int zoneCount, int slotSeconds) {
    double cost = zoneCount * COST_PER_ZONE + plan.replaces().size() * COST_PER_TARGET;
    for (Reservation reservation : plan.reservations()) {
      cost +=
          COST_PER_TRIPLE
                  * PlanSize.countSlots(reservation.window(), slotSeconds)
                  * reservation.cells().size()
                  * Long.bitCount(reservation.layerMask())
              + (PlanSize.countIndexEntries(reservation, slotSeconds) - 1) * COST_PER_BUCKET;
    }
    for (Constraint constraint : plan.constraints()) {
      cost += COST_PER_CONSTRAINT + estimateConstraint(constraint, slotSeconds);
    }
    return cost;
  }

  private static double estimateConstraint(Constraint constraint, int slotSeconds) {
    long periodCount =
        Math.min(MAX_CAPPED_PERIOD_COUNT, PlanSize.countPeriods(constraint.window(), slotSeconds));
    return switch (constraint) {
      case Constraint.CorridorConstraint clause -> clause.corridors().size() * COST_PER_CORRIDOR;
      case Constraint.Freeze freeze ->
          PlanSize.countTiles(freeze.cells()) * COST_PER_CONSTRAINED_TILE;
      case Constraint.CellConstraint cap ->
          PlanSize.countTiles(cap.cells())
              * (COST_PER_CONSTRAINED_TILE + periodCount * COST_PER_CAPPED_BUCKET);
    };
  }
}
