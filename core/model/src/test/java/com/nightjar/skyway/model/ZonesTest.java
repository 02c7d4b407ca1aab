package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ZonesTest {
  @Property(tries = 500)
  void zoneIdentifiesAncestorAtEveryResolution(
      @ForAll long seed, @ForAll @IntRange(max = Cells.MAX_RESOLUTION) int resolution) {
    SplittableRandom random = new SplittableRandom(seed);
    long cell =
        Cells.H3.latLngToCell(random.nextDouble(-90, 90), random.nextDouble(-180, 180), resolution);
    assertThat(Cells.createCell(Cells.getPath(cell, resolution), resolution)).isEqualTo(cell);
    int zone = Zones.getCellZone(cell);
    assertThat(zone).isNotNegative().isLessThan(Zones.getNetworkZone(0));
    int zoneResolution = Zones.getZoneResolution(resolution);
    for (long other : Cells.H3.gridDisk(cell, 3)) {
      int otherZone = Zones.getCellZone(other);
      assertThat(Integer.compare(zone, otherZone))
          .isEqualTo(compareAncestors(cell, other, zoneResolution));
      assertThat(
              Integer.compare(Zones.getAncestorZone(zone, 3), Zones.getAncestorZone(otherZone, 3)))
          .isEqualTo(compareAncestors(cell, other, Math.min(3, zoneResolution)));
    }
  }

  @Test
  void footprintHasNetworksAndTargetsButNotTheirTargets() {
    long remoteCell = Cells.H3.latLngToCell(47.6, -122.3, 9);
    Plan freeze =
        createConstraintPlan(
            "f", new Constraint.Freeze(createWindow(0, 1), CellSet.of(remoteCell)));
    Plan flight = createFlight("a", 0, 1, 50);
    List<PlanId> freezeIds = List.of(PlanCodec.encodePlan(freeze, AIRSPACE).id());
    EncodedPlan amendment =
        PlanCodec.encodePlan(
            new Plan("acme", "a", 1, 50, false, flight.reservations(), List.of(), freezeIds),
            AIRSPACE);
    Plan cancellation = createCancellation("c", amendment.id());
    PlanId id = PlanCodec.encodePlan(cancellation, AIRSPACE).id();
    assertThat(Zones.listPlanZones(id, cancellation, List.of(amendment), AIRSPACE))
        .containsExactly(Zones.getCellZone(CELLS.getFirst()), Zones.getNetworkZone(1));
  }

  @Property(tries = 200)
  void findsNetworksThatShareZones(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> area = Cells.H3.gridDisk(CELLS.getFirst(), 20);
    int[] networkByIndex = random.ints(area.size(), 0, 1 << random.nextInt(3, 10)).toArray();
    List<AirspaceConfig.CorridorNetwork> networks = new ArrayList<>();
    for (int network = 0; network < 3; network++) {
      int expected = network;
      long[] cells =
          IntStream.range(0, area.size())
              .filter(index -> networkByIndex[index] == expected)
              .mapToLong(area::get)
              .toArray();
      networks.add(
          new AirspaceConfig.CorridorNetwork(
              "n" + network,
              List.of(new AirspaceConfig.Corridor("c" + network, CellSet.of(cells)))));
    }
    int[] indexes = random.ints(100, 0, area.size()).toArray();
    ZoneSetBuilder zones = new ZoneSetBuilder();

    new Airspace(new AirspaceConfig(9, 4, 30, 60, 4, 24, List.of(), networks))
        .addNetworkZones(CellSet.of(IntStream.of(indexes).mapToLong(area::get).toArray()), zones);

    assertThat(IntStream.of(zones.toSortedArray()).filter(Zones::isNetworkZone).toArray())
        .isEqualTo(
            IntStream.of(indexes)
                .map(index -> networkByIndex[index])
                .filter(network -> network < networks.size())
                .map(Zones::getNetworkZone)
                .distinct()
                .sorted()
                .toArray());
  }

  @Property(tries = 200)
  void builderSortsAndRemovesDuplicates(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 300) int zoneBound) {
    int[] zones = new SplittableRandom(seed).ints(500, 0, zoneBound).toArray();
    ZoneSetBuilder builder = new ZoneSetBuilder();
    IntStream.of(zones).forEach(builder::addZone);
    assertThat(builder.toSortedArray())
        .isEqualTo(IntStream.of(zones).distinct().sorted().toArray());
  }

  private static int compareAncestors(long first, long second, int resolution) {
    return Long.compare(
        Cells.H3.cellToParent(first, resolution), Cells.H3.cellToParent(second, resolution));
  }
}
