package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the footprints of encoded plans with the triples of their reservations. */
class FootprintBuilderTest {
  private static final long START_NANOS = 1_800_000_000 * Window.NANOS_PER_SECOND;

  private record Triple(long cell, int layer, long slot) {}

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"0, 1, 60", "1, 4, 60", "2, 5, 7", "9, 4, 60", "9, 10, 45", "15, 3, 600"})
  void hasTriplesOfOwnZonesUntilBufferIsRecycled(int resolution, int layerCount, int slotSeconds) {
    AirspaceConfig config =
        new AirspaceConfig(resolution, layerCount, 30, slotSeconds, 4, 24, List.of(), List.of());
    Airspace airspace = new Airspace(config);
    ShardMap shardMap = ShardMap.createHashed(2, airspace);
    List<Long> cells = new ArrayList<>();
    for (int longitude = -120; longitude < -70; longitude += 12) {
      cells.addAll(Cells.H3.gridDisk(Cells.H3.latLngToCell(35, longitude, resolution), 2));
    }
    int partition = shardMap.getPartition(Zones.getCellZone(cells.getFirst()));
    Tiles tiles = new Tiles(resolution);
    FootprintBuilder builder =
        new FootprintBuilder(
            airspace, shardMap, partition, tiles, new CorridorTable(config, tiles));
    List<Set<Triple>> expected = new ArrayList<>();
    List<TileFootprint> footprints = new ArrayList<>();

    for (int planIndex = 0; planIndex < 400; planIndex++) {
      if (random.nextInt(100) == 0) {
        footprints.replaceAll(TileFootprint::copyFootprint);
        builder.recycleBuffer();
      }
      List<Reservation> reservations =
          Stream.generate(() -> createReservation(cells, config))
              .limit(1 + random.nextInt(1 << random.nextInt(6)))
              .toList();
      Plan plan = new Plan("a", "b", 1, Noise.UNSTATED, false, reservations, List.of(), List.of());
      Set<Triple> triples = listTriples(reservations, airspace);
      triples.removeIf(
          triple -> shardMap.getPartition(Zones.getCellZone(triple.cell)) != partition);
      expected.add(triples);
      footprints.add(
          builder.buildFootprint(
              PlanCodec.encodeSavedPlan(plan, airspace), 0, random.nextBoolean(), true));
    }

    for (int index = 0; index < footprints.size(); index++) {
      List<Area> areas = footprints.get(index).areas();
      assertThat(listTriples(areas, tiles)).isEqualTo(expected.get(index));
      assertThat(areas.stream().mapToInt(Area::countTriples).sum())
          .isEqualTo(expected.get(index).size());
    }
  }

  private Reservation createReservation(List<Long> cells, AirspaceConfig config) {
    long slotNanos = config.slotSeconds() * Window.NANOS_PER_SECOND;
    long startNanos = START_NANOS + createDuration(40, slotNanos);
    return new Reservation(
        CellSet.of(
            random.ints(1 + random.nextInt(12), 0, cells.size()).mapToLong(cells::get).toArray()),
        random.nextLong(1, 1L << config.layerCount()),
        new Window(startNanos, startNanos + Math.max(1, createDuration(8, slotNanos))));
  }

  private long createDuration(int maxSlotCount, long slotNanos) {
    return random.nextInt(maxSlotCount) * slotNanos
        + (random.nextBoolean() ? 0 : random.nextLong(slotNanos));
  }

  private static Set<Triple> listTriples(List<Reservation> reservations, Airspace airspace) {
    Set<Triple> triples = new HashSet<>();
    for (Reservation reservation : reservations) {
      long endSlot = airspace.getEndSlot(reservation.window());
      for (long cell : reservation.cells().stream().toArray()) {
        for (long layers = reservation.layerMask(); layers != 0; layers &= layers - 1) {
          for (long slot = airspace.getStartSlot(reservation.window()); slot < endSlot; slot++) {
            triples.add(new Triple(cell, Long.numberOfTrailingZeros(layers), slot));
          }
        }
      }
    }
    return triples;
  }

  private static Set<Triple> listTriples(List<Area> areas, Tiles tiles) {
    Set<Triple> triples = new HashSet<>();
    for (Area area : areas) {
      for (int index = 0; index < area.getLaneCount(); index++) {
        for (long rest = area.getMask(index); rest != 0; rest &= rest - 1) {
          long cell = tiles.getCell(area.getTile(), rest);
          triples.add(new Triple(cell, area.getLayer(index), area.getSlot(index)));
        }
      }
    }
    return triples;
  }
}
