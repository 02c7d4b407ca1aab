package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class LaneBoundsTest {
  private static final int HUB_INDEX = 3;
  private static final int HUB = LaneBounds.createHub(HUB_INDEX, 6);

  private final BitSet removedHandles = new BitSet();
  private final ReservationIndex index =
      new ReservationIndex(new WordArena(), 4, removedHandles::get);
  private final List<TileFootprint> footprints = new ArrayList<>();

  @Test
  void recountLowersBoundsToTrueMaxima() {
    Area area = addDisjointEntries();
    assertThat(index.findLastLaneBound(area, 0)).isEqualTo(6);

    assertThat(index.readLastCounters(area, 0).findMaximum(area)).isEqualTo(1);

    assertThat(addEntry(createArea(1L << 48, 1, 0, 1), 1)).isEqualTo(2);
  }

  @Test
  void loadOfHubRaisesOnlyItsOwnBound() {
    Area hubArea = createArea(1L << HUB_INDEX, 2, 0, 1);
    var _ = addDisjointEntries();
    addEntry(hubArea, 9);

    assertThat(index.readLastCounters(hubArea, HUB).findMaximum(hubArea)).isEqualTo(9);

    assertThat(addEntry(createArea(1, 2, 0, 1), 1)).isEqualTo(4);
    assertThat(addEntry(hubArea, 1)).isEqualTo(11);
    assertThat(index.findLastLaneBound(hubArea, HUB)).isEqualTo(5);
    assertThat(index.findLastLaneBound(hubArea, LaneBounds.createHub(HUB_INDEX, 5)))
        .isEqualTo(LaneBounds.UNBOUNDED);
  }

  @Test
  void bucketThatCannotBeRecountedGetsCountersSooner() {
    for (int count = 0; count < 49; count++) {
      addEntry(createArea(1L << count, 1L << (count % 4), count % 16, count % 16 + 1), 1);
    }
    assertThat(index.isLastBoundExact()).isFalse();

    for (int count = 0; count < 20; count++) {
      addEntry(createArea(1, 1, 0, 1), 1);
    }

    assertThat(index.isLastBoundExact()).isTrue();
  }

  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void boundsAndCountersFollowRandomEntriesRemovalsAndHubs(@ForAll long seed) {
    new LaneBoundsTest().checkRandomBucket(new Random(seed));
  }

  private void checkRandomBucket(Random random) {
    int cellCount = random.nextBoolean() ? Tiles.TILE_CELL_COUNT : 6;
    int slotCount = random.nextBoolean() ? Tiles.PERIOD_SLOT_COUNT : 6;
    int hub = LaneBounds.createHub(random.nextInt(cellCount), random.nextInt(10));
    for (int handle = 0; handle < 110; handle++) {
      hub = random.nextInt(20) > 0 ? hub : LaneBounds.createHub(random.nextInt(cellCount), 2);
      long mask = random.nextInt(3) == 0 ? 1L << LaneBounds.getCellIndex(hub) : 0;
      for (int count = random.nextInt(random.nextInt(5) == 0 ? 12 : 2); count >= 0; count--) {
        mask |= 1L << random.nextInt(cellCount);
      }
      long layerMask = random.nextInt(5) == 0 ? 1 + random.nextInt(15) : 1 << random.nextInt(4);
      int startSlot = random.nextInt(slotCount);
      Area area = createArea(mask, layerMask, startSlot, startSlot + 1 + random.nextInt(3));

      long maxUnits = addEntry(area, random.nextInt(8) == 0 ? 2 : 1);

      long expectedUnits = findPeakUnits(area, -1L);
      assertThat(maxUnits).isGreaterThanOrEqualTo(expectedUnits);
      assertThat(index.getMaxUnits(area.getTile(), 0, 0)).isGreaterThanOrEqualTo(expectedUnits);
      assertThat(index.findLastLaneBound(area, hub))
          .isGreaterThanOrEqualTo(findPeakUnits(area, ~(1L << LaneBounds.getCellIndex(hub))))
          .isGreaterThanOrEqualTo(expectedUnits - LaneBounds.getSurplusUnits(hub));
      if (maxUnits > 3) {
        assertThat(index.readLastCounters(area, hub).findMaximum(area)).isEqualTo(expectedUnits);
      }
      // Only an entry of the open run leaves the counters at once.
      int target = index.isLastBoundExact() ? handle : random.nextInt(handle + 1);
      if (random.nextInt(4) == 0 && !removedHandles.get(target)) {
        removedHandles.set(target);
        TileFootprint footprint = footprints.get(target);
        index.removeEntry(footprint.areas().getFirst(), target, footprint);
      }
    }
  }

  /** Adds six entries to each of five slots, each in its own cell, and returns the last area. */
  private Area addDisjointEntries() {
    for (int cell = 0; cell < 30; cell++) {
      addEntry(createArea(1L << cell, 1, cell % 5, cell % 5 + 1), 1);
    }
    return footprints.getLast().areas().getFirst();
  }

  /** Returns the highest load in the cells of {@code mask} in {@code area}, which is one box. */
  private long findPeakUnits(Area area, long mask) {
    long peakUnits = 0;
    for (long cells = area.getUnionMask() & mask; cells != 0; cells &= cells - 1) {
      for (long lanes = area.getLanes(); lanes != 0; lanes &= lanes - 1) {
        peakUnits = Math.max(peakUnits, sumUnits(cells & -cells, lanes & -lanes));
      }
    }
    return peakUnits;
  }

  private long sumUnits(long cellBit, long laneBit) {
    long units = 0;
    for (int handle = 0; handle < footprints.size(); handle++) {
      long box = footprints.get(handle).areas().getFirst().getBox(0);
      if (!removedHandles.get(handle) && Boxes.isOverlapping(box, cellBit, laneBit)) {
        units += footprints.get(handle).units();
      }
    }
    return units;
  }

  private long addEntry(Area area, int units) {
    footprints.add(
        new TileFootprint(
            units,
            60,
            false,
            List.of(area),
            List.of(),
            List.of(),
            Plan.Options.DEFAULT,
            new byte[0]));
    return index.addEntry(area, footprints.size() - 1, footprints.getLast());
  }

  private static Area createArea(long mask, long layerMask, long startSlot, long endSlot) {
    return new AreaBuilder()
        .startArea(5, 0, 0)
        .addResources(mask, layerMask, startSlot, endSlot)
        .buildArea();
  }
}
