package com.nightjar.skyway.model;

import java.util.List;

/**
 * Zones, the units of the shard map. A zone is a non-negative int: an ancestor of a cell, or the
 * open and closed states of one corridor network.
 */
public final class Zones {
  public static final int ZONE_BITS = 26;

  /** Stands for every zone, and so for every partition. It is the last of a sorted list. */
  public static final int ALL = (1 << ZONE_BITS) - 1;

  /** The home zone of every change of the configuration. No network has it. */
  public static final int CONFIGURATION = ALL - 1;

  /** The finest resolution of a zone: about 36 square kilometres. */
  private static final int ZONE_RESOLUTION = 6;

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
    int resolution = Cells.getResolution(cell);
    return getPathZone(Cells.getPath(cell, resolution), resolution);
  }

  /** Returns the zone of the cell with this {@link Cells#getPath} at {@code cellResolution}. */
  public static int getPathZone(long path, int cellResolution) {
    int resolution = getZoneResolution(cellResolution);
    return (int) (path >>> Cells.DIGIT_BITS * (cellResolution - resolution))
        << Cells.DIGIT_BITS * (ZONE_RESOLUTION - resolution);
  }

  /** Returns the H3 cell that is the cell zone {@code zone} of a grid at {@code cellResolution}. */
  public static long getZoneCell(int zone, int cellResolution) {
    int resolution = getZoneResolution(cellResolution);
    return Cells.createCell(zone >>> Cells.DIGIT_BITS * (ZONE_RESOLUTION - resolution), resolution);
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

  /**
   * Returns the first zone of the ancestor of {@code zone} at {@code resolution}. A network has no
   * ancestor but itself.
   */
  public static int getAncestorZone(int zone, int resolution) {
    return isNetworkZone(zone)
        ? zone
        : zone & -1 << Cells.DIGIT_BITS * (ZONE_RESOLUTION - resolution);
  }

  /** Returns the sorted, distinct zones of {@code cells}, without corridor networks. */
  public static int[] listCellZones(CellSet cells) {
    ZoneSetBuilder zones = new ZoneSetBuilder();
    addCellZones(cells, zones);
    return zones.toSortedArray();
  }

  /**
   * Returns the sorted, distinct zones of a plan's footprint: those of its reservations,
   * constraints and corridor networks, its home zone and those of the parts that it extends, and
   * the same for each of {@code targets}.
   */
  public static int[] listPlanZones(
      PlanId id, Plan plan, List<EncodedPlan> targets, Airspace airspace) {
    ZoneSetBuilder zones = new ZoneSetBuilder();
    addPlanZones(id, plan, airspace, zones);
    return mergeTargetZones(zones.toSortedArray(), targets, airspace);
  }

  /**
   * Returns the sorted, distinct zones whose partitions store {@code decided}. {@code targets} may
   * lack an archived plan. Only that plan's home has its stub, and so can index the replacement for
   * its owner's feed.
   */
  public static int[] listStorageZones(
      DecidedPlan decided, Plan plan, List<EncodedPlan> targets, Airspace airspace) {
    ZoneSetBuilder zones = new ZoneSetBuilder();
    addPlanZones(decided.getId(), plan, airspace, zones);
    if (decided.verdict().status() == Status.ADMITTED) {
      plan.replaces().forEach(id -> zones.addZone(id.getHomeZone()));
    }
    return mergeTargetZones(zones.toSortedArray(), targets, airspace);
  }

  /** Returns {@link #listPlanZones} with {@code targets}, given its result without them. */
  public static int[] mergeTargetZones(
      int[] planZones, List<EncodedPlan> targets, Airspace airspace) {
    if (targets.isEmpty()) {
      return planZones;
    }
    ZoneSetBuilder zones = new ZoneSetBuilder();
    for (int zone : planZones) {
      zones.addZone(zone);
    }
    for (EncodedPlan target : targets) {
      addPlanZones(target.id(), target.decodePlan(), airspace, zones);
    }
    return zones.toSortedArray();
  }

  static int getFirstZone(Constraint constraint, Airspace airspace) {
    return switch (constraint) {
      case Constraint.CellConstraint cellConstraint ->
          getCellZone(cellConstraint.cells().getCell(0));
      case Constraint.CorridorConstraint corridor ->
          getNetworkZone(airspace.getCorridor(corridor.corridors().getFirst()).networkIndex());
    };
  }

  private static void addPlanZones(PlanId id, Plan plan, Airspace airspace, ZoneSetBuilder zones) {
    zones.addZone(id.getHomeZone());
    for (PlanId part : plan.options().annotations().extendedParts()) {
      zones.addZone(part.getHomeZone());
    }
    if (id.isChange()) {
      zones.addZone(ALL);
    }
    for (Reservation reservation : plan.reservations()) {
      addCellZones(reservation.cells(), zones);
      airspace.addNetworkZones(reservation.cells(), zones);
    }
    for (Constraint constraint : plan.constraints()) {
      if (constraint instanceof Constraint.CellConstraint cellConstraint) {
        addCellZones(cellConstraint.cells(), zones);
      } else {
        zones.addZone(getFirstZone(constraint, airspace));
      }
    }
  }

  private static void addCellZones(CellSet cells, ZoneSetBuilder zones) {
    for (int index = 0; index < cells.size(); index = cells.findTileEnd(index)) {
      zones.addZone(getCellZone(cells.getCell(index)));
    }
  }
}
