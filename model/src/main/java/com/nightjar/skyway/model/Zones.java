package com.nightjar.skyway.model;

import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntHashSet;

/**
 * Zones, the units of sharding, and coarse zones, the units of quiet promises. A zone is a
 * non-negative int: an ancestor of a cell, or the open and closed states of one corridor network.
 */
public final class Zones {
  public static final int ZONE_BITS = 26;

  /** The finest resolution of a zone: about 36 square kilometres. */
  private static final int ZONE_RESOLUTION = 6;

  /** The resolution of a coarse zone: about 12,000 square kilometres. */
  public static final int COARSE_RESOLUTION = 3;

  /** A zone is at least this many resolutions above its cells, unless it is a base cell. */
  private static final int MIN_ZONE_DEPTH = 3;

  private static final int NETWORK_FLAG = 1 << (ZONE_BITS - 1);

  private Zones() {}

  /** Returns the resolution of the zones of cells at {@code cellResolution}. */
  public static int getZoneResolution(int cellResolution) {
    return Math.clamp(cellResolution - (long) MIN_ZONE_DEPTH, 0, ZONE_RESOLUTION);
  }

  /** Returns the zone of {@code cell}. Zones sort along H3's hierarchical curve. */
  public static int getCellZone(long cell) {
    int resolution = getZoneResolution(Cells.getResolution(cell));
    return (int) Cells.getPath(cell, resolution)
        << Cells.DIGIT_BITS * (ZONE_RESOLUTION - resolution);
  }

  public static int getNetworkZone(int networkIndex) {
    return NETWORK_FLAG | networkIndex;
  }

  public static boolean isNetworkZone(int zone) {
    return (zone & NETWORK_FLAG) != 0;
  }

  public static int getNetworkIndex(int networkZone) {
    return networkZone & ~NETWORK_FLAG;
  }

  /** Returns the coarse zone around {@code zone}. A network's zone is its own coarse zone. */
  public static int getCoarseZone(int zone) {
    return isNetworkZone(zone)
        ? zone
        : zone & -1 << Cells.DIGIT_BITS * (ZONE_RESOLUTION - COARSE_RESOLUTION);
  }

  /** Returns the sorted, distinct zones of {@code cells}, without corridor networks. */
  public static int[] listCellZones(CellSet cells) {
    IntHashSet zones = new IntHashSet();
    addCellZones(cells, zones);
    return copyZones(zones);
  }

  /**
   * Returns the sorted, distinct zones of a plan's footprint: those of its reservations,
   * constraints and corridor networks, its home zone, and the same for each of {@code targets}.
   */
  public static int[] listPlanZones(
      PlanId id, Plan plan, List<EncodedPlan> targets, Airspace airspace) {
    IntHashSet zones = new IntHashSet();
    addPlanZones(id, plan, airspace, zones);
    for (EncodedPlan target : targets) {
      addPlanZones(target.id(), target.decodePlan(), airspace, zones);
    }
    return copyZones(zones);
  }

  private static int[] copyZones(IntHashSet zones) {
    int[] result = new int[zones.size()];
    IntHashSet.IntIterator iterator = zones.iterator();
    Arrays.setAll(result, _ -> iterator.nextValue());
    Arrays.sort(result);
    return result;
  }

  static int getFirstZone(Constraint constraint, Airspace airspace) {
    return switch (constraint) {
      case Constraint.CellConstraint cellConstraint ->
          getCellZone(cellConstraint.cells().getCell(0));
      case Constraint.CorridorConstraint corridor ->
          getNetworkZone(airspace.getCorridor(corridor.corridors().getFirst()).networkIndex());
    };
  }

  private static void addPlanZones(PlanId id, Plan plan, Airspace airspace, IntHashSet zones) {
    zones.add(id.getHomeZone());
    for (Reservation reservation : plan.reservations()) {
      addCellZones(reservation.cells(), zones);
      for (int index = 0; index < reservation.cells().size(); index++) {
        List<Airspace.CorridorIndex> corridors =
            airspace.listCorridors(reservation.cells().getCell(index));
        if (!corridors.isEmpty()) {
          zones.add(getNetworkZone(corridors.getFirst().networkIndex()));
        }
      }
    }
    for (Constraint constraint : plan.constraints()) {
      if (constraint instanceof Constraint.CellConstraint cellConstraint) {
        addCellZones(cellConstraint.cells(), zones);
      } else {
        zones.add(getFirstZone(constraint, airspace));
      }
    }
  }

  private static void addCellZones(CellSet cells, IntHashSet zones) {
    int previousZone = -1;
    for (int index = 0; index < cells.size(); index++) {
      int zone = getCellZone(cells.getCell(index));
      if (zone != previousZone) {
        zones.add(zone);
        previousZone = zone;
      }
    }
  }
}
