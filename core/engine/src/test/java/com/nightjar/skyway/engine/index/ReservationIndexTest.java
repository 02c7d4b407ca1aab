package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class ReservationIndexTest {
  private static final long TILE = 5;
  private static final long ALL_CELLS = 0xff;

  private final AreaBuilder builder = new AreaBuilder();

  /** The bucket grows from small to large, and then cursors purge the removed entries. */
  @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsCountersAndOrderEqualToPlainList(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet removed = new BitSet();
    // These addresses are negative as signed integers.
    WordArena arena = new WordArena(WordArena.MAX_CHUNK_COUNT / 2);
    ReservationIndex index = new ReservationIndex(arena, 4, removed::get);
    TreeMap<Integer, TileFootprint> footprints = new TreeMap<>();
    for (int handle = 0; handle < 600; handle++) {
      int startSlot = random.nextInt(Tiles.PERIOD_SLOT_COUNT);
      Area area =
          createArea(
              0, 1 + random.nextLong(ALL_CELLS), 1 + random.nextInt(15), startSlot, startSlot + 3);
      footprints.put(handle, createFootprint(1 + random.nextInt(seed % 2 == 0 ? 3 : 1000), area));
      long maxUnits = index.addEntry(area, handle, footprints.get(handle));
      assertThat(maxUnits).isGreaterThanOrEqualTo(index.readCounters(area).findMaximum(area));
      while (!footprints.isEmpty() && random.nextInt(10) < (handle < 300 ? 2 : 7)) {
        int target = List.copyOf(footprints.keySet()).get(random.nextInt(footprints.size()));
        TileFootprint footprint = footprints.remove(target);
        removed.set(target);
        if (random.nextBoolean()) {
          index.removeEntry(footprint.areas().getFirst(), target, footprint);
        }
      }
      long slot = random.nextInt(Tiles.PERIOD_SLOT_COUNT);
      Area resource =
          createArea(0, 1L << random.nextInt(8), 1L << random.nextInt(4), slot, slot + 1);
      checkResource(index, resource, footprints);
    }
  }

  @Test
  void reusesMemoryOfEvictedPeriods() {
    WordArena arena = new WordArena();
    ReservationIndex index = new ReservationIndex(arena, 4, _ -> false);
    List<Long> byteCounts = new ArrayList<>();
    for (int period = 0; period < 40; period++) {
      long startSlot = Tiles.getStartSlot(period);
      index.evictBefore(startSlot);
      Area area = createArea(period, ALL_CELLS, 1, startSlot, startSlot + 4);
      for (int handle = 0; handle < 2000; handle++) {
        index.addEntry(area, handle, createFootprint(1, area));
      }
      byteCounts.add(arena.getByteCount());
    }
    assertThat(byteCounts.getLast()).isLessThan(2 * byteCounts.getFirst());
  }

  private static void checkResource(
      ReservationIndex index, Area resource, Map<Integer, TileFootprint> footprints) {
    List<Integer> expectedHandles =
        footprints.keySet().stream()
            .filter(handle -> isOverlapping(footprints.get(handle).areas().getFirst(), resource))
            .toList();
    long expectedUnits =
        expectedHandles.stream().mapToLong(handle -> footprints.get(handle).units()).sum();
    List<Integer> handles = new ArrayList<>();
    for (EntryCursor entry = index.openCursor(resource); entry.advanceEntry(); ) {
      handles.add(entry.getHandle());
    }

    assertThat(handles).isEqualTo(expectedHandles);

    LoadCounters counters = index.readCounters(resource);
    long bit = resource.getMask(0);
    assertThat(counters.findMaximum(resource)).isEqualTo(expectedUnits);
    assertThat(counters.findLanesAbove(bit, expectedUnits - 1) & resource.getLanes())
        .isEqualTo(resource.getLanes());
    assertThat(counters.findLanesAbove(bit, expectedUnits) & resource.getLanes()).isZero();
  }

  private static boolean isOverlapping(Area area, Area resource) {
    return IntStream.range(0, area.getLaneCount())
        .anyMatch(index ->
            area.getLane(index) == resource.getLane(0)
                && (area.getMask(index) & resource.getMask(0)) != 0);
  }

  private Area createArea(long period, long mask, long layerMask, long startSlot, long endSlot) {
    return builder
        .startArea(TILE, 0, period)
        .addResources(mask, layerMask, startSlot, endSlot)
        .buildArea();
  }

  private static TileFootprint createFootprint(int units, Area area) {
    return new TileFootprint(
        units, 60, false, List.of(area), List.of(), List.of(), Plan.Options.DEFAULT, new byte[0]);
  }
}
